package server

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// blockedStoreTimeout is how long a store must have been out of space, without a flush, before it is discarded.
const blockedStoreTimeout = 10 * time.Second

// monitorBlockedStore discards a redundant store that is out of space, once a snapshot would fit in its place or erasure requires it.
// That store applies no deletion and frees nothing, and its replica asks for no snapshot, because it has slots to execute.
func (s *Server) monitorBlockedStore() {
	store := s.storage.Store
	progressAt, durableSlot := time.Now(), state.Slot(0)
	for sleepContext(s.replicaContext, catchUpInterval) {
		if slot := store.GetDurableSlot(); slot != durableSlot || !store.IsOutOfSpace() {
			progressAt, durableSlot = time.Now(), slot
		}
		r := s.replica.Load()
		if r == nil || time.Since(progressAt) < blockedStoreTimeout || !store.IsRedundant(max(state.Slot(r.writtenSlot.Load()), store.GetAppliedSlot())) {
			continue
		}
		if r.planErasureDiscard() || slices.ContainsFunc(s.listGroupPeers(), s.checkSnapshotFitsWithoutStore) && store.IsOutOfSpace() {
			r.needsDiscard.Store(true)
			r.requestStop()
			progressAt = time.Now()
		}
	}
}

// checkSnapshotFitsWithoutStore is false if peer does not answer.
func (s *Server) checkSnapshotFitsWithoutStore(peer topology.NodeID) (fits bool) {
	ctx, cancel := context.WithTimeout(s.replicaContext, progressReportTimeout)
	defer cancel()
	err := s.useStream(ctx, peer, snapshotStream, func(stream net.Conn) (err error) {
		fits, err = s.storage.Store.CheckSnapshotFitsWithoutStore(stream)
		return err
	})
	return err == nil && fits
}
