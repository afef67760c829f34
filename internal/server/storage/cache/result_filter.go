package cache

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	// filterScanBytesPerSecond leaves the disk to the vote log and to reads.
	filterScanBytesPerSecond = 128 << 20
	filterScanBurstBytes     = 256 << 10
	// After a start, the IDs created up to recentResultAge before the applied slot are loaded into the result filter.
	recentResultAge = 5 * time.Second
)

// BuildResultFilter adds the results of recent and future IDs in database to the filter, unless stopping is closed first.
func (m *Store) BuildResultFilter(database *pebble.DB, appliedTime time.Duration, stopping <-chan struct{}) error {
	period := uint64(max(appliedTime-recentResultAge, 0).Milliseconds()) >> schema.PeriodShift
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: schema.AppendPeriodStart(nil, period), UpperBound: []byte{schema.ResultPrefix + 1}})
	if err != nil {
		return err
	}
	type scannedKey struct{ hash, interval uint64 }
	limiter, pacedBytes := rate.NewLimiter(filterScanBytesPerSecond, filterScanBurstBytes), uint64(0)
	keys, isRunning := make([]scannedKey, 0, index.GroupEntryCount), true
	for iterator.First(); iterator.Valid() && isRunning; keys = keys[:0] {
		for ; iterator.Valid() && len(keys) < cap(keys); iterator.Next() {
			key := schema.GetEntryKey(iterator.Key())
			keys = append(keys, scannedKey{maphash.Bytes(index.HashSeed, key), getResultInterval(key)})
		}
		m.mutex.Lock()
		m.resultFilter.advanceTime(appliedTime)
		for _, key := range keys {
			m.resultFilter.addKey(key.interval, key.hash)
		}
		m.mutex.Unlock()
		for ; isRunning && pacedBytes < iterator.Stats().InternalStats.BlockBytes; pacedBytes += filterScanBurstBytes {
			isRunning = background.WaitUnlessStopping(limiter.ReserveN(time.Now(), filterScanBurstBytes).Delay(), stopping)
		}
	}
	if err := cmp.Or(iterator.Error(), iterator.Close()); err != nil || !isRunning {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.resultFilter.firstKnownInterval = period << (schema.PeriodShift - intervalShift)
	return nil
}

const (
	// intervalShift divides the creation times of request IDs into intervals of 256 ms.
	intervalShift           = 8
	minFingerprintSlotCount = 8
	fingerprintBytes        = 4
)

// fingerprintSet is a hash set of 32-bit hashes, with linear probing. It
// reports an absent key as present with a probability of count/2³¹.
type fingerprintSet struct {
	slots []uint32 // Nil once the set is evicted; every key may then be present.
	count int
}

// getFingerprint returns an odd number of set bits, so that a flipped bit shows.
func getFingerprint(hash uint64) uint32 {
	return uint32(hash) ^ uint32(1-offheap.ComputeParity(uint64(uint32(hash))))
}

func isFingerprintCorrupt(slot uint32) bool {
	return slot != 0 && offheap.ComputeParity(uint64(slot)) == 0
}

// findSlot also ends at a corrupt slot, which may have held fingerprint.
func (s *fingerprintSet) findSlot(fingerprint uint32) *uint32 {
	for position := offheap.ReduceHash(uint64(fingerprint), len(s.slots)); ; position = (position + 1) & (len(s.slots) - 1) {
		if slot := &s.slots[position]; *slot == fingerprint || offheap.ComputeParity(uint64(*slot)) == 0 {
			return slot
		}
	}
}

// resultFilter answers the duplicate check of a new request without Pebble. It
// has one set for each interval, so a check touches only a small and recently used
// one, and expiry needs no rebuild. It is not safe for concurrent use.
type resultFilter struct {
	budgetBytes, usedBytes int
	sets                   map[uint64]*fingerprintSet
	// From firstKnownInterval on, every stored result is in its interval's set.
	firstKnownInterval uint64
	currentInterval    uint64 // Of the applied slot.
}

func newResultFilter(size int) *resultFilter {
	return &resultFilter{budgetBytes: size, sets: map[uint64]*fingerprintSet{}, firstKnownInterval: math.MaxUint64}
}

func getResultInterval[Key string | []byte](key Key) uint64 {
	return schema.GetCreationMilliseconds(key) >> intervalShift
}

func (f *resultFilter) preloadKey(interval, hash uint64) {
	if set := f.sets[interval]; set != nil && set.slots != nil {
		cpucache.PrefetchObject(&set.slots[offheap.ReduceHash(hash, len(set.slots))])
	}
}

func (f *resultFilter) mayContain(interval, hash uint64) bool {
	set := f.sets[interval]
	return interval < f.firstKnownInterval || set != nil && (set.slots == nil || *set.findSlot(getFingerprint(hash)) != 0)
}

func (f *resultFilter) addKey(interval, hash uint64) {
	set := f.sets[interval]
	if set == nil {
		set = &fingerprintSet{}
		f.sets[interval] = set
		f.resizeSet(set, minFingerprintSlotCount)
	}
	if set.slots == nil {
		return
	}
	slot := set.findSlot(getFingerprint(hash))
	if isFingerprintCorrupt(*slot) {
		f.evictSet(set)
		return
	}
	*slot = getFingerprint(hash)
	if set.count++; set.count > len(set.slots)*3/4 {
		f.resizeSet(set, 2*len(set.slots))
	}
	if f.usedBytes > f.budgetBytes {
		f.evictFarthestSets()
	}
}

func (f *resultFilter) resizeSet(set *fingerprintSet, slotCount int) {
	previous := set.slots
	set.slots = make([]uint32, slotCount)
	f.usedBytes += fingerprintBytes * (slotCount - len(previous))
	for _, fingerprint := range previous {
		if isFingerprintCorrupt(fingerprint) {
			f.evictSet(set)
			return
		}
		if fingerprint != 0 {
			*set.findSlot(fingerprint) = fingerprint
		}
	}
}

// evictFarthestSets frees an eighth of the budget, from the intervals in which a new request's ID is least likely to fall.
func (f *resultFilter) evictFarthestSets() {
	getDistance := func(interval uint64) uint64 {
		return max(interval, f.currentInterval) - min(interval, f.currentInterval)
	}
	for _, interval := range slices.SortedFunc(maps.Keys(f.sets), func(a, b uint64) int { return cmp.Compare(getDistance(b), getDistance(a)) }) {
		if f.usedBytes > f.budgetBytes*7/8 {
			f.evictSet(f.sets[interval])
		}
	}
}

func (f *resultFilter) evictSet(set *fingerprintSet) {
	f.usedBytes -= fingerprintBytes * len(set.slots)
	set.slots = nil
}

func (f *resultFilter) advanceTime(appliedTime time.Duration) {
	f.currentInterval = max(f.currentInterval, uint64(appliedTime.Milliseconds())>>intervalShift)
}

// removeExpired forgets the intervals before firstInterval, whose results then read as absent.
func (f *resultFilter) removeExpired(firstInterval uint64) {
	maps.DeleteFunc(f.sets, func(interval uint64, set *fingerprintSet) bool {
		if interval < firstInterval {
			f.evictSet(set)
		}
		return interval < firstInterval
	})
}
