package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

var knownLayout, largerLayout = protocoltest.NewLayout(1, 2), protocoltest.NewLayout(1, 3)

func TestSlotThatNamesAnUnknownGroupIsHeldWithItsSuccessors(t *testing.T) {
	r := newReplica(t, knownLayout, 0)
	earlier := r.deliverOperations(newAdds(knownLayout, 0)...)
	plan := protocoltest.NewPlan(largerLayout, &txn.Request{ID: protocoltest.NewRequestID(protocoltest.StartTime, 1), Operations: newAdds(largerLayout, 0, 2)})
	batch, err := protocoltest.NewBatch(largerLayout, 0, wire.Ref{Slot: earlier.Slot + 1, ID: earlier.ID}, plan).Validate(knownLayout, 0, new(txn.Program), nil)
	require.NoError(t, err)
	r.deliverBatches(batch.Slot, protocol.Candidate{Batch: batch})
	r.deliverOperations(newAdds(knownLayout, 0)...)
	require.Len(t, r.runFor(2*r.tuning.DeferDelay).listResults(), 1)
	require.Equal(t, earlier.Slot, r.GetProgress().Delivered)
}

func TestReportOfAnUnknownGroupDoesNotHideTheOthersOfItsMessage(t *testing.T) {
	r := newReplica(t, knownLayout, 0)
	attempt := r.deliverOperations(newAdds(knownLayout, 0, 1)...)
	data := wire.AppendReport(nil, wire.Report{Ref: attempt.Ref, Group: 2, Data: txn.ExcludedReport})
	r.handleMessage(1, &wire.Reports{Data: wire.AppendReport(data, wire.Report{Ref: attempt.Ref, Group: 1, Data: r.buildEmptyReport(attempt, 1)})})
	require.True(t, attempt.decodeResult(t, r.runFor(settlingTime).listResults()).IsCommitted())
}

func TestDeferredAttemptWithAnUnknownGroupIsAnErrorAtTheStart(t *testing.T) {
	r := newReplica(t, largerLayout, 0)
	r.deliverOperations(newAdds(largerLayout, 0, 2)...)
	r.runFor(2 * r.tuning.DeferDelay)
	_, err := execution.New(protocoltest.NewContext(knownLayout, 0), r.tuning, r.appliedSlot, state.EffectSum{}, r.listPending())
	require.ErrorContains(t, err, "has the groups [0 2], but this node knows only 2")
}
