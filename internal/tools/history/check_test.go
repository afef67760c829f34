package history

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// callPart adds a condition or an operation, with its result, to a call.
type callPart func(*Call)

func buildCall(start, end time.Duration, parts ...callPart) Call {
	call := Call{Request: &txn.Request{}, Start: start, End: end, Result: &txn.Result{}}
	for _, part := range parts {
		part(&call)
	}
	return call
}

func withOperation(operation txn.Operation, output txn.OperationResult, versions ...txn.KeyVersion) callPart {
	return func(call *Call) {
		call.Request.Operations, call.Result.Operations = append(call.Request.Operations, operation), append(call.Result.Operations, output)
		call.Result.Versions = append(call.Result.Versions, versions...)
	}
}

func withPut(key, value string, before, after uint64) callPart {
	return withOperation(txn.Operation{Kind: txn.Put, Key: key, Value: []byte(value)}, txn.OperationResult{}, txn.KeyVersion{Key: key, Before: before, After: after})
}

func withGet(key, value string, version uint64) callPart {
	output := txn.OperationResult{Found: version != 0, Value: []byte(value)}
	return withOperation(txn.Operation{Kind: txn.Get, Key: key}, output, txn.KeyVersion{Key: key, Before: version, After: version})
}

func withAdd(key string, delta, sum int64, before, after uint64) callPart {
	return withOperation(txn.Operation{Kind: txn.Add, Key: key, Delta: delta}, txn.OperationResult{Integer: sum}, txn.KeyVersion{Key: key, Before: before, After: after})
}

func withMove(source, target string, before, after uint64) callPart {
	operation := txn.Operation{Kind: txn.Move, Key: source, Target: target}
	return withOperation(operation, txn.OperationResult{}, txn.KeyVersion{Key: source, Before: before}, txn.KeyVersion{Key: target, After: after})
}

func withScan(prefix string, rows ...txn.Row) callPart {
	return withOperation(txn.Operation{Kind: txn.Scan, Key: prefix}, txn.OperationResult{Rows: rows})
}

func withRejection(condition txn.Condition, version uint64) callPart {
	return func(call *Call) {
		call.Request.Conditions, call.Result.Failure = []txn.Condition{condition}, txn.FailureCondition
		call.Result.Versions = []txn.KeyVersion{{Key: condition.Key, Before: version, After: version}}
	}
}

func withID(call *Call) { call.Request.ID = txn.NewRequestID(time.Unix(1, 0), 1, 1) }

func withUnknownOutcome(call *Call) { call.Result = nil }

func withNoEffect(call *Call) { call.Result, call.NotCommitted = nil, true }

func TestAnomalies(t *testing.T) {
	load := buildCall(0, 1, withPut("x", "10 pad", 0, 1), withPut("y", "20", 0, 1), withPut("{a}item", "sword", 0, 1))
	transfer := buildCall(10, 11, withAdd("x", -3, 0, 0, 0), withAdd("y", 3, 0, 0, 0), withUnknownOutcome)
	for _, test := range []struct {
		name         string
		calls        []Call
		expectedKind ViolationKind // Empty for a valid history.
		expectedText string
	}{
		{"stale read", []Call{buildCall(10, 11, withPut("x", "1", 1, 2)), buildCall(12, 13, withGet("x", "10 pad", 1))}, KindCycle, "real time"},
		{"read that returns the result of an earlier read with its ID", []Call{
			buildCall(5, 6, withGet("x", "10 pad", 1), withID), buildCall(10, 11, withPut("x", "1", 1, 2)), buildCall(12, 13, withGet("x", "10 pad", 1), withID),
		}, KindCycle, "real time"},
		{"read that starts as a write ends", []Call{buildCall(10, 11, withPut("x", "1", 1, 2)), buildCall(11, 13, withGet("x", "10 pad", 1))}, "", ""},
		{"timestamp inversion", []Call{
			buildCall(10, 99, withGet("x", "10 pad", 1), withGet("y", "2", 2)), buildCall(20, 21, withPut("x", "1", 1, 9)), buildCall(22, 23, withPut("y", "2", 1, 2)),
		}, KindCycle, `key "x": it reads version 1, the next replaces version 1 with 9`},
		{"write skew", []Call{
			buildCall(10, 20, withGet("x", "10 pad", 1), withPut("y", "0", 1, 2)), buildCall(10, 20, withGet("y", "20", 1), withPut("x", "0", 1, 2)),
		}, KindCycle, "these 2 transactions"},
		{"lost update", []Call{buildCall(10, 20, withAdd("x", 1, 11, 1, 2)), buildCall(10, 20, withAdd("x", 1, 11, 1, 3))}, KindVersion, "overwrote version 1"},
		{"version that decreases", []Call{buildCall(10, 20, withPut("x", "1", 1, 1))}, KindResult, "from 1 to 1"},
		{"wrong sum", []Call{buildCall(10, 20, withAdd("x", 1, 12, 1, 2))}, KindValue, "is the integer 11, but the version that it read has 10 <4 more bytes"},
		{"lost payload", []Call{buildCall(10, 20, withAdd("x", 1, 11, 1, 2)), buildCall(30, 40, withGet("x", "11", 2))}, KindValue, "is 11,"},
		{"rejection of a true condition", []Call{
			buildCall(10, 20, withRejection(txn.Condition{Kind: txn.IntegerAtLeast, Key: "x", Integer: 10}, 1)),
		}, KindValue, "is not an integer of at least 10"},
		{"value changed by a move", []Call{
			buildCall(10, 11, withMove("{a}item", "{b}item", 1, 2)), buildCall(12, 13, withMove("{b}item", "{a}item", 2, 3)), buildCall(14, 15, withGet("{a}item", "stick", 3)),
		}, KindValue, `is "stick", but the version that it read has "sword"`},
		{"absence after an item has returned", []Call{
			buildCall(10, 11, withMove("{a}item", "{b}item", 1, 2)), buildCall(12, 13, withMove("{b}item", "{a}item", 2, 3)), buildCall(14, 15, withGet("{a}item", "", 0)),
		}, KindUnexplained, "from version 3 on"},
		{"item with no owner", []Call{
			buildCall(10, 20, withMove("{a}item", "{b}item", 1, 2)), buildCall(10, 20, withScan("{a}"), withScan("{b}")),
		}, KindCycle, "finds it absent in a scan"},
		{"scan that omits a key", []Call{buildCall(10, 20, withScan("{a}"))}, KindUnexplained, `key "{a}item"`},
		{"visible request that was not committed", []Call{
			buildCall(10, 11, withPut("x", "5", 0, 0), withNoEffect), buildCall(20, 21, withGet("x", "5", 2)),
		}, KindUnexplained, "its value is 5"},
		{"retry that applies again", []Call{
			buildCall(10, 11, withAdd("x", 1, 11, 1, 2), withID), buildCall(20, 21, withAdd("x", 1, 12, 2, 3), withID),
		}, KindDuplicate, "replaces version 2 with 3"},
		{"retry of an unknown call that applies again", []Call{
			buildCall(10, 11, withAdd("x", 1, 0, 0, 0), withID, withUnknownOutcome), buildCall(20, 21, withAdd("x", 1, 12, 2, 3), withID),
		}, KindUnexplained, "version 2"},
		{"unknown call that applies late", []Call{
			transfer, buildCall(20, 21, withGet("x", "10 pad", 1)), buildCall(30, 31, withGet("x", "7 pad", 2), withGet("y", "23", 5)),
		}, "", ""},
		{"unknown call that applies before it starts", []Call{transfer, buildCall(5, 6, withGet("x", "7 pad", 2))}, KindUnexplained, "version 2"},
		{"unknown call that applies twice", []Call{transfer, buildCall(20, 21, withGet("x", "4 pad", 3))}, KindValue, "no subset"},
		{"unknown call that applies to one key", []Call{
			transfer, buildCall(20, 21, withGet("x", "7 pad", 2)), buildCall(30, 31, withGet("y", "20", 1)),
		}, KindUnexplained, "outcome unknown) would write it"},
		{"fractured read of an unknown call", []Call{transfer, buildCall(20, 21, withGet("x", "7 pad", 2), withGet("y", "20", 1))}, KindCycle, "would write it"},
	} {
		t.Run(test.name, func(t *testing.T) {
			violation := checkCalls(t, append([]Call{load}, test.calls...), Options{}).Violation
			if test.expectedKind == "" {
				require.Nil(t, violation)
				return
			}
			require.NotNil(t, violation)
			t.Log(violation)
			require.Equal(t, test.expectedKind, violation.Kind)
			require.Contains(t, violation.Message, test.expectedText)
		})
	}
}

func TestOptionsAcceptUnrecordedWrites(t *testing.T) {
	calls := []Call{buildCall(0, 1, withGet("x", "1", 5))}
	require.NotNil(t, checkCalls(t, calls, Options{}).Violation)
	require.Nil(t, checkCalls(t, calls, Options{AllowInitialData: true}).Violation)

	calls = append(calls, buildCall(2, 3, withGet("x", "2", 6)))
	require.NotNil(t, checkCalls(t, calls, Options{AllowInitialData: true}).Violation)
	require.Nil(t, checkCalls(t, calls, Options{AllowMissingCalls: true}).Violation)

	calls = append(calls, buildCall(4, 5, withGet("x", "1", 5)))
	require.NotNil(t, checkCalls(t, calls, Options{AllowMissingCalls: true}).Violation)
}

func TestOverflowByLengthNeedsLongValue(t *testing.T) {
	for length, isValid := range map[int]bool{txn.MaxValueBytes: true, 100: false} {
		failure := buildCall(2, 3, withAdd("x", 1, 0, 1, 1))
		failure.Result.Failure, failure.Result.Operations = txn.FailureOverflow, nil
		report := checkCalls(t, []Call{buildCall(0, 1, withPut("x", "9"+strings.Repeat(" ", length-1), 0, 1)), failure}, Options{})
		require.Equal(t, isValid, report.Violation == nil, "length %d", length)
	}
}

func TestEmptyHistoryIsValid(t *testing.T) {
	require.Equal(t, &Report{}, checkCalls(t, nil, Options{}))
}
