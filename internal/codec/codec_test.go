package codec_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/codec"
)

// sample has one field for each function of the package.
type sample struct {
	unsigned, fixed uint64
	signed          int64
	small           uint8
	flag            bool
	array           [3]byte
	bytes           []byte
	text            string
	set             []uint64
}

func (s *sample) code(c *codec.Coder) {
	codec.Uvarint(c, &s.unsigned)
	codec.Fixed64(c, &s.fixed)
	codec.Varint(c, &s.signed)
	codec.Uvarint(c, &s.small)
	codec.Bool(c, &s.flag)
	codec.Array(c, s.array[:])
	codec.Bytes(c, &s.bytes)
	codec.String(c, &s.text)
	codec.SortedSet(c, &s.set)
}

func decodeSample(data []byte) (decoded sample, err error) {
	decoder := codec.NewDecoder(data)
	decoded.code(&decoder)
	return decoded, decoder.Finish()
}

func TestOnlyTheExactEncodingDecodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := sample{
			unsigned: rapid.Uint64().Draw(t, "unsigned"), fixed: rapid.Uint64().Draw(t, "fixed"), signed: rapid.Int64().Draw(t, "signed"),
			small: rapid.Uint8().Draw(t, "small"), flag: rapid.Bool().Draw(t, "flag"), array: rapid.Make[[3]byte]().Draw(t, "array"),
			bytes: append([]byte(nil), rapid.String().Draw(t, "bytes")...), text: rapid.String().Draw(t, "text"),
			set: slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.Uint64Min(1), rapid.ID).Draw(t, "set"))),
		}
		encoder := codec.NewEncoder(nil)
		original.code(&encoder)
		decoded, err := decodeSample(encoder.Data)
		require.NoError(t, err)
		require.Equal(t, original, decoded)
		for length := range encoder.Data {
			_, err = decodeSample(encoder.Data[:length])
			require.Error(t, err, "prefix of %d bytes", length)
		}
		_, err = decodeSample(append(encoder.Data, 0))
		require.ErrorContains(t, err, "1 trailing bytes")
	})
}

func TestValuesOutOfRangeAreRejected(t *testing.T) {
	encodeUvarints := func(values ...uint64) (data []byte) {
		for _, value := range values {
			data = binary.AppendUvarint(data, value)
		}
		return data
	}
	decodeSet := func(c *codec.Coder) { codec.SortedSet(c, new([]uint64)) }
	for name, test := range map[string]struct {
		data   []byte
		decode func(*codec.Coder)
	}{
		"uint8 overflow":      {encodeUvarints(256), func(c *codec.Coder) { codec.Uvarint(c, new(uint8)) }},
		"negative int":        {encodeUvarints(math.MaxUint64), func(c *codec.Coder) { codec.Uvarint(c, new(int)) }},
		"more than 64 bits":   {append(slices.Repeat([]byte{0xff}, 10), 1), func(c *codec.Coder) { codec.Uvarint(c, new(uint64)) }},
		"length beyond input": {encodeUvarints(1 << 50), func(c *codec.Coder) { codec.Length(c, new([]uint64)) }},
		"bytes beyond input":  {encodeUvarints(math.MaxInt64), func(c *codec.Coder) { codec.Bytes(c, new([]byte)) }},
		"zero in a set":       {encodeUvarints(1, 0), decodeSet},
		"duplicate in a set":  {encodeUvarints(2, 5, 0), decodeSet},
		"overflow in a set":   {encodeUvarints(2, 5, math.MaxUint64), decodeSet},
	} {
		decoder := codec.NewDecoder(test.data)
		test.decode(&decoder)
		require.Error(t, decoder.Finish(), name)
	}
}

func TestFirstErrorIsKeptAndLaterValuesAreZero(t *testing.T) {
	decoder, value := codec.NewDecoder([]byte{7}), uint64(1)
	decoder.Require(false, "first")
	codec.Uvarint(&decoder, &value)
	require.Zero(t, value)
	require.EqualError(t, decoder.Finish(), "first")
}

func TestAppendToDecodedBytesLeavesTheInputIntact(t *testing.T) {
	input := []byte{1, 'a', 'b'}
	decoder := codec.NewDecoder(input)
	var decoded []byte
	codec.Bytes(&decoder, &decoded)
	require.Equal(t, "ax", string(append(decoded, 'x')))
	require.Equal(t, []byte{1, 'a', 'b'}, input)
}
