package server

import (
	"context"
	"encoding/json"
	"net"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
)

// The nodes of a region exchange reports, so an error that one of them has copied can reach
// all others. A replica therefore adopts the copied slots of its region before it gives evidence.

const (
	// copyWaitTimeout covers the write interval of an idle store.
	copyWaitTimeout  = 2 * time.Second
	copyQueryTimeout = 2 * copyWaitTimeout
	copyPollInterval = 20 * time.Millisecond
)

// copyStatus describes what a node has itself taken from other regions. It omits scrubFile.FirstDerivedSlot,
// which the nodes of a region would otherwise renew for each other forever. The origin's FirstCopiedSlot outlasts every error that derives from it.
type copyStatus struct {
	FirstCopiedSlot state.Slot `json:"first_copied_slot"`
	// VerifiedAtSlot is the applied slot at which a comparison last raised FirstCopiedSlot.
	VerifiedAtSlot state.Slot `json:"verified_at_slot"`
	// FirstPendingSlot is the first slot for which the other fields can still change.
	FirstPendingSlot state.Slot `json:"first_pending_slot"`
	// EqualSlots is that of the node's copyTracker.
	EqualSlots slotRange `json:"equal_slots"`
}

// answerCopyQuery reads a slot, and writes the copyStatus once the store has applied that.
func (s *Server) answerCopyQuery(stream net.Conn) error {
	var slot state.Slot
	if err := newScrubDecoder(stream).Decode(&slot); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.replicaContext, copyWaitTimeout)
	defer cancel()
	for s.storage.Store.GetAppliedSlot() < slot {
		if !sleepContext(ctx, copyPollInterval) {
			break
		}
	}
	tracker := &s.scrub.copies
	pendingSlot := s.storage.Store.GetAppliedSlot() + 1
	tracker.mutex.Lock()
	file := s.scrub.file.Load()
	status := copyStatus{file.FirstCopiedSlot, file.VerifiedAtSlot, min(pendingSlot, getSlotOrMax(tracker.firstUnconfirmedSlot)), tracker.equalSlots}
	tracker.mutex.Unlock()
	return json.NewEncoder(stream).Encode(status)
}

// AdoptRegionCopies implements admin.Backend.
func (s *Server) AdoptRegionCopies(ctx context.Context, slot state.Slot) {
	if s.layout.GroupCount == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, copyQueryTimeout)
	defer cancel()
	statuses := make([]copyStatus, s.layout.GroupCount-1)
	var queries sync.WaitGroup
	for index := range statuses {
		peer := s.layout.GetNode(s.layout.GetRegion(s.self), (s.layout.GetGroup(s.self)+1+index)%s.layout.GroupCount)
		statuses[index].FirstCopiedSlot = admin.NoCopiedSlot
		queries.Go(func() {
			// Every slot of a node that does not answer is pending.
			_ = s.useStream(ctx, peer, copyStream, func(stream net.Conn) error {
				return exchangeScrubMessages(stream, newScrubDecoder(stream), slot, &statuses[index])
			})
		})
	}
	queries.Wait()
	tracker := &s.scrub.copies
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	// The end of a round writes the file. After a crash, the earlier CheckedSlot causes the same adoption again.
	s.changeScrubFile(func(file *scrubFile) { tracker.adoptCopies(file, slot, statuses) })
}

// adoptCopies updates file with the statuses of the region's other nodes, which were requested after the store had applied slot.
func (t *copyTracker) adoptCopies(file *scrubFile, slot state.Slot, statuses []copyStatus) {
	pendingSlot := slot + 1
	t.otherEqualSlots = nil
	for _, status := range statuses {
		t.otherEqualSlots = append(t.otherEqualSlots, status.EqualSlots)
		pendingSlot = min(pendingSlot, status.FirstPendingSlot)
		derivedSlot := max(status.FirstCopiedSlot, file.CheckedSlot+1)
		if status.VerifiedAtSlot > file.CheckedSlot { // That comparison did not cover this store.
			derivedSlot = file.CheckedSlot + 1
		}
		if derivedSlot <= slot {
			file.FirstDerivedSlot, t.lastDerivedSlot = min(getSlotOrMax(file.FirstDerivedSlot), derivedSlot), max(t.lastDerivedSlot, slot)
		}
	}
	file.CheckedSlot, file.FirstUnconfirmedSlot = max(file.CheckedSlot+1, pendingSlot)-1, t.firstUnconfirmedSlot
}
