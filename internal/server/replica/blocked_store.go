package replica

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// blockedStoreTimeout is how long a store must have been out of space, without a flush, before it is discarded.
const blockedStoreTimeout = 10 * time.Second

// monitorBlockedStore discards a redundant store that is out of space, once a snapshot would fit in its place or erasure requires it.
// That store applies no deletion and frees nothing, and its replica asks for no snapshot, because it has slots to execute.
func (d *Driver) monitorBlockedStore() {
	store := d.Storage.Store
	progressAt, durableSlot := time.Now(), state.Slot(0)
	for host.SleepContext(d.ReplicaContext, catchUpInterval) {
		if slot := store.GetDurableSlot(); slot != durableSlot || !store.IsOutOfSpace() {
			progressAt, durableSlot = time.Now(), slot
		}
		r := d.replica.Load()
		if r == nil {
			continue
		}
		isDue := time.Since(progressAt) >= blockedStoreTimeout && d.checkBlockedStoreDiscardDue(r)
		// Under light load a store applies batches without needing space, and so stays ahead of its peers' durable slots.
		if r.waitsForFlush.Store(isDue); isDue && r.discardStore(store.IsRedundant, true) {
			progressAt = time.Now()
		}
	}
}

// getWrittenSlot returns the slot that the store has applied once the submitted batches have completed.
func (r *replica) getWrittenSlot() state.Slot {
	return max(state.Slot(r.writtenSlot.Load()), r.driver.Storage.Store.GetAppliedSlot())
}

// checkBlockedStoreDiscardDue reports whether a majority has gone on without the store of r, and that is to be discarded once it is redundant.
func (d *Driver) checkBlockedStoreDiscardDue(r *replica) bool {
	store, slot := d.Storage.Store, r.getWrittenSlot()
	if !store.IsRedundant(slot) {
		slot = store.GetDurableSlot() + state.Slot(blockedStoreTimeout/state.SlotWidth)
	}
	checkPeer := func(peer topology.NodeID) bool { return d.checkSnapshotFitsWithoutStore(peer, slot) }
	return store.IsRedundant(slot) && (store.GetErasureDiscardSlot() != 0 || slices.ContainsFunc(d.ListGroupPeers(), checkPeer)) && store.IsOutOfSpace()
}

// checkSnapshotFitsWithoutStore is false if peer does not answer.
func (d *Driver) checkSnapshotFitsWithoutStore(peer topology.NodeID, slot state.Slot) (fits bool) {
	ctx, cancel := context.WithTimeout(d.ReplicaContext, progressReportTimeout)
	defer cancel()
	err := d.UseStream(ctx, peer, host.SnapshotStream, func(stream net.Conn) (err error) {
		fits, err = d.Storage.Store.CheckSnapshotFitsWithoutStore(stream, slot)
		return err
	})
	return err == nil && fits
}
