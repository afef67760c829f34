package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/testkit/mutation"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The encodings of a cluster.Gate with IsFrozen, and of one with minRestoreEpoch.
const (
	frozenGate, fencedGate = "\x08\x01", "\x10\x09"
	minRestoreEpoch        = 9
)

func (w *workload) generateGateOperation() txn.Operation {
	key := cluster.NewGateKey(w.random.IntN(w.layout.GroupCount))
	if w.random.IntN(4) == 0 {
		return txn.Operation{Kind: txn.Get, Key: key}
	}
	return txn.Operation{Kind: txn.Put, Key: key, Value: []byte(pickOne(w.random, "", "", frozenGate, fencedGate))}
}

// getRefusal returns the verdict of the gates, as earlier slots have left them, of the groups in which plan has a user's key.
func (w *workload) getRefusal(plan *txn.Plan) txn.Verdict {
	hasGate := func(gate string) bool {
		return slices.ContainsFunc(listKeys(&plan.Request, true), func(key string) bool {
			return !topology.IsSystemKey(key) && string(w.slotStartRows[cluster.NewGateKey(w.layout.GetKeyGroup(key))].Value) == gate
		})
	}
	switch {
	case plan.RestoreEpoch < minRestoreEpoch && hasGate(fencedGate):
		return txn.VerdictFenced
	case !plan.ReadOnly && hasGate(frozenGate):
		return txn.VerdictFrozen
	}
	return txn.VerdictEvaluated
}

func TestGatesMatchSerialModel(t *testing.T) {
	eventCounts := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		require.True(t, t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := newRandomRun(t, seed, eventCounts)
			run.gateRate = pickOne(run.random, 0.05, 0.2)
			run.runSchedule()
		}))
	}
	for _, event := range []string{"attempts_refused", "attempts_duplicate", "attempts_unloaded", "attempts_from_effects", "reports_derived", "restart with deferred attempts", "snapshot"} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}

func TestFrozenGroupEvaluatesOnlyAMarkedRecheck(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.deliverOperations(txn.Operation{Kind: txn.Put, Key: cluster.NewGateKey(0), Value: []byte(frozenGate)})
	r.runFor(100 * time.Millisecond)
	for isRecheck, expected := range map[bool]txn.Verdict{false: txn.VerdictFrozen, true: txn.VerdictEvaluated} {
		attempt := r.newNextAttempt(txn.Operation{Kind: txn.Get, Key: "key"})
		attempt.plan.ReadOnly, attempt.plan.IsRecheck = false, isRecheck
		r.deliverBatches(attempt.Slot, protocol.Candidate{Batch: protocoltest.NewBatch(r.context.Layout, 0, attempt.Ref, attempt.plan)})
		results := r.runFor(100 * time.Millisecond).listResults()
		require.Len(t, results, 1)
		require.Equal(t, expected, results[0].Verdict)
	}
}

func TestSerialModelDetectsWrongGates(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const violation = `rows are|result is|reports of group \d+ .* differ|attempt \{.*\}: \{ID|ahead of a deferred|replicas (differ|diverge)`
	for _, test := range []struct{ name, file, old, new string }{
		{"slots are queued behind an unresolved gate", "protocol/execution/system_rows.go", " && !e.overlay.hasUnresolvedTask(e.systemRows.gatePartition)", ""},
		{"a slot is queued together with an attempt on the gate", "protocol/execution/delivery.go", "!slots[slotCount-1].usesGate && ", ""},
		{"slots are queued before the gate is loaded", "protocol/execution/system_rows.go", "return e.systemRows.firstRead == nil && ", "return "},
		{"a refusal precedes a stored result", "txn/report.go", "VerdictFrozen: 1,", "VerdictFrozen: 9,"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/" + test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/execution", Run: "^TestGatesMatchSerialModel$", ExpectedFailure: violation,
			})
		})
	}
}
