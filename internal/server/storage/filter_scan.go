package storage

import (
	"cmp"
	"hash/maphash"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
)

const (
	// filterScanBytesPerSecond leaves the disk to the vote log and to reads.
	filterScanBytesPerSecond = 128 << 20
	// After a start, the IDs created up to recentResultAge before the applied slot are loaded into the result filter.
	recentResultAge = 5 * time.Second
)

// scannedKey is a key that a filter lacks.
type scannedKey struct{ hash, interval uint64 }

// buildResultFilter adds the results of recent and future IDs to the filter.
func (e *engine) buildResultFilter(appliedTime time.Duration) {
	m, period := e.memory, uint64(max(appliedTime-recentResultAge, 0).Milliseconds())>>periodShift
	complete, err := e.scanKeys(appendPeriodStart(nil, period), []byte{resultPrefix + 1}, func(keys []scannedKey) bool {
		m.resultFilter.advanceTime(appliedTime)
		for _, key := range keys {
			m.resultFilter.addKey(key.interval, key.hash)
		}
		return true
	})
	if e.disk.recordFailure(err) == nil && complete {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.resultFilter.firstKnownInterval = period << (periodShift - intervalShift)
	}
}

// scanKeys passes Pebble's keys in [start, end) to addKeys, which runs under
// memoryStore.mutex and returns false to end the scan.
func (e *engine) scanKeys(start, end []byte, addKeys func([]scannedKey) bool) (complete bool, err error) {
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return false, err
	}
	limiter, pacedBytes := rate.NewLimiter(filterScanBytesPerSecond, tableBufferBytes), uint64(0)
	keys, proceed := make([]scannedKey, 0, groupEntryCount), true
	for iterator.First(); iterator.Valid() && proceed; keys = keys[:0] {
		for ; iterator.Valid() && len(keys) < cap(keys); iterator.Next() {
			key := getEntryKey(iterator.Key())
			keys = append(keys, scannedKey{maphash.Bytes(hashSeed, key), getResultInterval(key)})
		}
		e.memory.mutex.Lock()
		proceed = addKeys(keys)
		e.memory.mutex.Unlock()
		for ; proceed && pacedBytes < iterator.Stats().InternalStats.BlockBytes; pacedBytes += tableBufferBytes {
			proceed = waitUnlessStopping(limiter.ReserveN(time.Now(), tableBufferBytes).Delay(), e.stopping)
		}
	}
	err = cmp.Or(iterator.Error(), iterator.Close())
	return proceed && err == nil, err
}

// waitUnlessStopping waits for delay, and returns false as soon as stopping is closed.
func waitUnlessStopping(delay time.Duration, stopping <-chan struct{}) bool {
	select {
	case <-stopping:
		return false
	case <-time.After(delay):
		return true
	}
}
