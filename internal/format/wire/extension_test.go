package wire_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
)

const (
	unknownKind = 200
	// messageHeaderBytes covers the kind and the length.
	messageHeaderBytes = 5
)

// splitMessage returns the kind and the encoded fields of message.
func splitMessage(message wire.Message) (kind byte, fields []byte) {
	data := encodeFrame(0, message)[headerBytes:]
	return data[0], data[messageHeaderBytes:]
}

func joinMessage(kind byte, fields []byte) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(fields))), fields...)
}

// decodeBetweenOthers returns what encoded yields in the middle of a frame.
func decodeBetweenOthers(t *testing.T, encoded []byte) []wire.Message {
	other := encodeFrame(0, newConsensus())
	frame, err := wire.DecodeFrame(slices.Concat(other, encoded, other[headerBytes:]))
	require.NoError(t, err)
	last := len(frame.Messages) - 1
	require.Equal(t, []wire.Message{newConsensus(), newConsensus()}, []wire.Message{frame.Messages[0], frame.Messages[last]})
	return frame.Messages[1:last]
}

func TestFieldsOfALaterReleaseAreSkipped(t *testing.T) {
	for _, message := range listMessages() {
		kind, fields := splitMessage(message)
		require.Equal(t, []wire.Message{message}, decodeBetweenOthers(t, joinMessage(kind, append(fields, 0xff, 1, 0x80))))
	}
}

func TestKindsOfALaterReleaseAreSkipped(t *testing.T) {
	unknown := joinMessage(unknownKind, []byte{0xff, 1, 0x80})
	require.Empty(t, decodeBetweenOthers(t, unknown))

	inner := &wire.ResendRequest{After: 77}
	kind, fields := splitMessage(&wire.Forward{Message: inner})
	innerKind, _ := splitMessage(inner)
	fields[slices.Index(fields, innerKind)] = unknownKind
	require.Empty(t, decodeBetweenOthers(t, joinMessage(kind, fields)))

	_, err := wire.DecodeLogChunk(append(encodeLogChunk(newConsensus()), unknown...), layout, 0)
	require.ErrorContains(t, err, "unknown kind 200", "a replica must not ignore a part of its own log")
}

func TestLoggedMessageMayLackFieldsButHaveNoUnknownOne(t *testing.T) {
	header := encodeLogChunk(newConsensus())[:headerBytes:headerBytes]
	kind, fields := splitMessage(&wire.Consensus{Generation: generation})
	frame, err := wire.DecodeLogChunk(append(header, joinMessage(kind, fields[:len(fields)-1])...), layout, 0)
	require.NoError(t, err)
	require.Equal(t, []wire.Message{&wire.Consensus{Generation: generation}}, frame.Messages)
	_, err = wire.DecodeLogChunk(append(header, joinMessage(kind, append(fields, 1))...), layout, 0)
	require.ErrorContains(t, err, "unknown field")
}

func TestFieldsThatAnEarlierReleaseLacksAreZero(t *testing.T) {
	for _, test := range []struct {
		sent, expected wire.Message
		fieldBytes     int
	}{
		{&wire.Pull{Slot: 5, IDs: ids, Results: true}, &wire.Pull{Slot: 5}, 1},
		{&wire.Results{Coordinator: 1, Data: []byte{2}}, &wire.Results{Coordinator: 1}, 1},
		{&wire.Heartbeat{Clock: wire.ClockSample{Boot: 1, PeerBoot: 2}, Lag: 3, Stage: wire.Joining}, &wire.Heartbeat{Clock: wire.ClockSample{Boot: 1}}, 8},
	} {
		kind, fields := splitMessage(test.sent)
		require.Equal(t, []wire.Message{test.expected}, decodeBetweenOthers(t, joinMessage(kind, fields[:test.fieldBytes])))
	}
}

func TestPartOfAFieldIsAnError(t *testing.T) {
	for _, message := range []wire.Message{&wire.Results{Data: []byte{1, 2, 3}}, &wire.Heartbeat{}, &wire.ResendRequest{After: ref.Slot}} {
		kind, fields := splitMessage(message)
		_, err := wire.DecodeFrame(append(encodeFrame(0, message)[:headerBytes], joinMessage(kind, fields[:2])...))
		require.Error(t, err, "%T", message)
	}
}

// BenchmarkFrame encodes and decodes the frequent messages.
func BenchmarkFrame(b *testing.B) {
	forward := &wire.Forward{From: 5, Column: 1, Group: 1, Regions: 1, Message: newBatch()}
	messages := []wire.Message{forward, forward, forward, forward, newConsensus(), &wire.Reports{Data: make([]byte, 400)}, &wire.Results{Data: make([]byte, 400)}}
	var encoder wire.Encoder
	var decoder wire.Decoder
	for b.Loop() {
		for _, message := range messages {
			encoder.Append(message)
		}
		data := encoder.TakeFrame(1)
		if _, err := decoder.DecodeFrame(data); err != nil {
			b.Fatal(err)
		}
		encoder.SetBuffer(data)
	}
}
