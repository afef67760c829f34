package apicodec

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/txn"
)

// TestOutputBudgetBoundsTheEncodedResponse gives every number its longest encoding.
func TestOutputBudgetBoundsTheEncodedResponse(t *testing.T) {
	text := strings.Repeat("x", txn.MaxValueBytes)
	keys := rapid.SampledFrom([]string{text[:1], text[:127], text[:128], text[:txn.MaxKeyBytes]})
	values := rapid.SampledFrom([][]byte{{}, []byte(text[:128]), []byte(text[:1<<14]), []byte(text)})
	rapid.Check(t, func(t *rapid.T) {
		var (
			request txn.Request
			result  txn.Result
			cost    int
		)
		addVersion := func() string {
			key := keys.Draw(t, "key")
			result.Versions = append(result.Versions, txn.KeyVersion{Key: key, Before: math.MaxUint64, After: math.MaxUint64})
			return key
		}
		// One kind, repeated often, keeps the fixed overhead from hiding an error.
		kind, count := txn.OperationKind(rapid.IntRange(0, int(txn.Move)).Draw(t, "kind")), rapid.SampledFrom([]int{1, 600}).Draw(t, "count")
		for index := range count {
			operation, output, value := txn.Operation{Kind: kind}, txn.OperationResult{}, values.Draw(t, "value")
			if index > 2 {
				value = value[:min(len(value), 1<<14)]
			}
			switch kind {
			case 0:
				request.Conditions = append(request.Conditions, txn.Condition{Key: addVersion()})
				continue
			case txn.Get:
				output.Found, output.Value = true, value
				cost += txn.GetValueCost(len(value))
			case txn.Scan:
				row := txn.Row{Key: keys.Draw(t, "key"), Value: value, Version: math.MaxUint64}
				output.Rows, output.More = []txn.Row{row, row}, true
				cost += 2 * txn.GetRowCost(len(row.Key), len(value))
			case txn.Add:
				output.Integer = math.MinInt64
			case txn.Move:
				operation.Target = addVersion()
			}
			if kind != txn.Scan {
				operation.Key = addVersion()
			}
			if operation.AppendPosition = kind == txn.Put && len(value)%2 == 0; operation.AppendPosition {
				output.Key = operation.Key + txn.NewPosition(1, 1).String()
				result.Versions[len(result.Versions)-1].Key = output.Key
			}
			request.Operations, result.Operations = append(request.Operations, operation), append(result.Operations, output)
		}
		limit := txn.MaxWriteResponseBytes
		if request.IsReadOnly() {
			limit = txn.MaxResponseBytes
		}
		if kind == 0 {
			result.Failure, result.FailedIndex, result.FailedValue = txn.FailureCondition, count, make([]byte, txn.MaxFailedValueBytes)
		}
		result.Position = txn.NewPosition(1<<42-1, math.MaxUint64)
		const negative = -time.Second
		reply := txn.Reply{Result: &result, Trace: txn.Trace{
			Headroom: negative, Fsync: negative, VoteWait: negative, ExecutionQueue: negative, ReportWait: negative,
			FastPath: true, Remote: true, AttemptCount: math.MaxInt32,
		}}
		message := AppendReply(AppendHeader(nil, Header{ClusterTime: negative, Pong: true, IsLagging: true, IsUnavailable: true, CommitLatency: negative}), math.MaxUint64, testID, &reply)
		require.LessOrEqual(t, len(message), limit-request.GetOutputBudget()+cost)
	})
}
