package replica

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// The first replica has no quorum, so it is trusted only if it was told so.
func TestTrustOutlastsTheInstallationOfASnapshot(t *testing.T) {
	for _, expected := range []bool{false, true} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) { requireTrustAfterSnapshot(t, expected) })
	}
}

func requireTrustAfterSnapshot(t *testing.T, expected bool) {
	d, stopped := openWithSilentPeers(t), make(chan error, 1)
	go func() { stopped <- d.runReplicas(d.ReplicaContext, expected) }()
	var previous *replica
	for range 2 {
		require.Eventually(t, func() bool { return d.replica.Load() != previous }, time.Minute, time.Millisecond)
		previous = d.replica.Load()
		require.Eventually(t, func() bool { return previous.publishStatus().Trusted == expected }, time.Minute, time.Millisecond)
		previous.requestStop()
	}
	d.Fail(nil)
	require.NoError(t, <-stopped)
	d.Background.Wait()
}

// On a full disk, a replica that stopped and then kept its store would have no successor until space was freed.
func TestRequestedDiscardIsFinal(t *testing.T) {
	d, stopped := openWithSilentPeers(t), make(chan error, 1)
	store := d.Storage.Store
	_, err := store.Apply(&state.WriteBatch{AppliedSlot: 10})
	require.NoError(t, err)
	go func() { stopped <- d.runReplicas(d.ReplicaContext, false) }()
	require.Eventually(t, func() bool { return d.replica.Load() != nil }, time.Minute, time.Millisecond)

	r := d.replica.Load()
	execution, steppedAt := r.runners[protocol.RoleExecution], time.Duration(0)
	require.True(t, r.discardStore(func(state.Slot) bool { // The store is redundant only during this check.
		steppedAt = execution.steppedAt
		execution.wakeRole()
		time.Sleep(50 * time.Millisecond) // The role now waits for its next step.
		return true
	}, false))
	require.Eventually(t, func() bool { return d.replica.Load() != r }, time.Minute, time.Millisecond)
	d.Fail(nil)
	require.NoError(t, <-stopped)
	d.Background.Wait()
	require.Equal(t, steppedAt, execution.steppedAt, "a step after the check may write a slot that is not redundant")
	require.True(t, store.IsDiscarded())
	require.EqualValues(t, 10, store.GetAppliedSlot())
}

// The redundant slot reflects a dispute only from the next view on.
func TestReplicaKeepsRunningIfADisputePrecedesItsDiscard(t *testing.T) {
	d := openWithSilentPeers(t)
	r := &replica{driver: d}
	r.runners[protocol.RoleExecution] = new(roleRunner)
	r.writtenSlot.Store(10)
	require.False(t, r.discardStore(func(state.Slot) bool {
		disputeStore(d) // At the last moment before the replica would stop.
		return true
	}, false))
	require.False(t, r.stopping.Load())
	require.False(t, d.Storage.Store.IsDiscarded(), "the store may hold the only correct copy of a row")
}

func TestErasureDiscardsOnlyAnUndisputedStore(t *testing.T) {
	for _, isDisputed := range []bool{false, true} {
		d := openWithSilentPeers(t)
		r, store := &replica{driver: d}, d.Storage.Store
		r.runners[protocol.RoleExecution] = new(roleRunner)
		_, err := store.Apply(&state.WriteBatch{AppliedSlot: 10})
		require.NoError(t, err)
		store.SetRedundantSlot(state.GetEndedSlot(365 * 24 * time.Hour))
		if isDisputed {
			disputeStore(d)
		}
		require.Equal(t, !isDisputed, r.discardStore(func(state.Slot) bool { return false }, true))
		require.Equal(t, !isDisputed, store.IsDiscarded())
	}
}

func TestStoppedReplicaDoesNotDiscardTheStoreOfItsSuccessor(t *testing.T) {
	r := &replica{driver: openWithSilentPeers(t)}
	r.runners[protocol.RoleExecution] = new(roleRunner)
	r.writtenSlot.Store(10)
	r.requestStop()
	require.False(t, r.discardStore(func(state.Slot) bool { return true }, false))
	require.False(t, r.driver.Storage.Store.IsDiscarded())
}

func TestReplicaHasASuccessorIfADisputeFollowsItsDiscard(t *testing.T) {
	d, stopped := openWithSilentPeers(t), make(chan error, 1)
	_, err := d.Storage.Store.Apply(&state.WriteBatch{AppliedSlot: 10})
	require.NoError(t, err)
	go func() { stopped <- d.runReplicas(d.ReplicaContext, false) }()
	require.Eventually(t, func() bool { return d.replica.Load() != nil }, time.Minute, time.Millisecond)

	r := d.replica.Load()
	r.storeWriter.workers.Go(func() { // A write that waits for the space of the store.
		for !d.Storage.Store.IsDiscarded() && d.ReplicaContext.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	})
	require.True(t, r.discardStore(func(state.Slot) bool { return true }, false))
	disputeStore(d)
	require.Eventually(t, func() bool { return d.replica.Load() != r }, time.Minute, time.Millisecond)
	d.Fail(nil)
	require.NoError(t, <-stopped)
	d.Background.Wait()
}

// fakeScrubber finds no difference until isDisputed is set.
type fakeScrubber struct{ isDisputed atomic.Bool }

func (f *fakeScrubber) IsStoreDisputed() bool                              { return f.isDisputed.Load() }
func (*fakeScrubber) GetContradictedRegions() protocol.ContradictedRegions { return 0 }
func (*fakeScrubber) HandleContradiction(divergence.Contradiction)         {}
func (*fakeScrubber) AcceptVerifiedSnapshot()                              {}
func (*fakeScrubber) HandleDispute(divergence.Dispute)                     {}
func (*fakeScrubber) GetMaxIndependence() divergence.MaxIndependence       { return 0 }
func (*fakeScrubber) ResetFirstSlot() error                                { return nil }

func disputeStore(d *Driver) { d.Scrubber.(*fakeScrubber).isDisputed.Store(true) }

func openDriver(t *testing.T, h *host.Host) *Driver {
	d := NewDriver(h)
	d.Scrubber = new(fakeScrubber)
	hosttest.OpenStorage(t, h, storage.Options{OnDurable: d.SetDurableSlot})
	return d
}

// openWithSilentPeers returns a Driver whose peers accept connections and send nothing.
func openWithSilentPeers(t *testing.T) *Driver {
	hosts, listeners := hosttest.NewGroup(t)
	d := openDriver(t, hosts[0])
	hosttest.OpenTransport(t, d.Host, transport.Config{Listener: listeners[0], HandleFrame: d.HandleFrame})
	return d
}

func TestDisputedStoreIsNotRedundant(t *testing.T) {
	d := &Driver{Host: &host.Host{Layout: topology.Layout{RegionCount: 3, GroupCount: 1}}, Scrubber: new(fakeScrubber)}
	view := &protocol.View{Groups: make([]wire.GroupStatus, 1)}
	for region := range d.Layout.RegionCount {
		view.Peers[region].Durable = 100
	}
	require.Positive(t, d.getRedundantSlot(view))
	disputeStore(d)
	require.Zero(t, d.getRedundantSlot(view))
}
