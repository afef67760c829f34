package arena_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/arena"
)

// requireDisjoint requires that allocate returns zeroed slices, and that filling or
// appending to one changes no other.
func requireDisjoint(t *testing.T, allocate func(length int) []int) {
	random := rand.New(rand.NewPCG(1, 1))
	var allocated [][]int
	for i := range 500 {
		length := random.IntN(1 << random.IntN(14))
		slice := allocate(length)
		require.Equal(t, make([]int, length), append([]int{}, slice...))
		for j := range slice {
			slice[j] = i + 1
		}
		_, allocated = append(slice, -1), append(allocated, slice)
	}
	for i, slice := range allocated {
		require.False(t, slices.ContainsFunc(slice, func(element int) bool { return element != i+1 }), "slice %d has changed", i)
	}
}

func TestArenaSlicesAreZeroedAndDisjoint(t *testing.T) {
	requireDisjoint(t, new(arena.Arena[int]).Allocate)
}

func TestRegionSlicesAreZeroedAndDisjointAlsoAfterReset(t *testing.T) {
	var region arena.Region[int]
	for _, allocate := range []func(int) []int{
		func(length int) []int { return region.Allocate(length, 1000) },
		func(length int) []int { // It appends more than it has reserved.
			elements := region.Reserve(4, 1000)
			for range length {
				elements = append(elements, 1)
			}
			elements = region.Commit(elements)
			require.NotContains(t, region.Allocate(2, 1000), 1)
			clear(elements)
			return elements
		},
	} {
		for range 2 {
			requireDisjoint(t, allocate)
			region.Reset()
		}
	}
}

func TestTakenContentsOutliveTheReuseOfTheirBuffer(t *testing.T) {
	for _, length := range []int{0, 10, 1 << 20} {
		var memory arena.Arena[byte]
		buffer := slices.Repeat([]byte{1}, length)
		taken := memory.Take(&buffer)
		require.Empty(t, buffer)
		buffer = append(buffer, 2)
		require.Equal(t, []byte{2}, memory.Take(&buffer))
		require.True(t, slices.Equal(slices.Repeat([]byte{1}, length), taken))
	}
}

func TestPoolReturnsEachObjectOnceAndIsBounded(t *testing.T) {
	const putCount = 1 << 16
	var pool arena.Pool[int]
	for i := range putCount {
		pool.Put(new(i + 1))
	}
	require.Less(t, pool.GetLength(), putCount)
	for seen := map[int]bool{0: true}; pool.GetLength() > 0; {
		value := *pool.Get()
		require.False(t, seen[value])
		seen[value] = true
	}
	require.Zero(t, *pool.Get())
}

func TestOutgrownRegionStopsAllocating(t *testing.T) {
	var region arena.Region[int]
	fillRegion := func() {
		for range 100 {
			region.Allocate(1, 40)
		}
		region.Reset()
	}
	for range 5 {
		fillRegion()
	}
	require.Zero(t, testing.AllocsPerRun(10, fillRegion))
}
