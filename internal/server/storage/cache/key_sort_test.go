package cache

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeySorterReturnsTheNewestRowOfEachKeyInOrder(t *testing.T) {
	var sorter keySorter
	// Keys of these parts have long common prefixes, are prefixes of each other, and differ only in trailing zeros.
	parts := []string{"\x00", "\x01", "\xff", "{account}", strings.Repeat("\x00", 9), strings.Repeat("long", 5)}
	for seed := range uint64(300) {
		random, newestRows := rand.New(rand.NewPCG(seed, 1)), map[string]row{}
		sorter.rows = sorter.rows[:0]
		for index := range random.IntN(1 << (seed % 12)) {
			key := strings.Repeat("prefix", int(seed%3))
			for range random.IntN(2 + int(seed%7)) {
				key += parts[random.IntN(len(parts))]
			}
			r := row(append(make([]byte, rowHeaderBytes), key...))
			binary.LittleEndian.PutUint16(r[rowKeyBytesOffset:], uint16(len(key)))
			binary.LittleEndian.PutUint32(r[rowSizeOffset:], uint32(index)) // Tells the rows of one key apart.
			sorter.rows, newestRows[key] = append(sorter.rows, r), r
		}
		var expected []row
		for _, key := range slices.Sorted(maps.Keys(newestRows)) {
			expected = append(expected, newestRows[key])
		}
		require.Equal(t, expected, append([]row(nil), sorter.sortNewestRows()...), "seed %d", seed)
	}
}
