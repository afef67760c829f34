package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// deliverAgain delivers, in one slot, a further attempt of each request with the read allowance.
func (r *replica) deliverAgain(allowance int, attempts ...sentAttempt) {
	var candidates []protocol.Candidate
	for _, attempt := range attempts {
		ref := attempt.Ref
		ref.Slot, attempt.plan.ReadAllowance = r.orderedSlot+1, allowance
		candidates = append(candidates, protocol.Candidate{Batch: protocoltest.NewBatch(r.context.Layout, r.context.Group, ref, attempt.plan)})
	}
	r.deliverBatches(r.orderedSlot+1, candidates...)
}

func TestAllowanceCoversValuesScansAndStoredResults(t *testing.T) {
	for _, read := range []txn.Operation{{Kind: txn.Get, Key: "{a}/large"}, {Kind: txn.Scan, Key: "{a}/"}} {
		r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
		r.spaces[state.DataSpace]["{a}/large"] = txn.Row{Key: "{a}/large", Value: make([]byte, txn.MaxValueBytes), Version: 1}
		attempt := r.newNextAttempt(txn.Operation{Kind: txn.Add, Key: "count", Delta: 1}, read)
		for _, expected := range []txn.Verdict{txn.VerdictEvaluated, txn.VerdictDuplicate} {
			r.deliverAgain(1000, attempt)
			excluded := r.runFor(100 * time.Millisecond).listResults()[0]
			require.Equal(t, txn.VerdictExcluded, excluded.Verdict)
			require.InDelta(t, txn.MaxValueBytes, excluded.NeededBytes, 100)
			r.deliverAgain(excluded.NeededBytes, attempt)
			require.Equal(t, expected, r.runFor(100 * time.Millisecond).listResults()[0].Verdict)
		}
		require.Equal(t, "1", string(r.spaces[state.DataSpace]["count"].Value))
	}
}

// The vote log of an earlier release can hold any number of these, without allowances.
func TestDuplicatesWithLargeResultsWaitForRoomInTheBacklog(t *testing.T) {
	const requestCount = 40
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.context.QueueBytes, r.context.RequestWindow = 16<<20, time.Hour
	var attempts []sentAttempt
	for index, get := range r.storeLargeValues(requestCount) {
		attempts = append(attempts, r.newAttempt(index, []txn.Operation{{Kind: txn.Put, Key: fmt.Sprint("order", index)}, get}))
	}
	for _, expected := range []txn.Verdict{txn.VerdictEvaluated, txn.VerdictDuplicate} {
		r.deliverAgain(0, attempts...)
		for resultCount, deadline := 0, r.context.Now+time.Minute; resultCount < requestCount; {
			for _, result := range traffic(r.runTick()).listResults() {
				require.Equal(t, expected, result.Verdict)
				resultCount++
			}
			require.Less(t, r.ListHeldSizes()["backlog"], r.context.QueueBytes)
			require.Less(t, r.context.Now, deadline)
		}
		r.runFor(settlingTime)
	}
}

// Group 2 runs, but owes its reports for as long as they wait there for group 1.
func TestLargeReadPassesAttemptsThatAreBlockedIndirectly(t *testing.T) {
	const blockedCount = 16
	layout := protocoltest.NewLayout(1, 3)
	r := newReplica(t, layout, 0)
	r.context.QueueBytes, r.downGroups = 48<<20, []int{1}
	gets := slices.DeleteFunc(r.storeLargeValues(6*blockedCount), func(get txn.Operation) bool { return layout.GetKeyGroup(get.Key) != 0 })
	for _, get := range gets[:blockedCount] {
		r.deliverOperations(append(newAdds(layout, 2), get)...)
	}
	r.runFor(3 * r.tuning.DeferDelay)
	r.deliverOperations(gets[blockedCount])
	require.Len(t, r.runFor(settlingTime).listResults(), 1)
}

// After a restart, the other group can replay its slots faster than this replica's store takes them.
func TestLargeReportsOfAnotherGroupWaitForRoomInTheBacklog(t *testing.T) {
	const attemptCount = 40
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.context.QueueBytes = 16 << 20
	var attempts []sentAttempt
	for range attemptCount {
		attempts = append(attempts, r.deliverOperations(append(newAdds(layout, 0), txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 1)})...))
	}
	input := &txn.ReportInput{Keys: []txn.KeyState{{Value: make([]byte, txn.MaxValueBytes), Version: 1}}}
	report := new(txn.Evaluation).BuildReport(protocoltest.NewProgram(layout, attempts[0].plan, 1), input)
	r.runFor(100 * time.Millisecond)
	resultCount := 0
	for _, attempt := range attempts {
		r.receiveReport(attempt, 1, report)
		resultCount += len(traffic(r.runOnce()).listResults())
		require.Less(t, r.ListHeldSizes()["backlog"], r.context.QueueBytes)
	}
	for _, attempt := range attempts {
		resultCount += len(r.runFor(100 * time.Millisecond).listResults())
		r.receiveReport(attempt, 1, report)
	}
	require.Equal(t, attemptCount, resultCount+len(r.runFor(settlingTime).listResults()))
}

func TestAllowanceCountsAValueOnceForEachGet(t *testing.T) {
	const valueBytes = 100_000
	get := func(key string) txn.Operation { return txn.Operation{Kind: txn.Get, Key: key} }
	move := func(key, target string) txn.Operation { return txn.Operation{Kind: txn.Move, Key: key, Target: target} }
	for name, test := range map[string]struct {
		operations []txn.Operation
		copyCount  int
	}{
		"repeated":       {slices.Repeat([]txn.Operation{get("a")}, 30), 30},
		"moved":          {slices.Repeat([]txn.Operation{move("a", "b"), get("b"), move("b", "a"), get("a")}, 10), 20},
		"repeated other": {append(slices.Repeat([]txn.Operation{get("absent")}, 30), get("a")), 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
			r.spaces[state.DataSpace]["a"] = txn.Row{Key: "a", Value: make([]byte, valueBytes), Version: 1}
			attempt := r.newNextAttempt(append(test.operations, txn.Operation{Kind: txn.Add, Key: "count", Delta: 1})...)
			r.deliverAgain(test.copyCount*valueBytes-1, attempt)
			require.Equal(t, test.copyCount*valueBytes, r.runFor(100 * time.Millisecond).listResults()[0].NeededBytes)
			r.deliverAgain(test.copyCount*valueBytes, attempt)
			require.Equal(t, txn.VerdictEvaluated, r.runFor(100 * time.Millisecond).listResults()[0].Verdict)
		})
	}
}
