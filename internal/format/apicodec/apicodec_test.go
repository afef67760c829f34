package apicodec

import (
	"bytes"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const testIDText = "015d3ef7-9800-7abc-8123-456789abcdef"

var testID = txn.RequestID{0x01, 0x5d, 0x3e, 0xf7, 0x98, 0x00, 0x7a, 0xbc, 0x81, 0x23, 0x45, 0x67, 0x89, 0xab, 0xcd, 0xef}

// encodeJSON returns the generated code's encoding of the message that text describes.
func encodeJSON(t testing.TB, text string, message proto.Message) []byte {
	require.NoError(t, protojson.Unmarshal([]byte(text), message))
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	return data
}

// requireMessage checks that the generated code decodes data to expectedJSON.
func requireMessage(t *testing.T, expectedJSON string, data []byte, message proto.Message) {
	expected := message.ProtoReflect().New().Interface()
	encodeJSON(t, expectedJSON, expected)
	require.NoError(t, proto.Unmarshal(data, message))
	require.True(t, proto.Equal(expected, message), "got %v", message)
}

const everyKindJSON = `{"requestId": "` + testIDText + `", "timeoutMs": 1500,
	"conditions": [{"key": "a", "exists": true}, {"key": "b", "exists": false}, {"key": "c", "valueBytes": "/w=="},
		{"key": "d", "version": 0}, {"key": "e", "atLeast": -3}, {"key": "f", "atMost": 4},
		{"commitBeforeUs": -1}, {"commitNotBeforeUs": 0}, {"key": "n", "commitBeforeValue": true}, {"key": "o", "commitBeforeValue": false},
		{"key": "{p}", "countAtMost": 0}],
	"operations": [{"get": {"key": "g"}}, {"scan": {"prefix": "{h}", "startAfter": "{h}1", "limit": 7}},
		{"put": {"key": "i", "valueBytes": "eA=="}}, {"delete": {"key": "j"}},
		{"add": {"key": "k", "delta": -9}}, {"move": {"key": "l", "target": "m"}},
		{"scan": {"prefix": "{q}", "reverse": true, "endBefore": "{q}2"}}, {"scan": {"prefix": "{q}", "keysOnly": true}},
		{"put": {"key": "{r}", "valueBytes": "eA==", "appendPosition": true}}, {"deletePrefix": {"prefix": "{s}", "limit": 3}}]}`

var everyKindRequest = txn.Request{
	ID: testID,
	Conditions: []txn.Condition{
		{Kind: txn.Exists, Key: "a"}, {Kind: txn.Absent, Key: "b"}, {Kind: txn.ValueEquals, Key: "c", Value: []byte{0xff}},
		{Kind: txn.VersionEquals, Key: "d"}, {Kind: txn.IntegerAtLeast, Key: "e", Integer: -3}, {Kind: txn.IntegerAtMost, Key: "f", Integer: 4},
		{Kind: txn.CommitBefore, Integer: -1}, {Kind: txn.CommitNotBefore}, {Kind: txn.CommitBeforeValue, Key: "n"}, {Kind: txn.CommitNotBeforeValue, Key: "o"},
		{Kind: txn.CountAtMost, Key: "{p}"},
	},
	Operations: []txn.Operation{
		{Kind: txn.Get, Key: "g"}, {Kind: txn.Scan, Key: "{h}", Target: "{h}1", Limit: 7}, {Kind: txn.Put, Key: "i", Value: []byte("x")},
		{Kind: txn.Delete, Key: "j"}, {Kind: txn.Add, Key: "k", Delta: -9}, {Kind: txn.Move, Key: "l", Target: "m"},
		{Kind: txn.Scan, Key: "{q}", Reverse: true, EndBefore: "{q}2"}, {Kind: txn.Scan, Key: "{q}", KeysOnly: true},
		{Kind: txn.Put, Key: "{r}", Value: []byte("x"), AppendPosition: true}, {Kind: txn.DeletePrefix, Key: "{s}", Limit: 3},
	},
}

func TestRequestMatchesGeneratedCode(t *testing.T) {
	call := Call{Tag: 300, Hedge: true, Request: AppendRequest(nil, &everyKindRequest)}
	streamJSON := `{"ping": true, "calls": [{"tag": 300, "hedge": true, "request": ` + everyKindJSON + `}]}`
	requireMessage(t, streamJSON, AppendPing(AppendCall(nil, call, testID, 1500*time.Millisecond)), new(pb.CommitStreamRequest))

	var calls []Call
	ping, err := VisitCalls(encodeJSON(t, streamJSON, new(pb.CommitStreamRequest)), func(call Call) error {
		calls = append(calls, call)
		return nil
	})
	require.NoError(t, err)
	require.True(t, ping)
	require.Equal(t, []Call{{Tag: 300, Hedge: true, Request: calls[0].Request}}, calls)
	var request txn.Request
	timeout, err := DecodeRequest(calls[0].Request, &request)
	require.NoError(t, err)
	require.Equal(t, 1500*time.Millisecond, timeout)
	require.Equal(t, everyKindRequest, request)
}

func TestResponseMatchesGeneratedCode(t *testing.T) {
	replies := []txn.Reply{
		{
			Result: &txn.Result{
				Position: txn.NewPosition(900_000_000_000, 1<<63|5),
				Versions: []txn.KeyVersion{{Key: "a", Before: 1, After: 1 << 63}},
				Operations: []txn.OperationResult{{Found: true, Value: []byte("é")}, {}, {Integer: -5},
					{More: true, Rows: []txn.Row{{Key: "r", Value: []byte{0xff}, Version: 3}, {Key: "s"}}}, {Key: "t", DeletedCount: 4}},
			},
			Trace: txn.Trace{Headroom: 1000, Fsync: 2000, VoteWait: -3000, ExecutionQueue: 4000, ReportWait: 5000, FastPath: true, Remote: true, AttemptCount: 2},
		},
		{Result: &txn.Result{Failure: txn.FailureCondition, FailedValue: []byte{}}},
		{Err: &txn.Error{Code: txn.CodeOverloaded, Message: "busy", RetryAfter: 20 * time.Millisecond}},
		{Err: &txn.Error{Code: txn.CodeExpired, IsNotAttempted: true}},
	}
	header := Header{ClusterTime: 7 * time.Second, Pong: true, Node: &Node{"a", "b", "b:1", "eu", "c", 2, []string{"d:1", "e:1"}, []string{"f:1"}, []string{"g:1"}, true, "h"}, IsUnavailable: true, CommitLatency: time.Second,
		Acknowledgements: []Acknowledgement{{0, 2, time.Millisecond, true}, {9, 1, 0, false}}, IsLagging: true}
	const expectedJSON = `{"clusterTimeUs": 7000000, "pong": true, "node": {"name": "a", "standbyName": "b", "standbyAddress": "b:1", "region": "eu", "clusterId": "c",
		"group": 2, "replicaAddresses": ["d:1", "e:1"], "addedAddresses": ["f:1"], "removedAddresses": ["g:1"], "frozen": true, "sourceClusterId": "h"},
		"unavailable": true, "commitLatencyUs": 1000000,
		"acknowledgements": [{"callCount": 2, "resultDueInUs": 1000, "resultCopied": true}, {"firstTag": 9, "callCount": 1}], "lagging": true, "replies": [
		{"response": {"requestId": "` + testIDText + `", "committed": true, "versions": [{"key": "a", "before": 1, "after": "9223372036854775808"}],
			"results": [{"found": true, "value": "é"}, {}, {"integer": -5}, {"more": true, "rows": [{"key": "r", "valueBytes": "/w==", "version": 3}, {"key": "s"}]}, {"key": "t", "deletedCount": 4}],
			"trace": {"headroomUs": 1, "fsyncUs": 2, "voteWaitUs": -3, "executionQueueUs": 4, "reportWaitUs": 5, "fastPath": true, "remote": true, "attemptCount": 2}, "position": "00d18c2e28008000000000000005", "commitTimeUs": "1800000000000000"}},
		{"tag": 1, "response": {"requestId": "` + testIDText + `", "committed": false, "failure": {"reason": "CONDITION_FALSE", "index": 0, "value": ""}, "trace": {}}},
		{"tag": 2, "error": {"code": "OVERLOADED", "outcome": "NOT_COMMITTED", "message": "busy", "retryAfterMs": 20}},
		{"tag": 3, "error": {"code": "EXPIRED", "outcome": "UNKNOWN", "notAttempted": true}}]}`
	data := AppendHeader(nil, header)
	for i := range replies {
		data = AppendReply(data, uint64(i), testID, &replies[i])
	}
	requireMessage(t, expectedJSON, data, new(pb.CommitStreamResponse))

	decoded := make([]txn.Reply, len(replies))
	decodedHeader, err := VisitReplies(encodeJSON(t, expectedJSON, new(pb.CommitStreamResponse)), func(encoded Reply) (err error) {
		reply := &decoded[encoded.Tag]
		if encoded.IsError {
			reply.Err, err = DecodeError(encoded.Outcome)
			return err
		}
		reply.Result = new(txn.Result)
		return DecodeResponse(encoded.Outcome, reply.Result, &reply.Trace)
	})
	require.NoError(t, err)
	require.Equal(t, header, decodedHeader)
	require.Equal(t, replies, decoded)
}

func TestJSONResponseMatchesGeneratedCode(t *testing.T) {
	values := rapid.Custom(func(t *rapid.T) []byte {
		piece := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) })).Draw(t, "piece")
		return bytes.Repeat(piece, rapid.SampledFrom([]int{1, 1, 1, 5001}).Draw(t, "repeatCount"))
	})
	rows := rapid.Custom(func(t *rapid.T) txn.Row {
		return txn.Row{Key: rapid.StringN(1, 9, -1).Draw(t, "key"), Value: values.Draw(t, "value"), Version: rapid.Uint64().Draw(t, "version")}
	})
	rapid.Check(t, func(t *rapid.T) {
		result := txn.Result{Failure: txn.Failure(rapid.IntRange(0, int(txn.FailureTooManyKeys)).Draw(t, "failure")), FailedIndex: rapid.IntRange(0, 9).Draw(t, "index")}
		result.Position = txn.NewPosition(rapid.Uint64Max(1<<42-1).Draw(t, "slot"), rapid.Uint64().Draw(t, "attempt"))
		if rapid.Bool().Draw(t, "hasFailedValue") {
			result.FailedValue = values.Draw(t, "failedValue")
		}
		for _, row := range rapid.SliceOfN(rows, 0, 3).Draw(t, "keys") {
			result.Versions = append(result.Versions, txn.KeyVersion{Key: row.Key, Before: row.Version, After: rapid.Uint64().Draw(t, "after")})
			result.Operations = append(result.Operations, txn.OperationResult{
				Found: rapid.Bool().Draw(t, "found"), Value: row.Value, Integer: rapid.Int64().Draw(t, "integer"),
				Rows: rapid.SliceOfN(rows, 0, 2).Draw(t, "rows"), More: rapid.Bool().Draw(t, "more"), DeletedCount: rapid.IntRange(0, 2).Draw(t, "deletedCount"),
			})
		}
		trace := rapid.Make[txn.Trace]().Draw(t, "trace")
		trace.AttemptCount &= 7
		message, err := NewResponseMessage(testID, &result, &trace)
		require.NoError(t, err)
		expected, err := protojson.Marshal(message)
		require.NoError(t, err)
		var text bytes.Buffer
		require.NoError(t, WriteJSONResponse(&text, testID, &result, &trace))
		require.JSONEq(t, string(expected), text.String())
	})
}

func TestEnumValuesEqualTxnValues(t *testing.T) {
	require.Equal(t,
		[]pb.Error_Code{pb.Error_INVALID, pb.Error_OVERLOADED, pb.Error_UNAVAILABLE, pb.Error_ID_REUSED, pb.Error_NO_RESULT, pb.Error_EXPIRED},
		[]pb.Error_Code{pb.Error_Code(txn.CodeInvalid), pb.Error_Code(txn.CodeOverloaded), pb.Error_Code(txn.CodeUnavailable),
			pb.Error_Code(txn.CodeIDReused), pb.Error_Code(txn.CodeUnknown), pb.Error_Code(txn.CodeExpired)})
	for failure, reason := range map[txn.Failure]pb.Failure_Reason{
		txn.FailureCondition: pb.Failure_CONDITION_FALSE, txn.FailureNotInteger: pb.Failure_NOT_INTEGER,
		txn.FailureOverflow: pb.Failure_OVERFLOW, txn.FailureSourceAbsent: pb.Failure_SOURCE_ABSENT,
		txn.FailureTargetExists: pb.Failure_TARGET_EXISTS, txn.FailureReadTooLarge: pb.Failure_READ_TOO_LARGE, txn.FailureTooManyKeys: pb.Failure_TOO_MANY_KEYS,
	} {
		require.EqualValues(t, reason, failure)
	}
}

func TestErrorWithoutStatedOutcomeIsUnknown(t *testing.T) {
	decoded, err := DecodeError(encodeJSON(t, `{"code": "OVERLOADED"}`, new(pb.Error)))
	require.NoError(t, err)
	require.True(t, decoded.IsOutcomeUnknown())
}

func TestValuesOfEveryLengthRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Lengths near these need a longer length prefix at some nesting level.
		length := rapid.SampledFrom([]int{60, 128, 1 << 14, 1 << 20}).Draw(t, "boundary") - rapid.IntRange(0, 59).Draw(t, "distance")
		value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, length)
		request := txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: "k", Value: value}, {Kind: txn.Get, Key: "k"}}}
		var batch pb.CommitStreamRequest
		require.NoError(t, proto.Unmarshal(AppendCall(nil, Call{Request: AppendRequest(nil, &request)}, testID, 0), &batch))
		require.True(t, bytes.Equal(value, batch.Calls[0].Request.Operations[0].GetPut().GetValueBytes()))

		response, err := NewResponseMessage(testID, &txn.Result{Operations: []txn.OperationResult{{Found: true, Value: value}}}, new(txn.Trace))
		require.NoError(t, err)
		require.Equal(t, utf8.Valid(value), response.Results[0].GetValue() != "")
		require.True(t, bytes.Equal(value, append(response.Results[0].GetValueBytes(), response.Results[0].GetValue()...)))
	})
}

func TestDecodeRequestNamesTheError(t *testing.T) {
	encodeRequest := func(text string) []byte { return encodeJSON(t, text, new(pb.CommitRequest)) }
	for expected, message := range map[string][]byte{
		"is not a version 7 UUID":          encodeRequest(`{"requestId": "6ba7b810-9dad-11d1-80b4-00c04fd430c8"}`),
		"condition 1: expected one of":     encodeRequest(`{"conditions": [{"key": "a", "exists": true}, {"key": "a"}]}`),
		"operation 0: expected one of":     encodeRequest(`{"operations": [{}]}`),
		"operation 0: key is not valid":    AppendRequest(nil, &txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: "\xff"}}}),
		"field number 9 is unknown":        appendVarint(nil, 9, 1),
		"operation 0: field number 15 is":  {operationTag, 2, 15<<3 | bytesField, 0},
		"2000 operations, the limits are ": bytes.Repeat([]byte{operationTag, 2, 1<<3 | bytesField, 0}, 2000),
		"malformed":                        {operationTag, 5, 0},
	} {
		_, err := DecodeRequest(message, new(txn.Request))
		require.ErrorContains(t, err, expected)
	}
}
