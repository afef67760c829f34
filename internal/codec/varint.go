package codec

import (
	"encoding/binary"
	"math/bits"
)

// A version takes 9 bytes as a varint, and a trade codes about 30 of them on each replica. These functions
// handle 8 bytes at a time, and are otherwise equivalent to those of encoding/binary.

const continuationBits = 0x8080808080808080

// DecodeUvarint is binary.Uvarint.
func DecodeUvarint(data []byte) (value uint64, byteCount int) {
	if len(data) < 9 {
		return binary.Uvarint(data)
	}
	word := binary.LittleEndian.Uint64(data)
	if lastBytes := ^word & continuationBits; lastBytes != 0 {
		return packGroups(word & (lastBytes ^ (lastBytes - 1))), bits.TrailingZeros64(lastBytes)/8 + 1
	}
	if data[8] >= 0x80 {
		return binary.Uvarint(data)
	}
	return packGroups(word) | uint64(data[8])<<56, 9
}

// packGroups joins the low 7 bits of each byte of word.
func packGroups(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// AppendLongUvarint is binary.AppendUvarint for a value that usually has over 56 bits.
func AppendLongUvarint(buffer []byte, value uint64) []byte {
	if value >= 1<<56 {
		word := value&0x000000000fffffff | value<<4&0x0fffffff00000000
		word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
		word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
		buffer, value = binary.LittleEndian.AppendUint64(buffer, word|continuationBits), value>>56
	}
	return binary.AppendUvarint(buffer, value)
}
