package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func withPosition(slot, attemptID uint64) callPart {
	return func(call *Call) { call.Result.Position = txn.NewPosition(slot, attemptID) }
}

func TestPositions(t *testing.T) {
	load := buildCall(0, 1, withPut("x", "10", 0, 1), withPut("y", "20", 0, 1), withPosition(5, 1))
	for name, test := range map[string]struct {
		calls        []Call
		expectedKind ViolationKind // Empty for a valid history.
	}{
		"writes without a conflict against real time": {[]Call{
			buildCall(10, 11, withPut("x", "1", 1, 2), withPosition(9, 1)), buildCall(12, 13, withPut("y", "2", 1, 2), withPosition(8, 1)),
		}, ""},
		"reads of one version against real time": {[]Call{
			buildCall(10, 11, withGet("x", "10", 1), withPosition(9, 1)), buildCall(12, 13, withGet("x", "10", 1), withPosition(8, 1)),
		}, ""},
		"retry with the original position": {[]Call{
			buildCall(10, 11, withAdd("x", 1, 11, 1, 2), withID, withPosition(6, 1)), buildCall(20, 21, withAdd("x", 1, 11, 1, 2), withID, withPosition(6, 1)),
		}, ""},
		"retry with another position": {[]Call{
			buildCall(10, 11, withAdd("x", 1, 11, 1, 2), withID, withPosition(6, 1)), buildCall(20, 21, withAdd("x", 1, 11, 1, 2), withID, withPosition(7, 1)),
		}, KindDuplicate},
		"shared position": {[]Call{
			buildCall(10, 11, withPut("x", "1", 1, 2), withPosition(6, 1)), buildCall(10, 11, withGet("y", "20", 1), withPosition(6, 1)),
		}, KindPosition},
		"overwrite below the write": {[]Call{buildCall(10, 11, withPut("x", "1", 1, 2), withPosition(4, 9))}, KindPosition},
		"rejection below the write that it reads": {[]Call{
			buildCall(10, 11, withRejection(txn.Condition{Kind: txn.Absent, Key: "x"}, 1), withPosition(5, 0)),
		}, KindPosition},
		"read above a write that it misses": {[]Call{
			buildCall(10, 20, withGet("x", "10", 1), withPosition(6, 2)), buildCall(10, 20, withPut("x", "1", 1, 2), withPosition(6, 1)),
		}, KindPosition},
		"scan above a key that it misses": {[]Call{
			buildCall(10, 20, withScan("{a}"), withPosition(7, 1)), buildCall(10, 20, withPut("{a}item", "1", 0, 2), withPosition(6, 1)),
		}, KindPosition},
		"inversion across a call without a position": {[]Call{
			buildCall(10, 11, withPut("x", "1", 1, 2)), buildCall(12, 13, withGet("x", "1", 2), withPosition(4, 1)),
		}, KindPosition},
	} {
		recorder := NewRecorder(Source{})
		for _, call := range append(test.calls, load) {
			recorder.Record(call)
		}
		report, err := recorder.Check(Options{})
		require.NoError(t, err, name)
		if test.expectedKind == "" {
			require.Nil(t, report.Violation, name)
		} else if require.NotNil(t, report.Violation, name); report.Violation != nil {
			require.Equal(t, test.expectedKind, report.Violation.Kind, "%s: %v", name, report.Violation)
		}
	}
}

func TestPositionsInJSONLines(t *testing.T) {
	checkLines := func(position string) (*Report, error) {
		return CheckFiles([]Input{{Path: writeTemporaryFile(t, []byte(`{"format":"forestamp-history","version":1}
{"start_ns":1,"end_ns":2,"operations":[{"kind":"put","key":"a"}],"outcome":"committed","versions":[{"key":"a","after":1}],"results":[{}],"position":"0000000000020000000000000001"}
{"start_ns":3,"end_ns":4,"operations":[{"kind":"get","key":"a"}],"outcome":"committed","versions":[{"key":"a","before":1,"after":1}],"results":[{"found":true}],"position":"`+position+`"}`))}}, Options{})
	}
	report, err := checkLines("0000000000030000000000000001")
	require.NoError(t, err)
	require.Nil(t, report.Violation)
	report, err = checkLines("0000000000010000000000000001")
	require.NoError(t, err)
	require.ErrorContains(t, report.Violation, "their positions are 0000000000020000000000000001 and 0000000000010000000000000001")
	_, err = checkLines("7")
	require.ErrorContains(t, err, `line 3: position: position "7" is invalid`)
}
