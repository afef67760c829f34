package rows

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
)

// A row file is a sequence of pages, whose payloads form one stream of rows. These are the fields of a page's header.
const (
	pageChecksumOffset = 0
	pageRowBytesOffset = 4 // The size of the rows that start in this page or an earlier one.
	pageFirstRowOffset = 8 // Where in the payload the first row starts, or PayloadBytes if none does.
	pageHeaderBytes    = 10

	PageBytes    = 4096
	PayloadBytes = PageBytes - pageHeaderBytes

	// A shorter value is not worth an S2 block.
	minCompressedValueBytes = 192
)

var errRowMismatch = errors.New("the ordered index refers to a row that the page does not hold")

// Address is the position of a row in the stream of a file. Its length is never 0.
type Address struct {
	FileNumber     uint64
	Offset, Length uint32
}

// FileID is the low bits of a file's number, in which no two existing files agree.
type FileID uint16

// PageRange is consecutive pages of one file.
type PageRange struct {
	File         FileID
	First, Count int
}

func (a Address) GetPages() PageRange {
	first := int(a.Offset / PayloadBytes)
	return PageRange{FileID(a.FileNumber), first, int((a.Offset+a.Length-1)/PayloadBytes) - first + 1}
}

// AppendAddress appends the Pebble value of a row in a file. Its first byte is 0, which no version is.
func AppendAddress(buffer []byte, a Address) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(append(buffer, 0), a.FileNumber), uint64(a.Offset)), uint64(a.Length))
}

func IsAddress(stored []byte) bool { return len(stored) > 0 && stored[0] == 0 }

// DecodeAddress returns the zero address for a Pebble value that is inline.
func DecodeAddress(stored []byte) (Address, error) {
	if !IsAddress(stored) {
		return Address{}, nil
	}
	var fields [3]uint64
	rest := stored[1:]
	for i := range fields {
		var length int
		if fields[i], length = binary.Uvarint(rest); length <= 0 {
			break
		}
		rest = rest[length:]
	}
	if len(rest) > 0 || fields[2] == 0 || fields[1]|fields[2] > math.MaxInt32 {
		return Address{}, fmt.Errorf("row address %x is malformed", stored)
	}
	return Address{fields[0], uint32(fields[1]), uint32(fields[2])}, nil
}

// computePageChecksum also covers the page's position, so that a misdirected write or read is detected.
func computePageChecksum(page []byte, fileNumber uint64, pageIndex int) uint32 {
	return crc32.Update(uint32(fileNumber)*0x9e3779b1+uint32(pageIndex), frame.ChecksumTable, page[pageRowBytesOffset:PageBytes])
}

// StoredRow is a row of a file: an entry's key, and its inline Pebble value or an S2 block of that.
type StoredRow struct {
	Key, body    []byte
	isCompressed bool
	missingBytes int // Of body; see DecodeRowStart.
}

// appendRowHeader appends what precedes the key and the body. Its first byte is not 0, which padding is.
func appendRowHeader(buffer []byte, r StoredRow) []byte {
	keyField := uint64(len(r.Key)) << 1
	if r.isCompressed {
		keyField++
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(r.body))), keyField)
}

// DecodeStoredRow returns the row at the start of data and its length, which is 0 for padding or a truncated row.
func DecodeStoredRow(data []byte) (StoredRow, int) {
	if r, length := DecodeRowStart(data); !r.IsTruncated() {
		return r, length
	}
	return StoredRow{}, 0
}

// DecodeRowStart is DecodeStoredRow, but accepts a row of which data lacks the end of the body.
func DecodeRowStart(data []byte) (StoredRow, int) {
	bodyBytes, firstLength := binary.Uvarint(data)
	keyField, secondLength := binary.Uvarint(data[max(firstLength, 0):])
	if bodyBytes == 0 || secondLength <= 0 || bodyBytes|keyField > math.MaxInt32/2 {
		return StoredRow{}, 0
	}
	keyStart := firstLength + secondLength
	keyEnd := keyStart + int(keyField>>1)
	if keyEnd > len(data) {
		return StoredRow{}, 0
	}
	end := keyEnd + int(bodyBytes)
	return StoredRow{data[keyStart:keyEnd], data[keyEnd:min(end, len(data))], keyField&1 != 0, max(end-len(data), 0)}, end
}

// IsTruncated reports whether the row lacks the end of its body.
func (r StoredRow) IsTruncated() bool { return r.missingBytes > 0 }

// DecodeVersion returns the version and the length of the value from the start of the body. The version is 0 if
// only GetDatabaseValue can tell, because an S2 block has encoded a part of it as a copy.
func (r StoredRow) DecodeVersion() (version uint64, valueBytes int) {
	start, inlineBytes := r.body, len(r.body)+r.missingBytes
	if r.isCompressed {
		start, inlineBytes = decodeFirstLiteral(r.body)
	}
	version, length := binary.Uvarint(start) // It returns 0 for a truncated or malformed varint.
	return version, inlineBytes - length
}

// decodeFirstLiteral returns the part of the first literal of an S2 block that block holds, and the block's decoded length.
// The tag of a literal holds its length minus 1, or above maxShortLength the size of a little-endian field with that.
func decodeFirstLiteral(block []byte) (literal []byte, decodedBytes int) {
	const tagBits, maxShortLength = 2, 59
	blockBytes, headerBytes := binary.Uvarint(block)
	if headerBytes <= 0 || headerBytes == len(block) || block[headerBytes]&(1<<tagBits-1) != 0 {
		return nil, 0
	}
	length, rest := uint32(block[headerBytes]>>tagBits), block[headerBytes+1:]
	if length > maxShortLength {
		var field [4]byte
		rest = rest[copy(field[:length-maxShortLength], rest):]
		length = binary.LittleEndian.Uint32(field[:])
	}
	return rest[:min(int(length)+1, len(rest))], int(blockBytes)
}

// GetDatabaseValue returns the inline Pebble value of a row that is not truncated. It may be in *buffer.
func (r StoredRow) GetDatabaseValue(buffer *[]byte) (_ []byte, err error) {
	if !r.isCompressed {
		return r.body, nil
	}
	*buffer, err = s2.Decode((*buffer)[:cap(*buffer)], r.body)
	return *buffer, err
}
