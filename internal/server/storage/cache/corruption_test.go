package cache

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// flipEachBit calls check with each bit of memory flipped in turn.
func flipEachBit(memory []byte, check func(bit int)) {
	for bit := range 8 * len(memory) {
		memory[bit/8] ^= 1 << (bit % 8)
		check(bit)
		memory[bit/8] ^= 1 << (bit % 8)
	}
}

func TestFlippedBitOfTheWriteBufferIsReportedOrChangesNothing(t *testing.T) {
	var failure error
	store := NewStore(Sizes{4 << 20, 8 << 10, 1 << 10}, schema.KeyCodec{ShardCount: 1}, index.New(0, 1<<16, 0, nil), func(err error) { failure = err })
	defer store.ReleaseMemory()
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, iterator.Close()) }()

	entries := []state.Entry{{Key: "{a}balance", Value: []byte("100"), Version: 1}, {Key: "{a}deleted"}, {Key: "{a}item", Value: []byte("sword"), Version: 2}}
	partitionHash, metadata := schema.GetPartitionHash(state.DataSpace, "{a}"), &schema.Metadata{ShardCount: 1}
	for i := range entries { // WriteEntries would also fill the row cache.
		store.buffer.putRow(&entries[i], keyHashes{index.HashKey(entries[i].Key), partitionHash})
	}
	sealed, sorter := store.SealRows(metadata), new(RowSorter)
	for name, readRows := range map[string]func() string{
		"point reads": func() string {
			read := []state.Entry{{Key: entries[0].Key}, {Key: entries[1].Key}, {Key: entries[2].Key}}
			_, isComplete := store.ReadEntries(read, NewValueCopier(len(read)), InlineLookup)
			return fmt.Sprint(read, isComplete)
		},
		"scan": func() (rows string) {
			chains, sealedEnds := store.AcquireChains(partitionHash)
			defer store.ReleaseChains(chains)
			unflushed, _ := CollectRows(chains, sealedEnds, schema.DataKeys.Start, schema.DataKeys.End)
			for key, value := range store.MergeRows(unflushed, iterator, MergeOptions{}) {
				rows += fmt.Sprintf("%v %v", key, value)
			}
			return rows
		},
		"flush": func() (rows string) {
			sorter.DistributeRows(sealed, metadata)
			for _, r := range sorter.SortBin(0) {
				rows += fmt.Sprintf("%v %v", r.GetDatabaseKey(), r.GetDatabaseValue())
			}
			return rows
		},
	} {
		failure = nil
		expected, table := readRows(), store.buffer.getNewestTable()
		require.NoError(t, failure)
		require.Contains(t, expected, "49 48 48")
		for _, memory := range [][]byte{table.memory[:len(table.memory)-len(table.arena)+table.end], store.buffer.filter.memory} {
			flipEachBit(memory, func(bit int) {
				if failure = nil; readRows() != expected {
					require.ErrorIs(t, failure, offheap.ErrCorruption, "%s, bit %d of %d bytes", name, bit, len(memory))
				}
			})
		}
	}
}

func TestBufferFilterKeepsItsParityWhenTablesAreRemoved(t *testing.T) {
	filter, random := newBufferFilter(1), rand.New(rand.NewPCG(1, 1))
	defer filter.memory.UnmapPages()
	for range 100 {
		for range 50 {
			filter.addKey(random.Uint64(), 1<<random.IntN(15))
		}
		before, removed := filter.blocks[0], tableMask(random.Uint32())&^maskParityBit
		filter.removeTables(removed, 0, 1)
		for i, mask := range filter.blocks[0] {
			require.Equal(t, before[i]&^removed&^maskParityBit, mask.getTables()&^maskParityBit)
		}
	}
}

func TestFlippedBitOfTheResultFilterLosesNoKey(t *testing.T) {
	const flippedAfterCount, keyCount = 5, 40
	for bit := range minFingerprintSlotCount * 32 {
		filter, random := newResultFilter(1<<10), rand.New(rand.NewPCG(1, 1))
		filter.firstKnownInterval = 0
		var hashes []uint64
		for range keyCount {
			hashes = append(hashes, random.Uint64())
			if filter.addKey(0, hashes[len(hashes)-1]); len(hashes) == flippedAfterCount {
				filter.sets[0].slots[bit/32] ^= 1 << (bit % 32)
			}
			for _, hash := range hashes {
				if !filter.mayContain(0, hash) {
					t.Fatalf("hash %x of %d is lost after a flip of bit %d", hash, len(hashes), bit)
				}
			}
		}
	}
}

func TestShrinkingCacheDropsARowWithAFlippedBit(t *testing.T) {
	for _, flippedOffset := range []int{cachedVersionOffset, cachedHeaderBytes} {
		cache, value, rowCount := newRowCache(4<<20), make([]byte, 1000), 0
		for ; cache.hasUnusedSegments(); rowCount++ {
			cache.addRow(fmt.Sprint(rowCount), index.HashKey(fmt.Sprint(rowCount)), 1, value)
		}
		for i := range rowCount - 2 {
			cache.updateRow(fmt.Sprint(i), index.HashKey(fmt.Sprint(i)), 0, nil)
		}
		intactKey, flippedKey := fmt.Sprint(rowCount-2), fmt.Sprint(rowCount-1)
		flipped, _ := cache.findRow(flippedKey, index.HashKey(flippedKey))
		flipped[flippedOffset] ^= 8
		for isShrinking := true; isShrinking; {
			isShrinking = cache.shrinkSegments(2 << 20)
		}
		require.NotNil(t, cache.findIntactRow(intactKey, index.HashKey(intactKey)))
		require.Nil(t, cache.findIntactRow(flippedKey, index.HashKey(flippedKey)))
		cache.memory.UnmapPages()
	}
}
