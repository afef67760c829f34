package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrame(f frame) []byte {
	var header [headerBytes]byte
	f.encodeHeader(&header)
	return append(header[:], f.payload...)
}

func decodeFrame(encoded []byte) (frame, error) {
	reader := frameReader{source: bytes.NewReader(encoded), maxPayloadBytes: 1000}
	return reader.readFrame()
}

func TestEveryBitFlipAndTruncationIsDetected(t *testing.T) {
	expected := newFrame([]byte("payload"))
	expected.flags, expected.sequence, expected.sentAt = flagHasCopies, 1<<31, 1<<60
	encoded := encodeFrame(expected)
	decoded, err := decodeFrame(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
	for bitIndex := range 8 * len(encoded) {
		corrupted := slices.Clone(encoded)
		corrupted[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := decodeFrame(corrupted)
		require.ErrorIs(t, err, errCorruptFrame)
		_, err = decodeFrame(encoded[:bitIndex/8])
		require.Error(t, err)
	}
	_, err = decodeFrame(encodeFrame(newFrame(make([]byte, 1001))))
	require.ErrorContains(t, err, "length is 1001")
}

func TestReaderResumesAtEveryOffset(t *testing.T) {
	expected := newFrame([]byte("payload"))
	encoded, source := encodeFrame(expected), new(bytes.Buffer)
	reader := frameReader{source: source, maxPayloadBytes: 1000}
	for offset := range encoded {
		source.Write(encoded[:offset])
		_, err := reader.readFrame()
		require.Error(t, err)
		source.Write(encoded[offset:])
		decoded, err := reader.readFrame()
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func TestReaderDiscardsOnlyKnownCopiesAndResumesAtEveryOffset(t *testing.T) {
	duplicates, source := new(duplicateFilter), new(bytes.Buffer)
	duplicates.markReceived(7)
	reader := frameReader{source: source, maxPayloadBytes: 1000, duplicates: duplicates}
	for _, test := range []struct {
		flags    uint8
		sequence uint32
		isCopy   bool
	}{{flagHasCopies, 7, true}, {flagHasCopies, 8, false}, {flagHasCopies, 7 + duplicateWindow, false}, {0, 7, false}} {
		expected := newFrame([]byte("payload"))
		expected.flags, expected.sequence = test.flags, test.sequence
		encoded := encodeFrame(expected)
		if test.isCopy {
			expected.payload, expected.discardedBytes = nil, len(expected.payload)
		}
		for offset := range encoded {
			source.Write(encoded[:offset])
			_, err := reader.readFrame()
			require.Error(t, err)
			source.Write(encoded[offset:])
			decoded, err := reader.readFrame()
			require.NoError(t, err)
			require.Equal(t, expected, decoded)
			require.Equal(t, len(encoded), decoded.getWireBytes())
		}
	}
}

func TestHelloOfAnotherVersionIsRejected(t *testing.T) {
	encoded := hello{}.encodePayload()
	encoded[len(helloMagic)] = 1
	_, err := readHello(bytes.NewReader(encoded))
	require.ErrorContains(t, err, "peer protocol version is 1, expected 5")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(newFrame(nil)))
	f.Add(encodeFrame(newFrame([]byte("payload"))))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeFrame(input); err == nil {
			require.Equal(t, input[:decoded.getWireBytes()], encodeFrame(decoded))
		}
	})
}

func FuzzReadHello(f *testing.F) {
	preamble := hello{}.encodePayload()[:len(helloMagic)+2]
	valid := hello{kind: kindBulk, from: 1, to: 2, identity: testIdentity}.encodePayload()
	f.Add(valid)
	f.Add(valid[len(preamble)+headerBytes:])
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = readHello(bytes.NewReader(input))
		// Valid checksums let the input reach the payload decoder.
		encoded := slices.Concat(preamble, encodeFrame(newFrame(input)))
		if decoded, err := readHello(bytes.NewReader(encoded)); err == nil {
			require.Equal(t, encoded, decoded.encodePayload())
		}
	})
}
