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
func computePageChecksum(page []byte, file *File, pageIndex int) uint32 {
	return crc32.Update(uint32(file.Number)*0x9e3779b1+uint32(pageIndex)+file.salt, frame.ChecksumTable, page[pageRowBytesOffset:PageBytes])
}

// StoredRow is a row of a file: an entry's key, and its inline Pebble value or an S2 block of that.
type StoredRow struct {
	Key, body    []byte
	isCompressed bool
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
	bodyBytes, firstLength := binary.Uvarint(data)
	keyField, secondLength := binary.Uvarint(data[max(firstLength, 0):])
	if bodyBytes == 0 || secondLength <= 0 || bodyBytes|keyField > math.MaxInt32/2 {
		return StoredRow{}, 0
	}
	keyStart := firstLength + secondLength
	keyEnd := keyStart + int(keyField>>1)
	if end := keyEnd + int(bodyBytes); end <= len(data) {
		return StoredRow{data[keyStart:keyEnd], data[keyEnd:end], keyField&1 != 0}, end
	}
	return StoredRow{}, 0
}

// GetDatabaseValue returns the inline Pebble value, which may be in *buffer.
func (r StoredRow) GetDatabaseValue(buffer *[]byte) (_ []byte, err error) {
	if !r.isCompressed {
		return r.body, nil
	}
	*buffer, err = s2.Decode((*buffer)[:cap(*buffer)], r.body)
	return *buffer, err
}
