package network

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// The view shows a stall of a local relay after 40 ms, and one of a remote relay after over 100. Both routes of a batch
// may have one in that time. A local relay therefore acknowledges its batches, soon enough to leave time for another.

// relayTimeout, plus the pacing of local frames and their round trip, is the wait for an acknowledgement: a tick at each end, and a late one.
const relayTimeout = 3 * time.Millisecond

const (
	// minRelayingGroupCount leaves a third local relay, for one that is overdue.
	minRelayingGroupCount = 4
	// maxRelayRoundTrip is the local round trip up to which the margin of a batch covers the hop to a relay.
	maxRelayRoundTrip = 10 * time.Millisecond
)

// localRelays holds the unacknowledged forwards of batches to other columns, for at most the timeout.
type localRelays struct {
	pending []relayedBatch // Oldest first.
	// overdueColumn is avoided until overdueUntil. No forward is repeated meanwhile, which bounds the traffic of an overload.
	overdueColumn int
	overdueUntil  time.Duration
}

type relayedBatch struct {
	forward  wire.Forward
	deadline time.Duration
}

// getOverdueColumn returns the column that batches avoid, or noColumn. A message with one route stays on it: after
// a brief stall, that relay is a smaller risk than one in the receiver's region, whose pause would show late.
func (r *localRelays) getOverdueColumn(now time.Duration) int {
	if now < r.overdueUntil {
		return r.overdueColumn
	}
	return noColumn
}

// needsRelayAck reports whether the local relay of forward acknowledges it. With two groups no other could replace it.
func (n *Network) needsRelayAck(forward *wire.Forward) bool {
	batch, isBatch := forward.Message.(*wire.Batch)
	return isBatch && isSmallBatch(batch) && forward.Regions != 0 && n.context.Layout.CountActiveGroups() > 2
}

// isLocalRelay reports whether this node acknowledges forward, which the node from has sent to it.
func (n *Network) isLocalRelay(from topology.NodeID, forward *wire.Forward) bool {
	c := n.context
	return forward.Column == c.Group && c.Layout.GetRegion(from) == c.Region && n.needsRelayAck(forward)
}

// avoidsOwnColumn reports whether both routes of batch begin with a local relay. A stall of the sender would delay
// every route, and make the batch late at the far replicas only. The relays see that delay, and drop the batch instead.
func (n *Network) avoidsOwnColumn(batch *wire.Batch) bool {
	c := n.context
	return n.monitor.IsStallProne() && isSmallBatch(batch) && c.Layout.CountActiveGroups() >= minRelayingGroupCount && c.View.RoundTrips[c.Region] <= maxRelayRoundTrip
}

func isSmallBatch(batch *wire.Batch) bool { return !batch.IsBulk && !isLargeBatch(batch) }

// dropDelayedForward reports whether a stall of its sender has left too little time for the remaining hops of the batch in forward.
// A relay's own lag does not count, and a slow one drops nothing, because the other route is probably on time.
func (n *Network) dropDelayedForward(forward *wire.Forward, senderDelay time.Duration) bool {
	c := n.context
	if senderDelay <= relayTimeout || c.View.Health[c.Self] != wire.Healthy {
		return false
	}
	minHeadroom := n.monitor.GetLongestDelay() + n.tuning.GetLocalInterval(c.Layout) + relayTimeout - n.monitor.GetInputLag()
	return n.dropLateBatch(forward.From, forward.Message.(*wire.Batch), minHeadroom)
}

// watchForward follows the sending of forward to another column.
func (n *Network) watchForward(forward *wire.Forward) {
	if c, r := n.context, &n.localRelays; c.Now >= r.overdueUntil && n.needsRelayAck(forward) {
		r.pending = append(r.pending, relayedBatch{*forward, c.Now + relayTimeout + n.tuning.GetLocalInterval(c.Layout) + c.View.RoundTrips[c.Region]})
	}
}

// acknowledgeForward acknowledges forward, the last one that needs it in a frame of the node from.
func (n *Network) acknowledgeForward(from topology.NodeID, forward *wire.Forward) {
	n.outbox.addMessage(from, protocol.RoutePaced, &wire.HandoverAck{Ref: forward.Message.(*wire.Batch).Ref, Group: forward.Group})
}

// handleAck removes the forward that ack names, and the earlier ones to column.
func (r *localRelays) handleAck(column int, ack *wire.HandoverAck) {
	count := 1 + slices.IndexFunc(r.pending, func(sent relayedBatch) bool {
		return sent.forward.Column == column && sent.forward.Group == ack.Group && sent.forward.Message.(*wire.Batch).Ref == ack.Ref
	})
	keptCount := len(slices.DeleteFunc(r.pending[:count], func(sent relayedBatch) bool { return sent.forward.Column == column }))
	r.pending = slices.Delete(r.pending, keptCount, count)
}

// pollLocalRelays sends the forwards of an overdue relay to a healthy one. It searches backwards, because the other route takes one of the next columns.
func (n *Network) pollLocalRelays() {
	c, r := n.context, &n.localRelays
	if len(r.pending) == 0 {
		return
	}
	if c.Now < r.pending[0].deadline {
		c.WakeAt(r.pending[0].deadline)
		return
	}
	overdueColumn := r.pending[0].forward.Column
	for distance := c.Layout.GroupCount - 1; distance > 0; distance-- {
		column := (c.Group + distance) % c.Layout.GroupCount
		if column == overdueColumn || !c.Layout.IsGroupActive(column) || c.View.Health[c.GetLocalReplica(column)] != wire.Healthy {
			continue
		}
		r.overdueColumn, r.overdueUntil = overdueColumn, c.Now+relayPenalty
		for i := range r.pending {
			if forward := &r.pending[i].forward; forward.Column == r.overdueColumn {
				forward.Column = column
				n.startForward(forward, protocol.RouteUrgent)
			}
		}
		break
	}
	r.pending = slices.Delete(r.pending, 0, len(r.pending))
}
