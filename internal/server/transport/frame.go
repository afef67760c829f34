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
// The header has its own checksum so that a corrupt length causes no allocation. With TLS, only the payload of a bulk frame or a hello has one.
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
	// discardedBytes, if not 0, is the length of a payload that the reader has dropped as a copy.
	discardedBytes int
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

func (f *frame) getWireBytes() int { return headerBytes + len(f.payload) + f.discardedBytes }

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
	isAuthenticated bool // By TLS, so a payload has no checksum.
	// duplicates, unless it is nil, holds the sequence numbers whose payloads need neither memory nor a checksum.
	duplicates *duplicateFilter

	header                    [headerBytes]byte
	current                   frame // Set once the header is complete.
	headerCount, payloadCount int   // Bytes of the current frame that are read.
}

// readFrame returns the next frame, with a newly allocated payload unless it is a known copy.
func (r *frameReader) readFrame() (frame, error) {
	if r.current.payload == nil && r.current.discardedBytes == 0 {
		if err := r.readHeader(); err != nil {
			return frame{}, err
		}
	}
	if err := r.readPayload(); err != nil {
		return frame{}, err
	}
	decoded := r.current
	r.current, r.headerCount, r.payloadCount = frame{}, 0, 0
	if decoded.discardedBytes == 0 && !r.isAuthenticated && computeChecksum(decoded.payload) != decoded.checksum {
		return frame{}, fmt.Errorf("%w: payload checksum mismatch", errCorruptFrame)
	}
	return decoded, nil
}

func (r *frameReader) readHeader() error {
	header, f := r.header[:], &r.current
	if err := r.fillBuffer(header, &r.headerCount); err != nil {
		return err
	}
	if computeChecksum(header[:21]) != binary.LittleEndian.Uint32(header[21:]) {
		return fmt.Errorf("%w: header checksum mismatch", errCorruptFrame)
	}
	length := binary.LittleEndian.Uint32(header)
	if length > r.maxPayloadBytes {
		return fmt.Errorf("%w: length is %d, expected at most %d", errCorruptFrame, length, r.maxPayloadBytes)
	}
	f.flags, f.sequence = header[4], binary.LittleEndian.Uint32(header[5:])
	f.sentAt, f.checksum = time.Duration(binary.LittleEndian.Uint64(header[9:])), binary.LittleEndian.Uint32(header[17:])
	if length > 0 && f.flags&flagHasCopies != 0 && r.duplicates != nil && r.duplicates.isReceived(f.sequence) {
		f.discardedBytes = int(length)
	} else {
		f.payload = make([]byte, length)
	}
	return nil
}

func (r *frameReader) readPayload() error {
	if r.current.discardedBytes == 0 {
		return r.fillBuffer(r.current.payload, &r.payloadCount)
	}
	byteCount, err := io.CopyN(io.Discard, r.source, int64(r.current.discardedBytes-r.payloadCount))
	r.payloadCount += int(byteCount)
	return err
}

func (r *frameReader) fillBuffer(buffer []byte, filledCount *int) error {
	byteCount, err := io.ReadFull(r.source, buffer[*filledCount:])
	*filledCount += byteCount
	return err
}
