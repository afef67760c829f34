package cluster

import (
	"cmp"
	"slices"

	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// ShardMove gives a shard to another group.
type ShardMove struct{ Shard, Source, Destination int }

// ListGroupsInPhase returns the IDs of the groups that have one of phases.
func ListGroupsInPhase(state *State, phases ...clusterv1.Group_Phase) (ids []int) {
	for id, group := range state.Groups {
		if slices.Contains(phases, group.Phase) {
			ids = append(ids, id)
		}
	}
	return ids
}

// ListTargetGroups returns the IDs of the groups that should own shards.
func ListTargetGroups(state *State) []int {
	return ListGroupsInPhase(state, clusterv1.Group_JOINING, clusterv1.Group_ACTIVE)
}

// CountShards returns the number of shards of each group.
func CountShards(state *State) []int {
	counts, shardMap := make([]int, len(state.Groups)), state.ShardMap
	for group := range shardMap.InitialGroupCount {
		counts[group] = int((shardMap.ShardCount + shardMap.InitialGroupCount - 1 - group) / shardMap.InitialGroupCount)
	}
	for shard, group := range shardMap.MovedShards {
		counts[shard%shardMap.InitialGroupCount]--
		counts[group]++
	}
	return counts
}

// getShardSurpluses returns, by group, how many shards it owns beyond its share. The shares of ListTargetGroups
// differ by at most one, and the larger ones go to the groups that own most. The other groups have none.
func getShardSurpluses(state *State) []int {
	surpluses, targets, shardCount := CountShards(state), ListTargetGroups(state), int(state.ShardMap.ShardCount)
	slices.SortStableFunc(targets, func(a, b int) int { return cmp.Compare(surpluses[b], surpluses[a]) })
	for rank, group := range targets {
		surpluses[group] -= (shardCount + len(targets) - 1 - rank) / len(targets)
	}
	return surpluses
}

// CountMoves returns the length of PlanMoves.
func CountMoves(state *State) (count int) {
	for _, surplus := range getShardSurpluses(state) {
		count += max(surplus, 0)
	}
	return count
}

// CountMaxIncomingShards returns the most shards that PlanMoves gives to one group.
func CountMaxIncomingShards(state *State) int { return -slices.Min(getShardSurpluses(state)) }

// PlanMoves returns the fewest moves after which every group owns its share, by ascending shard. The
// destinations take turns, so that all of them fill at once.
func PlanMoves(state *State) (moves []ShardMove) {
	surpluses, destination := getShardSurpluses(state), 0
	for shard := range int(state.ShardMap.ShardCount) {
		source := GetShardGroup(state, shard)
		if surpluses[source] <= 0 {
			continue
		}
		for destination = (destination + 1) % len(surpluses); surpluses[destination] >= 0; {
			destination = (destination + 1) % len(surpluses)
		}
		surpluses[source]--
		surpluses[destination]++
		moves = append(moves, ShardMove{Shard: shard, Source: source, Destination: destination})
	}
	return moves
}
