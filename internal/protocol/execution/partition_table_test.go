package execution

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionTableMatchesMap(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 2)), newPartitionTable(), map[string]*partition{}
	for range 50_000 {
		// Hashes collide in threes, and their probe sequences wrap around the table's end.
		number := random.IntN(900)
		name, hash := strconv.Itoa(number), uint64(number/3*2-300)
		p := table.findPartition(name, hash)
		require.True(t, p == expected[name], "partition %s", name)
		if p == nil {
			expected[name] = &partition{name: name, hash: hash}
			table.addPartition(expected[name])
		} else {
			delete(expected, name)
			table.removePartition(p)
		}
	}
	require.Len(t, expected, table.count)
}
