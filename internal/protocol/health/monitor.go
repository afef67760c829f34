package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Tuning holds the constants of the Monitor. None affects safety.
type Tuning struct {
	// UpdateInterval is the period of views and of local heartbeats under load. It grows
	// by IntervalPerGroup in a large region.
	UpdateInterval, IntervalPerGroup time.Duration
	// SlowLag is how far a node may trail before it is slow, and SlowHold is how long it
	// then stays so, if it has relapsed.
	SlowLag, SlowHold time.Duration
	// The margin of a stamp is JitterFactor times a link's jitter plus MinMargin.
	JitterFactor float64
	MinMargin    time.Duration
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{
	UpdateInterval: 8 * time.Millisecond, IntervalPerGroup: time.Millisecond,
	SlowLag: 20 * time.Millisecond, SlowHold: 500 * time.Millisecond,
	JitterFactor: 1.25, MinMargin: 2 * time.Millisecond,
}

const (
	// idleInterval is the period of heartbeats when no batch has passed for activeHold.
	idleInterval = 100 * time.Millisecond
	activeHold   = time.Second
	// groupIntervalFactor is how much rarer heartbeats are within the group under load.
	groupIntervalFactor = 3
	// silenceTimeout is how long a peer may send nothing before it is silent.
	silenceTimeout = 3 * idleInterval
)

// SendFunc queues a message for the link to a node.
type SendFunc func(to topology.NodeID, route protocol.Route, message wire.Message)

// Monitor is the part of protocol.RoleNetwork that maintains Context.View.
type Monitor struct {
	context *protocol.Context
	tuning  Tuning
	clock   *clock.Clock
	// localInterval is the pacing of frames within the region.
	localInterval time.Duration

	// row holds the nodes of the region by group, and column the replicas of the group by
	// region. The elements for this node are unused, but for their congestion, slowUntil and isNonVoter.
	row, column  []neighbor
	delays       [topology.MaxRegionCount]delayWindow   // Of the frames from column.
	paths        []groupPaths                           // By group.
	headrooms    [topology.MaxRegionCount]time.Duration // See GetHeadroom.
	longestDelay time.Duration
	watermark    inputWatermark

	progress                   wire.Progress
	undecidedSlot              protocol.UndecidedSlot
	awaitedSince               time.Duration
	stalls                     stallMeter
	isStopping                 bool
	stalledUntil, starvedUntil time.Duration
	isStarvationNew            bool // No heartbeat has announced it.
	progressChanged            bool
	majorityDurable            protocol.MajorityDurable
	stateSlot                  state.Slot
	deletionRate               wire.DeletionRate
	isLowOnSpace               bool
	spaceReports               [topology.MaxRegionCount]wire.SpaceReport
	isCountedDown              [topology.MaxRegionCount]bool
	isolatedAt                 time.Duration // When a majority of the group last seemed to be down.
	joinStartedAt              time.Duration // When the node last lacked its links or cluster time.
	startedAt                  time.Duration
	activeUntil                time.Duration
	demand                     demand
	evaluator                  wire.EvaluatorChoice
	proposedAt                 time.Duration
	evaluatorHealthyAt         time.Duration
	pathsRequestedAt           time.Duration
	contention                 contention
	decisions                  []decisionHistory // By group.

	updatedAt, groupSentAt, delaysUpdatedAt, probedAt, resumedAt time.Duration
	congestionChanged, isLocalListDue                            bool
}

// neighbor is what a node has last heard from a node of its region or group.
type neighbor struct {
	heardAt   time.Duration // The last frame of any kind; valid if heartbeat is set.
	heartbeat *wire.Heartbeat
	// sendTime is the peer's cluster time in its last synchronized frame, which arrived at sendTimeAt, or 0.
	sendTime, sendTimeAt time.Duration
	slowUntil            time.Duration
	// hasRelapsed is set if the node last became slow within Tuning.SlowHold of the previous slowUntil.
	hasRelapsed bool
	// groupQueueDelay follows the QueueDelay of the node's group, in row only.
	groupQueueDelay decayingMaximum
	aheadUntil      time.Duration // See trackCatchUp.
	// isNonVoter is set, in column only, while the node is one of protocol.NonVoters, which it became at nonVoterAt.
	isNonVoter bool
	nonVoterAt time.Duration

	congestion      *wire.Congestion
	congestionUntil time.Duration
	// listDeadline is the time until which a missing congestion is protocol.UnknownCongestion, in row only.
	listDeadline time.Duration
	// relayUntil is the congestionUntil of the last list with a blocked partition. relayedRegions is the bit set
	// of the regions to which congestion has been relayed.
	relayUntil     time.Duration
	relayedRegions uint8
	// hasNewRelayedList is set while a congestion from another region has not been passed on.
	hasNewRelayedList bool
}

// NewMonitor returns a Monitor that has heard nothing. Frames within the region are paced
// at localInterval.
func NewMonitor(context *protocol.Context, tuning Tuning, clock *clock.Clock, localInterval time.Duration, progress wire.Progress) *Monitor {
	past := context.Now - time.Second
	m := &Monitor{
		context: context, tuning: tuning, clock: clock, localInterval: localInterval, progress: progress,
		column:    slices.Repeat([]neighbor{{slowUntil: past}}, context.Layout.RegionCount),
		evaluator: wire.EvaluatorChoice{Group: context.View.EvaluatorGroup}, proposedAt: context.Now, startedAt: context.Now,
		demand:      demand{updatedAt: context.Now},
		activeUntil: past, updatedAt: past, groupSentAt: past, delaysUpdatedAt: past,
	}
	m.extendToLayout()
	return m
}

// AdvanceClock moves to a new reading of the local clocks.
func (m *Monitor) AdvanceClock(monotonic, wall time.Duration) {
	// The frames of a pause may still be in the sockets, so a view now would find every peer silent.
	if monotonic-m.context.Now > 2*idleInterval && m.updatedAt != m.resumedAt {
		m.updatedAt, m.groupSentAt, m.resumedAt = monotonic, monotonic, monotonic
	}
	m.context.Now = max(m.context.Now, monotonic)
	m.clock.SetActiveGroupCount(m.context.Layout.CountActiveGroups())
	m.clock.Advance(m.context.Now, wall)
	m.context.ClusterTime = m.clock.GetClusterTime()
}

// MarkActive reports that the node carries requests.
func (m *Monitor) MarkActive() { m.activeUntil = m.context.Now + activeHold }

// SetProgress reports the position of this node's execution.
func (m *Monitor) SetProgress(progress wire.Progress, awaitedSince time.Duration) {
	m.progressChanged = m.progressChanged || progress.Awaited != m.progress.Awaited
	m.progress, m.awaitedSince = progress, awaitedSince
	m.clock.RaiseFloor(progress.Delivered.GetEndTime())
}

// SetMajorityDurable reports the slot that a majority of the group has durably resolved.
func (m *Monitor) SetMajorityDurable(slot protocol.MajorityDurable) { m.majorityDurable = slot }

// SetUndecidedSlot reports the position of this node's ordering.
func (m *Monitor) SetUndecidedSlot(slot protocol.UndecidedSlot) { m.undecidedSlot = slot }

// findNeighbor returns nil for a node outside this one's region and group.
func (m *Monitor) findNeighbor(node topology.NodeID) *neighbor {
	c := m.context
	switch region, group := c.Layout.GetRegion(node), c.Layout.GetGroup(node); {
	case group == c.Group:
		return &m.column[region]
	case region == c.Region:
		return &m.row[group]
	}
	return nil
}

// ObserveFrame records a frame that from sent at cluster time sendTime.
func (m *Monitor) ObserveFrame(from topology.NodeID, sendTime time.Duration, frame *protocol.Frame) {
	c, peer := m.context, m.findNeighbor(from)
	if peer == nil {
		return
	}
	if peer.heardAt = c.Now; sendTime == 0 {
		return
	}
	if peer.sendTime, peer.sendTimeAt = sendTime, c.Now; !m.isActive(peer) {
		return
	}
	// The receiver's own stalls make no batch late, because it reads before it votes.
	if c.Layout.GetGroup(from) == c.Group && c.View.Synchronized && c.View.Stage == wire.Active && !frame.Delayed {
		m.delays[c.Layout.GetRegion(from)].addDelay(c.ClusterTime-(c.Now-frame.ReceivedAt)-sendTime, frame.ReceivedAt)
	}
}

// HandleHeartbeat records a neighbor's heartbeat.
func (m *Monitor) HandleHeartbeat(from topology.NodeID, heartbeat *wire.Heartbeat, receivedAt time.Duration) {
	c, peer := m.context, m.findNeighbor(from)
	healthCount, groupCount := c.Layout.RegionCount, 1
	if c.Layout.GetGroup(from) == c.Group {
		healthCount, groupCount, heartbeat = c.Layout.GroupCount, c.Layout.GroupCount, resizeHeartbeat(heartbeat, c.Layout.GroupCount)
	}
	if peer == nil || len(heartbeat.Health) != healthCount || len(heartbeat.Groups) != groupCount {
		c.Counters[protocol.MalformedFrames]++
		return
	}
	if last := peer.heartbeat; last != nil && last.Clock.Boot == heartbeat.Clock.Boot && last.Clock.Monotonic >= heartbeat.Clock.Monotonic {
		return // Reordered or duplicated.
	}
	if heartbeat.IsStarved && peer.heartbeat != nil && !peer.heartbeat.IsStarved && c.Now >= peer.slowUntil && c.Layout.GetRegion(from) == c.Region {
		m.updatedAt = min(m.updatedAt, c.Now-m.getActiveInterval()) // Each millisecond until the next view would add to the latency.
	}
	peer.heartbeat = heartbeat
	// An unsynchronized clock needs those of inactive peers too: without a majority of wall clocks it would start at the last decided slot.
	if heartbeat.Stage != wire.Active && c.View.Stage == wire.Active && c.View.Synchronized {
		m.clock.AddLinkSample(from, heartbeat.Clock, receivedAt)
	} else {
		m.clock.AddSample(from, heartbeat.Clock, receivedAt)
	}
	m.clock.RaiseFloor(heartbeat.Progress.Delivered.GetEndTime())
	if choice := heartbeat.Evaluator; c.Layout.GetRegion(from) == c.Region && choice.Group < c.Layout.GroupCount &&
		(choice.Epoch > m.evaluator.Epoch || choice.Epoch == m.evaluator.Epoch && choice.Group > m.evaluator.Group) {
		m.evaluator = choice
	}
}

// resizeHeartbeat returns a group peer's heartbeat for groupCount groups. The peer reaches no node of a group that it does not know.
func resizeHeartbeat(heartbeat *wire.Heartbeat, groupCount int) *wire.Heartbeat {
	if len(heartbeat.Groups) == groupCount || len(heartbeat.Groups) != len(heartbeat.Health) || len(heartbeat.Groups) == 0 {
		return heartbeat
	}
	resized := *heartbeat
	resized.Health, resized.Groups = slices.Repeat([]wire.Health{wire.Silent}, groupCount), make([]wire.GroupStatus, groupCount)
	copy(resized.Health, heartbeat.Health)
	copy(resized.Groups, heartbeat.Groups)
	return &resized
}

// isHeard reports whether the frames of peer arrive.
func (m *Monitor) isHeard(peer *neighbor) bool {
	return peer.heartbeat != nil && m.context.Now-peer.heardAt < silenceTimeout
}

// isResponsive reports whether frames pass in both directions.
func (m *Monitor) isResponsive(peer *neighbor) bool {
	return m.isHeard(peer) && peer.heartbeat.HearsReceiver
}

func (m *Monitor) getActiveInterval() time.Duration {
	return min(max(m.tuning.UpdateInterval, time.Duration(m.context.Layout.CountActiveGroups())*m.tuning.IntervalPerGroup), idleInterval)
}

// Poll publishes a View and sends heartbeats when they are due.
func (m *Monitor) Poll(send SendFunc) {
	c := m.context
	localInterval, groupInterval := idleInterval, idleInterval
	if c.Now < m.activeUntil {
		localInterval, groupInterval = m.getActiveInterval(), min(groupIntervalFactor*m.getActiveInterval(), idleInterval)
	} else if m.progressChanged { // The region must learn of it before it takes this node for slow.
		localInterval = m.getActiveInterval()
	}
	if c.Now-m.updatedAt >= localInterval || m.isStarvationNew {
		m.updatedAt, m.progressChanged = c.Now, false
		m.publishView()
		m.sendHeartbeats(m.row, c.GetLocalReplica, idleInterval, send)
		m.sendProbes(send)
	}
	if c.Now-m.groupSentAt >= groupInterval || m.isStarvationNew {
		m.groupSentAt = c.Now
		m.sendHeartbeats(m.column, c.GetGroupPeer, groupInterval, send)
	}
	m.isStarvationNew = false
	m.sendCongestion(send)
	m.postWatermark()
	c.WakeAt(min(m.updatedAt+localInterval, m.groupSentAt+groupInterval))
}

func (m *Monitor) publishView() {
	c := m.context
	previous, view, wasConfirmed := c.View, *c.View, c.IsClockConfirmed()
	view.ClockOffset, view.Synchronized = c.ClusterTime-c.Now, m.clock.IsSynchronized()
	view.IsTimeDisputed, view.WallOffset = !m.clock.IsConfirmedByWalls(), c.WallOffset
	if previous.IsOutdated(c.ClusterTime) {
		view.ReliableAt = c.Now + view.GetBlockedLag()
	}
	m.updateStage(&view)
	m.updateGroups(&view)
	m.updateSlowGroups(&view)
	m.updateHealth(&view)
	m.updateStateSlot(&view)
	m.updateCongestion(&view)
	view.CoordinatorCount, view.IsStarved = m.countCoordinators(), c.Now < m.starvedUntil
	if c.Now-m.delaysUpdatedAt >= idleInterval/2 {
		m.delaysUpdatedAt = c.Now
		m.updateDelays(&view)
	}
	c.View = &view
	// An idle role must notice these. Otherwise its next step is soon enough.
	const maxUnnoticedStep = 5 * time.Millisecond
	route := protocol.RouteLazy
	if view.Synchronized != previous.Synchronized || c.IsClockConfirmed() != wasConfirmed || view.EvaluatorGroup != previous.EvaluatorGroup ||
		(view.ClockOffset-previous.ClockOffset).Abs() > maxUnnoticedStep || !slices.Equal(view.Health, previous.Health) {
		route = protocol.RouteUrgent
	}
	m.emitView(route)
}

func (m *Monitor) emitView(route protocol.Route) {
	c := m.context
	for role := protocol.RoleNetwork + 1; role <= protocol.RoleDriver; role++ {
		c.Emit(protocol.Envelope{To: role, Route: route, Peer: c.Self, Body: c.View})
	}
}

// getLag returns the wire.Heartbeat.Lag of a node of this region.
func (m *Monitor) getLag(progress *wire.Progress) time.Duration {
	return max(m.context.ClusterTime-m.context.View.GetDecisionDelay()-progress.Awaited.GetEndTime(), 0)
}

// getQueueDelay returns the wire.Heartbeat.QueueDelay of this node.
func (m *Monitor) getQueueDelay() time.Duration {
	return m.context.Now - cmp.Or(m.awaitedSince, m.context.Now)
}

// sendHeartbeats sends to peers, which is m.row or m.column.
func (m *Monitor) sendHeartbeats(peers []neighbor, getNode func(int) topology.NodeID, interval time.Duration, send SendFunc) {
	c, view := m.context, m.context.View
	heartbeat := wire.Heartbeat{
		Interval: interval, RoundTrips: view.RoundTrips, CloseDelay: view.CloseDelay,
		Stage: view.Stage, IsStopping: m.isStopping, Evaluator: m.evaluator, Groups: view.Groups, SpaceReports: m.spaceReports,
		ClusterEpoch: view.ClusterState.GetEpoch(), StateSlot: view.StateSlot, DeletionRate: m.deletionRate,
	}
	isColumn := &peers[0] == &m.column[0]
	if isColumn {
		for group := range m.row {
			heartbeat.Health = append(heartbeat.Health, view.Health[c.GetLocalReplica(group)])
		}
	} else {
		heartbeat.Groups = view.Groups[c.Group : c.Group+1]
		for region := range m.column {
			heartbeat.Health = append(heartbeat.Health, m.judgeGroupPeer(region))
		}
	}
	for group := range m.row {
		if (isColumn || group == c.Group) && m.lacksLocalList(view, group) {
			heartbeat.GroupsWithoutList = append(heartbeat.GroupsWithoutList, group)
		}
	}
	route := protocol.RouteLazy
	if c.Now >= m.activeUntil || m.isStarvationNew { // A lazy one would wait for the next stall to end.
		route = protocol.RouteUrgent
	}
	for index := range peers {
		node := getNode(index)
		// A node of a removed group gets answers, from which it learns of its removal.
		if node == c.Self || !isColumn && c.Layout.IsGroupRemoved(index) && !m.isHeard(&peers[index]) {
			continue
		}
		m.RefreshHeartbeat(node, &heartbeat)
		heartbeat.HearsReceiver, heartbeat.NeedsReceiver = m.isHeard(&peers[index]), isColumn && m.isPeerNeeded(index)
		if heartbeat.ConfirmedTime = 0; isColumn || lacksMajority(&peers[index]) {
			heartbeat.ConfirmedTime = view.ConfirmedTime
		}
		if heartbeat.HasDelay = isColumn && m.delays[index].count >= minBucketCount; heartbeat.HasDelay {
			heartbeat.Delay, heartbeat.Jitter = m.delays[index].delay-view.CloseDelay, m.delays[index].jitter
		}
		send(node, route, &heartbeat)
	}
}

// RefreshHeartbeat updates the fields of a heartbeat for node that age while it waits for a frame.
func (m *Monitor) RefreshHeartbeat(node topology.NodeID, heartbeat *wire.Heartbeat) {
	heartbeat.Clock, heartbeat.Progress, heartbeat.Lag = m.clock.NewSample(node), m.progress, m.getLag(&m.progress)
	heartbeat.QueueDelay, heartbeat.StallDebt, heartbeat.IsStarved = m.getQueueDelay(), m.stalls.getDebt(m.context.Now), m.isStarved()
}

// PeerStatus describes the link to one neighbor.
type PeerStatus struct {
	Node       topology.NodeID
	Responsive bool
	Slow       bool
	RoundTrip  time.Duration
}

// ListPeers describes the links to all neighbors.
func (m *Monitor) ListPeers() (peers []PeerStatus) {
	for node := range topology.NodeID(m.context.Layout.NodeCount()) {
		if peer := m.findNeighbor(node); peer != nil && node != m.context.Self && !m.isForeignRemoved(m.context.Layout.GetGroup(node)) {
			roundTrip, _ := m.clock.GetRoundTrip(node)
			peers = append(peers, PeerStatus{node, m.isResponsive(peer), m.context.View.Health[node] == wire.Slow, roundTrip})
		}
	}
	return peers
}

// GetWallOffset returns cluster time minus the wall clock.
func (m *Monitor) GetWallOffset() time.Duration { return m.clock.GetWallOffset() }
