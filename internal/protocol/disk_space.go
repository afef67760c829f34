package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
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

// GetRedundantSlot returns the highest applied slot at which this replica may discard its store: a
// majority of the group, without it, has durably resolved at least as much. Equal slots rank by
// region, so the replicas that discard theirs at one time are always the last minority.
func (v *View) GetRedundantSlot(layout topology.Layout, self topology.NodeID) state.Slot {
	var slots [topology.MaxRegionCount]state.Slot
	for region, peer := range v.Peers {
		if region < layout.GetRegion(self) {
			slots[region] = peer.Durable
		} else if region > layout.GetRegion(self) {
			slots[region] = max(peer.Durable, 1) - 1
		}
	}
	slices.Sort(slots[:])
	// MajorityDurable also counts the peers that are down, and perhaps this replica.
	return max(slots[len(slots)-1-layout.RegionCount/2], max(v.Groups[layout.GetGroup(self)].MajorityDurable, 1)-1)
}
