package coordinator

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A node counts as slow for half a second after a stall of a few tens of milliseconds. A strict read through another region takes
// up to three round trips, so a coordinator probes its slow local replica, and reads there while that answers promptly.

// probeValidity is how long after its last probe a replica counts as prompt again, until the timeout of the next. The reads
// of one coordinator and group may be further apart than pullMargin, and would then all enter the log.
const probeValidity = 100 * time.Millisecond

// readProbe is a copy of a read's request, for the slot that should just have been decided. Its answer has no other use.
type readProbe struct {
	id                          uint64
	sentAt, nextAt, promptUntil time.Duration
}

// probeLocalReplica sends a probe to the local replica of a participant of plan, if that is slow and one is due.
func (c *Coordinator) probeLocalReplica(plan *txn.Plan, participant int) {
	context, l := c.context, &c.localReads
	replica, probe := context.GetLocalReplica(plan.Groups[participant]), &l.limits[plan.Groups[participant]].probe
	if context.View.Health[replica] != wire.Slow || context.Now < probe.nextAt {
		return
	}
	if context.Now >= probe.sentAt+probeValidity {
		probe.promptUntil = context.Now + pullMargin
	}
	probe.id, probe.sentAt, probe.nextAt = l.nextID, context.Now, context.Now+pullMargin
	l.nextID, l.requestsDueAt = l.nextID+1, context.Now
	slot := state.GetEndedSlot(context.ClusterTime - context.View.GetDecisionDelay())
	c.sendReadRequest(replica, plan, participant, wire.ReadRequest{ID: probe.id, MinSlot: max(slot, 1), MaxWait: pullMargin})
}

// handleProbeAnswer ignores any other answer of group.
func (l *localReads) handleProbeAnswer(group int, answer *wire.ReadAnswer) {
	if group < len(l.limits) && answer.ID == l.limits[group].probe.id && answer.Status == wire.ReadServed {
		probe := &l.limits[group].probe
		probe.nextAt, probe.promptUntil = probe.sentAt+readPollInterval, probe.sentAt+pullMargin
	}
}

// isReplicaPrompt reports whether replica is expected to answer a read in time.
func (c *Coordinator) isReplicaPrompt(replica topology.NodeID) bool {
	context := c.context
	health, group := context.View.Health[replica], context.Layout.GetGroup(replica)
	return health == wire.Healthy || health == wire.Slow && replica == context.GetLocalReplica(group) && context.Now < c.localReads.limits[group].probe.promptUntil
}
