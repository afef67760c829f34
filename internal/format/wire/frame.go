// Package wire defines the messages between nodes and their encoding, which the
// vote log and the slot records share.
package wire

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// FormatVersion is the first byte of every frame, log chunk and slot record.
	FormatVersion = 1
	// MaxFrameBytes bounds the encoded size of a frame.
	MaxFrameBytes = 64 << 20

	frameHeaderBytes = 9
	// maxSlot keeps slot times and key versions within an int64.
	maxSlot = 1 << 42
)

// Frame is a decoded batch of messages from one node to another.
type Frame struct {
	// SendTime is the sender's cluster time, or 0 if it is not synchronized.
	SendTime time.Duration
	Messages []Message
}

// Message is one of the pointer types in messageFactories. A message is
// immutable once it is sent or decoded.
type Message interface {
	getKind() messageKind
	code(c *coder)
}

// coder adds to a codec.Coder the layout against which decoded values are checked.
type coder struct {
	codec.Coder
	layout topology.Layout
	// request is scratch space for validation.
	request txn.Request
}

// decoders keeps the scratch space of decoders between frames.
var decoders = sync.Pool{New: func() any { return new(coder) }}

type messageKind uint8

// The values are part of the wire and disk formats.
const (
	kindAttempt messageKind = iota + 1
	kindConsensus
	kindLogHeader
	kindState
	kindResendRequest
	kindBodyRequest
	kindReport
	kindPull
	kindResult
	kindHeartbeat
	kindRecordRequest
	kindRecords
	kindDependency
	kindWatermark
)

var messageFactories = [...]func() Message{
	kindAttempt:       func() Message { return new(Attempt) },
	kindConsensus:     func() Message { return new(Consensus) },
	kindLogHeader:     func() Message { return new(LogHeader) },
	kindState:         func() Message { return new(State) },
	kindResendRequest: func() Message { return new(ResendRequest) },
	kindBodyRequest:   func() Message { return new(BodyRequest) },
	kindReport:        func() Message { return new(Report) },
	kindPull:          func() Message { return new(Pull) },
	kindResult:        func() Message { return new(Result) },
	kindHeartbeat:     func() Message { return new(Heartbeat) },
	kindRecordRequest: func() Message { return new(RecordRequest) },
	kindRecords:       func() Message { return new(Records) },
	kindDependency:    func() Message { return new(Dependency) },
	kindWatermark:     func() Message { return new(Watermark) },
}

// Encoder builds frames in a buffer that it reuses.
type Encoder struct{ coder coder }

// Append adds message to the frame.
func (e *Encoder) Append(message Message) {
	if len(e.coder.Data) == 0 {
		e.coder.Data = append(e.coder.Data, make([]byte, frameHeaderBytes)...)
	}
	// append grows a large buffer by a quarter, which copies a frame five times.
	if size := len(e.coder.Data); cap(e.coder.Data)-size < size/4 {
		e.coder.Data = slices.Grow(e.coder.Data, size)
	}
	e.coder.Data = append(e.coder.Data, byte(message.getKind()))
	message.code(&e.coder)
}

// GetSize returns the size of the frame so far, 0 if it has no messages.
func (e *Encoder) GetSize() int { return len(e.coder.Data) }

// Finish returns the frame, which must have a message, and starts a new one.
func (e *Encoder) Finish(sendTime time.Duration) []byte {
	const maxRetainedBytes = 1 << 20
	data := e.coder.Data
	header := codec.NewEncoder(append(data[:0], FormatVersion))
	codec.Fixed64(&header, &sendTime)
	if cap(data) > maxRetainedBytes {
		e.coder.Data = nil
		return data
	}
	e.coder.Data = data[:0]
	return append([]byte(nil), data...)
}

// DecodeFrame parses data, which the Frame aliases and which must never be
// modified afterwards. It is safe for concurrent use.
func DecodeFrame(data []byte, layout topology.Layout) (*Frame, error) {
	c, err := newDecoder(data, layout)
	if err != nil {
		return nil, err
	}
	defer decoders.Put(c)
	frame := &Frame{Messages: make([]Message, 0, min(len(data)/128+2, 256))}
	codec.Fixed64(&c.Coder, &frame.SendTime)
	for len(c.Data) > 0 {
		kind := int(c.Data[0])
		if kind == 0 || kind >= len(messageFactories) {
			return nil, fmt.Errorf("message %d has unknown kind %d", len(frame.Messages), kind)
		}
		c.Data = c.Data[1:]
		message := messageFactories[kind]()
		message.code(c)
		frame.Messages = append(frame.Messages, message)
	}
	if err := c.Finish(); err != nil {
		return nil, fmt.Errorf("frame is malformed after %d messages: %w", len(frame.Messages), err)
	}
	return frame, nil
}

// newDecoder returns a decoder for the caller to put back into decoders.
func newDecoder(data []byte, layout topology.Layout) (*coder, error) {
	if len(data) == 0 {
		return nil, codec.ErrTruncated
	}
	if data[0] != FormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", data[0], FormatVersion)
	}
	c := decoders.Get().(*coder)
	c.Coder, c.layout = codec.NewDecoder(data[1:]), layout
	return c, nil
}

func (c *coder) codeSlot(slot *state.Slot) {
	codec.Uvarint(&c.Coder, slot)
	c.Require(*slot < maxSlot, "slot is out of range")
}

func (c *coder) codeGroup(group *int) {
	codec.Uvarint(&c.Coder, group)
	c.Require(*group < c.layout.GroupCount, "group is out of range")
}
