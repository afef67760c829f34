package txn_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestAttemptOverItsAllowanceHasNoEffectInAnyGroup(t *testing.T) {
	home, other := protocoltest.FindGroupKey(layout, 0), protocoltest.FindGroupKey(layout, 1)
	a := buildReports(t, txn.Request{Operations: []txn.Operation{newAdd(home, 1), newAdd(other, 1)}},
		values{home: "12345", other: "1 " + strings.Repeat("x", 98)}, txn.ScanResult{})
	for allowance, expectedBytes := range map[int]int{0: 0, 4: 105, 99: 105, 100: 0} {
		var evaluation txn.Evaluation
		a.plan.ReadAllowance = allowance
		for participant := range a.programs {
			a.programs[participant] = protocoltest.NewProgram(layout, a.plan, participant)
			a.reports[participant] = evaluation.BuildReport(a.programs[participant], &a.inputs[participant])
		}
		require.Equal(t, expectedBytes, txn.GetNeededAllowance(a.reports), "allowance %d", allowance)
		for participant, program := range a.programs {
			verdict := evaluation.Run(program, a.reports, a.inputs[participant].Keys)
			require.Equal(t, expectedBytes > 0, verdict == txn.VerdictExcluded, "allowance %d", allowance)
			require.Equal(t, expectedBytes == 0, slices.Contains(evaluation.Written, true), "allowance %d", allowance)
		}
	}
}

// It compares CPU times, which differ by a factor of 1,024 if each condition parses the value.
func TestConditionsParseALongIntegerOnce(t *testing.T) {
	measureCPUTime := func(conditionCount int) time.Duration {
		request := txn.Request{Conditions: slices.Repeat([]txn.Condition{{Kind: txn.IntegerAtLeast, Key: "a", Integer: 7}}, conditionCount)}
		a := buildReports(t, request, values{"a": strings.Repeat("0", txn.MaxValueBytes-1) + "7"}, txn.ScanResult{})
		var before, after syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		for range 20 {
			result, _ := a.evaluateReports(t)
			require.True(t, result.IsCommitted())
		}
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	}
	require.Less(t, measureCPUTime(txn.MaxConditionCount), 50*measureCPUTime(1))
}

func TestMeasurementsFailARequestOnlyIfTheirSumExceedsTheLimit(t *testing.T) {
	const valueBytes = txn.MaxReadBytes / 16
	for _, test := range []struct {
		keyCount, expectedBytes int
		lastReport              txn.Report
		expected                txn.Verdict
	}{
		{17, 0, nil, txn.VerdictEvaluated},
		{16, txn.MaxReadBytes, nil, txn.VerdictExcluded},
		{16, 0, txn.ExcludedReport, txn.VerdictExcluded},
		{30, 0, txn.ExcludedReport, txn.VerdictExcluded},
		{30, 0, txn.Report{byte(txn.VerdictFrozen)}, txn.VerdictFrozen},
		{30, 0, txn.Report{byte(txn.VerdictDuplicate)}, txn.VerdictDuplicate},
	} {
		request, before := txn.Request{}, values{}
		for index := range test.keyCount {
			key := fmt.Sprintf("%s%d", protocoltest.FindGroupKey(layout, index%3), index)
			request.Operations, before[key] = append(request.Operations, newAdd(key, 1)), "1 "+strings.Repeat("x", valueBytes-2)
		}
		a := buildReports(t, request, before, txn.ScanResult{})
		expectedResult, expectedAfter := a.evaluateReports(t)
		a.plan.UsesVersion6, a.plan.ReadAllowance = true, 5*valueBytes
		if a.rebuildReports(t); test.lastReport != nil {
			a.reports[2] = test.lastReport
		}
		for participant, program := range a.programs[:2] {
			require.Equal(t, test.expected, new(txn.Evaluation).Run(program, a.reports, a.inputs[participant].Keys), "%+v", test)
		}
		if test.expected == txn.VerdictExcluded {
			require.Equal(t, test.expectedBytes, txn.GetNeededAllowance(a.reports), "%+v", test)
		}
		if test.expected == txn.VerdictEvaluated {
			result, after := a.evaluateReports(t)
			require.Equal(t, txn.FailureReadTooLarge, result.Failure)
			require.Equal(t, expectedResult, result)
			require.Equal(t, expectedAfter, after)
		}
	}
}
