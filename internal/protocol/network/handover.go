package network

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// A stall between the frames of a broadcast would make the batch late at some replicas only, so a node that
// may stall hands its batches to a healthy neighbor. That one may have paused just before, which the view
// shows only 30 ms later. The node therefore keeps each batch until it is acknowledged.

const (
	// handoverTimeout, plus the pacing of local frames, is the wait for an acknowledgement.
	handoverTimeout = 6 * time.Millisecond
	// relayPenalty is how long a neighbor that has missed that timeout gets no batch, unless it answers.
	relayPenalty = 100 * time.Millisecond
)

// handovers holds the unacknowledged batches of this node, for at most the timeout.
type handovers struct {
	pending []handover // Oldest first.
	// overdueRelay is skipped until overdueUntil.
	overdueRelay topology.NodeID
	overdueUntil time.Duration
}

type handover struct {
	batch    *wire.Batch
	group    int
	relay    topology.NodeID
	deadline time.Duration
}

// sendBatch broadcasts a batch of this node, or hands it over.
func (n *Network) sendBatch(group int, batch *wire.Batch) {
	c, h := n.context, &n.handovers
	n.monitor.MarkActive()
	for relay, count := c.Self, 0; count < c.Layout.CountActiveGroups() && n.monitor.MayStall() && !n.avoidsOwnColumn(batch); count++ {
		if relay = c.Layout.GetStandby(relay); relay != c.Self && c.View.Health[relay] == wire.Healthy && (relay != h.overdueRelay || c.Now >= h.overdueUntil) {
			n.outbox.addForward(relay, protocol.RouteUrgent, &wire.Forward{From: c.Self, Column: c.Layout.GetGroup(relay), Group: group, Message: batch})
			timeout := handoverTimeout + n.tuning.GetLocalInterval(c.Layout) + c.View.RoundTrips[c.Region]
			h.pending = append(h.pending, handover{batch, group, relay, c.Now + timeout})
			return
		}
	}
	n.broadcastBatch(c.Self, group, batch)
}

// acceptHandover broadcasts the batch of the neighbor from.
func (n *Network) acceptHandover(from topology.NodeID, group int, batch *wire.Batch) {
	n.broadcastBatch(from, group, batch)
	n.sendMessage(from, protocol.RoutePaced, &wire.HandoverAck{Ref: batch.Ref, Group: group})
}

func (h *handovers) handleAck(from topology.NodeID, ack *wire.HandoverAck) {
	h.pending = slices.DeleteFunc(h.pending, func(sent handover) bool { return sent.batch.Ref == ack.Ref && sent.group == ack.Group })
	if from == h.overdueRelay {
		h.overdueUntil = 0
	}
}

// pollHandovers broadcasts the batches whose acknowledgement is overdue. One that has lost a part of its headroom is stamped
// again, since it has one route and its group may lack the neighbor's vote.
func (n *Network) pollHandovers() {
	c, h := n.context, &n.handovers
	for len(h.pending) > 0 && c.Now >= h.pending[0].deadline {
		overdue := h.pending[0]
		h.pending, h.overdueRelay, h.overdueUntil = slices.Delete(h.pending, 0, 1), overdue.relay, c.Now+relayPenalty
		if !n.dropLateBatch(c.Self, overdue.batch, c.View.Headroom) {
			n.broadcastBatch(c.Self, overdue.group, overdue.batch)
		}
	}
	if len(h.pending) > 0 {
		c.WakeAt(h.pending[0].deadline)
	}
}
