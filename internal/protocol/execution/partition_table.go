package execution

import (
	"hash/maphash"

	"github.com/forestamp/forestamp/internal/prefetch"
)

const minBucketCount = 256

// The seed affects only the layout of a table, which is never iterated.
var partitionSeed = maphash.MakeSeed()

func hashPartition(name string) uint64 { return maphash.String(partitionSeed, name) }

type partitionBucket struct {
	hash      uint64
	partition *partition // Nil if the bucket is empty.
}

// partitionTable indexes partitions by name, with linear probing. Unlike a Go
// map it can be prefetched, and a removal does not read the name again.
type partitionTable struct {
	buckets []partitionBucket // A power of two, at most half full.
	count   int
}

func newPartitionTable() partitionTable {
	return partitionTable{buckets: make([]partitionBucket, minBucketCount)}
}

func (t *partitionTable) wrapIndex(index uint64) uint64 { return index & uint64(len(t.buckets)-1) }

func (t *partitionTable) prefetchBucket(hash uint64) {
	prefetch.LoadObject(&t.buckets[t.wrapIndex(hash)])
}

// findPartition returns the partition with name, which has hash, or nil.
func (t *partitionTable) findPartition(name string, hash uint64) *partition {
	for index := t.wrapIndex(hash); ; index = t.wrapIndex(index + 1) {
		if bucket := t.buckets[index]; bucket.partition == nil || bucket.hash == hash && bucket.partition.name == name {
			return bucket.partition
		}
	}
}

func (t *partitionTable) addPartition(p *partition) {
	if t.count++; 2*t.count > len(t.buckets) {
		previous := t.buckets
		t.buckets = make([]partitionBucket, 2*len(previous))
		for _, bucket := range previous {
			if bucket.partition != nil {
				t.insertBucket(bucket)
			}
		}
	}
	t.insertBucket(partitionBucket{p.hash, p})
}

func (t *partitionTable) insertBucket(bucket partitionBucket) {
	index := t.wrapIndex(bucket.hash)
	for t.buckets[index].partition != nil {
		index = t.wrapIndex(index + 1)
	}
	t.buckets[index] = bucket
}

// removePartition removes p, which must be present, and moves later buckets
// back so that no probe sequence has a gap.
func (t *partitionTable) removePartition(p *partition) {
	gap := t.wrapIndex(p.hash)
	for t.buckets[gap].partition != p {
		gap = t.wrapIndex(gap + 1)
	}
	for index := t.wrapIndex(gap + 1); t.buckets[index].partition != nil; index = t.wrapIndex(index + 1) {
		if t.wrapIndex(index-t.buckets[index].hash) >= t.wrapIndex(index-gap) {
			t.buckets[gap], gap = t.buckets[index], index
		}
	}
	t.buckets[gap] = partitionBucket{}
	t.count--
}
