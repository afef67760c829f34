package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func withSnapshot(minSlot uint64) callPart {
	return func(call *Call) { call.Request.Snapshot = &txn.SnapshotRead{MinPosition: txn.NewPosition(minSlot, 0)} }
}

func TestSnapshotReads(t *testing.T) {
	// The write of y has the lower position, although it starts after that of x has ended. z exists in two intervals.
	writes := []Call{
		buildCall(0, 1, withPut("x", "10", 0, 1), withPut("y", "20", 0, 1), withPosition(5, 1)),
		buildCall(10, 11, withPut("x", "11", 1, 2), withPosition(9, 1)), buildCall(12, 13, withPut("y", "21", 1, 2), withPosition(7, 1)),
		buildCall(14, 15, withPut("z", "1", 0, 1), withPosition(20, 1)), buildCall(16, 17, withDelete("z", 1), withPosition(22, 1)),
		buildCall(18, 19, withPut("z", "2", 0, 2), withPosition(24, 1)), buildCall(20, 21, withDelete("z", 2), withPosition(26, 1)),
	}
	for name, test := range map[string]struct {
		read         Call
		expectedKind ViolationKind // Empty for a valid history.
	}{
		"stale":                        {buildCall(30, 31, withGet("x", "10", 1), withPosition(6, 9), withSnapshot(5)), ""},
		"stale without a snapshot":     {buildCall(30, 31, withGet("x", "10", 1), withPosition(6, 9)), KindCycle},
		"prefix against real time":     {buildCall(30, 31, withGet("x", "10", 1), withGet("y", "21", 2), withPosition(8, 9), withSnapshot(0)), ""},
		"no prefix":                    {buildCall(30, 31, withGet("x", "11", 2), withGet("y", "20", 1), withPosition(9, 9), withSnapshot(0)), KindPosition},
		"below its minimum position":   {buildCall(30, 31, withGet("x", "10", 1), withPosition(6, 9), withSnapshot(7)), KindPosition},
		"write that starts later":      {buildCall(2, 3, withGet("x", "11", 2), withPosition(9, 9), withSnapshot(0)), KindCycle},
		"absence between two versions": {buildCall(30, 31, withGet("z", "", 0), withPosition(23, 9), withSnapshot(0)), ""},
		"absence of an existing key":   {buildCall(30, 31, withGet("z", "", 0), withPosition(25, 9), withSnapshot(0)), KindPosition},
	} {
		t.Run(name, func(t *testing.T) {
			recorder := NewRecorder(Source{Name: name})
			for _, call := range append(writes[:len(writes):len(writes)], test.read) {
				recorder.Record(call)
			}
			report, err := recorder.Check(Options{})
			require.NoError(t, err)
			if test.expectedKind == "" {
				require.Nil(t, report.Violation)
			} else {
				require.NotNil(t, report.Violation)
				require.Equal(t, test.expectedKind, report.Violation.Kind, report.Violation)
			}
		})
	}
}

func withDelete(key string, before uint64) callPart {
	return func(call *Call) {
		withPut(key, "", before, 0)(call)
		call.Request.Operations[len(call.Request.Operations)-1] = txn.Operation{Kind: txn.Delete, Key: key}
	}
}
