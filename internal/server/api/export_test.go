package api

import "time"

// SetTransferTimeout must precede the first request.
func (s *Service) SetTransferTimeout(timeout time.Duration) { s.transferTimeout = timeout }

// IsMemoryFree reports whether the Service has no reservation.
func (s *Service) IsMemoryFree() bool {
	for _, pool := range []*memoryPool{s.memory.largeMessages, s.memory.mediumMessages, s.memory.calls, s.memory.results, s.memory.smallResults, s.memory.waiting,
		s.memory.slowUploads, s.memory.conversions, s.memory.largeCalls, s.memory.smallUploads} {
		reserved, ok := pool.tryReserve(pool.capacity)
		if reserved.releaseMemory(); !ok {
			return false
		}
	}
	return true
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
