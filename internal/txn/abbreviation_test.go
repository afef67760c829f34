package txn_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// rebuildReports follows a change of the plan.
func (a *attempt) rebuildReports(t *testing.T) {
	var evaluation txn.Evaluation
	for participant := range a.programs {
		a.programs[participant] = protocoltest.NewProgram(layout, a.plan, participant)
		require.NoError(t, a.programs[participant].ValidateSteps())
		a.reports[participant] = evaluation.BuildReport(a.programs[participant], &a.inputs[participant])
	}
}

// The values are near the limits on a value and on the response, where a wrong length changes the outcome.
func TestAbbreviatedProgramsHaveTheOutcomeOfWholeOnes(t *testing.T) {
	random, long := rand.New(rand.NewPCG(1, 1)), strings.Repeat("x", txn.MaxValueBytes-2)
	choices := []string{"", "7", "7 ", "text", "9 " + long, "1 " + long, "y " + long, "1 " + long[:31], "2 " + long[:31], "1 " + long[:30], strings.Repeat("0", 40) + "5"}
	drawValue := func() string { return choices[random.IntN(len(choices))] }
	drawKey := func() string {
		return fmt.Sprintf("%s%d", protocoltest.FindGroupKey(layout, random.IntN(3)), random.IntN(2))
	}
	failureCounts := map[txn.Failure]int{}
	for range 500 {
		request, before := txn.Request{}, values{drawKey(): drawValue(), drawKey(): drawValue()}
		for range random.IntN(2) {
			key := drawKey()
			before[key] = drawValue()
			request.Conditions = append(request.Conditions, txn.Condition{Kind: txn.ValueEquals, Key: key, Value: []byte([]string{before[key], drawValue()}[random.IntN(2)])})
		}
		for key := drawKey(); len(request.Operations) < 8; {
			switch random.IntN(12) {
			case 0, 1:
				request.Operations = append(request.Operations, newPut(key, drawValue()))
			case 2:
				request.Operations = append(request.Operations, newAdd(key, 1))
			case 3:
				source := key
				key = drawKey()
				request.Operations = append(request.Operations, txn.Operation{Kind: txn.Delete, Key: key}, newMove(source, key))
			case 4, 5:
				key = drawKey()
			default:
				request.Operations = append(request.Operations, newGet(key))
			}
		}
		if request.Validate() != nil {
			continue
		}
		a := buildReports(t, request, before, txn.ScanResult{})
		a.plan.Size = 0 // Its programs have whole values.
		a.rebuildReports(t)
		expectedResult, expectedAfter := a.evaluateReports(t)
		failureCounts[expectedResult.Failure]++
		for _, a.plan.UsesVersion6 = range []bool{false, true} {
			a.plan.Size = txn.MaxRequestBytes
			a.rebuildReports(t)
			result, after := a.evaluateReports(t)
			require.Equal(t, expectedResult, result)
			require.Equal(t, expectedAfter, after)
		}
	}
	for _, failure := range []txn.Failure{txn.FailureNone, txn.FailureCondition, txn.FailureNotInteger, txn.FailureOverflow, txn.FailureReadTooLarge} {
		require.Positive(t, failureCounts[failure], "no request has failure %d", failure)
	}
}

func TestProgramsOfManyGroupsHoldEachValueAtMostTwice(t *testing.T) {
	const groupCount = 22
	wideLayout, value := protocoltest.NewLayout(1, groupCount), "1 "+strings.Repeat("x", txn.MaxValueBytes-2)
	key := fmt.Sprintf("%s/", protocoltest.FindGroupKey(wideLayout, 1))
	refills := []txn.Operation{{Kind: txn.DeletePrefix, Key: key}}
	for index := range 250 {
		refills = append(refills, newPut(fmt.Sprint(key, strings.Repeat("k", 4000), index), ""))
	}
	comparison := []txn.Condition{{Kind: txn.ValueEquals, Key: key, Value: []byte(value)}}
	for name, test := range map[string]struct {
		conditions   []txn.Condition
		operations   []txn.Operation
		usesVersion6 bool
	}{
		"comparison":                {comparison, nil, true},
		"comparison and put":        {comparison, []txn.Operation{newPut(key, value)}, true},
		"put and get":               {nil, []txn.Operation{newPut(key, value), newGet(key)}, true},
		"put and add":               {nil, []txn.Operation{newPut(key, value), newAdd(key, -1)}, true},
		"put and move":              {nil, []txn.Operation{newPut(key, value), newMove(key, "target")}, false},
		"get and put":               {nil, []txn.Operation{newGet(key), newPut(key, value)}, false},
		"puts after a deletePrefix": {nil, refills, false},
	} {
		request := txn.Request{Conditions: test.conditions}
		for group := range groupCount {
			request.Operations = append(request.Operations, newAdd(protocoltest.FindGroupKey(wideLayout, group), 1))
		}
		request.Operations = append(request.Operations, test.operations...)
		plan, programBytes := protocoltest.NewPlan(wideLayout, &request), 0
		plan.UsesVersion6 = test.usesVersion6
		for participant := range groupCount {
			programBytes += len(plan.AppendProgram(nil, participant))
		}
		require.Less(t, programBytes, 3*txn.MaxValueBytes, name)
	}
}
