package wire

import "encoding/binary"

const (
	// maxAllocationCount is the number of allocations of one size that a chunk serves at most.
	maxAllocationCount = 32
	// maxSlabLength bounds the elements of a chunk that serves several allocations.
	maxSlabLength = 1024
	// maxSharedBytes is the size of the frames whose messages may share a chunk. One live
	// message keeps its chunk, and so all those frames, in memory.
	maxSharedBytes = 256 << 10
)

// slab allocates from chunks that start small, so that a Decoder of one frame wastes little.
type slab[T any] struct {
	free            []T
	allocationCount int
}

func (s *slab[T]) allocate(length int) []T {
	if length > len(s.free) {
		s.allocationCount = min(2*s.allocationCount+1, maxAllocationCount)
		s.free = make([]T, max(length, min(length*s.allocationCount, maxSlabLength)))
	}
	elements := s.free[:length:length]
	s.free = s.free[length:]
	return elements
}

// reserveSlice gives slice the capacity for the length that c decodes next.
func (s *slab[T]) reserveSlice(c *coder, slice *[]T) {
	if !c.IsDecoding() {
		return
	}
	if length, _ := binary.Uvarint(c.Data); length > 0 && length <= uint64(min(len(c.Data), maxSlabLength)) {
		*slice = s.allocate(int(length))
	}
}

// allocator provides the memory of the frequent messages.
type allocator struct {
	forwards  slab[Forward]
	batches   slab[Batch]
	reports   slab[Reports]
	results   slab[Results]
	consensus slab[Consensus]
	ballots   slab[Ballot]
	ids       slab[AttemptID]

	sharedBytes int
}

func (a *allocator) newMessage(kind messageKind) Message {
	switch kind {
	case kindForward:
		return &a.forwards.allocate(1)[0]
	case kindBatch:
		return &a.batches.allocate(1)[0]
	case kindReports:
		return &a.reports.allocate(1)[0]
	case kindResults:
		return &a.results.allocate(1)[0]
	case kindConsensus:
		return &a.consensus.allocate(1)[0]
	}
	return messageFactories[kind]()
}

// finishFrame applies maxSharedBytes to the chunks that point into frames.
func (a *allocator) finishFrame(byteCount int) {
	if a.sharedBytes += byteCount; a.sharedBytes > maxSharedBytes {
		a.forwards.free, a.batches.free, a.reports.free, a.results.free, a.sharedBytes = nil, nil, nil, nil, 0
	}
}
