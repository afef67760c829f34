package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		value := random.Uint64() >> random.IntN(65)
		require.Equal(t, binary.AppendUvarint([]byte{7}, value), AppendLongUvarint([]byte{7}, value))

		// The input may be truncated, overflow or have leading zeros.
		data := make([]byte, random.IntN(13))
		continuedCount := random.IntN(len(data) + 1)
		for i := range data {
			if data[i] = byte(random.Uint32()) >> random.IntN(9); i < continuedCount {
				data[i] |= 0x80
			}
		}
		expectedValue, expectedCount := binary.Uvarint(data)
		decoded, byteCount := DecodeUvarint(data)
		require.Equal(t, expectedValue, decoded, "data %x", data)
		require.Equal(t, expectedCount, byteCount, "data %x", data)
	}
}

// The write buffer encodes a row in place, before other rows.
func TestAppendLongUvarintLeavesTheSpareCapacityUnchanged(t *testing.T) {
	for shift := range 64 {
		memory := bytes.Repeat([]byte{0xaa}, 16)
		length := len(AppendLongUvarint(memory[:0], 1<<shift))
		require.Equal(t, bytes.Repeat([]byte{0xaa}, len(memory)-length), memory[length:])
	}
}

func BenchmarkVersion(b *testing.B) {
	const version = 0x0d1a_2b3c_4d5e_6f70
	buffer := make([]byte, 0, 16)
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			binary.Uvarint(binary.AppendUvarint(buffer, version))
		}
	})
	b.Run("words", func(b *testing.B) {
		for b.Loop() {
			DecodeUvarint(AppendLongUvarint(buffer, version))
		}
	})
}
