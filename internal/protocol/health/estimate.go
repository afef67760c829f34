package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// evaluatorProposalInterval keeps nodes whose opinions differ from changing the
// evaluator faster than it can be used.
const evaluatorProposalInterval = 200 * time.Millisecond

// evaluatorHold is about the round trip for which a new evaluator lacks the tasks of substitutes.
const evaluatorHold = 100 * time.Millisecond

// maxRegionLag bounds the lag that a node's region can excuse. A region that is far behind while its
// groups are not, as after an outage, consists of slow nodes.
const maxRegionLag = 100 * time.Millisecond

// maxPastQueueDelay bounds what a group's past backlog can excuse, because slow nodes may have caused it.
const maxPastQueueDelay = 120 * time.Millisecond

// firstHoldDivisor shortens Tuning.SlowHold for a node that has not relapsed.
const firstHoldDivisor = 8

// getLowerMedian sorts values, which must not be empty.
func getLowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (m *Monitor) updateHealth(view *protocol.View) {
	c := m.context
	view.Health = slices.Repeat([]wire.Health{wire.Silent}, len(view.Health))
	m.judgeRegion(view)
	connectedCount := 1
	for region := range m.column {
		if region == c.Region {
			continue
		}
		if m.judgeRemoteRegion(view, region) {
			connectedCount++
		}
		peer := &m.column[region]
		if view.Peers[region] = (wire.Progress{}); m.isHeard(peer) {
			view.Peers[region] = peer.heartbeat.Progress
		}
	}
	view.Connected = connectedCount > len(m.column)/2
	m.updateContention(view)
	m.updatePaths(view)
	m.confirmTime(view)
	m.chooseEvaluator(view)
}

// confirmTime sets View.ConfirmedTime from a majority that this node hears, or else from a peer's. The
// last time of a silent or unsynchronized peer does not count, because it is old or may date from a step of that peer's
// clock. Relay paths carry no heartbeats, so a majority that only those connect takes the time of the other groups.
func (m *Monitor) confirmTime(view *protocol.View) {
	var buffer [topology.MaxRegionCount]time.Duration
	times := append(buffer[:0], m.context.ClusterTime)
	for region := range m.column {
		if peer := &m.column[region]; m.isHeard(peer) && peer.sendTime != 0 && m.context.Now-peer.sendTimeAt < silenceTimeout {
			times, view.ConfirmedTime = append(times, peer.sendTime), max(view.ConfirmedTime, peer.heartbeat.ConfirmedTime)
		}
	}
	if slices.Sort(times); len(times) > len(m.column)/2 {
		view.ConfirmedTime = times[len(times)-len(m.column)/2-1]
	} else if !m.isMajority(m.GetRegionsWithoutPath(m.context.Group)) {
		for group := range m.row {
			if peer := &m.row[group]; m.isHeard(peer) {
				view.ConfirmedTime = max(view.ConfirmedTime, peer.heartbeat.ConfirmedTime)
			}
		}
	}
}

// lacksMajority reports whether local, a node of this region, has announced that it reaches no majority of its group.
func lacksMajority(local *neighbor) bool {
	if local.heartbeat == nil {
		return false
	}
	silentCount := 0
	for _, health := range local.heartbeat.Health {
		if health == wire.Silent {
			silentCount++
		}
	}
	return silentCount > len(local.heartbeat.Health)/2
}

// judgeRegion sets the health of the nodes of this region, this one included.
func (m *Monitor) judgeRegion(view *protocol.View) {
	c := m.context
	getLag := func(group int) (time.Duration, bool) {
		if peer := &m.row[group]; group != c.Group && m.isResponsive(peer) {
			return m.getLag(&peer.heartbeat.Progress), m.isActive(peer)
		}
		return m.getLag(&m.progress), group == c.Group && view.Stage == wire.Active
	}
	lags := make([]time.Duration, 0, 32)
	for group := range m.row {
		if lag, ok := getLag(group); ok || group == c.Group {
			lags = append(lags, lag)
		}
	}
	regionLag := min(getLowerMedian(lags), maxRegionLag)
	regionQueueDelay := min(m.getMedianQueueDelay(m.row), maxRegionLag)
	view.ExcessLags = slices.Repeat([]time.Duration{protocol.Never}, len(m.row))
	for group := range m.row {
		if lag, ok := getLag(group); ok {
			heartbeat, status := m.row[group].heartbeat, &view.Groups[group]
			if group == c.Group {
				heartbeat = &wire.Heartbeat{QueueDelay: m.getQueueDelay(), IsStarved: m.isStarved(), IsStopping: m.isStopping}
			}
			// The backlog of an overloaded group comes and goes with admission, and its replicas are not in phase.
			groupDelay := m.row[group].groupQueueDelay.addSample(c.Now, min(status.QueueDelay, maxPastQueueDelay))
			isSlow := heartbeat.IsStopping || heartbeat.IsStarved && groupDelay < m.tuning.SlowLag ||
				m.isOutlier(lag, max(regionLag, status.Lag, groupDelay)) || m.isOutlier(heartbeat.QueueDelay, max(regionQueueDelay, status.QueueDelay, groupDelay))
			view.Health[c.GetLocalReplica(group)] = m.holdOpinion(&m.row[group], isSlow)
			if !heartbeat.IsStopping {
				view.ExcessLags[group] = max(lag-status.Lag, heartbeat.QueueDelay-status.QueueDelay, 0)
			}
		} else if group == c.Group || m.isResponsive(&m.row[group]) {
			view.Health[c.GetLocalReplica(group)] = wire.Inactive
		}
	}
}

// decayingMaximum is the maximum of samples that halve every second.
type decayingMaximum struct{ value, updatedAt time.Duration }

func (d *decayingMaximum) addSample(now, sample time.Duration) time.Duration {
	*d = decayingMaximum{max(sample, protocol.DecayDuration(d.value, now-d.updatedAt, time.Second)), now}
	return d.value
}

// isOutlier allows for delays that scatter in proportion to an overload, to which substitution would add.
func (m *Monitor) isOutlier(delay, usualDelay time.Duration) bool {
	return delay > 3*usualDelay+m.getActiveInterval()+m.tuning.SlowLag
}

// holdOpinion adds hysteresis to isSlow. All the work that replaces a node lasts as long as that, and after
// one pause it would be most of the total. Only a node that has relapsed gets the full SlowHold.
func (m *Monitor) holdOpinion(peer *neighbor, isSlow bool) wire.Health {
	now := m.context.Now
	if isSlow {
		if now >= peer.slowUntil {
			m.context.Counters[protocol.NodesFoundSlow]++
			peer.hasRelapsed = now-peer.slowUntil < m.tuning.SlowHold
		}
		hold := m.tuning.SlowHold
		if !peer.hasRelapsed {
			hold /= firstHoldDivisor
		}
		peer.slowUntil = max(peer.slowUntil, now+hold)
	}
	if now < peer.slowUntil {
		return wire.Slow
	}
	return wire.Healthy
}

// judgeGroupPeer returns what the link to the group's replica in region says of it. Its
// own region judges its progress; from here only an overdue heartbeat shows.
func (m *Monitor) judgeGroupPeer(region int) wire.Health {
	c, peer := m.context, &m.column[region]
	switch {
	case region == c.Region:
		return c.View.Health[c.Self]
	case !m.isResponsive(peer):
		return wire.Silent
	case !m.isActive(peer):
		return wire.Inactive
	case c.Now-peer.heardAt > peer.heartbeat.Interval+m.tuning.SlowLag+m.delays[region].jitter && !m.MayStall(): // Its frames may be unread.
		return wire.Slow
	}
	return min(peer.heartbeat.Health[c.Group], wire.Slow)
}

// judgeRemoteRegion sets the health of the nodes of region, and reports whether any is
// reachable. Each has up to two observers: the replica of its group in this region, who
// knows whether it is reachable, and that of this group in its region, who knows its lag.
// An observer that is slow itself hears everyone late, so a healthy one overrules it.
func (m *Monitor) judgeRemoteRegion(view *protocol.View, region int) (isReachable bool) {
	c, groupPeer := m.context, &m.column[region]
	peerHealth := m.judgeGroupPeer(region)
	for group := range m.row {
		health := wire.Silent
		switch local, localHealth := &m.row[group], view.Health[c.GetLocalReplica(group)]; {
		case group == c.Group:
			health = peerHealth
		case m.isResponsive(groupPeer) && (!m.isResponsive(local) || localHealth > peerHealth):
			health = min(groupPeer.heartbeat.Health[group], wire.Silent)
		case m.isResponsive(local):
			if health = min(local.heartbeat.Health[region], wire.Silent); m.isResponsive(groupPeer) && peerHealth == localHealth {
				health = max(health, min(groupPeer.heartbeat.Health[group], wire.Slow))
			}
		}
		view.Health[c.Layout.GetNode(region, group)], isReachable = health, isReachable || health != wire.Silent
	}
	return isReachable
}

// chooseEvaluator proposes the next healthy node if the evaluator is not healthy. A choice
// lasts until then, so that the region agrees on it however opinions of others differ. While another node of the region
// is not healthy either, a change would interrupt the input from its substitutes, so it waits for evaluatorHold.
func (m *Monitor) chooseEvaluator(view *protocol.View) {
	c := m.context
	isHealthy := func(group int) bool {
		return view.Health[c.GetLocalReplica(group)] == wire.Healthy && c.Layout.IsGroupActive(group)
	}
	if isHealthy(m.evaluator.Group) {
		m.evaluatorHealthyAt = c.Now
	}
	isHeld := false
	for group := range c.Layout.ListActiveGroups() {
		isHeld = isHeld || group != m.evaluator.Group && !isHealthy(group) && c.Now-m.evaluatorHealthyAt < evaluatorHold
	}
	if isHealthy(c.Group) && !isHealthy(m.evaluator.Group) && !isHeld && c.Now-m.proposedAt >= evaluatorProposalInterval {
		for !isHealthy(m.evaluator.Group) {
			m.evaluator.Group = (m.evaluator.Group + len(m.row) - 1) % len(m.row)
		}
		m.evaluator.Epoch++
		m.proposedAt = c.Now
		c.Counters[protocol.EvaluatorChanges]++
	}
	view.EvaluatorGroup = m.evaluator.Group
}

// isRepresentative reports whether the median of replicaCount replicas describes the group. One that has
// just started may have heard only those that restarted with it.
func (m *Monitor) isRepresentative(replicaCount int) bool {
	return replicaCount == len(m.column) || replicaCount > len(m.column)/2 && m.context.Now-m.startedAt >= time.Second
}

func mergeStatus(status *wire.GroupStatus, other wire.GroupStatus) {
	if other.Frontier > status.Frontier {
		status.DeletionRate = other.DeletionRate
	}
	status.MajorityDurable, status.Frontier = max(status.MajorityDurable, other.MajorityDurable), max(status.Frontier, other.Frontier)
	status.LowSpaceSlot, status.Undecided = max(status.LowSpaceSlot, other.LowSpaceSlot), max(status.Undecided, other.Undecided)
}

// getMedian returns the median of own and a field in the heartbeats of peers.
func (m *Monitor) getMedian(peers []neighbor, own time.Duration, getField func(*wire.Heartbeat) time.Duration) time.Duration {
	values := append(make([]time.Duration, 0, 32), own)
	for i := range peers {
		if m.isActive(&peers[i]) {
			values = append(values, getField(peers[i].heartbeat))
		}
	}
	return getLowerMedian(values)
}

func (m *Monitor) getMedianQueueDelay(peers []neighbor) time.Duration {
	return m.getMedian(peers, m.getQueueDelay(), func(heartbeat *wire.Heartbeat) time.Duration { return heartbeat.QueueDelay })
}

// updateGroups derives the status of the own group from its replicas, and takes that of
// the others from the nodes of the region and from what the group peers relay.
func (m *Monitor) updateGroups(view *protocol.View) {
	c := m.context
	view.Groups = slices.Clone(view.Groups)
	var lagBuffer [topology.MaxRegionCount]time.Duration
	lags := append(lagBuffer[:0], m.getLag(&m.progress))
	for region := range m.column {
		if peer := &m.column[region]; m.isHeard(peer) {
			if m.isActive(peer) {
				lags = append(lags, peer.heartbeat.Lag)
			}
			for group, status := range peer.heartbeat.Groups {
				mergeStatus(&view.Groups[group], status)
			}
		}
	}
	mergeStatus(&view.Groups[c.Group], wire.GroupStatus{MajorityDurable: state.Slot(m.majorityDurable), Frontier: m.progress.Delivered, Undecided: state.Slot(m.undecidedSlot)})
	m.updateLowSpaceSlot(&view.Groups[c.Group])
	view.Groups[c.Group].DeletionRate = m.getMajorityDeletionRate()
	for group := range m.row {
		switch peer := &m.row[group]; {
		case group == c.Group && m.isRepresentative(len(lags)):
			view.Groups[group].Lag = getLowerMedian(lags)
		case group == c.Group && len(lags) > len(m.column)/2:
			view.Groups[group].Lag = slices.Min(lags)
		case m.isActive(peer):
			mergeStatus(&view.Groups[group], peer.heartbeat.Groups[0])
			view.Groups[group].Lag, view.Groups[group].QueueDelay = peer.heartbeat.Groups[0].Lag, peer.heartbeat.Groups[0].QueueDelay
			view.Groups[group].Load, view.Groups[group].DeletionRate = peer.heartbeat.Groups[0].Load, peer.heartbeat.Groups[0].DeletionRate
		default:
			view.Groups[group].Lag, view.Groups[group].QueueDelay, view.Groups[group].Load = 0, 0, 0
		}
	}
	view.Groups[c.Group].Load = m.demand.updateLoad(c.Now)
	view.Groups[c.Group].QueueDelay = min(m.getMedianQueueDelay(m.column), view.Groups[c.Group].Lag)
}
