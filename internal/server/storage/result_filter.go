package storage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cpucache"
)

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

func getFingerprint(hash uint64) uint32 { return uint32(hash) | 1 }

func (s *fingerprintSet) findSlot(fingerprint uint32) *uint32 {
	for position := reduceHash(uint64(fingerprint), len(s.slots)); ; position = (position + 1) & (len(s.slots) - 1) {
		if slot := &s.slots[position]; *slot == 0 || *slot == fingerprint {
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
	return getCreationMilliseconds(key) >> intervalShift
}

func (f *resultFilter) preloadKey(interval, hash uint64) {
	if set := f.sets[interval]; set != nil && set.slots != nil {
		cpucache.PrefetchObject(&set.slots[reduceHash(hash, len(set.slots))])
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
	*set.findSlot(getFingerprint(hash)) = getFingerprint(hash)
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
