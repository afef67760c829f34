// Package wire defines the messages between nodes and their encoding, which the
// vote log and the slot records share.
//
// In a frame, a message is its kind and a codec.Section. A release may therefore add a kind, or a
// field at the end of a message, without a new version. While any node runs an earlier
// release, even as a relay, such a message may be lost and such a field may arrive as zero. A
// field of a nested type or of a list's elements also goes at the end of the message.
//
// What is stored is never skipped. A later release adds a field to a logged message at the end of its
// section, and to a record entry under a new flag. It raises MaxVersion for that, which it writes only
// once the cluster has activated that version. The same decoder then reads both, with the field as zero.
package wire

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// MaxFrameBytes bounds the encoded size of a frame.
	MaxFrameBytes = 64 << 20
	// MaxReusedFrameBytes is the size above which the sender of a frame never reuses its buffer, so a queue need not copy it.
	MaxReusedFrameBytes = 512 << 10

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

// coder adds to a codec.Coder the state of a frame or log chunk.
type coder struct {
	codec.Coder
	extent extent // Of the current message of a frame, or of the whole chunk.
	memory allocator
	// version is that of the frame or log chunk.
	version byte
	// isStored is set for the vote log, of which a replica must ignore no kind and no field.
	isStored bool
	// hasNoSections is set for a chunk of the vote log from before firstExtensibleVersion.
	hasNoSections bool
}

type messageKind uint8

// The values are part of the wire and disk formats.
const (
	kindBatch messageKind = iota + 1
	kindConsensus
	kindLogHeader
	kindState
	kindResendRequest
	kindBodyRequest
	kindReports
	kindPull
	kindResults
	kindHeartbeat
	kindRecordRequest
	kindRecords
	kindDependencies
	kindLateNotice
	kindSubscription
	kindCongestion
	kindForward
	kindAnnouncement
	kindBulkAck
	kindProbe
	kindPadding
	kindFrontierRequest
	kindFrontier
	kindPathRequest
	kindPathResponse
	kindRelay
	kindClusterStateRequest
	kindClusterState
	kindEffectDigests
	kindHandoverAck
	kindBoundRequest
	kindReadBound
	kindReadRequests
	kindReadAnswers
)

var messageFactories = [...]func() Message{
	kindBatch:               func() Message { return new(Batch) },
	kindConsensus:           func() Message { return new(Consensus) },
	kindLogHeader:           func() Message { return new(LogHeader) },
	kindState:               func() Message { return new(State) },
	kindResendRequest:       func() Message { return new(ResendRequest) },
	kindBodyRequest:         func() Message { return new(BodyRequest) },
	kindReports:             func() Message { return new(Reports) },
	kindPull:                func() Message { return new(Pull) },
	kindResults:             func() Message { return new(Results) },
	kindHeartbeat:           func() Message { return new(Heartbeat) },
	kindRecordRequest:       func() Message { return new(RecordRequest) },
	kindRecords:             func() Message { return new(Records) },
	kindDependencies:        func() Message { return new(Dependencies) },
	kindLateNotice:          func() Message { return new(LateNotice) },
	kindSubscription:        func() Message { return new(Subscription) },
	kindCongestion:          func() Message { return new(Congestion) },
	kindForward:             func() Message { return new(Forward) },
	kindAnnouncement:        func() Message { return new(Announcement) },
	kindBulkAck:             func() Message { return new(BulkAck) },
	kindProbe:               func() Message { return new(Probe) },
	kindPadding:             func() Message { return new(Padding) },
	kindFrontierRequest:     func() Message { return new(FrontierRequest) },
	kindFrontier:            func() Message { return new(Frontier) },
	kindPathRequest:         func() Message { return new(PathRequest) },
	kindPathResponse:        func() Message { return new(PathResponse) },
	kindRelay:               func() Message { return new(Relay) },
	kindClusterStateRequest: func() Message { return new(ClusterStateRequest) },
	kindClusterState:        func() Message { return new(ClusterState) },
	kindEffectDigests:       func() Message { return new(EffectDigests) },
	kindHandoverAck:         func() Message { return new(HandoverAck) },
	kindBoundRequest:        func() Message { return new(BoundRequest) },
	kindReadBound:           func() Message { return new(ReadBound) },
	kindReadRequests:        func() Message { return new(ReadRequests) },
	kindReadAnswers:         func() Message { return new(ReadAnswers) },
}

// Encoder builds frames in a buffer that it reuses.
type Encoder struct {
	// Version is that of the frames that begin from now on. The default is MinVersion.
	Version int
	coder   coder
}

// Append adds message to the frame.
func (e *Encoder) Append(message Message) {
	if len(e.coder.Data) == 0 {
		e.coder.Data = append(e.coder.Data, make([]byte, frameHeaderBytes)...)
		e.coder.version = limitVersion(e.Version)
	}
	// append grows a large buffer by a quarter, which copies a frame five times.
	const maxSpareBytes = 32 << 10
	if size := len(e.coder.Data); cap(e.coder.Data)-size < min(size/4, maxSpareBytes) {
		e.coder.Data = slices.Grow(e.coder.Data, size)
	}
	e.coder.codeMessage(&message)
}

// GetSize returns the size of the frame so far, 0 if it has no messages.
func (e *Encoder) GetSize() int { return len(e.coder.Data) }

// SetBuffer makes an empty Encoder overwrite buffer.
func (e *Encoder) SetBuffer(buffer []byte) { e.coder.Data = buffer[:0] }

// TakeFrame returns the frame, which must have a message, and gives up the buffer that holds it.
func (e *Encoder) TakeFrame(sendTime time.Duration) []byte {
	data := e.coder.Data
	header := codec.NewEncoder(append(data[:0], e.coder.version))
	codec.Fixed64(&header, &sendTime)
	e.coder.Data = nil
	return data
}

// Finish returns the frame, which must have a message, in memory of its own.
func (e *Encoder) Finish(sendTime time.Duration) []byte {
	const maxRetainedBytes = 1 << 20
	data := e.TakeFrame(sendTime)
	if cap(data) > maxRetainedBytes {
		return data
	}
	e.SetBuffer(data)
	return slices.Clone(data)
}

// LogEncoder builds chunks of the vote log.
type LogEncoder struct {
	// Version is that of the chunks that begin from now on. The default is MinVersion.
	Version int
	encoder Encoder
}

// Append adds a Batch, LogHeader or Consensus to the chunk.
func (e *LogEncoder) Append(message Message) {
	e.encoder.Version, e.encoder.coder.isStored = e.Version, true
	e.encoder.Append(message)
}

// ReuseChunk offers a result of Finish as the buffer of the next chunk.
func (e *LogEncoder) ReuseChunk(chunk []byte) {
	const maxReusedBytes = 4 << 20
	if e.encoder.GetSize() == 0 && cap(chunk) <= maxReusedBytes {
		e.encoder.SetBuffer(chunk)
	}
}

// Finish returns the chunk, which must have a message, and gives up the buffer that holds it.
func (e *LogEncoder) Finish() []byte { return e.encoder.TakeFrame(0) }

// Decoder parses frames.
type Decoder struct {
	coder coder
	frame Frame
	// extents is parallel to frame.Messages.
	extents []extent
}

// FitsLayout reports whether layout has all that a receiver must know to use element index of the last Frame's Messages.
func (d *Decoder) FitsLayout(index int, layout topology.Layout) bool {
	e := &d.extents[index]
	return e.groupCount <= layout.GroupCount && e.nodeCount <= layout.NodeCount() && e.regionCount <= layout.RegionCount
}

// DecodeFrame parses data, which the messages alias and which must never be modified
// afterwards. The Frame is valid until the next call; its messages stay valid. It omits
// messages of unknown kinds, and so may have none.
func (d *Decoder) DecodeFrame(data []byte) (*Frame, error) {
	c, frame := &d.coder, &d.frame
	if err := c.startDecoding(data); err != nil {
		return nil, err
	}
	clear(frame.Messages)
	frame.Messages, d.extents = frame.Messages[:0], d.extents[:0]
	for codec.Fixed64(&c.Coder, &frame.SendTime); len(c.Data) > 0; {
		var message Message
		c.extent = extent{}
		if c.codeMessage(&message); message != nil || c.HasFailed() {
			frame.Messages, d.extents = append(frame.Messages, message), append(d.extents, c.extent)
		}
	}
	c.memory.finishFrame(len(data))
	if err := c.Finish(); err != nil {
		return nil, fmt.Errorf("frame is malformed in message %d: %w", len(frame.Messages), err)
	}
	return frame, nil
}

// DecodeFrame parses data with a Decoder of its own.
func DecodeFrame(data []byte) (*Frame, error) {
	return new(Decoder).DecodeFrame(data)
}

func (c *coder) startDecoding(data []byte) error {
	if len(data) == 0 {
		return codec.ErrTruncated
	}
	if c.version = data[0]; c.version < MinVersion || c.version > MaxVersion {
		return fmt.Errorf("format version is %d, expected %d to %d", c.version, MinVersion, MaxVersion)
	}
	c.Coder = codec.NewDecoder(data[1:])
	return nil
}

// codeMessage decodes a message of an unknown kind, or a Forward or Relay of one, as nil.
func (c *coder) codeMessage(message *Message) {
	if !c.IsDecoding() {
		c.Data = append(c.Data, byte((*message).getKind()))
	} else if kind := c.readKind(); int(kind) < len(messageFactories) && messageFactories[kind] != nil {
		*message = c.memory.newMessage(kind)
	} else if c.isStored {
		c.Fail(fmt.Errorf("unknown kind %d", kind))
		return
	}
	if c.hasNoSections {
		(*message).code(c)
		return
	}
	section := c.StartSection()
	if *message != nil {
		(*message).code(c)
	}
	c.Require(!c.isStored || len(c.Data) == 0, "logged message has an unknown field")
	c.EndSection(section)
	if forward, ok := (*message).(*Forward); ok && forward.Message == nil {
		*message = nil
	} else if relay, ok := (*message).(*Relay); ok && relay.Forward.Message == nil {
		*message = nil
	}
}

func (c *coder) readKind() messageKind {
	var kind [1]byte
	codec.Array(&c.Coder, kind[:])
	return messageKind(kind[0])
}

func (c *coder) codeSlot(slot *state.Slot) {
	codec.Uvarint(&c.Coder, slot)
	c.Require(*slot < maxSlot, "slot is out of range")
}

// Forward carries a message between nodes that share neither a region nor a group.
// It crosses regions between the replicas of the group Column, and takes a local
// hop before and after where necessary.
type Forward struct {
	From   topology.NodeID
	Column int
	// The receivers are the replicas of Group in the regions of the bit set Regions. If that is empty, Message is
	// a batch that the local replica of Column broadcasts in place of From.
	Group   int
	Regions uint8
	// OnwardRegions holds further replicas of Group, to which each receiver passes the message. It omits
	// those that it finds silent, unless NeedsSilent is set: a link may work in one direction only.
	OnwardRegions uint8
	NeedsSilent   bool
	Message       Message
}

func (*Forward) getKind() messageKind { return kindForward }

func (m *Forward) code(c *coder) {
	c.codeNode(&m.From)
	c.codeGroup(&m.Column)
	c.codeGroup(&m.Group)
	codec.Uvarint(&c.Coder, &m.Regions)
	if codec.Uvarint(&c.Coder, &m.OnwardRegions); m.OnwardRegions != 0 {
		codec.Bool(&c.Coder, &m.NeedsSilent)
	}
	c.requireRegionCount(bits.Len8(m.Regions | m.OnwardRegions))
	c.Require(len(c.Data) == 0 || c.Data[0] != byte(kindForward) && c.Data[0] != byte(kindRelay), "forwarded message is itself a forward")
	c.codeMessage(&m.Message)
}
