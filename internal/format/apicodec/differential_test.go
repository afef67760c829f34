package apicodec

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// decodedCall is what a server knows about a Call.
type decodedCall struct {
	tag     uint64
	hedge   bool
	request txn.Request
	timeout time.Duration
}

func decodeCalls(message []byte) (calls []decodedCall, ping bool, err error) {
	ping, err = VisitCalls(message, func(encoded Call) (err error) {
		call := decodedCall{tag: encoded.Tag, hedge: encoded.Hedge}
		call.timeout, err = DecodeRequest(encoded.Request, &call.request)
		calls = append(calls, call)
		return err
	})
	if err == nil {
		err = VisitLatencies(message, func(Latency) {})
	}
	return calls, ping, err
}

// compareRequestDecoders requires that a CommitStreamRequest that this package
// accepts means the same to the generated code. That code's own encoding has each
// field once, for which TestRequestMatchesGeneratedCode checks the decoder.
func compareRequestDecoders(t require.TestingT, message []byte) {
	calls, ping, err := decodeCalls(message)
	var standard pb.CommitStreamRequest
	if standardErr := proto.Unmarshal(message, &standard); standardErr != nil {
		require.Error(t, err, "the generated code returns %v", standardErr)
		return
	}
	if err != nil && (strings.Contains(err.Error(), "is unknown") || strings.Contains(err.Error(), "is not supported")) {
		return // The generated code forgets a replaced member of a oneof, and a field that is set to its default.
	}
	canonical, marshalErr := proto.Marshal(&standard)
	require.NoError(t, marshalErr)
	expectedCalls, expectedPing, expectedErr := decodeCalls(canonical)
	require.Equal(t, expectedErr == nil, err == nil, "errors: %v and %v", expectedErr, err)
	if err == nil {
		require.Equal(t, expectedCalls, calls)
		require.Equal(t, expectedPing, ping)
	}
}

// drawMessage returns a message whose fields repeat and come in any order.
func drawMessage(t *rapid.T, descriptor protoreflect.MessageDescriptor) (data []byte) {
	fields := descriptor.Fields()
	for range rapid.IntRange(1, 4).Draw(t, "fieldCount") {
		field := fields.Get(rapid.IntRange(0, fields.Len()-1).Draw(t, "field"))
		var content []byte
		switch field.Kind() {
		case protoreflect.MessageKind:
			content = drawMessage(t, field.Message())
		case protoreflect.StringKind, protoreflect.BytesKind:
			content = []byte(rapid.SampledFrom([]string{testIDText, "", strings.Replace(testIDText, "0", "1", 1)}).Draw(t, "text"))
		default:
			value := rapid.SampledFrom([]uint64{1, 0, 2, 1<<32 + 3, math.MaxUint64}).Draw(t, "number")
			data = protowire.AppendVarint(protowire.AppendTag(data, field.Number(), protowire.VarintType), value)
			continue
		}
		data = protowire.AppendBytes(protowire.AppendTag(data, field.Number(), protowire.BytesType), content)
	}
	return data
}

func embedMessages(number byte, pieces ...[]byte) (data []byte) {
	for _, piece := range pieces {
		data = protowire.AppendBytes(append(data, number<<3|bytesField), piece)
	}
	return data
}

func TestRepeatedFieldsDecodeAsInGeneratedCode(t *testing.T) {
	descriptor := new(pb.Call).ProtoReflect().Descriptor()
	for range 20 {
		rapid.Check(t, func(t *rapid.T) { compareRequestDecoders(t, embedMessages(1, drawMessage(t, descriptor))) })
	}
}

func TestSplitRequestKeepsItsCondition(t *testing.T) {
	conditions := AppendRequest(nil, &txn.Request{Conditions: everyKindRequest.Conditions})
	operations := AppendRequest(nil, &txn.Request{Operations: everyKindRequest.Operations})
	message := embedMessages(1, embedMessages(3, conditions, nil, operations, appendRequestID(nil, testID)))
	original := bytes.Clone(message)
	calls, _, err := decodeCalls(message)
	require.NoError(t, err)
	require.Equal(t, []decodedCall{{request: everyKindRequest}}, calls)
	require.Equal(t, original, message)

	_, _, err = decodeCalls(embedMessages(1, embedMessages(3, operations[:3], operations[3:])))
	require.ErrorIs(t, err, ErrMalformed, "a field spans two pieces")
}

func TestSplitReplyIsMerged(t *testing.T) {
	first, second := appendVarint(nil, 2, 1), embedMessages(5, nil)
	message := slices.Concat(
		embedMessages(1, slices.Concat(embedMessages(2, second), embedMessages(3, first), embedMessages(2, first, second))),
		embedMessages(4, appendString(nil, 1, "a"), appendString(nil, 2, "b")))
	var replies []Reply
	header, err := VisitReplies(message, func(reply Reply) error {
		replies = append(replies, reply)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []Reply{{Outcome: slices.Concat(first, second)}}, replies)
	require.Equal(t, &Node{Name: "a", StandbyName: "b"}, header.Node)
}

func FuzzDecodeCalls(f *testing.F) {
	request := encodeJSON(f, everyKindJSON, new(pb.CommitRequest))
	f.Add(AppendPing(embedMessages(1, appendVarint(embedMessages(3, request), 1, 7))))
	f.Add(embedMessages(1, embedMessages(3, request, request)))
	f.Fuzz(func(t *testing.T, message []byte) { compareRequestDecoders(t, message) })
}

func TestSkimmedMessageKeepsTagsAndPing(t *testing.T) {
	listTags := func(message []byte) (tags []uint64, ping bool, err error) {
		ping, err = VisitCalls(message, func(call Call) error {
			tags = append(tags, call.Tag)
			return nil
		})
		return tags, ping, err
	}
	rapid.Check(t, func(t *rapid.T) {
		message := drawMessage(t, new(pb.CommitStreamRequest).ProtoReflect().Descriptor())
		if rapid.Bool().Draw(t, "isTruncated") {
			message = message[:rapid.IntRange(0, len(message)).Draw(t, "length")]
		}
		expectedTags, expectedPing, expectedErr := listTags(message)
		skimmed, err := SkimCalls(bytes.NewReader(message), math.MaxInt)
		if require.Equal(t, expectedErr, err); err == nil {
			tags, ping, err := listTags(skimmed)
			require.NoError(t, err)
			require.Equal(t, expectedTags, tags)
			require.Equal(t, expectedPing, ping)
		}
	})
	_, err := SkimCalls(bytes.NewReader(embedMessages(1, nil, nil, nil)), 5)
	require.ErrorContains(t, err, "exceed 5 bytes")
}
