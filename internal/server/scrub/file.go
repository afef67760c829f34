package scrub

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
)

const scrubFileVersion = 1

// scrubFile is the durable state of the scrubber.
type scrubFile struct {
	Version int `json:"version"`
	// FirstSlot is the first slot at which this store may be compared. It exceeds every
	// slot at which an earlier store of the node was, and is 0 until the store has caught up.
	FirstSlot state.Slot `json:"first_slot"`
	// FirstCopiedSlot is that of admin.Evidence. It is 0 for a store of unknown origin.
	FirstCopiedSlot state.Slot `json:"first_copied_slot"`
	// Position is that of the last verdict that this replica has learned.
	Position scrubPosition `json:"position"`
	// LastDisputedSlot ends the last window of a dispute about effects. Only a later agreement clears FirstCopiedSlot.
	LastDisputedSlot state.Slot `json:"last_disputed_slot,omitempty"`
	// Mismatches are those of the rounds, and EffectMismatches those of package divergence.
	Mismatches       []shardMismatch `json:"mismatches"`
	EffectMismatches []shardMismatch `json:"effect_mismatches,omitempty"`
	// ProvisionalDispute is the difference of effects that awaits a majority. See divergence.Dispute.
	ProvisionalDispute *shardMismatch `json:"provisional_dispute,omitzero"`
	// EndedDisputeSlot is the highest Slot of the EffectMismatches without a majority that have ended.
	EndedDisputeSlot state.Slot `json:"ended_dispute_slot,omitempty"`
	// The records from FirstUndecidedSlot to LastUndecidedSlot may differ among the replicas, by disputes that no majority has ended.
	FirstUndecidedSlot state.Slot `json:"first_undecided_slot,omitempty"`
	LastUndecidedSlot  state.Slot `json:"last_undecided_slot,omitempty"`
	// ResultExpirySlot is the last slot at which a stored result from before the end of those may be unexpired. No pass compares results.
	ResultExpirySlot state.Slot `json:"result_expiry_slot,omitempty"`
	// Settled holds the mismatches without a majority that have ended, until no replica lists them.
	Settled []shardMismatch `json:"settled"`
	// Quarantine is the mismatch that blames this store. It is never cleared.
	Quarantine *shardMismatch `json:"quarantine"`
}

func (f *scrubFile) listMismatches() []shardMismatch {
	return slices.Concat(f.Mismatches, f.EffectMismatches)
}

func (s *Scrubber) Load() error {
	file := &scrubFile{Version: scrubFileVersion}
	data, err := s.Storage.ReadScrubFile()
	if data != nil {
		err = json.Unmarshal(data, file)
	}
	if err != nil {
		return s.DescribeStorageError(err)
	}
	if file.Version != scrubFileVersion {
		return fmt.Errorf("the file SCRUB in %s has format version %d, expected %d", s.DataDirectory, file.Version, scrubFileVersion)
	}
	s.applyProvisionalDispute(file)
	if s.Storage.Store.GetAppliedSlot() == 0 && len(file.EffectMismatches) == 0 {
		file.FirstCopiedSlot = admin.NoCopiedSlot
	}
	s.publishScrubFile(file)
	return nil
}

// updateScrubFile returns when the update is durable. It takes effect at once, because the disk may be full.
func (s *Scrubber) updateScrubFile(update func(*scrubFile)) error {
	s.changeScrubFile(update)
	return s.writeScrubFile()
}

// updateIfChanged is updateScrubFile for an update that rarely changes anything.
func (s *Scrubber) updateIfChanged(update func(*scrubFile)) error {
	previous := s.file.Load()
	s.changeScrubFile(update)
	if file := s.file.Load(); file.FirstCopiedSlot == previous.FirstCopiedSlot && len(file.EffectMismatches) == len(previous.EffectMismatches) {
		return nil
	}
	return s.writeScrubFile()
}

// writeInBackground does not wait for a full disk. An error stops the server.
func (s *Scrubber) writeInBackground() { s.Background.Go(func() { _ = s.writeScrubFile() }) }

// changeScrubFile applies update in memory only.
func (s *Scrubber) changeScrubFile(update func(*scrubFile)) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	file := *s.file.Load()
	update(&file)
	s.publishScrubFile(&file)
}

func (s *Scrubber) writeScrubFile() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	data, err := json.Marshal(s.file.Load())
	if err == nil {
		err = s.Storage.WriteScrubFile(data)
	}
	if err != nil {
		s.Fail(s.DescribeStorageError(err))
	}
	return err
}

func (s *Scrubber) publishScrubFile(file *scrubFile) {
	file.endDecidedDisputes()
	if s.file.Store(file); file.Quarantine != nil && s.ReplicaContext.Err() == nil {
		s.StopReplica()
		s.Logger.Error("replica quarantined: a majority of its group contradicts its data; `forestamp status` says how to rebuild it",
			"shard", file.Quarantine.Start.Shard, "in_effects", file.Quarantine.isInEffects(), "slot", file.Quarantine.Slot)
	}
}

// IsStoreDisputed reports whether a mismatch without a majority names this store, and no later evidence
// contradicts it. It may then hold the only correct copy of a row, so neither a discard nor a snapshot may delete it.
func (s *Scrubber) IsStoreDisputed() bool {
	file := s.file.Load()
	return slices.ContainsFunc(file.listMismatches(), func(m shardMismatch) bool {
		return !m.HasMajority && m.namesStore(s.Name, file.FirstSlot) &&
			!slices.Contains(m.Row.listContradicted(s.Layout.RegionCount), s.Name)
	})
}

// ResetFirstSlot must precede the replacement of the store by a peer's copy.
func (s *Scrubber) ResetFirstSlot() error {
	return s.updateScrubFile(func(file *scrubFile) {
		s.applyProvisionalDispute(file)
		file.FirstSlot, file.FirstCopiedSlot = 0, 0
	})
}
