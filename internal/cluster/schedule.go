package cluster

import (
	"math"
	"slices"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// Move is the set of shards that are changing groups, with the slots of its phases.
type Move = clusterv1.Move

// Schedule gives the placement of the shards in each slot.
type Schedule struct {
	before, mirrored, after *topology.Placement
	// The moving shards have a mirror in the slots in (mirrorAfter, endAfter].
	mirrorAfter, endAfter state.Slot
	isCopied              bool
}

// NewSchedule returns the schedule that clusterState announces. A group may not follow it yet, or any longer.
func NewSchedule(clusterState *State) *Schedule {
	shardMap := clusterState.ShardMap
	return newSchedule(int(shardMap.ShardCount), func(shard int) int { return GetShardGroup(clusterState, shard) }, shardMap.Move)
}

func newSchedule(shardCount int, getOwner func(shard int) int, move *Move) *Schedule {
	before := &topology.Placement{Shards: make([]topology.ShardGroups, shardCount)}
	for shard := range before.Shards {
		before.Shards[shard] = topology.ShardGroups{Owner: int16(getOwner(shard)), Mirror: topology.NoGroup}
	}
	s := &Schedule{before: before, mirrorAfter: math.MaxUint64, endAfter: math.MaxUint64}
	if move == nil {
		return s
	}
	s.mirrored, s.after = &topology.Placement{Shards: slices.Clone(before.Shards)}, &topology.Placement{Shards: slices.Clone(before.Shards)}
	for _, route := range move.Routes {
		for _, shard := range route.Shards {
			s.mirrored.Shards[shard] = topology.ShardGroups{Owner: int16(route.Source), Mirror: int16(route.Destination)}
			s.after.Shards[shard].Owner = int16(GetFinalOwner(move, route))
		}
	}
	if s.mirrorAfter, s.isCopied = state.Slot(move.MirrorAfterSlot), move.CopiedSlot != 0; move.EndAfterSlot != 0 {
		s.endAfter = state.Slot(move.EndAfterSlot)
	}
	return s
}

// GetFinalOwner returns the group that owns the shards of route after move, unless that is aborted later.
func GetFinalOwner(move *Move, route *clusterv1.Route) int {
	if move.IsAborted {
		return int(route.Source)
	}
	return int(route.Destination)
}

// GetPlacement returns the placement in slot. Equal pointers are equal placements.
func (s *Schedule) GetPlacement(slot state.Slot) *topology.Placement {
	switch {
	case slot > s.endAfter:
		return s.after
	case slot > s.mirrorAfter:
		return s.mirrored
	}
	return s.before
}

// GetPhaseStart returns the slot after which the placement in slot began, or 0.
func (s *Schedule) GetPhaseStart(slot state.Slot) state.Slot {
	switch {
	case slot > s.endAfter:
		return s.endAfter
	case slot > s.mirrorAfter:
		return s.mirrorAfter
	}
	return 0
}

// GetOwners is GetPlacement without the mirrors.
func (s *Schedule) GetOwners(slot state.Slot) *topology.Placement {
	if slot > s.endAfter {
		return s.after
	}
	return s.before
}

// IsSoleOwner reports whether no other group can have written the partition with hash in slot. Once a shard is
// copied, its destination may take it over before the source has learned the slot of that.
func (s *Schedule) IsSoleOwner(group int, hash uint64, slot state.Slot) bool {
	groups := s.GetPlacement(slot).GetGroups(hash)
	return int(groups.Owner) == group && (groups.Mirror == topology.NoGroup || !s.isCopied)
}
