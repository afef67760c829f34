package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	logDirectoryName       = "log"
	maxRetainedBufferBytes = 4 << 20
)

var errClosed = errors.New("storage is closed")

// Log is the vote log.
//
// Append overwrites a preallocated segment and changes no file system metadata,
// so its sync needs no journal commit and does not wait for other files. For the
// same reason a recycled segment is not renamed. Instead each chunk carries a
// sequence number and that of the oldest retained chunk, and a segment is reused
// only after a durable chunk has declared all its chunks deleted.
type Log struct {
	disk        *guardedFS
	pool        *segmentPool
	durableSlot atomic.Uint64

	mutex        sync.Mutex
	chunks       []chunkLocation // Retained chunks, with consecutive sequence numbers.
	nextSequence uint64
	buffer       []byte
	compressor   compressor
	closed       bool
}

type chunkLocation struct {
	chunkHeader
	segment      *logSegment
	offset, size int64
}

func (c *chunkLocation) getEnd() int64 { return c.offset + c.size }

// openLog recovers the chunks. The caller starts the pool's worker before the first Append.
func openLog(disk *guardedFS, inventory *inventory, maxSegmentAge time.Duration) (*Log, error) {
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

// ReadChunks returns the data of the retained chunks in order, for node.Disk.
func (l *Log) ReadChunks() ([][]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return nil, errClosed
	}
	chunks := make([][]byte, len(l.chunks))
	for i := range l.chunks {
		chunk := &l.chunks[i]
		frame, err := chunk.readFrame()
		if err == nil {
			chunks[i], err = s2.Decode(nil, frame[frameHeaderBytes+chunkHeaderBytes:])
		}
		if err != nil {
			return nil, l.disk.recordFailure(newCorruptionError(chunk.segment.path, chunk.offset, err))
		}
	}
	return chunks, nil
}

func (c *chunkLocation) readFrame() ([]byte, error) {
	frame := make([]byte, c.size)
	if count, err := c.segment.file.ReadAt(frame, c.offset); count < len(frame) {
		return nil, err
	}
	_, err := decodeFrame(frame, c.segment.salt)
	return frame, err
}

// Append writes one chunk and returns when it is durable.
func (l *Log) Append(write *state.LogWrite) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return errClosed
	}
	if err := l.disk.retryWhileFull(l.pool.directory, false, l.checkFlushSpace); err != nil {
		return err
	}
	deletedCount, durableSlot := 0, state.Slot(l.durableSlot.Load())
	for durableSlot > 0 && deletedCount < len(l.chunks) && l.chunks[deletedCount].maxSlot <= durableSlot {
		deletedCount++
	}
	chunk := chunkLocation{chunkHeader: chunkHeader{
		sequence:       l.nextSequence,
		oldestSequence: l.nextSequence - uint64(len(l.chunks)-deletedCount),
		maxSlot:        write.MaxSlot,
	}}
	frame := l.compressor.appendBlock(chunk.appendTo(startFrame(l.buffer)), write.Data)
	chunk.size = int64(len(frame))
	chunk.segment, chunk.offset = l.chooseLocation(chunk.size)
	// A write that ends within a page must first read it, unless the page cache still has it.
	frame = append(finishFrame(frame, chunk.segment.salt), make([]byte, -chunk.getEnd()&(pageBytes-1))...)
	if cap(frame) <= maxRetainedBufferBytes {
		l.buffer = frame
	}
	start := time.Now()
	if err := chunk.segment.writeDurably(l.disk, frame, chunk.offset); err != nil {
		return err
	}
	l.disk.logSyncs.addDuration(time.Since(start))
	l.disk.unsealedLogBytes.Add(int64(len(write.Data)))
	l.pool.recordGrowth(chunk.segment, chunk.offset+int64(len(frame)))
	l.pool.inventory.updateContents(func(contents *inventoryContents) { contents.LogSequence = chunk.sequence })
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

// checkFlushSpace returns ENOSPC if the log would take the last space from the flush that truncates it.
func (l *Log) checkFlushSpace() error {
	if !l.disk.isLowOnSpace() {
		return nil
	}
	var neededBytes int64
	for i := range l.chunks {
		if l.chunks[i].maxSlot > state.Slot(l.durableSlot.Load()) {
			neededBytes += l.chunks[i].size
		}
	}
	if space := l.disk.measureSpace(l.pool.directory); neededBytes > space.getFlushBytes() && space.availableBytes < space.getHeadroomBytes()/2 {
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

func (l *Log) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	l.pool.stopWorker()
	return l.pool.closeFiles()
}
