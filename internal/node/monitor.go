package node

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/clock"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/wire"
)

const (
	// The margin of a stamp over the one-way delay is jitterFactor times the
	// link's jitter plus minMargin, but at most a quarter of the longest delay or
	// maxLocalMargin, whichever is more.
	jitterFactor   = 2
	minMargin      = 2 * time.Millisecond
	maxLocalMargin = 10 * time.Millisecond
	// A region that is outlierFactor times as far as a fast quorum, plus
	// outlierMargin, does not delay the stamps; it is outvoted instead.
	outlierFactor = 2
	outlierMargin = 100 * time.Millisecond

	// blockedLag plus four round trips is how far a group's decisions may trail
	// cluster time before requests for it are refused.
	blockedLag = 800 * time.Millisecond
)

// monitor exchanges heartbeats and maintains protocol.Peers from them.
type monitor struct {
	// targets lists the group peers, the nodes of the region and the references.
	targets    []topology.NodeID
	isTarget   []bool // By NodeID.
	groupTimer protocol.Timer
	otherTimer protocol.Timer
	startedAt  time.Duration
	// relayed holds the last Heartbeat.Groups of the group peer in each region.
	relayed [topology.MaxRegionCount][]wire.GroupStatus
}

func (n *Node) initMonitor() {
	layout := n.context.Layout
	n.monitor.startedAt = n.context.Now
	n.monitor.isTarget = make([]bool, layout.NodeCount())
	for node := range topology.NodeID(layout.NodeCount()) {
		group := layout.GetGroup(node)
		if node != n.context.Self && (group == n.context.Group || group == clock.ReferenceGroup || layout.GetRegion(node) == n.context.Region) {
			n.monitor.targets, n.monitor.isTarget[node] = append(n.monitor.targets, node), true
		}
	}
}

func (n *Node) pollMonitor() {
	context := n.context
	groupDue := n.monitor.groupTimer.Fire(context, protocol.GroupHeartbeatInterval)
	otherDue := n.monitor.otherTimer.Fire(context, context.Peers.GetHeartbeatInterval(context.Layout.GetStandby(context.Self)))
	if groupDue {
		n.clock.RaiseFloor(n.replica.GetDecidedSlot().GetEndTime())
		context.Peers.Nodes[context.Self].Progress = n.executor.GetProgress()
		n.updateDelays()
		n.updateGroups()
	}
	for i := 0; (groupDue || otherDue) && i < len(n.monitor.targets); i++ {
		peer := n.monitor.targets[i]
		if inGroup := context.Layout.GetGroup(peer) == context.Group; inGroup && groupDue || !inGroup && otherDue {
			n.sendHeartbeat(peer)
		}
	}
}

func (n *Node) sendHeartbeat(peer topology.NodeID) {
	context := n.context
	heartbeat := &wire.Heartbeat{Clock: n.clock.NewSample(peer), Progress: n.executor.GetProgress(), Groups: context.Peers.Groups}
	if context.Layout.GetGroup(peer) != context.Group {
		heartbeat.Groups = heartbeat.Groups[context.Group : context.Group+1]
	}
	context.Outbox.Send(peer, heartbeat)
}

func (n *Node) handleHeartbeat(from topology.NodeID, heartbeat *wire.Heartbeat, receivedAt time.Duration) {
	context := n.context
	n.clock.AddSample(from, heartbeat.Clock, receivedAt)
	n.clock.RaiseFloor(heartbeat.Progress.Delivered.GetEndTime())
	peer := &context.Peers.Nodes[from]
	peer.Progress, peer.Lag = heartbeat.Progress, n.executor.GetProgress().Delivered.GetEndTime()-heartbeat.Progress.Delivered.GetEndTime()
	group, region := context.Layout.GetGroup(from), context.Layout.GetRegion(from)
	switch {
	case group == context.Group && len(heartbeat.Groups) == context.Layout.GroupCount:
		n.monitor.relayed[region] = heartbeat.Groups
	case region == context.Region:
		status := &context.Peers.Groups[group]
		status.MajorityDurable, status.Blocked = max(status.MajorityDurable, heartbeat.Groups[0].MajorityDurable), heartbeat.Groups[0].Blocked
	case !n.monitor.isTarget[from]: // This node is a reference clock of the sender.
		n.sendHeartbeat(from)
	}
}

// updateDelays derives the round trips and the headroom. The link to the group
// peer stands for its region, so the cost does not grow with the cluster.
func (n *Node) updateDelays() {
	context := n.context
	type estimate struct{ delay, jitter time.Duration }
	var estimates []estimate
	for region := range context.Layout.RegionCount {
		peer := context.GetGroupPeer(region)
		if region == context.Region {
			peer = context.Layout.GetStandby(context.Self)
		} else if _, known := n.clock.GetRoundTrip(peer); !known {
			peer = context.Layout.GetNode(region, clock.ReferenceGroup)
		}
		if roundTrip, known := n.clock.GetRoundTrip(peer); known {
			context.Peers.RoundTrips[region] = roundTrip
		}
		if delay, jitter, known := n.clock.GetDelay(peer); known {
			estimates = append(estimates, estimate{delay, jitter})
		} else {
			estimates = append(estimates, estimate{delay: context.Peers.RoundTrips[region] / 2})
		}
	}
	slices.SortFunc(estimates, func(a, b estimate) int { return int(a.delay - b.delay) })
	if last := len(estimates) - 1; last > 0 && estimates[last].delay > outlierFactor*max(estimates[last-1].delay, 0)+outlierMargin {
		estimates = estimates[:last]
	}
	maxMargin := max(estimates[len(estimates)-1].delay/4, maxLocalMargin)
	context.Peers.Headroom = minMargin
	for _, e := range estimates {
		context.Peers.Headroom = max(context.Peers.Headroom, e.delay+min(jitterFactor*e.jitter+minMargin, maxMargin))
	}
}

func (n *Node) getBlockedLag() time.Duration { return blockedLag + 4*n.context.Peers.GetMaxRoundTrip() }

// updateGroups derives the status of the own group from its replicas, and that
// of a group whose local replica is silent from what other regions relay.
func (n *Node) updateGroups() {
	context, peers := n.context, &n.context.Peers
	majority, own := context.Layout.RegionCount/2+1, n.executor.GetProgress()
	durable := []state.Slot{own.Durable}
	delivered, backloggedCount := own.Delivered, 0
	if own.Backlogged {
		backloggedCount++
	}
	regions := peers.AppendNearestRegions(nil)
	for _, region := range regions {
		progress := peers.Nodes[context.GetGroupPeer(region)].Progress
		durable, delivered = append(durable, progress.Durable), max(delivered, progress.Delivered)
		if progress.Backlogged {
			backloggedCount++
		}
	}
	status := &peers.Groups[context.Group]
	peers.Nodes[context.Self].Lag = delivered.GetEndTime() - own.Delivered.GetEndTime()
	if slices.Sort(durable); len(durable) >= majority {
		status.MajorityDurable = max(status.MajorityDurable, durable[len(durable)-majority])
	}
	// A restarted replica is behind, which says nothing about its group until it
	// has had time to hear a peer. Its region would refuse that group's requests.
	if status.Blocked && context.Now-n.monitor.startedAt < blockedLag && backloggedCount < majority {
		status.Blocked = false
	}
	status.Blocked = backloggedCount >= majority || context.ClusterTime-max(delivered, n.replica.GetDecidedSlot()).GetEndTime() > n.getBlockedLag()
	for group := range peers.Groups {
		status := &peers.Groups[group]
		reportCount, blockedCount := 0, 0
		for _, region := range regions {
			if relayed := n.monitor.relayed[region]; relayed != nil {
				status.MajorityDurable = max(status.MajorityDurable, relayed[group].MajorityDurable)
				if reportCount++; relayed[group].Blocked {
					blockedCount++
				}
			}
		}
		// Relayed flags are relayed again, so only unanimity may block; one region
		// with a working replica then unblocks all. With no word at all, none works.
		if !peers.IsResponsive(context.GetLocalReplica(group)) {
			status.Blocked = blockedCount == reportCount
		}
	}
}
