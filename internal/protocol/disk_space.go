package protocol

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

// lowSpaceHold is how long a group counts as low on disk space after its wire.GroupStatus.LowSpaceSlot.
const lowSpaceHold = state.Slot(time.Second / state.SlotWidth)

// IsLowOnSpace reports whether the disks of a majority of group are full or nearly so.
func (v *View) IsLowOnSpace(group int) bool {
	status := &v.Groups[group]
	return status.LowSpaceSlot != 0 && status.Frontier < status.LowSpaceSlot+lowSpaceHold
}

// GetPulledRecordsBound returns the slot up to which no other group needs the reports of ownGroup.
func (v *View) GetPulledRecordsBound(ownGroup int) state.Slot {
	bound := state.Slot(math.MaxUint64)
	for group := range v.Groups {
		if group != ownGroup {
			bound = min(bound, v.Groups[group].MajorityDurable)
		}
	}
	return bound
}
