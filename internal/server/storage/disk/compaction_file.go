package disk

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

const (
	CompactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
	compactionRetryInterval                       = time.Second
)

// compactionFile cancels its compaction, which deletes all its output, before that takes the last
// space. A compaction that waited instead would keep the deletions from being written that make it fit.
type compactionFile struct {
	vfs.File
	disk      *FS
	directory string
	writer    space.Writer
}

// ErrNoCompactionSpace is not pebble.ErrCancelledCompaction, after which DB.Compact would retry for ever.
var ErrNoCompactionSpace = errors.New("too little free space for a compaction")

func (g *FS) CheckCompactionSpace(directory string) error {
	if g.MeasureSpace(directory).GetRoom(space.Compaction) < 0 {
		return ErrNoCompactionSpace
	}
	return nil
}

// waitForCompactionRetry precedes the output of a compaction. One that waited before its failure would keep its space meanwhile.
func (g *FS) waitForCompactionRetry() {
	if abortedAt := g.compactionAbortedAt.Load(); abortedAt != nil {
		background.WaitUnlessStopping(compactionRetryInterval-time.Since(*abortedAt), g.closing)
	}
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.disk.MeasureSpace(f.directory).GetRoom(f.writer) < int64(len(data)) {
		// vfs.NewSyncingFile does not close a file after a failed sync, and a deleted file keeps its blocks while it is open.
		err := f.Close()
		if f.File = (abortedFile{f.File}); err != nil {
			return 0, err
		}
		f.disk.compactionAbortedAt.Store(new(time.Now()))
	}
	return f.File.Write(data)
}

// abortedFile is the closed output of a compaction that lacked space.
type abortedFile struct{ vfs.File }

func (abortedFile) Write([]byte) (int, error)  { return 0, ErrNoCompactionSpace }
func (abortedFile) Sync() error                { return ErrNoCompactionSpace }
func (abortedFile) SyncData() error            { return ErrNoCompactionSpace }
func (abortedFile) SyncTo(int64) (bool, error) { return false, ErrNoCompactionSpace }
func (abortedFile) Close() error               { return nil }
