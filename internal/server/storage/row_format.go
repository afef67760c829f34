package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/klauspost/compress/s2"
)

// A row file is a sequence of pages, whose payloads form one stream of rows. These are the fields of a page's header.
const (
	pageChecksumOffset = 0
	pageRowBytesOffset = 4 // The size of the rows that start in this page or an earlier one.
	pageFirstRowOffset = 8 // Where in the payload the first row starts, or rowPayloadBytes if none does.
	pageHeaderBytes    = 10

	rowPageBytes    = 4096
	rowPayloadBytes = rowPageBytes - pageHeaderBytes

	// A shorter value is not worth an S2 block.
	minCompressedValueBytes = 192
)

var (
	errPageChecksum = errors.New("page checksum mismatch")
	errRowMismatch  = errors.New("the ordered index refers to a row that the page does not hold")
)

// rowAddress is the position of a row in the stream of a file. Its length is never 0.
type rowAddress struct {
	fileNumber     uint64
	offset, length uint32
}

// fileID is the low bits of a file's number, in which no two existing files agree.
type fileID uint16

// pageRange is consecutive pages of one file.
type pageRange struct {
	file         fileID
	first, count int
}

func (a rowAddress) getPages() pageRange {
	first := int(a.offset / rowPayloadBytes)
	return pageRange{fileID(a.fileNumber), first, int((a.offset+a.length-1)/rowPayloadBytes) - first + 1}
}

// appendAddress appends the Pebble value of a row in a file. Its first byte is 0, which no version is.
func appendAddress(buffer []byte, a rowAddress) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(append(buffer, 0), a.fileNumber), uint64(a.offset)), uint64(a.length))
}

func isAddress(stored []byte) bool { return len(stored) > 0 && stored[0] == 0 }

// decodeAddress returns the zero address for a Pebble value that is inline.
func decodeAddress(stored []byte) (rowAddress, error) {
	if !isAddress(stored) {
		return rowAddress{}, nil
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
		return rowAddress{}, fmt.Errorf("row address %x is malformed", stored)
	}
	return rowAddress{fields[0], uint32(fields[1]), uint32(fields[2])}, nil
}

// computePageChecksum also covers the page's position, so that a misdirected write or read is detected.
func computePageChecksum(page []byte, fileNumber uint64, pageIndex int) uint32 {
	return crc32.Update(uint32(fileNumber)*0x9e3779b1+uint32(pageIndex), checksumTable, page[pageRowBytesOffset:rowPageBytes])
}

// storedRow is a row of a file: an entry's key, and its inline Pebble value or an S2 block of that.
type storedRow struct {
	key, body    []byte
	isCompressed bool
}

// appendRowHeader appends what precedes the key and the body. Its first byte is not 0, which padding is.
func appendRowHeader(buffer []byte, r storedRow) []byte {
	keyField := uint64(len(r.key)) << 1
	if r.isCompressed {
		keyField++
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(r.body))), keyField)
}

// decodeStoredRow returns the row at the start of data and its length, which is 0 for padding or a truncated row.
func decodeStoredRow(data []byte) (storedRow, int) {
	bodyBytes, firstLength := binary.Uvarint(data)
	keyField, secondLength := binary.Uvarint(data[max(firstLength, 0):])
	if bodyBytes == 0 || secondLength <= 0 || bodyBytes|keyField > math.MaxInt32/2 {
		return storedRow{}, 0
	}
	keyStart := firstLength + secondLength
	keyEnd := keyStart + int(keyField>>1)
	if end := keyEnd + int(bodyBytes); end <= len(data) {
		return storedRow{data[keyStart:keyEnd], data[keyEnd:end], keyField&1 != 0}, end
	}
	return storedRow{}, 0
}

// getDatabaseValue returns the inline Pebble value, which may be in *buffer.
func (r storedRow) getDatabaseValue(buffer *[]byte) (_ []byte, err error) {
	if !r.isCompressed {
		return r.body, nil
	}
	*buffer, err = s2.Decode((*buffer)[:cap(*buffer)], r.body)
	return *buffer, err
}
