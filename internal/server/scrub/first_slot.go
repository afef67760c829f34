package scrub

import "github.com/forestamp/forestamp/internal/state"

// GetFirstSlot returns the first slot after the store, which may be a peer's copy, had caught up, or 0 until then.
func (s *Scrubber) GetFirstSlot() state.Slot { return s.file.Load().FirstSlot }
