package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The shard map of the cluster state announces each phase of a move for a future slot, so an attempt gets the participants
// of its own slot and no call waits. The map is only a hint: a group refuses an attempt that disagrees with its ownership row.

// minRepairInterval bounds the rate at which a coordinator writes ownership rows.
const minRepairInterval = 500 * time.Millisecond

var errWrongOwner = newRefusal(txn.CodeUnavailable, "a shard of the request is changing its replica group", unavailableRetryAfter)

// shardSchedule is the schedule of the latest cluster state.
type shardSchedule struct {
	clusterState *cluster.State
	schedule     *cluster.Schedule
	nextRepairAt time.Duration
	// isReleasing is set while the state has a move, and group 0 has failed. releasedSources are known to have left that move.
	isReleasing     bool
	releasedSources []int
}

// getPlacement returns the placement in slot, or nil if the view has no cluster state.
func (c *Coordinator) getPlacement(slot state.Slot) *topology.Placement {
	s, latest := &c.shards, c.context.View.ClusterState
	isReleasing := latest.GetShardMap().GetMove() != nil && latest.GetActiveVersion() >= wire.Version6 && c.hasStateGroupFailed()
	hasNewMap := latest != s.clusterState && !proto.Equal(latest.GetShardMap(), s.clusterState.GetShardMap())
	if s.clusterState = latest; hasNewMap {
		s.releasedSources = nil
	}
	if hasNewMap || isReleasing != s.isReleasing {
		s.isReleasing = isReleasing
		s.schedule = c.newSchedule()
	}
	if s.schedule == nil {
		return nil
	}
	return s.schedule.GetPlacement(slot)
}

// placeNewCall gives a call that is not admitted yet the participants that its first attempt will probably have.
func (c *Coordinator) placeNewCall(pending *call) {
	pending.placement = c.getPlacement(state.GetEndedSlot(c.context.ClusterTime + c.context.View.Headroom))
	// Without a move the layout has that placement, but the plan of a read may be from an earlier one.
	if pending.placement != nil && (c.shards.clusterState.ShardMap.Move != nil || pending.plan.ReadOnly) {
		pending.plan.SetPlacement(pending.placement)
	}
	if pending.plan.Transfer != nil {
		pending.isBulk, pending.cost = true, 0 // The mover limits its transfers.
	}
}

// placeLocalRead gives a read the groups that own its shards in the slot that the replicas are about to deliver.
func (c *Coordinator) placeLocalRead(plan *txn.Plan) {
	slot := state.GetEndedSlot(c.context.ClusterTime - c.context.View.GetDecisionDelay())
	if c.getPlacement(slot) != nil && c.shards.clusterState.ShardMap.Move != nil {
		plan.SetPlacement(c.shards.schedule.GetOwners(slot))
	}
}

// placeCall gives an admitted call the participants of placement, and moves its shares of the windows there.
func (c *Coordinator) placeCall(pending *call, placement *topology.Placement) {
	if pending.placement = placement; pending.plan.HasPlacement(placement) {
		return
	}
	a, reservedBytes := &c.admission, pending.reservedBytes
	a.visitWindows(&pending.plan, func(w *window, _ bool) { w.inFlight -= pending.cost })
	a.reservations.setReservation(pending, 0)
	pending.plan.SetPlacement(placement)
	a.reservations.setReservation(pending, reservedBytes)
	a.addCall(pending)
}

// getHomeGroup returns the home group of the attempt of pending in b. Any other group would report it as excluded.
func (pending *call) getHomeGroup(b *batch) int {
	if b.placement == pending.placement || b.placement == nil {
		return pending.plan.Groups[0]
	}
	return pending.plan.GetHomeGroup(b.placement)
}

// handleWrongOwner reports whether the call has ended. Otherwise its attempt counts as excluded. Either this node's map is
// outdated, or a group's ownership row is. The mover may have died before it wrote that, so the coordinator writes it too.
func (c *Coordinator) handleWrongOwner(pending *call, ref wire.Ref) (isFinished bool) {
	c.context.Counters[protocol.WrongOwners]++
	if pending.plan.Transfer != nil {
		c.finishCall(pending, txn.Reply{Err: errWrongOwner})
		return true
	}
	s := &c.shards
	if move := s.clusterState.GetShardMap().GetMove(); move != nil && c.context.Now >= s.nextRepairAt {
		s.nextRepairAt = c.context.Now + minRepairInterval
		for _, group := range cluster.ListMoveGroups(move) {
			if slices.Contains(pending.plan.Groups, group) {
				c.repairOwnership(group, ref.ID)
			}
		}
	}
	return false
}
