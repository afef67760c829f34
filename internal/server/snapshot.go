package server

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// runReplicas runs one replica after another, with a snapshot installed or the store discarded
// between them, until ctx ends.
func (s *Server) runReplicas(ctx context.Context, standing ordering.Standing) error {
	if err := s.addStoredEvidence(ctx); err != nil {
		return err
	}
	s.background.Go(s.probeUntilCurrent)
	s.background.Go(s.monitorCatchUp)
	s.background.Go(s.monitorBlockedStore)
	s.background.Go(s.runScrubber)
	for {
		r, err := newReplica(s, standing)
		if err != nil {
			return err
		}
		s.replica.Store(r)
		err = r.runLoop(ctx)
		standing = r.discardNode().Standing
		needsDiscard := r.needsDiscard.Load()
		if err == nil && ctx.Err() == nil && needsDiscard && !s.isStoreDisputed() {
			err = s.discardStore(r) // The workers may be waiting for the space.
		}
		r.stopWorkers()
		if err != nil || ctx.Err() != nil {
			return err
		}
		if needsDiscard || s.isStoreDisputed() { // A verdict can arrive during the transfer.
			if s.storage.Store.IsDiscarded() {
				err = s.truncateIdleLog()
			} else {
				err = s.storage.Store.Flush() // A store that is kept after all must be durable for the next replica.
			}
			if err != nil {
				return s.describeStorageError(err)
			}
			s.receivingSnapshot.Store(false)
			continue
		}
		if err := s.resetFirstScrubSlot(); err != nil {
			return err
		}
		installed, err := s.storage.Store.InstallSnapshot()
		if err != nil {
			return s.describeStorageError(err)
		}
		if installed {
			s.metrics.installedSnapshots.Inc()
		}
		s.logger.Info("snapshot transfer finished", "installed", installed, "applied_slot", s.storage.Store.GetAppliedSlot())
		s.receivingSnapshot.Store(false)
	}
}

// getRedundantSlot returns the last applied slot at which the store may be discarded.
func (s *Server) getRedundantSlot(view *protocol.View) state.Slot {
	if s.isStoreDisputed() {
		return 0
	}
	return view.GetRedundantSlot(s.layout, s.self)
}

// planErasureDiscard reports whether the store of r, which lacks the space to advance, must be discarded to keep the erasure bound.
func (r *replica) planErasureDiscard() (isDue bool) {
	slot := r.server.storage.Store.GetErasureDiscardSlot()
	if isDue = slot > r.getWrittenSlot(); isDue {
		r.erasureSlot.Store(uint64(slot))
	}
	return isDue
}

// requestDiscard stops r for a discard of its undisputed store if isPermitted, and reports that. No batch follows the check. It must
// be final, because a stopped replica whose writes wait for space neither ends nor learns of a later redundant slot.
func (r *replica) requestDiscard(isPermitted func() bool) bool {
	execution := r.runners[protocol.RoleExecution]
	execution.stepMutex.Lock()
	defer execution.stepMutex.Unlock()
	if !r.server.isStoreDisputed() && isPermitted() {
		r.needsDiscard.Store(true)
		r.requestStop()
	}
	return r.needsDiscard.Load()
}

func (r *replica) isStoreRedundant() bool {
	return r.server.storage.Store.IsRedundant(r.getWrittenSlot())
}

// discardStore deletes the store of r, whose roles have stopped after requestDiscard.
func (s *Server) discardStore(r *replica) error {
	appliedSlot, reason := max(state.Slot(r.writtenSlot.Load()), r.durableSlot), "the snapshot does not fit beside it"
	if erasureSlot := state.Slot(r.erasureSlot.Load()); erasureSlot > appliedSlot {
		appliedSlot, reason = erasureSlot, "it cannot erase deleted values while the snapshot does not fit"
	}
	if err := s.resetFirstScrubSlot(); err != nil {
		return err
	}
	s.logger.Warn("deleting the outdated store, because "+reason, "applied_slot", appliedSlot)
	if err := s.storage.Store.DiscardStore(appliedSlot); err != nil {
		return s.describeStorageError(err)
	}
	return nil
}

// startSnapshotFetch copies the state from sources in the background, and then stops r so that the
// copy is installed. After a failure the Node's next request resumes the copy.
func (s *Server) startSnapshotFetch(r *replica, sources []topology.NodeID) {
	if s.isStoreDisputed() {
		s.logger.Error("the replica needs a snapshot, but its store may hold the only correct copy of a shard; see `forestamp status`")
		s.catchUp.hasRefusedSnapshot.Store(true)
		// The caller is that role, and must not wait for its own queue.
		s.background.Go(func() { r.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{LacksSpace: true}) })
		return
	}
	s.receivingSnapshot.Store(true)
	s.catchUp.markBehind()
	var names []string
	var peers []storage.SnapshotSource
	for _, source := range sources {
		names = append(names, s.getName(source))
		peers = append(peers, storage.SnapshotSource{Name: s.getName(source), UseStream: func(ctx context.Context, use func(io.ReadWriter) error) error {
			return s.useStream(ctx, source, snapshotStream, func(stream net.Conn) error { return use(stream) })
		}})
	}
	s.background.Go(func() {
		s.logger.Info("requesting snapshot", "peers", names)
		_, err := s.storage.Store.ReceiveSnapshot(s.replicaContext, peers, s.chooseCutSlot)
		lacksSpace := errors.Is(err, storage.ErrInsufficientSpace)
		needsDiscard := r.requestDiscard(func() bool {
			return errors.Is(err, storage.ErrDiscardRequired) && r.isStoreRedundant() || lacksSpace && r.planErasureDiscard()
		})
		if err == nil || needsDiscard {
			r.requestStop()
			return
		}
		if lacksSpace {
			s.logger.Error("the snapshot does not fit on the disk; waiting for free space", "error", err)
		} else {
			s.logger.Warn("snapshot transfer failed", "error", err)
		}
		if lacksSpace && s.storage.Store.GetSnapshotProgress().CopiedBytes == 0 {
			s.reportProgress(true) // The sources need not hold their cuts.
		}
		s.receivingSnapshot.Store(false)
		r.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{LacksSpace: lacksSpace})
	})
}

func (s *Server) serveSnapshot(peer topology.NodeID, stream net.Conn) error {
	return s.storage.Store.ServeSnapshot(s.ctx, int(peer), stream, func(ctx context.Context, slot state.Slot) (*storage.View, error) {
		ctx, cancel := context.WithTimeout(ctx, streamIdleTimeout)
		defer cancel()
		return s.CutState(ctx, slot, func() {})
	})
}

// chooseCutSlot returns a slot for a cut of this group. It is odd, and so never that of an operator's command.
func (s *Server) chooseCutSlot() state.Slot { return admin.ChooseCutSlot(s.GetNodeStatus()) | 1 }

// sleepContext returns true after duration, or false as soon as ctx ends.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
