package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestTimeAndRanges(t *testing.T) {
	// Slot 7 has the commit time 14,000.
	load := buildCall(0, 1, withPut("{a}1", "14000", 0, 1), withPut("{a}2", "14001", 0, 1), withPut("{a}3", "x", 0, 1), withPosition(5, 1))
	newCall := func(parts ...callPart) []Call { return []Call{buildCall(10, 11, append(parts, withPosition(7, 1))...)} }
	newCondition := func(kind txn.ConditionKind, key string, integer int64, isSatisfied bool) []Call {
		return newCall(func(call *Call) {
			if call.Request.Conditions = []txn.Condition{{Kind: kind, Key: key, Integer: integer}}; !isSatisfied {
				call.Result.Failure = txn.FailureCondition
			}
			if kind.HasKey() {
				call.Result.Versions = []txn.KeyVersion{{Key: key, Before: 1, After: 1}}
			}
		})
	}
	newScan := func(scan txn.Operation, more bool, keys ...string) []Call {
		output := txn.OperationResult{More: more}
		for _, key := range keys {
			output.Rows = append(output.Rows, txn.Row{Key: "{a}" + key})
		}
		scan.Kind, scan.Key, scan.KeysOnly = txn.Scan, "{a}", true
		return newCall(withOperation(scan, output))
	}
	appendedKey := "{b}" + txn.NewPosition(7, 1).String()
	withAppend := func(key string) callPart {
		return withOperation(txn.Operation{Kind: txn.Put, Key: "{b}", AppendPosition: true}, txn.OperationResult{Key: key}, txn.KeyVersion{Key: key, After: 1})
	}
	removal := buildCall(2, 3, withOperation(txn.Operation{Kind: txn.Delete, Key: "{a}3"}, txn.OperationResult{}, txn.KeyVersion{Key: "{a}3", Before: 1}), withPosition(6, 1))
	unknownRemoval, readOfAppended := removal, buildCall(20, 21, withScan("{b}", txn.Row{Key: appendedKey, Version: 1}), withPosition(9, 1))
	unknownRemoval.Result = nil
	for name, test := range map[string]struct {
		calls        []Call
		expectedKind ViolationKind // Empty for a valid history.
	}{
		"commit before the deadline":   {newCondition(txn.CommitBefore, "", 14001, true), ""},
		"commit at the deadline":       {newCondition(txn.CommitBefore, "", 14000, true), KindResult},
		"commit at the start":          {newCondition(txn.CommitNotBefore, "", 14000, true), ""},
		"rejection at the start":       {newCondition(txn.CommitNotBefore, "", 14000, false), KindResult},
		"commit before a stored time":  {newCondition(txn.CommitBeforeValue, "{a}2", 0, true), ""},
		"commit at a stored deadline":  {newCondition(txn.CommitBeforeValue, "{a}1", 0, true), KindValue},
		"rejection at a stored start":  {newCondition(txn.CommitNotBeforeValue, "{a}1", 0, false), KindValue},
		"rejection for a text":         {newCondition(txn.CommitNotBeforeValue, "{a}3", 0, false), ""},
		"commit at the count":          {newCondition(txn.CountAtMost, "{a}", 3, true), ""},
		"rejection at the count":       {newCondition(txn.CountAtMost, "{a}", 3, false), KindValue},
		"commit above the count":       {newCondition(txn.CountAtMost, "{a}", 2, true), KindValue},
		"count after a removal":        {append(newCondition(txn.CountAtMost, "{a}", 2, true), removal), ""},
		"count after an unknown one":   {append(newCondition(txn.CountAtMost, "{a}", 2, true), unknownRemoval), ""},
		"reverse page":                 {newScan(txn.Operation{Reverse: true, Limit: 2}, true, "3", "2"), ""},
		"reverse page in key order":    {newScan(txn.Operation{Reverse: true}, false, "1", "2", "3"), KindResult},
		"reverse page without its top": {newScan(txn.Operation{Reverse: true, Limit: 1}, true, "2"), KindUnexplained},
		"bounded scan":                 {newScan(txn.Operation{EndBefore: "{a}3"}, false, "1", "2"), ""},
		"row at the bound":             {newScan(txn.Operation{EndBefore: "{a}2"}, false, "1", "2"), KindResult},
		"key that never existed":       {newScan(txn.Operation{}, false, "1", "2", "3", "4"), KindUnexplained},
		"key that was removed":         {append(newScan(txn.Operation{}, false, "1", "2", "3"), removal), KindUnexplained},
		"appended key":                 {append(newCall(withAppend(appendedKey)), readOfAppended), ""},
		"key with another position":    {newCall(withAppend("{b}" + txn.NewPosition(7, 2).String())), KindResult},
		"key of an unknown append":     {[]Call{buildCall(10, 11, withAppend(""), withUnknownOutcome), readOfAppended}, ""},
		"key of no append":             {[]Call{readOfAppended}, KindUnexplained},
	} {
		var kind ViolationKind
		report := checkCalls(t, append(test.calls, load), Options{})
		if report.Violation != nil {
			kind = report.Violation.Kind
		}
		require.Equal(t, test.expectedKind, kind, "%s: %v", name, report.Violation)
	}
}

func TestTimeAndRangesInJSONLines(t *testing.T) {
	const key = `"{a}0000000000020000000000000001"`
	report, err := CheckFiles([]Input{{Path: writeTemporaryFile(t, []byte(`{"format":"forestamp-history","version":1}
{"start_ns":1,"end_ns":2,"conditions":[{"kind":"commit_before","integer":4001}],"operations":[{"kind":"put","key":"{a}","append_position":true}],`+
		`"outcome":"committed","versions":[{"key":`+key+`,"after":1}],"results":[{"key":`+key+`}],"position":"0000000000020000000000000001"}
{"start_ns":3,"end_ns":4,"conditions":[{"kind":"count_at_most","key":"{a}"}],"operations":[{"kind":"scan","key":"{a}","reverse":true,"keys_only":true,"end_before":"{a}1"}],`+
		`"outcome":"committed","results":[{"rows":[{"key":`+key+`}]}],"position":"0000000000030000000000000001"}`))}}, Options{})
	require.NoError(t, err)
	require.ErrorContains(t, report.Violation, `a call found at most 0 keys with prefix "{a}", but at least 1 existed`)
}
