package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// mismatchRead gives a logged read of operation two results that differ.
func (h *harness) mismatchRead(operation txn.Operation, restoreEpoch uint64) {
	request := h.newRequest(txn.Get)
	request.Operations = []txn.Operation{operation}
	h.submitCall(txn.Call{Request: request, RestoreEpoch: restoreEpoch})
	isRead := func(a *attempt) bool { return decodeProgram(h.t, a.program).ReadOnly }
	h.runUntil("the attempt of the read", func() bool { return slices.ContainsFunc(h.attempts, isRead) })
	ref, plan := h.attempts[slices.IndexFunc(h.attempts, isRead)].Ref, protocoltest.NewPlan(layout, request)
	h.attempts = slices.DeleteFunc(h.attempts, isRead)
	var evaluation txn.Evaluation
	program, input := protocoltest.NewProgram(layout, plan, 0), &txn.ReportInput{Keys: make([]txn.KeyState, len(plan.Keys)), Scans: make([]txn.ScanResult, len(plan.Scans))}
	evaluation.Run(program, []txn.Report{evaluation.BuildReport(program, input)}, input.Keys)
	data := txn.GetResult(evaluation.EncodeStoredResult(ref.GetPosition()))
	h.receiveResult(0, &wire.Result{Ref: ref, Data: data})
	require.Nil(h.t, h.takeReply().Err)
	h.receiveResult(2, &wire.Result{Ref: ref, Data: append(data, 0)})
}

func TestEveryKindOfReadIsRecheckedAfterAMismatch(t *testing.T) {
	prefix := "{" + homeKey + "}/"
	h, operations := newHarness(t), []txn.Operation{
		{Kind: txn.Get, Key: homeKey},
		{Kind: txn.Get, Key: cluster.NewGateKey(homeGroup)},
		{Kind: txn.Scan, Key: prefix, Reverse: true},
		{Kind: txn.Scan, Key: prefix, KeysOnly: true},
		{Kind: txn.Scan, Key: prefix, EndBefore: prefix + "z"},
	}
	for _, operation := range operations {
		h.mismatchRead(operation, 9)
	}
	for _, operation := range operations {
		recheck := h.takeAttempt()
		program := decodeProgram(t, recheck.program)
		require.False(t, program.ReadOnly)
		require.EqualValues(t, 9, txn.ReadRestoreEpoch(recheck.program))
		require.Equal(t, protocoltest.NewProgram(layout, protocoltest.NewPlan(layout, &txn.Request{Operations: []txn.Operation{operation}}), 0).Scans, program.Scans)
	}
}

func TestRefusedRecheckIsRepeatedAndPassesAFreezeFromVersion6(t *testing.T) {
	h := newHarness(t)
	h.mismatchRead(txn.Operation{Kind: txn.Get, Key: homeKey}, 0)
	refused := h.takeAttempt()
	require.False(t, txn.IsRecheck(refused.program), "version 5 lacks the flag")
	h.sendVerdict(refused, txn.VerdictFrozen)

	h.context.View.ClusterState = &cluster.State{ActiveVersion: wire.Version6}
	repeated := h.takeAttempt()
	require.True(t, txn.IsRecheck(repeated.program))
	plan := protocoltest.NewPlan(layout, &txn.Request{ID: decodeProgram(t, repeated.program).ID, Operations: []txn.Operation{{Kind: txn.Get, Key: homeKey}}})
	plan.ReadOnly = false
	h.receiveResult(0, newResult(repeated.Ref, plan))
	h.runFor(20 * time.Second)
	require.Empty(t, h.attempts)
	require.Empty(t, h.replies)
	require.Zero(t, h.GetCallCount())
}
