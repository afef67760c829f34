package txn_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

const oldVersion, newVersion = 7, 1000

var layout = protocoltest.NewLayout(5, 3)

// values is a store in which every key has oldVersion.
type values map[string]string

// buildReports returns the plan of request as a replica decodes it, and the
// report of each participant. Every scan returns scan.
func buildReports(t *testing.T, request txn.Request, before values, scan txn.ScanResult) (*txn.Plan, []txn.Report) {
	require.Nil(t, request.Validate())
	var built, plan txn.Plan
	built.Build(&request, layout)
	require.NoError(t, plan.Decode(built.Body, layout))
	var reports []txn.Report
	for participant := range plan.Groups {
		input := txn.ReportInput{Participant: participant, WriteVersion: newVersion}
		for _, use := range plan.Keys {
			if value, found := before[use.Key]; int(use.Participant) == participant && found {
				input.Keys = append(input.Keys, txn.KeyState{Value: []byte(value), Version: oldVersion})
			} else if int(use.Participant) == participant {
				input.Keys = append(input.Keys, txn.KeyState{})
			}
		}
		for _, use := range plan.Scans {
			if int(use.Participant) == participant {
				input.Scans = append(input.Scans, scan)
			}
		}
		reports = append(reports, txn.BuildReport(&plan, &input))
	}
	return &plan, reports
}

func evaluateReports(t *testing.T, plan *txn.Plan, reports []txn.Report, before values) (*txn.Result, values) {
	var evaluation txn.Evaluation
	require.Equal(t, txn.VerdictEvaluated, evaluation.Run(plan, reports))
	result, err := txn.DecodeResult(plan, evaluation.EncodeResult())
	require.NoError(t, err)
	after := values{}
	maps.Copy(after, before)
	for i, use := range plan.Keys {
		if evaluation.Written[i] {
			require.Equal(t, evaluation.After[i].Version, result.Versions[i].After)
			if after[use.Key] = string(evaluation.After[i].Value); evaluation.After[i].Version == 0 {
				delete(after, use.Key)
			}
		} else {
			require.Equal(t, result.Versions[i].Before, result.Versions[i].After)
		}
	}
	return result, after
}

func evaluateRequest(t *testing.T, request txn.Request, before values) (*txn.Result, values) {
	plan, reports := buildReports(t, request, before, txn.ScanResult{})
	return evaluateReports(t, plan, reports, before)
}

func newPut(key, value string) txn.Operation {
	return txn.Operation{Kind: txn.Put, Key: key, Value: []byte(value)}
}

func newAdd(key string, delta int64) txn.Operation {
	return txn.Operation{Kind: txn.Add, Key: key, Delta: delta}
}

func newGet(key string) txn.Operation { return txn.Operation{Kind: txn.Get, Key: key} }

func newMove(source, target string) txn.Operation {
	return txn.Operation{Kind: txn.Move, Key: source, Target: target}
}

func TestEachConditionOnEachKindOfValue(t *testing.T) {
	before := values{"five": "5", "payload": "5 coins", "negative": "-1", "text": "5x", "empty": "", "huge": "9223372036854775808"}
	for _, test := range []struct {
		condition      txn.Condition
		satisfyingKeys string
	}{
		{txn.Condition{Kind: txn.Exists}, "five payload negative text empty huge"},
		{txn.Condition{Kind: txn.Absent}, "absent"},
		{txn.Condition{Kind: txn.ValueEquals, Value: []byte("5")}, "five"},
		{txn.Condition{Kind: txn.ValueEquals}, "empty"},
		{txn.Condition{Kind: txn.VersionEquals}, "absent"},
		{txn.Condition{Kind: txn.VersionEquals, Version: oldVersion}, "five payload negative text empty huge"},
		{txn.Condition{Kind: txn.VersionEquals, Version: oldVersion - 1}, ""},
		{txn.Condition{Kind: txn.IntegerAtLeast}, "five payload absent"},
		{txn.Condition{Kind: txn.IntegerAtLeast, Integer: 5}, "five payload"},
		{txn.Condition{Kind: txn.IntegerAtLeast, Integer: 6}, ""},
		{txn.Condition{Kind: txn.IntegerAtMost, Integer: -1}, "negative"},
		{txn.Condition{Kind: txn.IntegerAtMost, Integer: math.MaxInt64}, "five payload negative absent"},
	} {
		for _, test.condition.Key = range append(slices.Collect(maps.Keys(before)), "absent") {
			result, after := evaluateRequest(t, txn.Request{
				Conditions: []txn.Condition{{Kind: txn.Absent, Key: "written"}, test.condition, test.condition},
				Operations: []txn.Operation{newPut("written", "yes")},
			}, before)
			if slices.Contains(strings.Fields(test.satisfyingKeys), test.condition.Key) {
				require.True(t, result.IsCommitted(), "%+v", test.condition)
				require.Equal(t, "yes", after["written"])
			} else {
				require.Equal(t, txn.FailureCondition, result.Failure, "%+v", test.condition)
				require.Equal(t, 1, result.FailedIndex)
				require.Equal(t, before, after)
			}
		}
	}
}

func TestOperationsSeeTheEffectsOfEarlierOnes(t *testing.T) {
	result, after := evaluateRequest(t, txn.Request{
		Conditions: []txn.Condition{{Kind: txn.Exists, Key: "read"}},
		Operations: []txn.Operation{
			newGet("a"), newAdd("a", -15), newAdd("new", 0), newMove("a", "b"), newGet("a"), newGet("b"),
			{Kind: txn.Delete, Key: "old"}, {Kind: txn.Delete, Key: "absent"}, newPut("empty", ""), newMove("empty", "old"), newGet("old"),
		},
	}, values{"read": "x", "a": "10 gold coins", "old": "y"})
	require.Equal(t, values{"read": "x", "b": "-5 gold coins", "new": "0", "old": ""}, after)
	require.Equal(t, &txn.Result{
		Versions: []txn.KeyVersion{
			{Key: "read", Before: oldVersion, After: oldVersion}, {Key: "a", Before: oldVersion}, {Key: "new", After: newVersion},
			{Key: "b", After: newVersion}, {Key: "old", Before: oldVersion, After: newVersion}, {Key: "absent"}, {Key: "empty"},
		},
		Operations: []txn.OperationResult{
			{Found: true, Value: []byte("10 gold coins")}, {Integer: -5}, {}, {}, {}, {Found: true, Value: []byte("-5 gold coins")},
			{}, {}, {}, {}, {Found: true},
		},
	}, result)
}

func TestFailedOperationRevertsTheWholeRequest(t *testing.T) {
	before := values{"text": "x", "max": "9223372036854775807", "min": "-9223372036854775808", "full": "9 " + strings.Repeat("x", txn.MaxValueBytes-2)}
	for _, test := range []struct {
		operation txn.Operation
		expected  txn.Failure
	}{
		{newAdd("text", 1), txn.FailureNotInteger},
		{newAdd("written", 1), txn.FailureNotInteger},
		{newAdd("max", 1), txn.FailureOverflow},
		{newAdd("min", -1), txn.FailureOverflow},
		{newAdd("min", math.MinInt64), txn.FailureOverflow},
		{newAdd("full", 1), txn.FailureOverflow},
		{newMove("absent", "other"), txn.FailureSourceAbsent},
		{newMove("text", "max"), txn.FailureTargetExists},
		{newMove("text", "written"), txn.FailureTargetExists},
		{newAdd("max", math.MinInt64), txn.FailureNone},
		{newAdd("full", -1), txn.FailureNone},
	} {
		result, after := evaluateRequest(t, txn.Request{Operations: []txn.Operation{newPut("written", "x"), test.operation}}, before)
		require.Equal(t, test.expected, result.Failure, "%+v", test.operation)
		require.Equal(t, !result.IsCommitted(), maps.Equal(before, after))
		if !result.IsCommitted() {
			require.Equal(t, 1, result.FailedIndex)
			require.Empty(t, result.Operations)
		}
	}
}

func TestReadLimitCountsValuesOfAllGroups(t *testing.T) {
	const limitCount = txn.MaxReadBytes / txn.MaxValueBytes
	largest := strings.Repeat("x", txn.MaxValueBytes)
	for _, keyFormat := range []string{"{one}/%d", "{%d}/spread", "{same}%[2]s"} {
		for count, expected := range map[int]txn.Failure{limitCount: txn.FailureNone, limitCount + 1: txn.FailureReadTooLarge} {
			var reads, deletions txn.Request
			before := values{}
			for i := range count {
				key := fmt.Sprintf(keyFormat+"%[2]s", i, "")
				before[key] = largest
				reads.Operations = append(reads.Operations, newGet(key))
				deletions.Operations = append(deletions.Operations, txn.Operation{Kind: txn.Delete, Key: key})
			}
			result, _ := evaluateRequest(t, reads, before)
			require.Equal(t, expected, result.Failure, "%d keys like %s", count, keyFormat)
			_, after := evaluateRequest(t, deletions, before)
			require.Empty(t, after, "a deletion reads no value")
		}
	}
}

func TestScanRowsReachTheResultAndCountAsReads(t *testing.T) {
	scan := txn.ScanResult{Rows: []txn.Row{{Key: "{a}/1", Value: make([]byte, txn.MaxValueBytes), Version: 3}}, More: true}
	operation := txn.Operation{Kind: txn.Scan, Key: "{a}/", Limit: 1}
	plan, reports := buildReports(t, txn.Request{Operations: []txn.Operation{operation}}, nil, scan)
	result, _ := evaluateReports(t, plan, reports, nil)
	require.Equal(t, []txn.OperationResult{{Rows: scan.Rows, More: true}}, result.Operations)

	plan, reports = buildReports(t, txn.Request{Operations: slices.Repeat([]txn.Operation{operation}, txn.MaxReadBytes/txn.MaxValueBytes)}, nil, scan)
	result, _ = evaluateReports(t, plan, reports, nil)
	require.Equal(t, txn.FailureReadTooLarge, result.Failure)
}

func TestLargestRequestResolvesRepeatedKeys(t *testing.T) {
	var request txn.Request
	for i := range txn.MaxOperationCount {
		request.Operations = append(request.Operations, newAdd(fmt.Sprint(i%(txn.MaxOperationCount/2)), 1))
	}
	result, after := evaluateRequest(t, request, nil)
	require.Len(t, result.Versions, txn.MaxOperationCount/2)
	require.Equal(t, slices.Repeat([]string{"2"}, txn.MaxOperationCount/2), slices.Collect(maps.Values(after)))
}

func TestVerdictPrecedence(t *testing.T) {
	request := txn.Request{Operations: []txn.Operation{newAdd(protocoltest.FindGroupKey(layout, 2), 1), newAdd(protocoltest.FindGroupKey(layout, 0), 1)}}
	plan, reports := buildReports(t, request, nil, txn.ScanResult{})
	require.Equal(t, []int{2, 0}, plan.Groups)
	var evaluation txn.Evaluation
	evaluation.Run(plan, reports)
	original := evaluation.EncodeResult()
	stored, _ := evaluation.EncodeStoredResult(plan.GetDigest())
	storedByOther, _ := evaluation.EncodeStoredResult(plan.GetDigest() + 1)
	duplicate := txn.BuildReport(plan, &txn.ReportInput{StoredResult: stored})
	reused := txn.BuildReport(plan, &txn.ReportInput{StoredResult: storedByOther})
	for _, test := range []struct {
		home, other txn.Report
		expected    txn.Verdict
	}{
		{reports[0], txn.ExcludedReport, txn.VerdictExcluded},
		{txn.ExcludedReport, reports[1], txn.VerdictExcluded},
		{duplicate, reports[1], txn.VerdictDuplicate},
		{duplicate, txn.ExcludedReport, txn.VerdictDuplicate},
		{reused, txn.ExcludedReport, txn.VerdictIDReused},
		{txn.ExcludedReport, txn.ExpiredReport, txn.VerdictExpired},
	} {
		require.Equal(t, test.expected, evaluation.Run(plan, []txn.Report{test.home, test.other}))
		require.NotContains(t, evaluation.Written, true)
		if test.expected == txn.VerdictDuplicate {
			require.Equal(t, original, evaluation.EncodeResult())
		}
	}
}

func TestRepeatedAddsShareALargePayloadWithoutChangingEarlierReads(t *testing.T) {
	payload := " " + strings.Repeat("p", 1000)
	before := values{"a": "9" + payload}
	operations := []txn.Operation{
		{Kind: txn.Add, Key: "a", Delta: 1}, {Kind: txn.Get, Key: "a"}, {Kind: txn.Add, Key: "a", Delta: 990}, {Kind: txn.Add, Key: "a", Delta: -999},
		{Kind: txn.Move, Key: "a", Target: "b"}, {Kind: txn.Add, Key: "a", Delta: 3},
	}
	for range 500 {
		operations = append(operations, txn.Operation{Kind: txn.Add, Key: "b", Delta: -1})
	}
	plan, reports := buildReports(t, txn.Request{Operations: operations}, before, txn.ScanResult{})
	result, after := evaluateReports(t, plan, reports, before)
	require.Equal(t, "10"+payload, string(result.Operations[1].Value))
	require.Equal(t, values{"a": "3", "b": "-499" + payload}, after)
	var evaluation txn.Evaluation
	require.Less(t, testing.AllocsPerRun(3, func() { evaluation.Run(plan, reports) }), 10.0)
}
