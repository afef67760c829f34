package placement

import (
	"github.com/forestamp/forestamp/internal/cluster"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// GetGoal returns the goal of a cluster.StepMove or a cluster.StepEndMove of the change of current.
func GetGoal(current *cluster.State, kind cluster.StepKind) Goal {
	change := current.TopologyChange
	goal := Goal{Destinations: map[int]int{}, ShardBytes: int64(change.GetShardBytes()), BytesPerSecond: int64(change.GetRateMibPerS()) << 20}
	if kind == cluster.StepEndMove {
		goal.IsCanceled = change.GetPhase() != clusterv1.TopologyChange_PAUSED
		return goal
	}
	for _, move := range cluster.PlanMoves(current) {
		goal.Destinations[move.Shard] = move.Destination
	}
	return goal
}
