package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

var originalRef = wire.Ref{Slot: 1, ID: wire.NewAttemptID(layout.GetNode(0, 2), wire.MaxBatchLength)}

func (h *harness) submitHedgeOfStampedWrite() txn.Call {
	call := txn.Call{Request: h.newRequest(txn.Add), Hedge: true, IsOriginalStamped: true}
	h.submitCall(call)
	return call
}

func TestHedgeOfAStampedWriteMakesNoAttemptIfItsCopyComes(t *testing.T) {
	h := newHarness(t)
	call := h.submitHedgeOfStampedWrite()
	h.runFor(250 * time.Millisecond)
	h.receiveResult(2, newResult(originalRef, protocoltest.NewPlan(layout, call.Request)))
	h.runFor(time.Second)
	require.Empty(t, h.attempts)
	require.Len(t, h.replies, 1)
	require.NotNil(t, h.replies[0].Result)
	require.Zero(t, h.GetCallCount())
}

func TestHedgeOfAStampedWriteMakesAnAttemptIfNoCopyComes(t *testing.T) {
	h := newHarness(t)
	h.submitHedgeOfStampedWrite()
	h.runFor(400 * time.Millisecond)
	require.Len(t, h.attempts, 1)
	h.sendResult(h.attempts[0])
	h.runFor(10 * time.Millisecond)
	require.NotNil(t, h.replies[0].Result)
}

func TestHedgedReadGetsACopyOnlyIfItAcceptsOneOfItsOwnRequest(t *testing.T) {
	for _, test := range []struct {
		name                               string
		version                            uint32
		acceptsCopy, hasOtherKey, isServed bool
	}{
		{"accepted", wire.Version6, true, false, true},
		{"not accepted", wire.Version6, false, false, false},
		{"other request", wire.Version6, true, true, false},
		{"version 5", wire.Version6 - 1, true, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t)
			h.context.View.ClusterState = &cluster.State{ActiveVersion: test.version}
			read := h.newRequest(txn.Get)
			original := protocoltest.NewPlan(layout, read)
			if test.hasOtherKey {
				original.Operations = []txn.Operation{{Kind: txn.Get, Key: "other"}}
			}
			new(txn.Planner).IdentifyRead(original)
			original.Operations = read.Operations
			h.receiveResult(2, newResult(originalRef, original))
			h.submitCall(txn.Call{Request: read, Hedge: true, IsOriginalStamped: true, AcceptsCopy: test.acceptsCopy})
			h.runFor(30 * time.Millisecond)
			require.Equal(t, test.isServed, len(h.replies) == 1 && h.replies[0].Result != nil)
		})
	}
}

func TestCopyOfAnExclusionEndsTheWaitOfHedges(t *testing.T) {
	for _, isExclusionFirst := range []bool{false, true} {
		h := newHarness(t)
		steps := []func(){
			func() { h.submitHedgeOfStampedWrite() },
			func() { h.receiveResult(2, &wire.Result{Ref: originalRef, Verdict: txn.VerdictExcluded}) },
		}
		if isExclusionFirst {
			steps[0], steps[1] = steps[1], steps[0]
		}
		for _, step := range steps {
			step()
			h.runFor(20 * time.Millisecond)
		}
		require.Len(t, h.attempts, 1, "exclusion first: %v", isExclusionFirst)
	}
}

func TestHedgeWithAShortTimeoutDoesNotWaitForAnEarlierHedge(t *testing.T) {
	const timeout = 200 * time.Millisecond
	h := newHarness(t)
	h.submitHedgeOfStampedWrite()
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Hedge: true, IsOriginalStamped: true, Timeout: timeout})
	h.runFor(timeout/2 + 20*time.Millisecond)
	require.Len(t, h.attempts, 1)
	h.runFor(timeout / 2)
	require.Len(t, h.replies, 1, "replies after a timeout of %v", timeout)
}
