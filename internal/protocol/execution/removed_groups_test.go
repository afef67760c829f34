package execution_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func TestClosedGateExcludesOnlyTheAttemptsWithAnotherGroup(t *testing.T) {
	r := newReplica(t, knownLayout, 1)
	request, err := cluster.NewCloseRequest(txn.Row{Key: cluster.NewGateKey(1)})
	require.NoError(t, err)
	r.deliverOperations(request.Operations...)
	r.runFor(settlingTime)
	shared, own := r.deliverOperations(newAdds(knownLayout, 0, 1)...), r.deliverOperations(newAdds(knownLayout, 1)...)
	messages := r.runFor(settlingTime)
	results, expected := messages.listResults(), []wire.Report{{Ref: shared.Ref, Group: 1, Data: txn.ExcludedReport}}
	require.True(t, own.decodeResult(t, results[len(results)-1:]).IsCommitted())
	require.Equal(t, expected, messages.listReports())
	r.handleMessage(0, &wire.Pull{Slot: shared.Slot, IDs: []wire.AttemptID{shared.ID}})
	require.Equal(t, expected, r.runFor(settlingTime).listReports())
}

func TestRecordsDecideAnAttemptThatAClosedGateHasExcluded(t *testing.T) {
	layout := protocoltest.NewLayout(3, 2)
	r, peer := newReplica(t, layout, layout.GetNode(0, 1)), newReplica(t, layout, layout.GetNode(1, 1))
	request, err := cluster.NewCloseRequest(txn.Row{Key: cluster.NewGateKey(1)})
	require.NoError(t, err)
	var shared sentAttempt
	for _, current := range []*replica{r, peer} {
		current.deliverOperations(request.Operations...)
		current.runFor(settlingTime)
		shared = current.deliverSlot(current == r, newAdds(layout, 0, 1))[0]
	}
	peer.deliverBatches(shared.Slot + 1000)
	peer.runFor(2 * time.Second)
	r.runWithPeer(peer, 3*time.Second)
	require.GreaterOrEqual(t, r.appliedSlot, shared.Slot)
}

func TestRemovedGroupCountsAsExcludingOnlyAfterItsLastSlot(t *testing.T) {
	r := newReplica(t, knownLayout, 0)
	otherKey := txn.Operation{Kind: txn.Add, Key: cluster.NewGateKey(0) + "/other", Delta: 1}
	last, later := r.deliverOperations(otherKey, newAdds(knownLayout, 1)[0]), r.deliverOperations(newAdds(knownLayout, 0, 1)...)
	state := cluster.NewFirstState(knownLayout)
	state.Groups[1] = &clusterv1.Group{Phase: clusterv1.Group_REMOVED, LastSlot: uint64(last.Slot)}
	r.context.Layout, r.context.View.ClusterState = cluster.GetLayout(state, knownLayout), state
	for _, sent := range r.runFor(3 * r.tuning.PullDelay) {
		if sent.to == r.context.Self {
			r.handleMessage(sent.from, sent.body)
		}
	}
	results := r.runFor(settlingTime).listResults()
	require.Len(t, results, 1)
	require.Equal(t, wire.Result{Ref: later.Ref, Verdict: txn.VerdictExcluded}, wire.Result{Ref: results[0].Ref, Verdict: results[0].Verdict})
}
