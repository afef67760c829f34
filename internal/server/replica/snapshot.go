package replica

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// runReplicas runs one replica after another, with a snapshot installed or the store discarded
// between them, until ctx ends.
func (d *Driver) runReplicas(ctx context.Context, isTrusted bool) error {
	d.Background.Go(d.monitorCatchUp)
	d.Background.Go(d.monitorBlockedStore)
	for previous := (node.Status{Trusted: isTrusted}); ; {
		r, err := newReplica(d, &previous)
		if err != nil {
			return err
		}
		d.replica.Store(r)
		err = r.runLoop(ctx)
		previous = r.discardNode()
		r.discardMutex.Lock() // A discard that has stopped r ends first.
		hasDiscarded := r.hasDiscarded
		r.discardMutex.Unlock()
		r.stopWorkers()
		if err != nil || ctx.Err() != nil {
			return err
		}
		if hasDiscarded || d.Scrubber.IsStoreDisputed() { // A verdict can arrive during the transfer.
			if d.Storage.Store.IsDiscarded() {
				err = d.truncateIdleLog()
			} else {
				err = d.Storage.Store.Flush() // A store that is kept after all must be durable for the next replica.
			}
			if err != nil {
				return d.DescribeStorageError(err)
			}
			d.receivingSnapshot.Store(false)
			continue
		}
		if err := d.Scrubber.ResetFirstSlot(); err != nil {
			return err
		}
		isUnverified := d.Storage.Store.GetSnapshotProgress().IsUnverified
		installed, err := d.Storage.Store.InstallSnapshot()
		if err != nil {
			return d.DescribeStorageError(err)
		}
		if installed {
			d.Metrics.InstalledSnapshots.Inc()
		}
		if installed && isUnverified {
			d.Metrics.UnverifiedSnapshots.Inc()
			d.Logger.Warn("the installed snapshot is unverified, because no second peer held the same cut; run `forestamp checksum` once the group is complete")
		} else if installed {
			d.Scrubber.AcceptVerifiedSnapshot()
		}
		d.Logger.Info("snapshot transfer finished", "installed", installed, "applied_slot", d.Storage.Store.GetAppliedSlot())
		d.receivingSnapshot.Store(false)
	}
}

// getRedundantSlot returns the last applied slot at which the store may be discarded.
func (d *Driver) getRedundantSlot(view *protocol.View) state.Slot {
	if d.Scrubber.IsStoreDisputed() {
		return 0
	}
	return view.GetRedundantSlot(d.Layout, d.Self)
}

// discardStore stops r and deletes its store if that is undisputed, and either isAllowed accepts its applied slot, or erasure requires
// it while lacksSpace. It reports whether the store of r is discarded. No batch follows the check, and the check is final: a
// stopped replica whose writes wait for space neither ends nor learns of a later redundant slot.
func (r *replica) discardStore(isAllowed func(appliedSlot state.Slot) bool, lacksSpace bool) bool {
	r.discardMutex.Lock()
	defer r.discardMutex.Unlock()
	d, execution := r.driver, r.runners[protocol.RoleExecution]
	execution.stepMutex.Lock()
	slot, erasureSlot := r.getWrittenSlot(), d.Storage.Store.GetErasureDiscardSlot()
	isForErasure := lacksSpace && erasureSlot > slot
	isDue := (isForErasure || isAllowed(slot)) && !d.Scrubber.IsStoreDisputed() && !r.stopping.Swap(true)
	execution.stepMutex.Unlock()
	if !isDue {
		return r.hasDiscarded
	}
	reason := "the snapshot does not fit beside it"
	if r.hasDiscarded = true; isForErasure {
		slot, reason = erasureSlot, "it cannot erase deleted values while the snapshot does not fit"
	}
	d.Logger.Warn("deleting the outdated store, because "+reason, "applied_slot", slot)
	if err := d.Scrubber.ResetFirstSlot(); err != nil {
		d.Fail(err)
	} else if err := d.Storage.Store.DiscardStore(slot); err != nil {
		d.Fail(d.DescribeStorageError(err))
	}
	return true
}

// startSnapshotFetch copies the state from sources in the background, and then stops r so that the
// copy is installed. After a failure the Node's next request resumes the copy.
func (d *Driver) startSnapshotFetch(r *replica, sources []topology.NodeID) {
	if d.Scrubber.IsStoreDisputed() {
		d.Logger.Error("the replica needs a snapshot, but its store may hold the only correct copy of a shard; see `forestamp status`")
		d.catchUp.hasRefusedSnapshot.Store(true)
		// The caller is that role, and must not wait for its own queue.
		d.Background.Go(func() { r.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{LacksSpace: true}) })
		return
	}
	d.receivingSnapshot.Store(true)
	d.catchUp.markBehind()
	var names []string
	var peers []storage.SnapshotSource
	for _, source := range sources {
		names = append(names, d.GetName(source))
		peers = append(peers, storage.SnapshotSource{Name: d.GetName(source), UseStream: func(ctx context.Context, use func(io.ReadWriter) error) error {
			return d.UseStream(ctx, source, host.SnapshotStream, func(stream net.Conn) error { return use(stream) })
		}})
	}
	d.Background.Go(func() {
		d.Logger.Info("requesting snapshot", "peers", names)
		_, err := d.Storage.Store.ReceiveSnapshot(d.ReplicaContext, peers, d.ChooseCutSlot)
		lacksSpace := errors.Is(err, storage.ErrInsufficientSpace)
		isAllowed := func(slot state.Slot) bool {
			return errors.Is(err, storage.ErrDiscardRequired) && d.Storage.Store.IsRedundant(slot)
		}
		if err == nil || r.discardStore(isAllowed, lacksSpace) {
			r.requestStop()
			return
		}
		isDisputed := errors.Is(err, storage.ErrSnapshotDisputed)
		switch {
		case lacksSpace:
			d.Logger.Error("the snapshot does not fit on the disk; waiting for free space", "error", err)
		case isDisputed:
			d.Logger.Error("the snapshot is refused until its peers agree; see `forestamp status`", "error", err)
		default:
			d.Logger.Warn("snapshot transfer failed", "error", err)
		}
		if isDisputed || lacksSpace && d.Storage.Store.GetSnapshotProgress().CopiedBytes == 0 {
			d.reportProgress(true) // The sources need not hold their cuts.
		}
		d.receivingSnapshot.Store(false)
		r.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{LacksSpace: lacksSpace || isDisputed})
	})
}

func (d *Driver) ServeSnapshot(peer topology.NodeID, stream net.Conn) error {
	return d.Storage.Store.ServeSnapshot(d.Context, int(peer), stream, func(ctx context.Context, slot state.Slot) (*storage.View, error) {
		ctx, cancel := context.WithTimeout(ctx, host.StreamIdleTimeout)
		defer cancel()
		return d.CutState(ctx, slot, func() {})
	})
}

// ChooseCutSlot returns a slot for a cut of this group. It is odd, and so never that of an operator's command.
func (d *Driver) ChooseCutSlot() state.Slot {
	return admin.GetCutSlot(d.GetClusterTime()) | 1
}
