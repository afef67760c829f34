package protocol

import (
	"iter"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// MaxClockLead bounds how far ahead of a majority of its group a replica closes
	// slots. A closed slot stays closed when the clock is corrected.
	MaxClockLead = 2 * time.Second
	// IdleCloseSlots is the period at which empty slots close. All replicas use the same
	// multiples, so an idle group has one consensus instance per period.
	IdleCloseSlots = state.Slot(100 * time.Millisecond / state.SlotWidth)
)

// View is what a node knows of the cluster. RoleNetwork sends a new one to the other
// roles and the driver every few milliseconds; it is never modified.
type View struct {
	// ClusterState is the latest that the node knows, which may be outdated.
	ClusterState *cluster.State
	// StateSlot is a slot of group 0 through which ClusterState has every update.
	StateSlot state.Slot
	// Layout is that of ClusterState, with any further groups that the node or its store belongs to or names.
	// It sizes the slices below. A role's Context.Layout follows it.
	Layout topology.Layout
	// ClockOffset is cluster time minus monotonic time.
	ClockOffset  time.Duration
	Synchronized bool
	// IsTimeDisputed is set unless most wall clocks confirm cluster time.
	IsTimeDisputed bool
	// WallOffset is the Context.WallOffset for which IsTimeDisputed holds.
	WallOffset time.Duration
	// ConfirmedTime is the cluster time that a majority of the group has last reported. Unlike
	// ClockOffset, it does not advance with the local monotonic clock, which may step.
	ConfirmedTime time.Duration
	// Connected is set if the node exchanges frames with a majority of the regions.
	Connected bool
	// Stage is that of this node.
	Stage wire.Stage
	// IsStarved is set while this node's process is mostly not running, and for a moment afterwards.
	IsStarved bool
	// UnreachableGroups lists the groups that decide slots although this node has no paths to a majority, or finds them blocked.
	UnreachableGroups []int
	// SlowGroups lists the groups that keep deciding slots, but very late, as when a majority has slow fsyncs.
	SlowGroups []SlowGroup
	// ReliableAt is the monotonic time by which Groups has caught up after this node's last pause or isolation.
	ReliableAt time.Duration

	Health []wire.Health      // By NodeID.
	Groups []wire.GroupStatus // By group.
	// ExcessLags holds, by group, how far its local replica trails the group's median. It is Never for one that is
	// not active or is about to stop.
	ExcessLags []time.Duration
	// IsContended is set while this region's execution is near its capacity and most regions have several slow nodes.
	// The work that hides a slow node would then make further nodes slow, so the roles omit part of it.
	IsContended bool
	// Congestion holds, by group, its overdue partitions, nil or UnknownCongestion.
	Congestion []*wire.Congestion
	// CoordinatorCount is the number of nodes from which this one has recently received a batch.
	CoordinatorCount int
	// Peers holds the progress of the group peers, by region.
	Peers [topology.MaxRegionCount]wire.Progress
	// EvaluatorGroup selects the evaluator among the nodes of the region.
	EvaluatorGroup int

	// RoundTrips holds the round trip to each region, 0 if unknown.
	RoundTrips [topology.MaxRegionCount]time.Duration
	// NearestRegions lists the other regions, nearest first.
	NearestRegions []int
	// Headroom is the time from stamping a batch until the end of a slot for which it
	// nearly always arrives in time. MaxMargin bounds what lateness may add to it.
	Headroom, MaxMargin time.Duration
	// CloseDelay is how long after its end this region closes a slot.
	CloseDelay time.Duration
}

// SlowGroup is an element of View.SlowGroups. DecisionLag is how long after its end the group last took to decide a slot.
type SlowGroup struct {
	Group       int
	DecisionLag time.Duration
}

// FindSlowGroup returns the DecisionLag of group, and whether it is one of SlowGroups.
func (v *View) FindSlowGroup(group int) (decisionLag time.Duration, isSlow bool) {
	for _, slow := range v.SlowGroups {
		if slow.Group == group {
			return slow.DecisionLag, true
		}
	}
	return 0, false
}

// UnknownCongestion replaces the list of a group while one may still be due after a start or reconnection of the node or a return
// of the group. It has a meaning only if Context.HasBlockedGroup, because no empty list is sent otherwise.
var UnknownCongestion = new(wire.Congestion)

// NewView returns the view of a node that has heard nothing.
func NewView(layout topology.Layout, self topology.NodeID) *View {
	view := View{EvaluatorGroup: layout.GetInitialGroupCount() - 1}.WithLayout(layout)
	view.Health[self] = wire.Healthy
	return view
}

// WithLayout returns a copy of v with layout, of whose further groups it has heard nothing.
func (v View) WithLayout(layout topology.Layout) *View {
	v.Layout, v.Health = layout, topology.ExtendSlice(slices.Clip(v.Health), layout.NodeCount(), wire.Silent)
	v.Groups = topology.ExtendSlice(slices.Clip(v.Groups), layout.GroupCount, wire.GroupStatus{})
	v.ExcessLags = topology.ExtendSlice(slices.Clip(v.ExcessLags), layout.GroupCount, Never)
	v.Congestion = topology.ExtendSlice(slices.Clip(v.Congestion), layout.GroupCount, nil)
	return &v
}

// ListActiveGroups yields each group of Layout.ListActiveGroups with its status.
func (v *View) ListActiveGroups() iter.Seq2[int, *wire.GroupStatus] {
	return func(yield func(int, *wire.GroupStatus) bool) {
		for group := range v.Layout.ListActiveGroups() {
			if !yield(group, &v.Groups[group]) {
				return
			}
		}
	}
}

// GetMaxRoundTrip returns the round trip to the farthest region.
func (v *View) GetMaxRoundTrip() time.Duration { return slices.Max(v.RoundTrips[:]) }

// GetPeerSlot returns the highest slot that a peer of the group has on record.
func (v *View) GetPeerSlot() (slot state.Slot) {
	for i := range v.Peers {
		slot = max(slot, v.Peers[i].Applied, v.Peers[i].Logged)
	}
	return slot
}

// GetDecisionDelay returns about how long after its end a slot is decided without faults.
func (v *View) GetDecisionDelay() time.Duration { return v.GetMaxRoundTrip() / 2 }

// EstimateBoundDelay returns the time in which the bound request of a read reaches a majority, with its batching and its local hops.
func (v *View) EstimateBoundDelay() time.Duration {
	const margin = 16 * time.Millisecond
	if index := (len(v.NearestRegions)+1)/2 - 1; index >= 0 {
		return v.RoundTrips[v.NearestRegions[index]]/2 + margin
	}
	return margin
}

// GetBlockedLag returns how far a group or a partition may trail cluster time before
// requests for it are refused outright.
func (v *View) GetBlockedLag() time.Duration { return 800*time.Millisecond + 4*v.GetMaxRoundTrip() }

// IsOutdated reports whether no group has a recent frontier at clusterTime, as after a pause or an isolation of this node.
func (v *View) IsOutdated(clusterTime time.Duration) bool {
	return !slices.ContainsFunc(v.Groups, func(status wire.GroupStatus) bool {
		return clusterTime-status.Frontier.GetEndTime() <= v.GetBlockedLag()/2
	})
}

// IsReliable reports whether a frontier that is overdue at clusterTime shows a fault of its group, and not one of this node.
// The frontiers become overdue, and catch up, at different times, so a comparison of two groups does not show that.
func (v *View) IsReliable(clusterTime time.Duration) bool {
	return !v.IsOutdated(clusterTime) && clusterTime-v.ClockOffset >= v.ReliableAt
}

// IsClockConfirmed reports whether cluster time is at most MaxClockLead ahead of a majority of the group.
func (c *Context) IsClockConfirmed() bool {
	return c.View.Synchronized && c.ClusterTime-MaxClockLead <= c.View.ConfirmedTime
}

// IsTimeDisputed reports whether nothing may be decided by cluster time. A suspension of the host stops the monotonic clock,
// and the calls that have waited for its end can precede the next View.
func (c *Context) IsTimeDisputed() bool {
	return c.View.IsTimeDisputed || (c.WallOffset-c.View.WallOffset).Abs() > clock.MaxWallDistance
}

// HasHealthyReplica reports whether group has a healthy replica in one of regions, which is a bit set.
func (c *Context) HasHealthyReplica(group int, regions uint8) bool {
	for region := range c.Layout.RegionCount {
		if regions>>region&1 != 0 && c.View.Health[c.Layout.GetNode(region, group)] == wire.Healthy {
			return true
		}
	}
	return false
}

// IsGroupBlocked reports whether no replica of group is known to make progress.
func (c *Context) IsGroupBlocked(group int) bool {
	return c.IsFrontierOverdue(c.View.Groups[group].Frontier)
}

// HasBlockedGroup reports whether IsGroupBlocked holds for any active group.
func (c *Context) HasBlockedGroup() bool {
	for group := range c.Layout.ListActiveGroups() {
		if c.IsGroupBlocked(group) {
			return true
		}
	}
	return false
}

// IsFrontierOverdue reports whether a group that has delivered no slot after frontier is blocked.
func (c *Context) IsFrontierOverdue(frontier state.Slot) bool {
	return c.ClusterTime-frontier.GetEndTime() > c.View.GetBlockedLag()
}

// AppendNearestReplicas appends the replicas of group in the other regions whose health
// is no worse than worst, nearest first.
func (c *Context) AppendNearestReplicas(replicas []topology.NodeID, group int, worst wire.Health) []topology.NodeID {
	for _, region := range c.View.NearestRegions {
		if replica := c.Layout.GetNode(region, group); c.View.Health[replica] <= worst {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// GetActiveVersion returns the version in which the node writes.
func (v *View) GetActiveVersion() int { return int(v.ClusterState.GetActiveVersion()) }
