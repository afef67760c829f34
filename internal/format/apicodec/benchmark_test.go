package apicodec

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// BenchmarkTrade compares this package with generated code, whose messages would
// still have to be converted to or from the txn types.
func BenchmarkTrade(b *testing.B) {
	const buyer, seller, source, target, receipt = "{a123456}/balance", "{a654321}/balance", "{a654321}/item/1234567", "{a123456}/item/1234567", "{a123456}/receipt/123456789"
	request := txn.Request{
		Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: buyer, Integer: 30}, {Kind: txn.Exists, Key: source}},
		Operations: []txn.Operation{{Kind: txn.Add, Key: buyer, Delta: -30}, {Kind: txn.Add, Key: seller, Delta: 30},
			{Kind: txn.Move, Key: source, Target: target}, {Kind: txn.Put, Key: receipt, Value: make([]byte, 64)}},
	}
	result, trace := txn.Result{Operations: []txn.OperationResult{{Integer: 970}, {Integer: 1030}, {}, {}}}, txn.Trace{Headroom: 8e7, VoteWait: 8e7, AttemptCount: 1}
	result.Position = txn.NewPosition(900_000_000_000, 1<<62)
	for _, key := range []string{buyer, source, seller, target, receipt} {
		result.Versions = append(result.Versions, txn.KeyVersion{Key: key, Before: 1 << 58, After: 1 << 59})
	}
	encodedRequest, encodedResponse := AppendRequest(appendRequestID(nil, testID), &request), AppendResponse(nil, testID, &result, &trace)
	response, err := NewResponseMessage(testID, &result, &trace)
	require.NoError(b, err)
	buffer := make([]byte, 0, 1024)

	for _, benchmark := range []struct {
		name string
		run  func() error
	}{
		{"decode-request", func() error {
			CountElements(encodedRequest)
			request.Conditions, request.Operations = request.Conditions[:0], request.Operations[:0]
			_, err := DecodeRequest(encodedRequest, &request)
			return err
		}},
		{"decode-request-generated", func() error { return proto.Unmarshal(encodedRequest, new(pb.CommitRequest)) }},
		{"encode-response", func() error { AppendResponse(buffer, testID, &result, &trace); return nil }},
		{"encode-response-generated", func() error { _, err := proto.MarshalOptions{}.MarshalAppend(buffer, response); return err }},
		{"decode-response", func() error {
			CountResults(encodedResponse)
			result.Versions, result.Operations = result.Versions[:0], result.Operations[:0]
			return DecodeResponse(encodedResponse, &result, &trace)
		}},
		{"decode-response-generated", func() error { return proto.Unmarshal(encodedResponse, new(pb.CommitResponse)) }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := benchmark.run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
