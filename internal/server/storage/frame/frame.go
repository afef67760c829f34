package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// ChecksumTable is that of frames and pages.
var ChecksumTable = crc32.MakeTable(crc32.Castagnoli)

const (
	// MaxRetainedBufferBytes is the largest buffer that a writer of frames keeps.
	MaxRetainedBufferBytes = 4 << 20
	// PageBytes is the unit of the page cache, to which writers pad their frames.
	PageBytes = 4 << 10
)

// A frame is the checksummed unit of every file outside Pebble and of the
// snapshot stream: magic, format version, checksum, body length and body.
const (
	formatVersion = 1
	Magic         = "\xf5FS"
	HeaderBytes   = 12
)

var (
	ErrPageChecksum   = errors.New("page checksum mismatch")
	errFrameMagic     = errors.New("frame has no magic number")
	errFrameTruncated = errors.New("frame is truncated")
	ErrChecksum       = errors.New("frame checksum mismatch")
)

// Start resets buffer to a frame header. The caller appends the body and calls Finish.
func Start(buffer []byte) []byte {
	return append(append(buffer[:0], Magic...), formatVersion, 0, 0, 0, 0, 0, 0, 0, 0)
}

func Finish(frame []byte, salt uint32) []byte {
	binary.LittleEndian.PutUint32(frame[8:], uint32(len(frame)-HeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Update(salt, ChecksumTable, frame[8:]))
	return frame
}

func Encode(body []byte) []byte { return Finish(append(Start(nil), body...), 0) }

// Decode returns the body of the frame at the start of data.
func Decode(data []byte, salt uint32) ([]byte, error) {
	switch {
	case len(data) < HeaderBytes:
		return nil, errFrameTruncated
	case string(data[:len(Magic)]) != Magic:
		return nil, errFrameMagic
	case data[len(Magic)] != formatVersion:
		return nil, fmt.Errorf("frame has format version %d, expected %d", data[len(Magic)], formatVersion)
	}
	end := HeaderBytes + int64(binary.LittleEndian.Uint32(data[8:]))
	if end > int64(len(data)) {
		return nil, errFrameTruncated
	}
	if crc32.Update(salt, ChecksumTable, data[8:end]) != binary.LittleEndian.Uint32(data[4:]) {
		return nil, ErrChecksum
	}
	return data[HeaderBytes:end], nil
}

// Read returns the body of the next frame of reader.
func Read(reader io.Reader, maxBodyBytes int) ([]byte, error) {
	var header [HeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	bodyBytes := int64(binary.LittleEndian.Uint32(header[8:]))
	if bodyBytes > int64(maxBodyBytes) {
		return nil, fmt.Errorf("frame body has %d bytes, the limit is %d", bodyBytes, maxBodyBytes)
	}
	frame := make([]byte, HeaderBytes+bodyBytes)
	if _, err := io.ReadFull(reader, frame[copy(frame, header[:]):]); err != nil {
		return nil, err
	}
	return Decode(frame, 0)
}

func NewCorruptionError(path string, offset int64, cause error) error {
	return fmt.Errorf("file %s is corrupt at offset %d: %w", path, offset, cause)
}

func AppendLengthPrefixed(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func CutLengthPrefixed(data []byte) (field, rest []byte, ok bool) {
	length, lengthBytes := binary.Uvarint(data)
	if lengthBytes <= 0 || length > uint64(len(data)-lengthBytes) {
		return nil, nil, false
	}
	data = data[lengthBytes:]
	return data[:length:length], data[length:], true
}
