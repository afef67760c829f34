package frame

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
)

// After a block that shrinks by less than a third, uncompressedRunBytes are
// stored as they are: writing the extra bytes costs less than searching for matches.
const uncompressedRunBytes = 1 << 20

// Compressor writes the S2 blocks of one file, and compresses them while that pays.
type Compressor struct {
	skippedBytes int // Remaining before the next trial.
}

func (c *Compressor) AppendBlock(buffer, data []byte) []byte {
	if c.skippedBytes > 0 && len(data) > 0 {
		c.skippedBytes = max(0, c.skippedBytes-len(data))
		return AppendUncompressed(buffer, data)
	}
	extended := AppendCompressed(buffer, data)
	if 3*(len(extended)-len(buffer)) > 2*len(data) {
		// A small block says little about later ones.
		c.skippedBytes += min(32*len(data), uncompressedRunBytes)
	}
	return extended
}

// AppendJoinedBlock appends one block of head followed by tail. head must not be empty.
func (c *Compressor) AppendJoinedBlock(buffer, head, tail []byte) []byte {
	if len(tail) == 0 {
		return c.AppendBlock(buffer, head)
	}
	// The spare page is for the caller's padding.
	buffer = slices.Grow(buffer, binary.MaxVarintLen64+s2.MaxEncodedLen(len(head))+s2.MaxEncodedLen(len(tail))+PageBytes)
	buffer = binary.AppendUvarint(buffer, uint64(len(head)+len(tail)))
	// The head is often too short to shrink, so it is no trial.
	buffer = removeBlockLength(AppendCompressed(buffer, head), len(buffer))
	return removeBlockLength(c.AppendBlock(buffer, tail), len(buffer))
}

// removeBlockLength removes the length of the block at start. Blocks without one concatenate, as in s2.ConcatBlocks.
func removeBlockLength(buffer []byte, start int) []byte {
	_, lengthBytes := binary.Uvarint(buffer[start:])
	return slices.Delete(buffer, start, start+lengthBytes)
}

func AppendCompressed(buffer, data []byte) []byte {
	buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(data)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], data))]
}

// AppendUncompressed appends an S2 block of one literal. data must not be empty.
func AppendUncompressed(buffer, data []byte) []byte {
	const longLiteralTag = 63 << 2 // Followed by the length less one, in 4 bytes.
	buffer = append(binary.AppendUvarint(buffer, uint64(len(data))), longLiteralTag)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(data)-1)), data...)
}
