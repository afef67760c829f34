package txn_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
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

// attempt holds, by participant, what each group has when it evaluates a request.
type attempt struct {
	plan     *txn.Plan
	before   values
	programs []*txn.Program
	inputs   []txn.ReportInput
	reports  []txn.Report
}

// buildReports returns the attempt of request. Every scan returns scan.
func buildReports(t *testing.T, request txn.Request, before values, scan txn.ScanResult) *attempt {
	require.Nil(t, request.Validate())
	a := &attempt{plan: protocoltest.NewPlan(layout, &request), before: before}
	var evaluation txn.Evaluation
	for participant := range a.plan.Groups {
		program, input := protocoltest.NewProgram(layout, a.plan, participant), txn.ReportInput{WriteVersion: newVersion}
		require.NoError(t, program.ValidateSteps())
		for i, key := range program.Keys {
			if value, found := before[key.Key]; program.IsLocal(i) && found {
				input.Keys = append(input.Keys, txn.KeyState{Value: []byte(value), Version: oldVersion})
			} else if program.IsLocal(i) {
				input.Keys = append(input.Keys, txn.KeyState{})
			}
		}
		for _, use := range program.Scans {
			if int(use.Participant) == participant {
				input.Scans = append(input.Scans, scan)
			}
		}
		a.programs, a.inputs, a.reports = append(a.programs, program), append(a.inputs, input), append(a.reports, evaluation.BuildReport(program, &input))
	}
	return a
}

// evaluateReports runs every participant's program, each of which must reach the home
// group's outcome, and returns the result and the union of their keys.
func (a *attempt) evaluateReports(t *testing.T) (result *txn.Result, after values) {
	after = values{}
	maps.Copy(after, a.before)
	var evaluation txn.Evaluation
	for participant, program := range a.programs {
		require.Equal(t, txn.VerdictEvaluated, evaluation.Run(program, a.reports, a.inputs[participant].Keys))
		if participant == 0 {
			var err error
			result, err = new(txn.ResultDecoder).DecodeResult(a.plan, txn.GetResult(evaluation.EncodeStoredResult(txn.Position{})))
			require.NoError(t, err)
		}
		for i, key := range program.Keys {
			if !evaluation.Written[i] {
				require.Equal(t, result.Versions[i].Before, result.Versions[i].After)
				continue
			}
			require.True(t, result.IsCommitted(), "participant %d writes key %d", participant, i)
			if require.Equal(t, evaluation.After[i].Version, result.Versions[i].After); !program.IsLocal(i) {
				continue
			}
			if after[key.Key] = string(evaluation.After[i].Value); evaluation.After[i].Version == 0 {
				delete(after, key.Key)
			}
		}
	}
	return result, after
}

func evaluateRequest(t *testing.T, request txn.Request, before values) (*txn.Result, values) {
	return buildReports(t, request, before, txn.ScanResult{}).evaluateReports(t)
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
	result, _ := buildReports(t, newRequest(operation), nil, scan).evaluateReports(t)
	require.Equal(t, []txn.OperationResult{{Rows: scan.Rows, More: true}}, result.Operations)

	result, _ = buildReports(t, newRequest(slices.Repeat([]txn.Operation{operation}, txn.MaxReadBytes/txn.MaxValueBytes)...), nil, scan).evaluateReports(t)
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
	a := buildReports(t, request, nil, txn.ScanResult{})
	require.Equal(t, []int{2, 0}, a.plan.Groups)
	var evaluation txn.Evaluation
	reports := a.reports
	evaluation.Run(a.programs[0], reports, a.inputs[0].Keys)
	stored := evaluation.EncodeStoredResult(txn.Position{})
	duplicate := evaluation.BuildReport(a.programs[0], &txn.ReportInput{StoredResult: stored})
	require.EqualValues(t, txn.GetResult(stored), duplicate[1:])
	request.Operations[1].Delta++
	reused := evaluation.BuildReport(buildReports(t, request, nil, txn.ScanResult{}).programs[0], &txn.ReportInput{StoredResult: stored})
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
		for participant, program := range a.programs {
			require.Equal(t, test.expected, evaluation.Run(program, []txn.Report{test.home, test.other}, a.inputs[participant].Keys))
			require.NotContains(t, evaluation.Written, true)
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
	a := buildReports(t, txn.Request{Operations: operations}, before, txn.ScanResult{})
	result, after := a.evaluateReports(t)
	require.Equal(t, "10"+payload, string(result.Operations[1].Value))
	require.Equal(t, values{"a": "3", "b": "-499" + payload}, after)
	var evaluation txn.Evaluation
	require.Less(t, testing.AllocsPerRun(3, func() { evaluation.Run(a.programs[0], a.reports, a.inputs[0].Keys) }), 10.0)
}

// A report omits the payload of an integer, and a program omits values for other groups.
func TestPayloadsCrossGroupsOnlyWhenAStepReadsThem(t *testing.T) {
	first, second := protocoltest.FindGroupKey(layout, 0), protocoltest.FindGroupKey(layout, 1)
	payload := " " + strings.Repeat("p", 1000)
	before := values{first: "1" + payload, second: "2" + payload}
	a := buildReports(t, newRequest(newAdd(first, 1), newAdd(second, 1), newPut(second+"/new", payload)), before, txn.ScanResult{})
	require.Less(t, len(a.reports[0])+len(a.reports[1])+len(a.plan.AppendProgram(nil, 0)), len(payload))
	_, after := a.evaluateReports(t)
	require.Equal(t, values{first: "2" + payload, second: "3" + payload, second + "/new": payload}, after)

	result, after := evaluateRequest(t, newRequest(
		newAdd(first, 1), newAdd(second, 1), newMove(second, first+"/moved"), newAdd(first+"/moved", 1),
		newPut(second, "7"+payload), newAdd(second, 1), newGet(second),
	), before)
	require.Equal(t, values{first: "2" + payload, first + "/moved": "4" + payload, second: "8" + payload}, after)
	require.Equal(t, "8"+payload, string(result.Operations[6].Value))
}

// Every participant must charge a get alike, whether or not it holds the value.
func TestParticipantsAgreeOnLimitsThatDependOnAnotherGroupsValue(t *testing.T) {
	keys := []string{protocoltest.FindGroupKey(layout, 0), protocoltest.FindGroupKey(layout, 1), protocoltest.FindGroupKey(layout, 2)}
	largest := "9 " + strings.Repeat("x", txn.MaxValueBytes-2)
	for name, test := range map[string]struct {
		operations []txn.Operation
		expected   txn.Failure
	}{
		"add to the largest value":       {[]txn.Operation{newAdd(keys[1], 1)}, txn.FailureOverflow},
		"add to the largest moved value": {[]txn.Operation{newMove(keys[1], keys[2]), newAdd(keys[2], 1)}, txn.FailureOverflow},
		"add to the largest put value":   {[]txn.Operation{newPut(keys[2], largest), newAdd(keys[2], 1)}, txn.FailureOverflow},
		"gets of a moved value":          {append([]txn.Operation{newMove(keys[1], keys[2])}, slices.Repeat([]txn.Operation{newGet(keys[2])}, 4)...), txn.FailureReadTooLarge},
		"gets of a put value":            {append([]txn.Operation{newPut(keys[2], largest)}, slices.Repeat([]txn.Operation{newGet(keys[2])}, 4)...), txn.FailureReadTooLarge},
	} {
		result, after := evaluateRequest(t, newRequest(append([]txn.Operation{newPut(keys[0], "x")}, test.operations...)...), values{keys[1]: largest})
		require.Equal(t, test.expected, result.Failure, name)
		require.Len(t, after, 1, name)
	}
}

func TestFalseConditionReturnsTheValueThatItFound(t *testing.T) {
	long := strings.Repeat("x", 2*txn.MaxFailedValueBytes)
	before := values{"balance": "20 payload", "text": "a b", "empty": "", "long": long}
	for _, test := range []struct {
		condition txn.Condition
		expected  []byte
	}{
		{txn.Condition{Kind: txn.IntegerAtLeast, Key: "balance", Integer: 30}, []byte("20")},
		{txn.Condition{Kind: txn.IntegerAtMost, Key: "text"}, []byte("a")},
		{txn.Condition{Kind: txn.IntegerAtLeast, Key: "absent", Integer: 1}, nil},
		{txn.Condition{Kind: txn.ValueEquals, Key: "text"}, []byte("a b")},
		{txn.Condition{Kind: txn.ValueEquals, Key: "empty", Value: []byte("a")}, []byte{}},
		{txn.Condition{Kind: txn.ValueEquals, Key: "long"}, []byte(long[:txn.MaxFailedValueBytes])},
		{txn.Condition{Kind: txn.Absent, Key: "text"}, nil},
	} {
		for _, homeKey := range strings.Fields("a b c d e f") { // The value is local to some home groups only.
			request := txn.Request{Conditions: []txn.Condition{{Kind: txn.Absent, Key: homeKey}, test.condition}, Operations: []txn.Operation{{Kind: txn.Delete, Key: homeKey}}}
			a := buildReports(t, request, before, txn.ScanResult{})
			result, _ := a.evaluateReports(t)
			require.Equal(t, 1, result.FailedIndex)
			require.Equal(t, test.expected, result.FailedValue, "%+v", test.condition)
		}
	}
}

func TestStoredFailureOfFormat2HasNoValue(t *testing.T) {
	plan := protocoltest.NewPlan(layout, &txn.Request{
		Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: "a", Integer: 30}}, Operations: []txn.Operation{{Kind: txn.Delete, Key: "a"}},
	})
	result, err := new(txn.ResultDecoder).DecodeResult(plan, []byte{1, 0, 16})
	require.NoError(t, err)
	require.Equal(t, &txn.Result{Failure: txn.FailureCondition, Versions: []txn.KeyVersion{{Key: "a", Before: 7, After: 7}}}, result)
}

func TestValueMovedWithinItsGroupIsInNoReport(t *testing.T) {
	a := buildReports(t, newRequest(newMove("{a}/1", "{a}/2"), newPut("b", ""), newPut("c", ""), newPut("d", "")), values{"{a}/1": "the value"}, txn.ScanResult{})
	require.Greater(t, len(a.reports), 1)
	require.NotContains(t, string(slices.Concat(a.reports...)), "the value")
	_, after := a.evaluateReports(t)
	require.Equal(t, "the value", after["{a}/2"])
}

// A final get of each key puts every value in the reports, and must change nothing else.
func TestOmittedValuesDoNotChangeTheOutcome(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 1)), []string{"{a}/1", "{a}/2", "{a}/3", "{b}/1", "{c}/1", "{d}/1"}
	commitCount := 0
	for range 20_000 {
		var request txn.Request
		for range 1 + random.IntN(5) {
			indexes := random.Perm(len(keys))
			key, target := keys[indexes[0]], keys[indexes[1]]
			request.Operations = append(request.Operations, []txn.Operation{newPut(key, "3 put"), newAdd(key, 1), newGet(key), newMove(key, target)}[min(random.IntN(6), 3)])
		}
		before := values{keys[0]: "1 first", keys[3]: "second"}
		result, after := evaluateRequest(t, request, before)
		for _, key := range keys {
			request.Operations = append(request.Operations, newGet(key))
		}
		expectedResult, expectedAfter := evaluateRequest(t, request, before)
		require.Equal(t, expectedAfter, after)
		if require.Equal(t, expectedResult.Failure, result.Failure); result.IsCommitted() {
			require.Equal(t, expectedResult.Operations[:len(result.Operations)], result.Operations)
			commitCount++
		}
	}
	require.Greater(t, commitCount, 2000)
}
