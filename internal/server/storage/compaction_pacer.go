package storage

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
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

	// The rate falls in proportion as the vote log's syncs take longer than
	// targetSyncDuration, but at most maxSlowdown times, so that depth soon makes up for it.
	// The part that reads have earned is optional, and falls by the square without a limit.
	targetSyncDuration = 2 * time.Millisecond
	maxSlowdown        = 8

	pacingInterval = 500 * time.Millisecond

	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionPacer is Pebble's file system. It runs compactions no faster than
// writes and reads require, because at full speed they delay the vote log's syncs
// and uncached reads, and because a later compaction merges more flushes at once.
type compactionPacer struct {
	vfs.FS
	limiter  *rate.Limiter
	stopping <-chan struct{} // Ends the pacing, so that the database can close.
	// isPacing is set once the database is open.
	isPacing atomic.Bool
	// isConverting is set while a collection waits for the compaction of converted values.
	isConverting atomic.Bool
	// isShrinking is set during replaceRange, and aborts compactions: they take the space that it needs, and keep the tables that it replaces.
	isShrinking atomic.Bool
	// readCost sums the CompactionBytes constants of the reads since the last update.
	readCost atomic.Int64
}

func newCompactionPacer(fileSystem vfs.FS, stopping <-chan struct{}) *compactionPacer {
	return &compactionPacer{FS: fileSystem, limiter: rate.NewLimiter(minCompactionBytesPerSecond, tableBufferBytes), stopping: stopping}
}

// getCompactionRate returns bytes per second for a depth of level 0, the readCost
// of one second and the vote log's recent sync duration.
func getCompactionRate(depth int, readCost float64, syncDuration time.Duration) float64 {
	writeRate := minCompactionBytesPerSecond * math.Exp2(float64(min(depth, 2*maxDepth))/depthPerDoubling)
	readRate := min(readCost*float64(depth), maxReadDrivenBytesPerSecond)
	slowdown := max(float64(syncDuration)/float64(targetSyncDuration), 1)
	return writeRate/min(slowdown, maxSlowdown) + readRate/(slowdown*slowdown)
}

// syncTimer measures the syncs of the vote log.
type syncTimer struct {
	mutex          sync.Mutex
	sum, squareSum float64
}

func (t *syncTimer) addDuration(duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sum, t.squareSum = t.sum+float64(duration), t.squareSum+float64(duration)*float64(duration)
}

// decayDuration returns the recent mean, weighted by duration because a long sync
// delays more votes, and halves the weight of the syncs so far.
func (t *syncTimer) decayDuration() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sum, t.squareSum = t.sum/2, t.squareSum/2
	return time.Duration(t.squareSum / max(t.sum, float64(targetSyncDuration)))
}

func (p *compactionPacer) getConcurrencyRange() (lower, upper int) {
	return 1, min(1+int(p.limiter.Limit()/bytesPerSecondPerCompaction), maxCompactionCount)
}

func (e *engine) runPacer() {
	for waitUnlessStopping(pacingInterval, e.stopping) {
		metrics := e.database.Metrics()
		erasureRate := e.options.getErasureRate(int64(metrics.DiskSpaceUsage()))
		readCost := float64(e.pacer.readCost.Swap(0)) / pacingInterval.Seconds()
		bytesPerSecond := getCompactionRate(int(metrics.Levels[0].Sublevels), readCost, e.disk.logSyncs.decayDuration())
		if e.scheduler.manual.isWaiting() || e.pacer.isConverting.Load() || e.isCompactionUrgent() {
			bytesPerSecond = max(bytesPerSecond, startupBytesPerSecond)
		}
		e.pacer.limiter.SetLimit(rate.Limit(max(bytesPerSecond, erasureRate, minCompactionBytesPerSecond)))
	}
}

// isCompactionUrgent reports whether a compaction of level 0 may not fit the disk if that level grows deeper.
func (e *engine) isCompactionUrgent() bool {
	space := e.disk.measureSpace(e.directory)
	return space.availableBytes < 4*space.getHeadroomBytes()
}

// waitForCompactions waits while a manual compaction is overdue or level 0 is too full. It uses the measure by which Pebble
// starts compactions, not the sublevel count: a load in key order raises that without ever causing one.
func (e *engine) waitForCompactions() {
	isFull := func(metrics *pebble.Metrics) bool {
		// Once the disk is low on space, neither a compaction nor the shrinker could merge a larger level 0.
		space := e.disk.measureSpace(e.directory)
		outgrowsDisk := space.getSpareBytes() > 0 && metrics.Levels[0].TablesSize > space.availableBytes/4
		return (outgrowsDisk || metrics.Levels[0].FillFactor >= maxDepth/minCompactedDepth) && metrics.Compact.NumInProgress > 0
	}
	for e.disk.getFailure() == nil && (e.scheduler.manual.isOverdue() || isFull(e.database.Metrics())) {
		if !waitUnlessStopping(minFlushGap, e.stopping) {
			return
		}
	}
}

func (p *compactionPacer) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil || category != compactionWriteCategory || !p.isPacing.Load() {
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
	if f.pacer.isShrinking.Load() {
		waitUnlessStopping(minFlushGap, f.pacer.stopping) // Pebble retries one of level 0 at once.
		return 0, errNoCompactionSpace
	}
	for f.unpacedBytes += len(data); f.unpacedBytes >= tableBufferBytes; f.unpacedBytes -= tableBufferBytes {
		waitUnlessStopping(f.pacer.limiter.ReserveN(time.Now(), tableBufferBytes).Delay(), f.pacer.stopping)
	}
	return f.File.Write(data)
}
