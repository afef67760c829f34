package scrub

import (
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
)

// A store may repeat another replica's error after a snapshot that no second peer has confirmed, and after a
// dispute about effects. It is evidence again once all replicas have agreed on every span since then.

// getFirstCopiedSlot returns FirstCopiedSlot without the slots that are verified.
func (f *scrubFile) getFirstCopiedSlot() state.Slot {
	switch agreedSlot := f.Position.getAgreedSlot(); {
	case f.FirstSlot == 0 || agreedSlot < f.FirstSlot:
		return f.FirstCopiedSlot
	case agreedSlot >= f.LastDisputedSlot:
		return admin.NoCopiedSlot
	default:
		return max(f.FirstCopiedSlot, agreedSlot+1)
	}
}

// adoptPosition follows the round at slot. On a full disk, a change of the position alone is not written.
func (s *Scrubber) adoptPosition(slot state.Slot, position scrubPosition) error {
	if position.RoundCount == s.file.Load().Position.RoundCount {
		return nil
	}
	defer s.comparedRoundCount.Add(1)
	update := s.updateScrubFile
	if s.Storage.IsLowOnSpace() {
		update = s.updateIfChanged
	}
	return update(func(file *scrubFile) {
		hadCopies := file.FirstCopiedSlot != admin.NoCopiedSlot
		file.Position = position
		if file.FirstCopiedSlot = file.getFirstCopiedSlot(); file.FirstCopiedSlot != admin.NoCopiedSlot {
			return
		}
		file.addUndecidedSlots(slot, s.Storage.Store.GetCompactedSlot())
		if file.endDisputes(func(shardMismatch) bool { return true }); hadCopies && file.EndedDisputeSlot > 0 {
			file.ResultExpirySlot = slot + state.GetEndedSlot(time.Duration(s.GetCluster().RequestWindowSeconds)*time.Second)
		}
	})
}

// AcceptVerifiedSnapshot implements replica.Scrubber. During a dispute, both peers may have had one side's writes.
// A peer with an unverified copy agrees with its source anyway, so the store then stays unverified.
func (s *Scrubber) AcceptVerifiedSnapshot() {
	hasCopy := func(file *scrubFile) bool { return file.FirstSlot != 0 && file.FirstCopiedSlot == 0 }
	if file := s.fetchPeerFile(s.Context, hasCopy); hasCopy(&file) {
		s.Logger.Warn("the installed snapshot counts as unverified, because a peer that may have confirmed it has an unverified copy")
		return
	}
	s.changeScrubFile(func(file *scrubFile) {
		file.FirstCopiedSlot = admin.NoCopiedSlot
		for _, mismatch := range file.EffectMismatches {
			if !mismatch.HasMajority {
				file.FirstCopiedSlot = min(file.FirstCopiedSlot, mismatch.getFirstDisputedSlot())
			}
		}
	})
	s.writeInBackground()
}
