package cluster

import (
	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// GetLayout returns the layout of state. It takes the regions from known, which is any layout of the same
// cluster, and keeps the groups of known that state lacks as topology.Joining.
func GetLayout(state *State, known topology.Layout) topology.Layout {
	phases := make([]topology.GroupPhase, len(state.Groups))
	for id, group := range state.Groups {
		switch group.Phase {
		case clusterv1.Group_JOINING:
			phases[id] = topology.Joining
		case clusterv1.Group_REMOVED:
			phases[id] = topology.Removed
		default:
			phases[id] = topology.Active
		}
	}
	return known.WithChanges(int(state.ShardMap.InitialGroupCount), phases, state.ShardMap.MovedShards)
}
