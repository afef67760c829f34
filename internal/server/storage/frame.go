package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A frame is the checksummed unit of every file outside Pebble and of the
// snapshot stream: magic, format version, checksum, body length and body.
const (
	formatVersion    = 1
	frameMagic       = "\xf5FS"
	frameHeaderBytes = 12
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)

	errFrameMagic     = errors.New("frame has no magic number")
	errFrameTruncated = errors.New("frame is truncated")
	errFrameChecksum  = errors.New("frame checksum mismatch")
)

// startFrame resets buffer to a frame header. The caller appends the body and calls finishFrame.
func startFrame(buffer []byte) []byte {
	return append(append(buffer[:0], frameMagic...), formatVersion, 0, 0, 0, 0, 0, 0, 0, 0)
}

func finishFrame(frame []byte, salt uint32) []byte {
	byteOrder.PutUint32(frame[8:], uint32(len(frame)-frameHeaderBytes))
	byteOrder.PutUint32(frame[4:], crc32.Update(salt, checksumTable, frame[8:]))
	return frame
}

func encodeFrame(body []byte) []byte { return finishFrame(append(startFrame(nil), body...), 0) }

// decodeFrame returns the body of the frame at the start of data.
func decodeFrame(data []byte, salt uint32) ([]byte, error) {
	switch {
	case len(data) < frameHeaderBytes:
		return nil, errFrameTruncated
	case string(data[:len(frameMagic)]) != frameMagic:
		return nil, errFrameMagic
	case data[len(frameMagic)] != formatVersion:
		return nil, fmt.Errorf("frame has format version %d, expected %d", data[len(frameMagic)], formatVersion)
	}
	end := frameHeaderBytes + int64(byteOrder.Uint32(data[8:]))
	if end > int64(len(data)) {
		return nil, errFrameTruncated
	}
	if crc32.Update(salt, checksumTable, data[8:end]) != byteOrder.Uint32(data[4:]) {
		return nil, errFrameChecksum
	}
	return data[frameHeaderBytes:end], nil
}

// readFrame returns the body of the next frame of reader.
func readFrame(reader io.Reader, maxBodyBytes int) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	bodyBytes := int64(byteOrder.Uint32(header[8:]))
	if bodyBytes > int64(maxBodyBytes) {
		return nil, fmt.Errorf("frame body has %d bytes, the limit is %d", bodyBytes, maxBodyBytes)
	}
	frame := make([]byte, frameHeaderBytes+bodyBytes)
	if _, err := io.ReadFull(reader, frame[copy(frame, header[:]):]); err != nil {
		return nil, err
	}
	return decodeFrame(frame, 0)
}

func newCorruptionError(path string, offset int64, cause error) error {
	return fmt.Errorf("file %s is corrupt at offset %d: %w", path, offset, cause)
}
