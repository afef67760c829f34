package storage

import "github.com/forestamp/forestamp/internal/state"

// GetCompactedSlot returns the highest slot whose record may have been deleted.
func (s *Store) GetCompactedSlot() state.Slot {
	return max(state.Slot(s.discardedSlot.Load()), s.engine.Load().records.GetCompactedSlot())
}
