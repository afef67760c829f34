package space

import "sync"

// State is the condition of a disk.
type State int

const (
	Normal State = iota
	// Low admits no NewData, and limits what idle views pin.
	Low
	// Exhausted also revokes all views that may be released. It lasts while a write waits for space.
	Exhausted
)

// Budget holds the reservations and the state of one disk. Its zero value is Normal, and its methods are safe for concurrent use.
//
// A reservation is the space that a writer has yet to take. It binds only this process, so a write can
// still find the disk full. Each Writer has one reservation, and so only one goroutine at a time may hold it.
type Budget struct {
	mutex         sync.Mutex
	reservedBytes [writerCount]int64
	isLow         bool
	// waiterCount counts the writes that wait for space, and quotaWaiterCount those of them that have exceeded a quota.
	waiterCount, quotaWaiterCount int
}

// NewSample combines what the file system reports with the reservations.
func (b *Budget) NewSample(totalBytes, availableBytes int64) Sample {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.quotaWaiterCount > 0 { // The file system may not report that quota.
		availableBytes = 0
	}
	return Sample{totalBytes, availableBytes, b.reservedBytes}
}

// TryReserve is Reserve if the disk of sample has room for byteCount bytes of writer, and reports that.
func (b *Budget) TryReserve(sample Sample, writer Writer, byteCount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if sample.reservedBytes = b.reservedBytes; byteCount > sample.GetRoom(writer) {
		return false
	}
	b.reservedBytes[writer] = byteCount
	return true
}

// Reserve replaces the reservation of writer, whatever the room.
func (b *Budget) Reserve(writer Writer, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedBytes[writer] = byteCount
}

// Release ends the reservation of writer.
func (b *Budget) Release(writer Writer) { b.Reserve(writer, 0) }

// UpdateState decides between Normal and Low, and reports whether that has changed to Low. pendingBytes are
// what is certain to be written, reserved or not: the rows that await a flush, or the rest of a snapshot.
func (b *Budget) UpdateState(sample Sample, pendingBytes int64) (hasBecomeLow bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasLow := b.isLow
	b.isLow = sample.GetBytesAboveFloor(NewData) < pendingBytes
	return b.isLow && !wasLow
}

// AddWaiters counts the writes that begin to wait for space, or with a negative count those that end. It returns how many wait.
func (b *Budget) AddWaiters(count int, exceedsQuota bool) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiterCount += count; exceedsQuota {
		b.quotaWaiterCount += count
	}
	return b.waiterCount
}

// GetState never waits for I/O.
func (b *Budget) GetState() State {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.waiterCount > 0:
		return Exhausted
	case b.isLow:
		return Low
	}
	return Normal
}
