package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// lowSpaceHold is how long a group counts as low on disk space after its wire.GroupStatus.LowSpaceSlot.
const lowSpaceHold = state.Slot(time.Second / state.SlotWidth)

// IsLowOnSpace reports whether the disks of a majority of group are full or nearly so.
func (v *View) IsLowOnSpace(group int) bool {
	status := &v.Groups[group]
	return status.LowSpaceSlot != 0 && status.Frontier < status.LowSpaceSlot+lowSpaceHold
}

// GetPulledRecordsBound returns the slot up to which no other group needs the reports of ownGroup. A group that the layout
// lacks, or that is joining, was added or activated after StateSlot, and needs none up to there: see cluster.Store.WaitUntilStateSlotIsDecided.
// Before version 6 no such wait need follow an activation, so a joining group counts. So does one that only ClusterState lacks.
func (v *View) GetPulledRecordsBound(ownGroup int) state.Slot {
	bound, knownGroups := v.StateSlot, v.ClusterState.GetGroups()
	for group := range v.Groups {
		isJoining := v.GetActiveVersion() >= wire.Version6 && group < len(knownGroups) && knownGroups[group].Phase == clusterv1.Group_JOINING
		if group != ownGroup && !v.Layout.IsGroupRemoved(group) && !isJoining {
			bound = min(bound, v.Groups[group].MajorityDurable)
		}
	}
	return bound
}

// GetResolvedSlot returns a slot that a majority of every active group has durably resolved.
func (v *View) GetResolvedSlot() state.Slot {
	slot := state.Slot(math.MaxUint64)
	for _, status := range v.ListActiveGroups() {
		slot = min(slot, status.MajorityDurable)
	}
	return slot
}

// GetRedundantSlot returns the highest applied slot at which this replica may discard its store: a
// majority of the group, without it, has durably resolved at least as much. Equal slots rank by
// region, so the replicas that discard theirs at one time are always the last minority.
func (v *View) GetRedundantSlot(layout topology.Layout, self topology.NodeID) state.Slot {
	// MajorityDurable also counts the peers that are down, and perhaps this replica. A peer that is heard may have lost its disk since.
	rememberedSlot := max(v.Groups[layout.GetGroup(self)].MajorityDurable, 1) - 1
	var slots [topology.MaxRegionCount]state.Slot
	for region, peer := range v.Peers[:layout.RegionCount] {
		switch {
		case region == layout.GetRegion(self):
		case peer == wire.Progress{}:
			slots[region] = rememberedSlot
		case region < layout.GetRegion(self):
			slots[region] = peer.Durable
		default:
			slots[region] = max(peer.Durable, 1) - 1
		}
	}
	slices.Sort(slots[:])
	return slots[len(slots)-1-layout.RegionCount/2]
}

// GetMajorityDurableSlot returns a slot that a majority of the stores of ownGroup, and one that is heard, hold durably.
func (v *View) GetMajorityDurableSlot(ownGroup int) state.Slot {
	var peerDurable state.Slot
	for _, peer := range v.Peers {
		peerDurable = max(peerDurable, peer.Durable)
	}
	return min(peerDurable, v.Groups[ownGroup].MajorityDurable)
}
