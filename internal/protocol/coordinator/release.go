package coordinator

import (
	"slices"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
)

// While group 0 has failed, calls are planned without the mirrors of a move that is still copying, and a source that refuses one is released:
// see cluster.NewReleaseRequest. At other times a source that refuses a call is asked whether another coordinator has released it.

// releaseCheck is a read of the ownership row of a source of the move of clusterState.
type releaseCheck struct {
	clusterState *cluster.State
	source       int
}

// hasStateGroupFailed reports whether group 0 has failed. A release is final, and outageState may be that of an earlier, outdated view.
func (c *Coordinator) hasStateGroupFailed() bool {
	return c.admission.outage.hasGroupFailed(0) && c.context.IsGroupBlocked(0) && c.context.View.IsReliable(c.context.ClusterTime)
}

// shouldRelease reports whether group is to serve its shards without their mirror, because no mover can abort their move.
func (c *Coordinator) shouldRelease(group int) bool {
	return c.shards.isReleasing && cluster.MayRelease(c.shards.clusterState, group)
}

// newSchedule returns the schedule of the cluster state, without the routes from the released sources.
func (c *Coordinator) newSchedule() *cluster.Schedule {
	s := &c.shards
	if s.clusterState.ShardMap.Move == nil {
		return cluster.NewSchedule(s.clusterState)
	}
	return cluster.NewSchedule(cluster.OmitRoutes(s.clusterState, func(source int) bool {
		return c.shouldRelease(source) || slices.Contains(s.releasedSources, source)
	}))
}

// repairOwnership follows the refusal of the attempt cause by some participant, which may be group.
func (c *Coordinator) repairOwnership(group int, cause wire.AttemptID) {
	current, submit := c.shards.clusterState, func(token ownToken, request txn.Request) {
		c.submitOwnCall(txn.Call{Token: token, Request: &request}, uint64(group), cause)
	}
	if c.shouldRelease(group) {
		submit(ownToken{}, cluster.NewReleaseRequest(current, group))
		return
	}
	if submit(ownToken{}, cluster.NewOwnershipRequest(current, group)); cluster.MayBeReleased(current, group) {
		submit(ownToken{releaseCheck: &releaseCheck{current, group}}, cluster.NewReadRequest(cluster.NewOwnershipKey(group)))
	}
}

func (c *Coordinator) finishReleaseCheck(check *releaseCheck, reply *txn.Reply) {
	s := &c.shards
	if reply.Err == nil && check.clusterState.ShardMap.Revision == s.clusterState.ShardMap.Revision && !slices.Contains(s.releasedSources, check.source) &&
		cluster.IsReleased(cluster.GetRow(reply.Result).Value, check.clusterState, check.source) {
		s.releasedSources = append(s.releasedSources, check.source)
		s.schedule = c.newSchedule()
	}
}
