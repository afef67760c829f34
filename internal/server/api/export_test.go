package api

import "time"

// SetTransferTimeout must not run while the transfer of a message starts.
func (s *Service) SetTransferTimeout(timeout time.Duration) { s.transferTimeout = timeout }

// IsMemoryFree reports whether the Service has no reservation.
func (s *Service) IsMemoryFree() bool {
	for _, pool := range []*memoryPool{s.memory.largeMessages, s.memory.mediumMessages, s.memory.calls, s.memory.results, s.memory.smallResults, s.memory.waiting,
		s.memory.slowUploads, s.memory.conversions, s.memory.largeCalls, s.memory.reads, s.memory.streamUploads} {
		reserved, ok := pool.tryReserve(pool.capacity)
		if reserved.releaseMemory(); !ok {
			return false
		}
	}
	return s.GetSmallUploadBytes() == 0
}

// GetSmallUploadBytes returns the used bytes of the pool smallUploads.
func (s *Service) GetSmallUploadBytes() int {
	s.memory.smallUploads.mutex.Lock()
	defer s.memory.smallUploads.mutex.Unlock()
	return s.memory.smallUploads.usedBytes
}

// FillSmallUploads fills the pool smallUploads with one buffer of 16 KiB for each of many owners.
func (s *Service) FillSmallUploads() {
	for range s.memory.smallUploads.capacity >> 14 {
		s.memory.smallUploads.allocateBuffer(new(uploadOwner), 1<<14)
	}
}

// FillStreamUploads reserves the whole pool streamUploads, and reports whether that was free.
func (s *Service) FillStreamUploads() bool {
	_, ok := s.memory.streamUploads.tryReserve(s.memory.streamUploads.capacity)
	return ok
}

// DisableSmallUploads fills the pool smallUploads with nothing that can be revoked.
func (s *Service) DisableSmallUploads() {
	s.memory.smallUploads.mutex.Lock()
	defer s.memory.smallUploads.mutex.Unlock()
	s.memory.smallUploads.usedBytes += s.memory.smallUploads.capacity
}

// CountSmallBodies returns how many messages of up to streamWindowBytes are being read.
func (s *Service) CountSmallBodies() (bodyCount int) {
	for sender := range s.replySenders.Range {
		if c, ok := sender.(*connection); ok {
			bodyCount += int(c.uploads.bodyCount.Load())
		}
	}
	return bodyCount
}

// HasWaitingLargeMessage reports whether a message waits for the pool largeMessages.
func (s *Service) HasWaitingLargeMessage() bool {
	_, ok := s.memory.largeMessages.tryReserve(0)
	return !ok
}

// FillSmallResults reserves the whole pool smallResults until the returned function is called.
func (s *Service) FillSmallResults() (releaseMemory func(), ok bool) {
	reserved, ok := s.memory.smallResults.tryReserve(s.memory.smallResults.capacity)
	return reserved.releaseMemory, ok
}

// SetMaxHandlerCount must precede the first request.
func (s *Service) SetMaxHandlerCount(count int64) { s.freeHandlerCount.Store(count) }

// SetMaxMessageWait must not run during an upload.
func (s *Service) SetMaxMessageWait(wait time.Duration) { s.memory.maxMessageWait = wait }

// FillBulkMessages reserves all memory for large bulk messages until the returned function is called.
func (s *Service) FillBulkMessages() (releaseMemory func(), ok bool) {
	reserved, ok := s.bulkMemory.largeMessages.tryReserve(s.bulkMemory.largeMessages.capacity)
	return reserved.releaseMemory, ok
}
