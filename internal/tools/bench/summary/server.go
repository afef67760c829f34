package summary

import (
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/topology"
)

// Involvement counts, for one server, the trades of a set that its region's clients sent.
type Involvement struct {
	// CoordinatedCount counts those that were sent to it first.
	CoordinatedCount int64
	// ParticipantCount counts those with a key in its replica group.
	ParticipantCount int64
}

// Involvements is indexed by topology.NodeID, and omits trailing zeros.
type Involvements []Involvement

// Get returns the counts of node.
func (v Involvements) Get(node topology.NodeID) Involvement {
	if int(node) >= len(v) {
		return Involvement{}
	}
	return v[node]
}

func (v *Involvements) getCounts(node topology.NodeID) *Involvement {
	for len(*v) <= int(node) {
		*v = append(*v, Involvement{})
	}
	return &(*v)[node]
}

// AddTrade counts a trade that has keys in the given replica groups.
func (v *Involvements) AddTrade(sample *load.Sample, groups []int, regionCount int) {
	layout := topology.Layout{RegionCount: regionCount}
	if sample.Coordinator != load.NoCoordinator {
		v.getCounts(layout.GetNode(int(sample.Region), int(sample.Coordinator))).CoordinatedCount++
	}
	for _, group := range groups {
		v.getCounts(layout.GetNode(int(sample.Region), group)).ParticipantCount++
	}
}

func (v *Involvements) merge(other Involvements) {
	for node, added := range other {
		counts := v.getCounts(topology.NodeID(node))
		counts.CoordinatedCount += added.CoordinatedCount
		counts.ParticipantCount += added.ParticipantCount
	}
}
