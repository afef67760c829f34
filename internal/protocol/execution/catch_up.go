package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// A replica fetches records if a peer has applied catchUpLag more than it has started, or
	// anything more than it has executed after stallTimeout.
	catchUpLag   = state.Slot(300 * time.Millisecond / state.SlotWidth)
	stallTimeout = 600 * time.Millisecond

	catchUpPollInterval = 100 * time.Millisecond
	fetchTimeout        = time.Second
	// maxFetchCount answers may be in flight or wait in memory. One at a time would not even keep
	// up with the writes, because each takes a round trip.
	maxFetchCount = 8
	// compactedTimeout is how long a peer's "compacted" answer is believed.
	compactedTimeout = 10 * time.Second
	snapshotInterval = 3 * time.Second
)

// catchUp fetches slot records from the replica's own group, from all peers at once.
type catchUp struct {
	// fetches holds adjacent ranges of slots in order. Each moves to answers once it and all before
	// it are answered.
	fetches []fetch
	// answers holds the fetched records that are not processed. The first answer is processed
	// through its After, and all slots through recorded have been.
	answers           []wire.Records
	answerSize        int
	fetched, recorded state.Slot
	// span is the number of slots that are expected to fill an answer, or 0.
	span state.Slot
	// continuing is set if an answer has arrived since the last poll.
	continuing bool
	sentCount  int // Rotates the choice of peer.

	// A peer has deleted the records above compactedAfter, as believed until compactedUntil.
	compactedAfter [topology.MaxRegionCount]state.Slot
	compactedUntil [topology.MaxRegionCount]time.Duration
	// snapshotUntil is how long the last request for a snapshot holds back execution, which
	// would otherwise overtake the copy and make it useless.
	snapshotUntil time.Duration

	probedSlot state.Slot // See probeDeferredSlot.

	pollTimer, snapshotTimer, probeTimer protocol.Timer
}

// fetch is a request for the records in (after, through].
type fetch struct {
	after, through state.Slot
	// isForDeferred is set if only a peer that has resolved the first slot is useful.
	isForDeferred bool
	deadline      time.Duration
	sendCount     int
	answer        *wire.Records
}

func (c *catchUp) hasRecords() bool { return len(c.answers) > 0 }

func (c *catchUp) isWaitingForSnapshot(now time.Duration) bool { return now < c.snapshotUntil }

// isBehind reports whether a peer's records will supply the slots that this replica works on, so
// that asking other groups for their reports would only add to their load.
func (e *Executor) isBehind() bool {
	return slices.ContainsFunc(e.context.View.Peers[:], func(peer wire.Progress) bool { return peer.Resolved > e.delivered+2*catchUpLag })
}

// getPeerSlot returns the highest slot that a peer has applied.
func (e *Executor) getPeerSlot() (slot state.Slot) {
	for i := range e.context.View.Peers {
		slot = max(slot, e.context.View.Peers[i].Applied)
	}
	return slot
}

// getFetchBytes returns the size of one answer.
func (e *Executor) getFetchBytes() int {
	return e.context.GetQueueBytes(protocol.EarlyReportShare) / (2 * maxFetchCount)
}

// pollCatchUp requests records if the replica is behind, or a snapshot if no peer has them.
func (e *Executor) pollCatchUp() {
	c, now := &e.catchUp, e.context.Now
	if !c.pollTimer.Fire(e.context, catchUpPollInterval) && !c.continuing {
		return
	}
	c.continuing, c.snapshotUntil = false, 0
	if !e.isLoadingLocalReads() && !e.planDeferredFetch() {
		e.probeDeferredSlot()
		e.planFetches()
	}
	for index := range c.fetches {
		if f := &c.fetches[index]; f.answer == nil && now >= f.deadline && !e.sendFetch(f, index == 0) {
			c.fetches = slices.Delete(c.fetches, index, len(c.fetches))
			break
		}
	}
}

// planDeferredFetch replaces all fetches by one for the oldest deferred attempt, and returns true,
// if a peer has resolved it. Fetched records may be waiting for the memory that it holds.
func (e *Executor) planDeferredFetch() bool {
	c := &e.catchUp
	if len(e.deferred.slots) == 0 || c.hasRecords() && e.hasCapacity() || e.isServingLargeReads() {
		return false
	}
	oldest := e.deferred.slots[0].slot
	if !slices.ContainsFunc(e.context.View.Peers[:], func(peer wire.Progress) bool { return peer.Resolved >= oldest }) {
		return false
	}
	if len(c.fetches) == 0 || !c.fetches[0].isForDeferred {
		c.fetches = []fetch{{after: oldest - 1, through: e.getPeerSlot(), isForDeferred: true}}
	}
	return true
}

// probeDeferredSlot asks the peers for the record of the next deferred slot, in rotation, in which an
// attempt is at the head of its queues. They may have received a report just before its group went
// down. They then keep using the attempt's partitions, which fills this replica's backlog, and
// their Resolved does not show it while another attempt is deferred there.
func (e *Executor) probeDeferredSlot() {
	c, context := &e.catchUp, e.context
	if len(e.deferred.slots) == 0 || !c.probeTimer.Fire(context, catchUpPollInterval) {
		return
	}
	for _, s := range e.deferred.getRange(c.probedSlot, e.getPeerSlot()) {
		for t := range s.listUnresolvedTasks() {
			if t.stage == stageReported {
				c.probedSlot = s.slot
				context.SendToGroupPeers(protocol.RoutePaced, &wire.RecordRequest{After: s.slot - 1, Through: s.slot, MaxBytes: 1})
				return
			}
		}
	}
	c.probedSlot = 0
}

func (e *Executor) planFetches() {
	c, peerSlot := &e.catchUp, e.getPeerSlot()
	after := max(c.fetched, e.executed)
	if len(c.fetches) > 0 {
		after = c.fetches[len(c.fetches)-1].through
	}
	isStalled := e.context.Now-e.executedAt >= stallTimeout && len(c.fetches) == 0 && !e.isServingLargeReads()
	if !isStalled && peerSlot <= max(after, e.GetProgress().Awaited)+catchUpLag {
		return
	}
	for after < peerSlot && len(c.fetches)+c.answerSize/(e.getFetchBytes()+1) < maxFetchCount {
		through := peerSlot
		if c.span > 0 {
			through = min(through, after+c.span)
		}
		c.fetches, after = append(c.fetches, fetch{after: after, through: through}), through
	}
}

// sendFetch asks the next useful peer, and reports whether there is one. Otherwise the first fetch
// asks for a snapshot.
func (e *Executor) sendFetch(f *fetch, isFirst bool) bool {
	c, context := &e.catchUp, e.context
	var sources, snapshotSources []topology.NodeID
	for _, worst := range [...]wire.Health{wire.Healthy, wire.Slow} {
		snapshotSources = nil
		for _, peer := range context.AppendNearestReplicas(nil, context.Group, worst) {
			switch region := context.Layout.GetRegion(peer); {
			case context.View.Peers[region].Applied <= f.after || f.isForDeferred && context.View.Peers[region].Resolved <= f.after:
			case context.Now >= c.compactedUntil[region] || f.after > c.compactedAfter[region]:
				sources = append(sources, peer)
			// A copy that is not ahead would only restart this replica, and with it the group's recovery.
			case context.View.Peers[region].Applied > e.writer.collected:
				snapshotSources = append(snapshotSources, peer)
			case f.isForDeferred:
				c.snapshotUntil = context.Now + 2*catchUpPollInterval
			}
		}
		if len(sources) > 0 && f.sendCount == 0 {
			break
		}
	}
	if len(sources) > 0 {
		if c.sentCount++; len(c.fetches) == 1 && f.sendCount == 0 { // A short gap is closed fastest by the nearest.
			c.sentCount = 0
		}
		context.Counters[protocol.RecordFetches]++
		context.Send(sources[c.sentCount%len(sources)], protocol.RoutePaced, &wire.RecordRequest{After: f.after, Through: f.through, MaxBytes: e.getFetchBytes()})
		c.snapshotUntil, f.deadline = 0, context.Now+(fetchTimeout+2*context.View.GetMaxRoundTrip())<<min(f.sendCount, 2)
		f.sendCount++
		return true
	}
	if len(snapshotSources) > 0 && isFirst {
		if f.isForDeferred {
			c.snapshotUntil = context.Now + 2*catchUpPollInterval
		}
		if c.snapshotTimer.Fire(context, snapshotInterval) {
			context.Counters[protocol.SnapshotRequests]++
			context.Post(protocol.RoleDriver, protocol.SnapshotRequest{Sources: snapshotSources})
		}
	}
	return false
}

// handleRecords accepts a peer's answer.
func (e *Executor) handleRecords(from topology.NodeID, message *wire.Records) {
	c, context := &e.catchUp, e.context
	if context.Layout.GetGroup(from) != context.Group {
		return
	}
	if s := e.deferred.findSlot(message.Through); s != nil && message.After+1 == message.Through && !message.Compacted {
		e.supplySlot(s, e.decodeRecords(message.Records))
	}
	index := slices.IndexFunc(c.fetches, func(f fetch) bool { return f.after == message.After && f.answer == nil })
	if index < 0 || message.Through > c.fetches[index].through {
		return
	}
	f, region := &c.fetches[index], context.Layout.GetRegion(from)
	if c.continuing = true; message.Compacted {
		c.compactedAfter[region], c.compactedUntil[region], f.deadline, f.sendCount = message.After, context.Now+compactedTimeout, 0, 0
		return
	}
	// The span may at most double, because an idle period says little about the slots after it.
	slotCount := message.Through - message.After
	c.span = 1 + min(2*max(slotCount, c.span), state.Slot(float64(slotCount)*0.75*float64(e.getFetchBytes())/float64(1+getRecordsSize(message.Records))))
	rest := fetch{after: message.Through, through: f.through}
	if f.answer, f.through = message, message.Through; rest.after < rest.through && index+1 < len(c.fetches) {
		c.fetches = slices.Insert(c.fetches, index+1, rest)
	}
	for len(c.fetches) > 0 && c.fetches[0].answer != nil {
		answer := c.fetches[0].answer
		if c.fetches[0].isForDeferred { // It must not wait.
			c.answers, c.answerSize, c.fetched = nil, 0, c.recorded
		}
		c.answers, c.answerSize, c.fetched = append(c.answers, *answer), c.answerSize+getRecordsSize(answer.Records), max(c.fetched, answer.Through)
		c.fetches = slices.Delete(c.fetches, 0, 1)
	}
}
