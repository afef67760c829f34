package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestDuplicateHasThePositionOfItsStoredResult(t *testing.T) {
	original := wire.Ref{Slot: 7, ID: 9}
	for _, hasPosition := range []bool{true, false} {
		h := newHarness(t)
		request := h.newRequest(txn.Add)
		h.submitCall(txn.Call{Request: request})
		plan, expected := protocoltest.NewPlan(layout, request), original.GetPosition()
		if !hasPosition { // The plan of an earlier release.
			plan.Digest, expected = txn.Digest{}, txn.Position{}
		}
		stored := newResult(original, plan)
		stored.Ref, stored.Verdict = h.takeAttempt().Ref, txn.VerdictDuplicate
		h.receiveResult(0, stored)
		require.Equal(t, expected, h.takeReply().Result.Position)
	}
}

func TestResultOfALaterFormatLeavesTheOutcomeUnknown(t *testing.T) {
	for _, verdict := range []txn.Verdict{txn.VerdictEvaluated, txn.VerdictDuplicate} {
		h := newHarness(t)
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		h.receiveResult(0, &wire.Result{Ref: h.takeAttempt().Ref, Verdict: verdict, Data: []byte{0xfd, 1}})
		require.Contains(t, h.requireError(txn.CodeUnknown).Err.Message, "later release")
	}
}

// The clock of another group may lead, so a position that is slightly ahead can be that of a response.
func TestLoggedReadBelowItsMinimumPositionIsRetryableUnlessThatIsFarAhead(t *testing.T) {
	for lead, expected := range map[time.Duration]txn.ErrorCode{time.Second: txn.CodeUnavailable, time.Minute: txn.CodeTooStale} {
		h := newHarness(t)
		request := h.newRequest(txn.Get)
		request.Snapshot = &txn.SnapshotRead{MinPosition: txn.NewPosition(uint64((h.context.ClusterTime+lead)/txn.SlotWidth), 1)}
		h.context.View.Health[layout.GetNode(0, otherGroup)] = wire.Inactive
		h.submitCall(txn.Call{Request: request})
		h.sendResult(h.takeAttempt())
		h.requireError(expected)
	}
}
