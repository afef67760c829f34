package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/codec"
)

// headerBytes is the size of the length and the checksum that precede a message on a peer stream.
const headerBytes = 4 + 8

// WriteMessage sends what code encodes.
func WriteMessage(stream io.Writer, code func(*codec.Coder)) error {
	c := codec.Coder{Data: make([]byte, headerBytes, 4<<10)}
	code(&c)
	binary.LittleEndian.PutUint32(c.Data, uint32(len(c.Data)-headerBytes))
	binary.LittleEndian.PutUint64(c.Data[4:], xxhash.Sum64(c.Data[headerBytes:]))
	_, err := stream.Write(c.Data)
	return err
}

// ErrNoMessage is the error of ReadMessage if no further message begins.
var ErrNoMessage = errors.New("the stream has ended")

// ReadMessage passes the next message, of at most maxBytes, to code.
func ReadMessage(stream io.Reader, maxBytes uint32, code func(*codec.Coder)) error {
	var header [headerBytes]byte
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return fmt.Errorf("%w: %w", ErrNoMessage, err)
	}
	byteCount := binary.LittleEndian.Uint32(header[:])
	if byteCount > maxBytes {
		return fmt.Errorf("message has %d bytes, the limit is %d", byteCount, maxBytes)
	}
	data := make([]byte, byteCount)
	if _, err := io.ReadFull(stream, data); err != nil {
		return err
	}
	if xxhash.Sum64(data) != binary.LittleEndian.Uint64(header[4:]) {
		return fmt.Errorf("message of %d bytes has a wrong checksum", byteCount)
	}
	c := codec.NewDecoder(data)
	code(&c)
	return c.Finish()
}
