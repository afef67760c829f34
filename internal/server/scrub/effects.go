package scrub

import (
	"maps"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// The findings of package divergence are kept, reported and enforced as those of the rounds are. Each replica
// makes them itself, or takes them from a peer when it starts, so they are no part of a round.

// effectShard is the shard of a mismatch that the digests of effects have found.
const effectShard = -1

// A difference over maxUnreportedTime after the start of a pass is reported, and so requires another pass.
// It exceeds the minute for which a divergence.Detector reports only the first of several.
const maxUnreportedTime = 2 * time.Minute

func (m shardMismatch) isInEffects() bool { return m.Start.Shard == effectShard }

// getFirstDisputedSlot returns the first slot whose writes may differ by m, a dispute about effects.
func (m shardMismatch) getFirstDisputedSlot() state.Slot {
	if m.IsEarlier {
		return 0
	}
	return m.Slot
}

// HandleContradiction implements replica.Scrubber.
func (s *Scrubber) HandleContradiction(contradiction divergence.Contradiction) {
	name := s.GetName(s.Layout.GetNode(contradiction.Region, s.Layout.GetGroup(s.Self)))
	mismatch := shardMismatch{Start: storage.SpanStart{Shard: effectShard}, HasMajority: true, Replicas: []string{name}, Slot: contradiction.Slot}
	s.changeScrubFile(func(file *scrubFile) {
		if s.addEffectMismatch(file, mismatch); name == s.Name && file.Quarantine == nil {
			file.Quarantine = &mismatch
		}
	})
	s.writeInBackground()
}

// HandleDispute implements replica.Scrubber.
func (s *Scrubber) HandleDispute(dispute divergence.Dispute) {
	mismatch := shardMismatch{Start: storage.SpanStart{Shard: effectShard}, Slot: dispute.FirstSlot, IsEarlier: dispute.IsEarlier, Effects: map[string]uint64{}}
	for _, region := range slices.Sorted(maps.Keys(dispute.Effects)) {
		name := s.GetName(s.Layout.GetNode(region, s.Layout.GetGroup(s.Self)))
		mismatch.Replicas, mismatch.Effects[name] = append(mismatch.Replicas, name), dispute.Effects[region]
	}
	s.changeScrubFile(func(file *scrubFile) {
		if file.ProvisionalDispute = &mismatch; !dispute.IsProvisional {
			s.applyProvisionalDispute(file)
		}
	})
	s.writeInBackground()
}

// applyProvisionalDispute also follows the end of a divergence.Detector, after which no digest can decide the dispute.
func (s *Scrubber) applyProvisionalDispute(file *scrubFile) {
	if file.ProvisionalDispute != nil {
		s.addEffectMismatch(file, *file.ProvisionalDispute)
		file.ProvisionalDispute = nil
	}
}

// addEffectMismatch keeps only the first dispute among the same replicas, and the last contradiction of one.
func (s *Scrubber) addEffectMismatch(file *scrubFile, added shardMismatch) {
	if !added.HasMajority {
		file.FirstCopiedSlot, file.LastDisputedSlot = min(file.FirstCopiedSlot, added.getFirstDisputedSlot()), max(file.LastDisputedSlot, added.Slot+divergence.WindowSlots)
	}
	file.EffectMismatches = slices.Clone(file.EffectMismatches)
	switch index := slices.IndexFunc(file.EffectMismatches, func(m shardMismatch) bool {
		return m.HasMajority == added.HasMajority && slices.Equal(m.Replicas, added.Replicas)
	}); {
	case index < 0:
		file.EffectMismatches = append(file.EffectMismatches, added)
		s.mismatchReportCount.Add(1)
		s.Logger.Error("effects of replicas differ; `forestamp status` says how to repair that",
			"differing_replicas", added.Replicas, "has_majority", added.HasMajority, "slot", added.Slot)
	case added.HasMajority:
		file.EffectMismatches[index].Slot = max(file.EffectMismatches[index].Slot, added.Slot)
	}
}

// adoptEffectMismatches adds those of a peer, unless they have ended here.
func (s *Scrubber) adoptEffectMismatches(file *scrubFile, received []shardMismatch) {
	for _, mismatch := range received {
		if mismatch.HasMajority || mismatch.Slot > file.EndedDisputeSlot {
			s.addEffectMismatch(file, mismatch)
		}
	}
}

func (f *scrubFile) endDisputes(hasEnded func(shardMismatch) bool) {
	f.EffectMismatches = slices.DeleteFunc(slices.Clone(f.EffectMismatches), func(m shardMismatch) bool {
		if m.HasMajority || !hasEnded(m) {
			return false
		}
		f.EndedDisputeSlot = max(f.EndedDisputeSlot, m.Slot)
		return true
	})
}

// addUndecidedSlots precedes the end of all disputes by a pass whose last round was at slot. It forgets a range up to compactedSlot.
func (f *scrubFile) addUndecidedSlots(slot, compactedSlot state.Slot) {
	for _, m := range f.EffectMismatches {
		if m.HasMajority {
			continue
		}
		if f.LastUndecidedSlot <= compactedSlot || m.getFirstDisputedSlot() < f.FirstUndecidedSlot {
			f.FirstUndecidedSlot = m.getFirstDisputedSlot()
		}
		f.LastUndecidedSlot = max(f.LastUndecidedSlot, min(slot, f.Position.getAgreedSlot()+state.GetEndedSlot(maxUnreportedTime)))
	}
}

// GetUndecidedSlots implements feed.Backend.
func (s *Scrubber) GetUndecidedSlots() (first, last state.Slot) {
	file := s.file.Load()
	return file.FirstUndecidedSlot, file.LastUndecidedSlot
}

// endDecidedDisputes ends each dispute whose replicas agree, apart from those that a majority has contradicted.
func (f *scrubFile) endDecidedDisputes() {
	verdicts := f.listMismatches()
	if f.Quarantine != nil {
		verdicts = append(verdicts, *f.Quarantine)
	}
	isDecided := func(dispute shardMismatch) bool {
		remaining := map[uint64]bool{}
		for name, effects := range dispute.Effects {
			if !slices.ContainsFunc(verdicts, func(m shardMismatch) bool { return m.HasMajority && slices.Contains(m.Replicas, name) }) {
				remaining[effects] = true
			}
		}
		return len(remaining) <= 1
	}
	if f.endDisputes(isDecided); f.ProvisionalDispute != nil && isDecided(*f.ProvisionalDispute) {
		f.ProvisionalDispute = nil
	}
}

// endContradictions ends those of the stores that replica name had before firstSlot.
func (s *Scrubber) endContradictions(name string, firstSlot state.Slot) error {
	return s.updateIfChanged(func(file *scrubFile) {
		file.EffectMismatches = slices.DeleteFunc(slices.Clone(file.EffectMismatches), func(m shardMismatch) bool {
			return m.HasMajority && m.Replicas[0] == name && m.Slot < firstSlot
		})
	})
}

// GetMaxIndependence implements replica.Scrubber.
func (s *Scrubber) GetMaxIndependence() divergence.MaxIndependence {
	switch file := s.file.Load(); {
	case slices.ContainsFunc(file.EffectMismatches, func(m shardMismatch) bool { return !m.HasMajority }):
		return divergence.MaxIndependence(wire.Disputed)
	case file.FirstCopiedSlot != admin.NoCopiedSlot:
		return divergence.MaxIndependence(wire.Dependent)
	}
	return divergence.MaxIndependence(wire.IndependentOfRegions)
}
