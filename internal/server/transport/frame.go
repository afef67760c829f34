package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"
)

// A frame is a header followed by its payload. The header is, in little endian:
//
//	payload length (4) | flags (1) | sequence (4) | send time (8) | payload CRC-32C (4) | header CRC-32C (4)
//
// The header has its own checksum so that a corrupt length causes no allocation.
const headerBytes = 25

const (
	// flagHasCopies marks a frame that is sent on several connections.
	flagHasCopies = 1 << iota
	// flagRequestsRedundancy asks the receiver to send copies of its own frames.
	flagRequestsRedundancy
	// flagCompressed marks a payload that is an S2 block.
	flagCompressed
)

var (
	errCorruptFrame = errors.New("corrupt frame")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

type frame struct {
	flags    uint8
	sequence uint32        // Equal in all copies; meaningful with flagHasCopies.
	sentAt   time.Duration // hrtimer.Now at the sender.
	checksum uint32
	payload  []byte
}

func newFrame(payload []byte) frame {
	return frame{payload: payload, checksum: computeChecksum(payload)}
}

// computeChecksum returns the CRC-32C of data. From 504 bytes on, hash/crc32 interleaves three
// streams and joins them with tables, whose cache misses take longer than the rest.
func computeChecksum(data []byte) (checksum uint32) {
	const pieceBytes = 496
	for piece := range slices.Chunk(data, pieceBytes) {
		checksum = crc32.Update(checksum, castagnoliTable, piece)
	}
	return checksum
}

func (f *frame) getWireBytes() int { return headerBytes + len(f.payload) }

func (f *frame) encodeHeader(header *[headerBytes]byte) {
	binary.LittleEndian.PutUint32(header[0:], uint32(len(f.payload)))
	header[4] = f.flags
	binary.LittleEndian.PutUint32(header[5:], f.sequence)
	binary.LittleEndian.PutUint64(header[9:], uint64(f.sentAt))
	binary.LittleEndian.PutUint32(header[17:], f.checksum)
	binary.LittleEndian.PutUint32(header[21:], computeChecksum(header[:21]))
}

// frameReader decodes frames. It reads no byte past the frame that it returns,
// and can continue after an error of its source.
type frameReader struct {
	source          io.Reader
	maxPayloadBytes uint32

	header                    [headerBytes]byte
	payload                   []byte // Nil until the header is complete.
	headerCount, payloadCount int    // Bytes of the current frame that are read.
}

// readFrame returns the next frame, with a newly allocated payload.
func (r *frameReader) readFrame() (frame, error) {
	header := r.header[:]
	if r.payload == nil {
		if err := r.fillBuffer(header, &r.headerCount); err != nil {
			return frame{}, err
		}
		if computeChecksum(header[:21]) != binary.LittleEndian.Uint32(header[21:]) {
			return frame{}, fmt.Errorf("%w: header checksum mismatch", errCorruptFrame)
		}
		length := binary.LittleEndian.Uint32(header)
		if length > r.maxPayloadBytes {
			return frame{}, fmt.Errorf("%w: length is %d, expected at most %d", errCorruptFrame, length, r.maxPayloadBytes)
		}
		r.payload = make([]byte, length)
	}
	if err := r.fillBuffer(r.payload, &r.payloadCount); err != nil {
		return frame{}, err
	}
	decoded := frame{
		flags:    header[4],
		sequence: binary.LittleEndian.Uint32(header[5:]),
		sentAt:   time.Duration(binary.LittleEndian.Uint64(header[9:])),
		checksum: binary.LittleEndian.Uint32(header[17:]),
		payload:  r.payload,
	}
	r.payload, r.headerCount, r.payloadCount = nil, 0, 0
	if computeChecksum(decoded.payload) != decoded.checksum {
		return frame{}, fmt.Errorf("%w: payload checksum mismatch", errCorruptFrame)
	}
	return decoded, nil
}

func (r *frameReader) fillBuffer(buffer []byte, filledCount *int) error {
	byteCount, err := io.ReadFull(r.source, buffer[*filledCount:])
	*filledCount += byteCount
	return err
}
