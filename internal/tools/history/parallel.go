package history

import (
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// worker holds the buffers of one goroutine.
type worker struct {
	loader    blockLoader
	record    record
	evaluator evaluator
	requests  shuffler[requestEntry]
	positions shuffler[positionEntry]
	scans     shuffler[scanRange]
	accesses  shuffler[access]
	timeline  timeline
}

// runTasks runs the tasks 0 to taskCount-1 in parallel. It returns the error of
// the lowest failing task, so that a report does not depend on scheduling.
func (c *checker) runTasks(taskCount int, run func(w *worker, task int) error) error {
	if taskCount == 1 {
		return run(c.getWorker(0), 0)
	}
	var (
		group    sync.WaitGroup
		nextTask atomic.Int64
		failed   atomic.Bool
	)
	errs := make([]error, taskCount)
	for i := range min(taskCount, c.workerCount) {
		w := c.getWorker(i)
		group.Go(func() {
			for !failed.Load() {
				task := int(nextTask.Add(1) - 1)
				if task >= taskCount {
					return
				}
				if errs[task] = run(w, task); errs[task] != nil {
					failed.Store(true)
				}
			}
		})
	}
	group.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) getWorker(index int) *worker {
	if index == len(c.workers) {
		c.workers = append(c.workers, new(worker))
	}
	return c.workers[index]
}

const (
	maxBucketCount = 1024
	itemsPerBucket = 1 << 13
)

func getBucketCount(itemCount int64) int { return int(min(1+itemCount/itemsPerBucket, maxBucketCount)) }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// getBucket is independent of getHash, so in a large history two keys or
// requests are confused only if they collide in more than 64 bits.
func getBucket(data []byte, bucketCount int) int {
	return int(uint64(crc32.Checksum(data, castagnoliTable)*0x9e3779b1) * uint64(bucketCount) >> 32)
}

func getHash(data []byte) uint64 { return xxhash.Sum64(data) }

// getBytes returns the bytes of text, which must not be modified.
func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// bucketedItems holds the items of one block, ordered by bucket.
type bucketedItems[T any] struct {
	items   []T
	offsets []uint32 // Bucket i is items[offsets[i]:offsets[i+1]].
}

func (b *bucketedItems[T]) getItems(bucket int) []T {
	if len(b.items) == 0 {
		return nil
	}
	return b.items[b.offsets[bucket]:b.offsets[bucket+1]]
}

// shuffler groups items by hash in two parallel steps: each block distributes
// its items to buckets, then each bucket is grouped in a small hash table.
type shuffler[T any] struct {
	items   []T
	buckets []uint16

	gathered, group []*T
	table, links    []uint32
}

func (s *shuffler[T]) addItem(item *T, bucket int) {
	s.items, s.buckets = append(s.items, *item), append(s.buckets, uint16(bucket))
}

// takeItems returns and forgets the added items.
func (s *shuffler[T]) takeItems(bucketCount int) bucketedItems[T] {
	if len(s.items) == 0 {
		return bucketedItems[T]{}
	}
	items, offsets := make([]T, len(s.items)), make([]uint32, bucketCount+2)
	for _, bucket := range s.buckets {
		offsets[bucket+2]++
	}
	for i := 2; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	for i, bucket := range s.buckets {
		items[offsets[bucket+1]] = s.items[i]
		offsets[bucket+1]++
	}
	s.items, s.buckets = s.items[:0], s.buckets[:0]
	return bucketedItems[T]{items, offsets}
}

// visitGroups visits each set of items of a bucket that have the same hash. A
// group is in the order of the history.
func (s *shuffler[T]) visitGroups(blocks []bucketedItems[T], bucket int, getItemHash func(*T) uint64, visit func(group []*T) error) error {
	itemCount := 0
	for i := range blocks {
		itemCount += len(blocks[i].getItems(bucket))
	}
	items := slices.Grow(s.gathered[:0], itemCount)
	for i := range blocks {
		blockItems := blocks[i].getItems(bucket)
		for j := range blockItems {
			items = append(items, &blockItems[j])
		}
	}
	s.group = slices.Grow(s.group[:0], itemCount)
	// Stale pointers would keep the items alive.
	defer func() { clear(items); clear(s.group[:itemCount]) }()
	size := 2 << bits.Len(uint(len(items)))
	s.gathered, s.table, s.links = items, resetSlice(s.table, size), resetSlice(s.links, len(items))
	// table and links hold an index plus 1, of a group's first and next item.
	for i := len(items) - 1; i >= 0; i-- {
		hash := getItemHash(items[i])
		position := int(hash) & (size - 1)
		for s.table[position] != 0 && getItemHash(items[s.table[position]-1]) != hash {
			position = (position + 1) & (size - 1)
		}
		s.links[i], s.table[position] = s.table[position], uint32(i+1)
	}
	for first := range items {
		if items[first] == nil {
			continue
		}
		s.group = s.group[:0]
		for link := uint32(first + 1); link != 0; link = s.links[link-1] {
			s.group = append(s.group, items[link-1])
			items[link-1] = nil
		}
		if err := visit(s.group); err != nil {
			return err
		}
	}
	return nil
}

// resetSlice returns length zero elements, in the storage of slice if it fits.
func resetSlice[T any](slice []T, length int) []T {
	slice = slices.Grow(slice[:0], length)[:length]
	clear(slice)
	return slice
}
