package api

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// uploadPool bounds the buffers of single calls that fit the stream window while they arrive. Nothing waits
// for it. It revokes buffers instead, so that connections with many or slow uploads exclude no other.
type uploadPool struct {
	mutex               sync.Mutex
	capacity, usedBytes int
	owners              map[*uploadOwner]struct{} // Those with a buffer.
}

// uploadOwner is the part of an uploadPool that one connection uses. The pool's mutex guards it.
type uploadOwner struct {
	buffers   []*uploadBuffer // Oldest first.
	usedBytes int
}

type uploadBuffer struct {
	// data is nil after a revocation. A reader keeps no copy of it while it blocks, so that frees the memory.
	data      atomic.Pointer[[]byte]
	byteCount int
	createdAt time.Time
}

// Write appends piece, or discards it if b has no memory.
func (b *uploadBuffer) Write(piece []byte) (int, error) {
	if data := b.data.Load(); data != nil {
		*data = append(*data, piece...)
	}
	return len(piece), nil
}

// allocateBuffer returns an empty buffer, whose data is nil if there is no memory. The caller must call releaseBuffer.
func (p *uploadPool) allocateBuffer(owner *uploadOwner, byteCount int) *uploadBuffer {
	buffer, data := &uploadBuffer{byteCount: byteCount, createdAt: time.Now()}, new([]byte)
	if buffer.data.Store(data); p.addBuffer(owner, buffer) {
		*data = make([]byte, 0, byteCount)
	} else {
		buffer.data.Store(nil)
	}
	return buffer
}

func (p *uploadPool) addBuffer(owner *uploadOwner, buffer *uploadBuffer) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.usedBytes > 0 && p.usedBytes+buffer.byteCount > p.capacity { // One that exceeds the capacity takes the whole pool.
		if !p.revokeBuffer(owner, buffer.byteCount) {
			return false
		}
	}
	p.owners[owner], owner.buffers = struct{}{}, append(owner.buffers, buffer)
	p.usedBytes += buffer.byteCount
	owner.usedBytes += buffer.byteCount
	return true
}

// revokeBuffer revokes the newest buffer of the largest owner, if that has over twice what requester would have with
// byteCount more. Otherwise it chooses the owner with the oldest slow upload, among those that have a buffer more than requester.
func (p *uploadPool) revokeBuffer(requester *uploadOwner, byteCount int) bool {
	var largest, oldest *uploadOwner
	for owner := range p.owners {
		if largest == nil || owner.usedBytes > largest.usedBytes {
			largest = owner
		}
		if owner.usedBytes-owner.buffers[0].byteCount >= requester.usedBytes && (oldest == nil || owner.buffers[0].createdAt.Before(oldest.buffers[0].createdAt)) {
			oldest = owner
		}
	}
	switch {
	case largest != nil && largest.usedBytes > 2*(requester.usedBytes+byteCount):
		p.removeBuffer(largest, len(largest.buffers)-1)
	case oldest != nil && time.Since(oldest.buffers[0].createdAt) >= defaultMaxMessageWait/slowUploadDivisor:
		p.removeBuffer(oldest, len(oldest.buffers)-1)
	default:
		return false
	}
	return true
}

func (p *uploadPool) removeBuffer(owner *uploadOwner, index int) {
	buffer := owner.buffers[index]
	buffer.data.Store(nil)
	p.usedBytes -= buffer.byteCount
	owner.usedBytes -= buffer.byteCount
	if owner.buffers = slices.Delete(owner.buffers, index, index+1); len(owner.buffers) == 0 {
		delete(p.owners, owner)
	}
}

func (p *uploadPool) releaseBuffer(owner *uploadOwner, buffer *uploadBuffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(owner.buffers, buffer); index >= 0 {
		p.removeBuffer(owner, index)
	}
}
