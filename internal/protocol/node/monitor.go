package node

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

const (
	// blockedLag plus four round trips is how far a group's decisions may trail
	// cluster time before requests for it are refused.
	blockedLag = 800 * time.Millisecond
)

// monitor exchanges heartbeats and maintains protocol.Peers from them.
type monitor struct {
	// targets lists the group peers and the nodes of the region.
	targets    []topology.NodeID
	groupTimer protocol.Timer
	otherTimer protocol.Timer
	startedAt  time.Duration
	// relayed holds the last Heartbeat.Groups of the group peer in each region.
	relayed [topology.MaxRegionCount][]wire.GroupStatus
	timings [topology.MaxRegionCount]regionTiming
}

func (n *Node) initMonitor() {
	layout := n.context.Layout
	n.monitor.startedAt = n.context.Now
	for node := range topology.NodeID(layout.NodeCount()) {
		if node != n.context.Self && (layout.GetGroup(node) == n.context.Group || layout.GetRegion(node) == n.context.Region) {
			n.monitor.targets = append(n.monitor.targets, node)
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
		n.updateCloseDelay()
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
	heartbeat := &wire.Heartbeat{
		Clock: n.clock.NewSample(peer), Progress: n.executor.GetProgress(), Groups: context.Peers.Groups,
		RoundTrips: context.Peers.RoundTrips, CloseDelay: context.Peers.CloseDelay,
	}
	heartbeat.Clock.Delay -= context.Peers.CloseDelay
	heartbeat.Progress.Saturated = n.wasSaturated()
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
		n.monitor.relayed[region], n.monitor.timings[region] = heartbeat.Groups, regionTiming{heartbeat.RoundTrips, heartbeat.CloseDelay}
	case region == context.Region:
		status := heartbeat.Groups[0]
		status.MajorityDurable = max(status.MajorityDurable, context.Peers.Groups[group].MajorityDurable)
		if context.Peers.Groups[group] = status; group == clock.ReferenceGroup {
			context.Peers.CloseDelay = heartbeat.CloseDelay
		}
		// Without its group peer, a node has no link on which to measure a region.
		for other, roundTrip := range heartbeat.RoundTrips {
			context.Peers.RoundTrips[other] = cmp.Or(context.Peers.RoundTrips[other], roundTrip)
		}
	}
}

func (n *Node) getBlockedLag() time.Duration { return blockedLag + 4*n.context.Peers.GetMaxRoundTrip() }

// updateGroups derives the status of the own group from its replicas, and that
// of a group whose local replica is silent from what other regions relay.
func (n *Node) updateGroups() {
	context, peers := n.context, &n.context.Peers
	majority, own := context.Layout.RegionCount/2+1, n.executor.GetProgress()
	durable := []state.Slot{own.Durable}
	delivered, backloggedCount, saturatedCount := own.Delivered, 0, 0
	if n.wasSaturated() {
		saturatedCount++
	}
	if own.Backlogged {
		backloggedCount++
	}
	regions := peers.AppendNearestRegions(nil)
	for _, region := range regions {
		progress := peers.Nodes[context.GetGroupPeer(region)].Progress
		durable, delivered = append(durable, progress.Durable), max(delivered, progress.Delivered)
		if progress.Saturated {
			saturatedCount++
		}
		if progress.Backlogged {
			backloggedCount++
		}
	}
	status := &peers.Groups[context.Group]
	status.Saturated = saturatedCount >= majority
	peers.Nodes[context.Self].Lag = delivered.GetEndTime() - own.Delivered.GetEndTime()
	if slices.Sort(durable); len(durable) >= majority {
		status.MajorityDurable = max(status.MajorityDurable, durable[len(durable)-majority])
	}
	status.Blocked = backloggedCount >= majority || context.ClusterTime-max(delivered, n.replica.GetDecidedSlot()).GetEndTime() > n.getBlockedLag()
	// A restarted replica is behind, which says nothing about its group until it
	// has had time to hear a peer. Its region would refuse that group's requests.
	if status.Blocked && context.Now-n.monitor.startedAt < blockedLag && backloggedCount < majority {
		status.Blocked = false
	}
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
			status.Blocked, status.Saturated = blockedCount == reportCount, false
		}
	}
}
