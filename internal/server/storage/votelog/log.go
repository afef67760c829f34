package votelog

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

// Log is the vote log.
//
// Append overwrites a preallocated segment and changes no file system metadata,
// so its sync needs no journal commit and does not wait for other files. For the
// same reason a recycled segment is not renamed. Instead each chunk carries a
// sequence number and that of the oldest retained chunk, and a segment is reused
// only after a durable chunk has declared all its chunks deleted.
type Log struct {
	disk                             *disk.FS
	pool                             *segmentPool
	durableSlot, majorityDurableSlot atomic.Uint64

	mutex        sync.Mutex
	chunks       []chunkLocation // Retained chunks, with consecutive sequence numbers.
	nextSequence uint64
	buffer       []byte
	compressor   frame.Compressor
	closed       bool
}

type chunkLocation struct {
	chunkHeader
	segment      *logSegment
	offset, size int64
}

func (c *chunkLocation) getEnd() int64 { return c.offset + c.size }

// Open recovers the chunks. The caller calls StartWorkers before the first Append.
func Open(disk *disk.FS, inventory *inventory.Inventory, maxSegmentAge time.Duration) (*Log, error) {
	pool, err := openSegmentPool(disk, inventory, maxSegmentAge)
	if err != nil {
		return nil, err
	}
	l := &Log{disk: disk, pool: pool, nextSequence: 1}
	if err := l.recoverChunks(); err != nil {
		return nil, errors.Join(err, pool.closeFiles())
	}
	return l, nil
}

// StartWorkers starts the creation, erasure and deletion of segments.
func (l *Log) StartWorkers() error { return l.pool.startWorker(l.chunks) }

// GetTotalBytes returns the size of all segments.
func (l *Log) GetTotalBytes() int64 { return l.pool.totalBytes.Load() }

// RemoveFreeSegments deletes the free segments beyond the spare ones. It needs no free space.
func (l *Log) RemoveFreeSegments() error { return l.pool.removeSurplus(0) }

func (c *chunkLocation) readFrame() ([]byte, error) {
	encoded := make([]byte, c.size)
	if count, err := c.segment.file.ReadAt(encoded, c.offset); count < len(encoded) {
		return nil, err
	}
	_, err := frame.Decode(encoded, c.segment.salt)
	return encoded, err
}

// Append writes one chunk and returns when it is durable.
func (l *Log) Append(write *state.LogWrite) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return disk.ErrClosed
	}
	if err := l.disk.RetryWhileFull(l.pool.directory, false, func() error { return l.checkFlushSpace(write) }); err != nil {
		return err
	}
	deletedCount, deletableSlot := 0, l.getDeletableSlot(write)
	for deletableSlot > 0 && deletedCount < len(l.chunks) && l.chunks[deletedCount].maxSlot <= deletableSlot {
		deletedCount++
	}
	chunk := chunkLocation{chunkHeader: chunkHeader{
		sequence:       l.nextSequence,
		oldestSequence: l.nextSequence - uint64(len(l.chunks)-deletedCount),
		maxSlot:        write.MaxSlot,
	}}
	encoded := l.compressor.AppendBlock(chunk.appendTo(frame.Start(l.buffer)), write.Data)
	chunk.size = int64(len(encoded))
	chunk.segment, chunk.offset = l.chooseLocation(chunk.size)
	// A write that ends within a page must first read it, unless the page cache still has it.
	encoded = append(frame.Finish(encoded, chunk.segment.salt), make([]byte, -chunk.getEnd()&(frame.PageBytes-1))...)
	if cap(encoded) <= frame.MaxRetainedBufferBytes {
		l.buffer = encoded
	}
	start := time.Now()
	if err := chunk.segment.writeDurably(l.disk, encoded, chunk.offset); err != nil {
		return err
	}
	l.disk.Pacer.ObserveLatency(pacing.LogSync, time.Since(start))
	l.disk.UnsealedLogBytes.Add(int64(len(write.Data)))
	l.pool.recordGrowth(chunk.segment, chunk.offset+int64(len(encoded)))
	l.pool.inventory.UpdateContents(func(contents *inventory.Contents) { contents.LogSequence = chunk.sequence })
	l.nextSequence++
	l.chunks = append(l.chunks, chunk)
	for i := range deletedCount {
		if segment := l.chunks[i].segment; segment != l.chunks[i+1].segment {
			l.pool.releaseSegment(segment)
		}
	}
	l.chunks = l.chunks[deletedCount:]
	return nil
}

// getDeletableSlot returns the slot up to which write may declare chunks deleted. It can rise while write waits for space.
func (l *Log) getDeletableSlot(write *state.LogWrite) state.Slot {
	return max(state.Slot(l.durableSlot.Load()), min(write.Floor, state.Slot(l.majorityDurableSlot.Load())))
}

// checkFlushSpace returns ENOSPC if the log would take the last space from the flush that truncates it.
func (l *Log) checkFlushSpace(write *state.LogWrite) error {
	if !l.disk.IsLowOnSpace() {
		return nil
	}
	neededBytes, deletableSlot := int64(0), l.getDeletableSlot(write)
	for i := range l.chunks {
		if l.chunks[i].maxSlot > deletableSlot {
			neededBytes += l.chunks[i].size
		}
	}
	if sample := l.disk.MeasureSpace(l.pool.directory); neededBytes > sample.GetFlushBytes() && sample.GetBytesAboveFloor(space.Relocation) < 0 {
		return syscall.ENOSPC
	}
	return nil
}

// chooseLocation extends the current segment if no free one is ready, which is
// slower than overwriting but faster than waiting.
func (l *Log) chooseLocation(size int64) (*logSegment, int64) {
	if len(l.chunks) == 0 {
		return l.pool.acquireSegment(true), segmentHeaderBytes
	}
	last := &l.chunks[len(l.chunks)-1]
	if isFull := last.getEnd()+size > last.segment.size; isFull || l.pool.isExpired(last.segment) {
		if segment := l.pool.acquireSegment(isFull); segment != nil {
			return segment, segmentHeaderBytes
		}
	}
	return last.segment, last.getEnd()
}

// Truncate permits the deletion of chunks up to durableSlot, which happens with
// the next Append. It never blocks and may be called from any goroutine.
func (l *Log) Truncate(durableSlot state.Slot) { l.durableSlot.Store(uint64(durableSlot)) }

// SetMajorityDurableSlot is Truncate for the chunks below the Floor of a write.
func (l *Log) SetMajorityDurableSlot(slot state.Slot) { l.majorityDurableSlot.Store(uint64(slot)) }

func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	l.pool.stopWorker()
	return l.pool.closeFiles()
}
