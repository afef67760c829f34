package server

import (
	"encoding/json"
	"fmt"

	"github.com/forestamp/forestamp/internal/state"
)

const scrubFileVersion = 1

// scrubFile is the durable state of the scrubber.
type scrubFile struct {
	Version int `json:"version"`
	// FirstSlot is the first slot at which this store may be compared. It exceeds every
	// slot at which an earlier store of the node was, and is 0 until the store has caught up.
	FirstSlot  state.Slot      `json:"first_slot"`
	Mismatches []shardMismatch `json:"mismatches"`
	// Quarantine is the mismatch that blames this store. It is never cleared.
	Quarantine *shardMismatch `json:"quarantine"`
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
	s.publishScrubFile(file)
	return nil
}

// updateScrubFile returns when the update is durable. It takes effect at once, because the disk may be full.
func (s *Server) updateScrubFile(update func(*scrubFile)) error {
	s.scrub.updateMutex.Lock()
	file := *s.scrub.file.Load()
	update(&file)
	s.publishScrubFile(&file)
	s.scrub.updateMutex.Unlock()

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
	if file.Quarantine != nil && s.replicaContext.Err() == nil {
		s.stopReplica()
		s.logger.Error("replica quarantined: a majority of its group contradicts its data; `forestamp status` says how to rebuild it",
			"shard", file.Quarantine.Start.Shard, "slot", file.Quarantine.Slot)
	}
	s.scrub.file.Store(file)
}

// resetFirstScrubSlot must precede the replacement of the store by a peer's copy.
func (s *Server) resetFirstScrubSlot() error {
	return s.updateScrubFile(func(file *scrubFile) { file.FirstSlot = 0 })
}
