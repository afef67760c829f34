package protocol

import (
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Every node exchanges frames with every other, and a frame costs far more than a
// message in it. These intervals grow with the cluster, which keeps the frames per
// node and second constant up to their limits; see journal/real-machines.md.
const (
	nodesPerStampSlot   = 8
	maxStampSlots       = 16
	groupsPerReportSlot = 8
	maxReportSlots      = 3
)

// GetStampPeriod returns the number of slots between two stampings of a coordinator.
func GetStampPeriod(layout topology.Layout) state.Slot {
	return state.Slot(min(max(layout.NodeCount()/nodesPerStampSlot, 1), maxStampSlots))
}

// getReportInterval returns the least number of slots between two frames to a
// node of the same region, or 0 if there is no limit.
func getReportInterval(layout topology.Layout) state.Slot {
	return state.Slot(min(layout.GroupCount/groupsPerReportSlot, maxReportSlots))
}
