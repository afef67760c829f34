package lsm

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
)

const (
	// Pebble may compact level 0 from minCompactedDepth sublevels on. How deep it
	// gets is decided by the rate, which doubles with every depthPerDoubling of them.
	minCompactedDepth           = 4
	depthPerDoubling            = 6
	minCompactionBytesPerSecond = 512 << 10
	// Flushes wait while maxDepth sublevels overlap and are not being compacted.
	maxDepth = 60
	// One more compaction may run for each bytesPerSecondPerCompaction of the rate.
	bytesPerSecondPerCompaction = 128 << 20
	maxCompactionCount          = 4

	// A read earns these many bytes of compaction for each sublevel. For a range read that
	// takes about the CPU time that the sublevel adds; a point read passes it without I/O.
	pointReadCompactionBytes = 128
	rangeReadCompactionBytes = 2048
	// Reads raise the rate by at most this much.
	maxReadDrivenBytesPerSecond = 100 << 20

	pacingInterval = 500 * time.Millisecond
	pollInterval   = 50 * time.Millisecond
	// urgentBytesPerSecond is the least rate while something waits for compactions.
	urgentBytesPerSecond = 96 << 20
)

// compactionPacer is Pebble's file system. It runs compactions no faster than
// writes and reads require, because at full speed they delay the vote log's syncs
// and uncached reads, and because a later compaction merges more flushes at once.
type compactionPacer struct {
	vfs.FS
	flow     *pacing.Flow
	stopping <-chan struct{} // Ends the pacing, so that the database can close.
	// isPacing is set once the database is open.
	isPacing atomic.Bool
	// isConverting is set while a collection waits for the compaction of converted values.
	isConverting atomic.Bool
	// isShrinking is set during replaceRange, and aborts compactions: they take the space that it needs, and keep the tables that it replaces.
	isShrinking atomic.Bool
	// isClosing aborts compactions, for which Pebble's Close would wait.
	isClosing atomic.Bool
	// readCost sums the CompactionBytes constants of the reads since the last update.
	readCost atomic.Int64
}

func newCompactionPacer(fileSystem *disk.FS, stopping <-chan struct{}) *compactionPacer {
	return &compactionPacer{FS: fileSystem, flow: fileSystem.Pacer.NewFlow(getCompactionBounds(0, 0)), stopping: stopping}
}

// getCompactionBounds takes the depth of level 0 and the readCost of one second. On a congested
// disk, depth soon makes up for the lower rate. The part that reads have earned is optional.
func getCompactionBounds(depth int, readCost float64) pacing.Bounds {
	bounds := pacing.GetBounds(minCompactionBytesPerSecond * math.Exp2(float64(min(depth, 2*maxDepth))/depthPerDoubling))
	bounds.Min = max(bounds.Min, minCompactionBytesPerSecond)
	bounds.Max += min(readCost*float64(depth), maxReadDrivenBytesPerSecond)
	return bounds
}

func (p *compactionPacer) getConcurrencyRange() (lower, upper int) {
	return 1, min(1+int(p.flow.GetMaxRate()/bytesPerSecondPerCompaction), maxCompactionCount)
}

func (p *compactionPacer) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil || category != disk.CompactionWriteCategory || !p.isPacing.Load() {
		return file, err
	}
	return &pacedFile{File: file, pacer: p}, nil
}

func (p *compactionPacer) Unwrap() vfs.FS { return p.FS }

type pacedFile struct {
	vfs.File
	pacer        *compactionPacer
	unpacedBytes int
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if f.pacer.isClosing.Load() {
		return 0, pebble.ErrClosed
	}
	if f.pacer.isShrinking.Load() {
		background.WaitUnlessStopping(pollInterval, f.pacer.stopping) // Pebble retries one of level 0 at once.
		return 0, disk.ErrNoCompactionSpace
	}
	for f.unpacedBytes += len(data); f.unpacedBytes >= disk.TableBufferBytes; f.unpacedBytes -= disk.TableBufferBytes {
		background.WaitUnlessStopping(f.pacer.flow.ReserveBytes(disk.TableBufferBytes), f.pacer.stopping)
	}
	return f.File.Write(data)
}
