package transport

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// Traffic between regions costs far more than the CPU time to compress it; journal/cross-region-bytes.md
// has the figures. A smaller payload gains too little, and a larger one would delay the votes behind it.
const (
	minCompressedPayloadBytes = 1 << 10
	maxCompressedPayloadBytes = 256 << 10
)

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// newCompressedFrame is newFrame with the payload compressed into buffer, if that saves an eighth.
func newCompressedFrame(payload []byte, buffer *[]byte) frame {
	if len(payload) < minCompressedPayloadBytes || len(payload) > maxCompressedPayloadBytes {
		return newFrame(payload)
	}
	*buffer = slices.Grow((*buffer)[:0], s2.MaxEncodedLen(len(payload)))
	block := s2.Encode((*buffer)[:cap(*buffer)], payload)
	if len(block) > len(payload)*7/8 {
		return newFrame(payload)
	}
	f := newFrame(block)
	f.flags = flagCompressed
	return f
}

// decodePayload returns what the sender passed to Send.
func (f *frame) decodePayload() ([]byte, error) {
	if f.flags&flagCompressed == 0 {
		return f.payload, nil
	}
	if length, _ := s2.DecodedLen(f.payload); length > maxCompressedPayloadBytes { // Decode reports its error.
		return nil, fmt.Errorf("%w: decompressed length is %d, expected at most %d", errCorruptFrame, length, maxCompressedPayloadBytes)
	}
	return s2.Decode(nil, f.payload)
}
