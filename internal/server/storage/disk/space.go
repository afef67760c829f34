package disk

import (
	"errors"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

func (g *FS) MeasureSpace(path string) space.Sample {
	usage, _ := g.GetDiskUsage(path)
	return g.Space.NewSample(int64(usage.TotalBytes), int64(usage.AvailBytes))
}

// IsLowOnSpace reports whether the disk has no room for new data.
func (g *FS) IsLowOnSpace() bool { return g.Space.GetState() >= space.Low }

// IsWriteBlocked reports whether a write waits for space.
func (g *FS) IsWriteBlocked() bool { return g.Space.GetState() == space.Exhausted }

// ReportBlockedOpen calls onBlocked once if, from a second on and before opened is closed, a write waits for space.
func (g *FS) ReportBlockedOpen(onBlocked func(), opened <-chan struct{}) {
	for background.WaitUnlessStopping(time.Second, opened) {
		if g.IsWriteBlocked() {
			onBlocked()
			return
		}
	}
}

// MeasureTree returns the size of the files at and below path. It skips those that are deleted meanwhile.
func (g *FS) MeasureTree(path string) (byteCount int64) {
	info, err := g.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := g.List(path)
	for _, name := range names {
		byteCount += g.MeasureTree(g.PathJoin(path, name))
	}
	return byteCount
}

// ErrInsufficientSpace is the error of an operation that was refused because it might fill the disk.
var ErrInsufficientSpace = errors.New("insufficient disk space")
