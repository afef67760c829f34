package apicodec

import (
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// maxRetainedBytes is the capacity above which an idle Message releases its buffer.
const maxRetainedBytes = 2 << 20

// Message is an encoded protobuf message in a reusable buffer. A gRPC stream
// that uses Codec sends and receives it without parsing it.
type Message struct{ Data []byte }

// Reset empties the message, and releases the buffer of a large one.
func (m *Message) Reset() {
	if m.Data = m.Data[:0]; cap(m.Data) > maxRetainedBytes {
		m.Data = nil
	}
}

// Codec is the standard protobuf codec of gRPC, extended to *Message. It also
// sends a mem.Buffer or mem.BufferSlice that holds an encoded message, without a copy.
var Codec encoding.CodecV2 = codec{encoding.GetCodecV2(proto.Name)}

type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case *Message:
		return mem.BufferSlice{mem.Copy(message.Data, messagePool)}, nil
	case mem.Buffer:
		return mem.BufferSlice{message}, nil
	case mem.BufferSlice:
		return message, nil
	}
	return c.CodecV2.Marshal(value)
}

func (c codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(*Message)
	if !ok {
		return c.CodecV2.Unmarshal(data, value)
	}
	message.Data = slices.Grow(message.Data[:0], data.Len())[:data.Len()]
	data.CopyTo(message.Data)
	return nil
}

// messagePool has a size for each power of two. A pool zeroes the whole buffer, and gRPC's default one has 1 MiB for any message over 32 KiB.
var messagePool = mem.NewTieredBufferPool(2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20)
