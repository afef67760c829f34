package votelog

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
)

// runEraser overwrites expired free segments with zeros, which needs no free space. It
// has its own goroutine, because the creation of a segment may wait for space.
func (p *segmentPool) runEraser() {
	for {
		for segment := p.takeExpiredSegment(); segment != nil; segment = p.takeExpiredSegment() {
			if p.disk.RecordFailure(segment.eraseChunks()) != nil {
				return
			}
			p.releaseSegment(segment)
		}
		if !background.WaitUnlessStopping(min(freeSegmentTimeout, p.maxAge/4), p.stopping) {
			return
		}
	}
}

// takeExpiredSegment removes an expired segment from the free ones and returns it, or returns nil.
func (p *segmentPool) takeExpiredSegment() *logSegment {
	if p.inventory.GetContents().LogSequence == 0 { // The first Append requires a free segment.
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.free, p.isExpired)
	if index < 0 {
		return nil
	}
	segment := p.free[index]
	p.free = slices.Delete(p.free, index, index+1)
	return segment
}

// eraseChunks keeps the header and the size. A crash may leave some of the chunks, which are all declared deleted.
func (s *logSegment) eraseChunks() error {
	zeros := make([]byte, preallocationStepBytes)
	for offset := int64(segmentHeaderBytes); offset < s.size; {
		count, err := s.file.WriteAt(zeros[:min(preallocationStepBytes-offset%preallocationStepBytes, s.size-offset)], offset)
		if offset += int64(count); err == nil && offset%disk.WritebackBytes == 0 {
			_, err = s.file.SyncTo(offset)
		}
		if err != nil {
			return err
		}
	}
	err := s.file.SyncData()
	s.erasedAt = time.Now().Round(0) // The monotonic clock may stand still while the machine is suspended.
	return err
}
