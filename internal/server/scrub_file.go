package server

import (
	"encoding/json"
	"fmt"
	"maps"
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
	// FirstCopiedSlot is the first unverified slot that this node has itself copied. It is 0 for a store of unknown origin.
	FirstCopiedSlot state.Slot `json:"first_copied_slot"`
	// VerifiedAtSlot is that of the copyStatus.
	VerifiedAtSlot state.Slot `json:"verified_at_slot"`
	// FirstUnconfirmedSlot is at most that of the last state.WriteBatch, or 0.
	FirstUnconfirmedSlot state.Slot `json:"first_unconfirmed_slot"`
	// FirstDerivedSlot is the first unverified slot whose writes may derive from a copy of another
	// node of the region, or 0. That is known for the slots through CheckedSlot.
	FirstDerivedSlot state.Slot      `json:"first_derived_slot"`
	CheckedSlot      state.Slot      `json:"checked_slot"`
	Mismatches       []shardMismatch `json:"mismatches"`
	// Settled holds the mismatches without a majority that have ended, until no replica lists them.
	Settled []shardMismatch `json:"settled"`
	// Quarantine is the mismatch that blames this store. It is never cleared.
	Quarantine *shardMismatch `json:"quarantine"`
	// LastContradictedSlots is that of adminv1.NodeStatus. It is never cleared, and a change replaces the map.
	LastContradictedSlots map[string]uint64 `json:"last_contradicted_slots,omitempty"`
}

func (f *scrubFile) recordContradictedReplicas() {
	slots := map[string]uint64{}
	maps.Copy(slots, f.LastContradictedSlots)
	for _, mismatch := range f.Mismatches {
		if mismatch.HasMajority {
			for _, name := range mismatch.Replicas {
				slots[name] = max(slots[name], uint64(mismatch.Slot))
			}
		}
	}
	f.LastContradictedSlots = slots
}

func (s *Server) loadScrubFile() error {
	file := &scrubFile{Version: scrubFileVersion}
	data, err := s.storage.ReadScrubFile()
	if data != nil {
		err = json.Unmarshal(data, file)
	}
	if err != nil {
		return s.describeStorageError(err)
	}
	if file.Version != scrubFileVersion {
		return fmt.Errorf("the file SCRUB in %s has format version %d, expected %d", s.options.DataDirectory, file.Version, scrubFileVersion)
	}
	if s.storage.Store.GetAppliedSlot() == 0 {
		file.FirstCopiedSlot = admin.NoCopiedSlot
	}
	// The confirmations that an earlier process awaited are lost.
	file.FirstCopiedSlot, file.FirstUnconfirmedSlot = min(file.FirstCopiedSlot, getSlotOrMax(file.FirstUnconfirmedSlot)), 0
	s.scrub.copies.agreedSlots = make([]state.Slot, s.layout.ShardCount)
	s.scrub.copies.otherEqualSlots = make([]slotRange, s.layout.GroupCount-1)
	s.publishScrubFile(file)
	return nil
}

// updateScrubFile returns when the update is durable. It takes effect at once, because the disk may be full.
func (s *Server) updateScrubFile(update func(*scrubFile)) error {
	s.changeScrubFile(update)
	return s.writeScrubFile()
}

// changeScrubFile applies update in memory only.
func (s *Server) changeScrubFile(update func(*scrubFile)) {
	s.scrub.updateMutex.Lock()
	defer s.scrub.updateMutex.Unlock()
	file := *s.scrub.file.Load()
	update(&file)
	s.publishScrubFile(&file)
}

func (s *Server) writeScrubFile() error {
	s.scrub.writeMutex.Lock()
	defer s.scrub.writeMutex.Unlock()
	data, err := json.Marshal(s.scrub.file.Load())
	if err == nil {
		err = s.storage.WriteScrubFile(data)
	}
	if err != nil {
		s.fail(s.describeStorageError(err))
	}
	return err
}

func (s *Server) publishScrubFile(file *scrubFile) {
	file.recordContradictedReplicas()
	if s.scrub.file.Store(file); file.Quarantine != nil && s.replicaContext.Err() == nil {
		s.stopReplica()
		s.logger.Error("replica quarantined: a majority of its group contradicts its data; `forestamp status` says how to rebuild it",
			"shard", file.Quarantine.Start.Shard, "slot", file.Quarantine.Slot)
	}
}

// isStoreDisputed reports whether a mismatch without a majority names this store, and no later evidence
// contradicts it. It may then hold the only correct copy of a row, so neither a discard nor a snapshot may delete it.
func (s *Server) isStoreDisputed() bool {
	file := s.scrub.file.Load()
	return slices.ContainsFunc(file.Mismatches, func(m shardMismatch) bool {
		return !m.HasMajority && m.namesStore(s.options.NodeName, file.FirstSlot) &&
			!slices.Contains(m.Row.listContradicted(s.layout.RegionCount), s.options.NodeName)
	})
}

// resetFirstScrubSlot must precede the replacement of the store by a peer's copy.
func (s *Server) resetFirstScrubSlot() error {
	return s.updateScrubFile(func(file *scrubFile) { file.FirstSlot, file.FirstCopiedSlot = 0, 0 })
}
