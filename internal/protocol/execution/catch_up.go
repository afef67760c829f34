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
	// compactedTimeout is how long a peer's "compacted" answer is believed.
	compactedTimeout = 10 * time.Second
	snapshotInterval = 3 * time.Second
)

// catchUp fetches slot records from the replica's own group.
type catchUp struct {
	// answers holds the fetched records that are not processed. The first answer is processed
	// through its After, and all slots through recorded have been.
	answers           []wire.Records
	answerSize        int
	fetched, recorded state.Slot
	// continuing is set if the last answer left the replica far behind.
	continuing bool

	fetching       bool
	requestedAfter state.Slot
	deadline       time.Duration
	// failureCount rotates the choice of peer after a timeout.
	failureCount int
	// A peer has deleted the records above compactedAfter, as believed until compactedUntil.
	compactedAfter [topology.MaxRegionCount]state.Slot
	compactedUntil [topology.MaxRegionCount]time.Duration
	// snapshotUntil is how long the last request for a snapshot holds back execution, which
	// would otherwise overtake the copy and make it useless.
	snapshotUntil time.Duration

	pollTimer, snapshotTimer protocol.Timer
}

func (c *catchUp) hasRecords() bool { return len(c.answers) > 0 }

func (c *catchUp) isWaitingForSnapshot(now time.Duration) bool { return now < c.snapshotUntil }

// pollCatchUp requests records if the replica is behind, or a snapshot if no peer has them.
func (e *Executor) pollCatchUp() {
	c, now := &e.catchUp, e.context.Now
	if !c.pollTimer.Fire(e.context, catchUpPollInterval) && !c.continuing || c.fetching && now < c.deadline {
		return
	}
	if c.fetching {
		c.fetching = false
		c.failureCount++
	}
	isUrgent := c.continuing || now-e.executedAt >= stallTimeout
	c.continuing, c.snapshotUntil = false, 0
	// Fetched records may be waiting for the memory that the deferred attempts hold.
	if deferred := e.deferred.slots; len(deferred) > 0 && (!c.hasRecords() || !e.hasCapacity()) {
		oldest := deferred[0].slot
		if e.fetchRecords(oldest-1, true, func(peer *wire.Progress) bool { return peer.Resolved >= oldest }) {
			return
		}
	}
	if c.answerSize > e.getFetchBytes() {
		c.continuing = isUrgent
		return
	}
	after, awaited := max(c.fetched, e.executed), e.GetProgress().Awaited
	e.fetchRecords(after, false, func(peer *wire.Progress) bool {
		return peer.Applied > after && (isUrgent || peer.Applied > awaited+catchUpLag)
	})
}

// getFetchBytes returns the size of one answer. The next is fetched while it is processed.
func (e *Executor) getFetchBytes() int { return e.context.GetQueueBytes(protocol.EarlyReportShare) / 4 }

// fetchRecords asks the nearest useful peer for the records above after, and reports whether
// any peer is useful.
func (e *Executor) fetchRecords(after state.Slot, isForDeferred bool, isUseful func(*wire.Progress) bool) bool {
	c, context := &e.catchUp, e.context
	var sources, snapshotSources []topology.NodeID
	for _, region := range context.View.NearestRegions {
		switch peer := context.GetGroupPeer(region); {
		case context.View.Health[peer] == wire.Silent || !isUseful(&context.View.Peers[region]):
		case context.Now < c.compactedUntil[region] && after <= c.compactedAfter[region]:
			snapshotSources = append(snapshotSources, peer)
		default:
			sources = append(sources, peer)
		}
	}
	switch {
	case len(sources) > 0:
		context.Counters[protocol.RecordFetches]++
		context.Send(sources[c.failureCount%len(sources)], protocol.RoutePaced, &wire.RecordRequest{After: after, MaxBytes: e.getFetchBytes()})
		c.fetching, c.requestedAfter, c.deadline = true, after, context.Now+(fetchTimeout+2*context.View.GetMaxRoundTrip())<<min(c.failureCount, 2)
	case len(snapshotSources) == 0:
		return false
	default:
		if isForDeferred {
			c.snapshotUntil = context.Now + 2*catchUpPollInterval
		}
		// A copy that is not ahead would only restart this replica, and with it the group's recovery.
		snapshotSources = slices.DeleteFunc(snapshotSources, func(peer topology.NodeID) bool {
			return context.View.Peers[context.Layout.GetRegion(peer)].Applied <= e.writer.collected
		})
		if len(snapshotSources) > 0 && c.snapshotTimer.Fire(context, snapshotInterval) {
			context.Counters[protocol.SnapshotRequests]++
			context.Post(protocol.RoleDriver, protocol.SnapshotRequest{Sources: snapshotSources})
		}
	}
	return true
}

// handleRecords accepts a peer's answer.
func (e *Executor) handleRecords(from topology.NodeID, message *wire.Records) {
	c, context := &e.catchUp, e.context
	if !c.fetching || message.After != c.requestedAfter || context.Layout.GetGroup(from) != context.Group {
		return
	}
	region := context.Layout.GetRegion(from)
	if c.fetching = false; message.Compacted {
		c.compactedAfter[region], c.compactedUntil[region], c.continuing = message.After, context.Now+compactedTimeout, true
		return
	}
	if c.hasRecords() && message.After < c.answers[0].After { // It is for deferred attempts and must not wait.
		c.answers, c.answerSize, c.fetched = nil, 0, c.recorded
	}
	c.continuing = message.Through > c.fetched && (message.Through-message.After > catchUpLag || context.View.Peers[region].Applied > message.Through+catchUpLag)
	c.answers, c.answerSize, c.fetched = append(c.answers, *message), c.answerSize+getRecordsSize(message.Records), max(c.fetched, message.Through)
	if c.failureCount >= len(context.View.NearestRegions) {
		c.failureCount %= len(context.View.NearestRegions)
	}
}

// supplyQueuedSlots processes the records of slots that are queued already. That frees
// memory, so it must not wait for any.
func (e *Executor) supplyQueuedSlots() {
	for c := &e.catchUp; c.hasRecords() && c.answers[0].After < e.delivered; {
		answer := &c.answers[0]
		if len(answer.Records) > 0 && answer.Records[0].Slot > e.delivered {
			e.supplySlots(e.delivered, nil)
		} else {
			e.takeRecord()
		}
	}
}

// takeRecord processes the first answer through its next slot, and returns the number of entries.
func (e *Executor) takeRecord() int {
	c := &e.catchUp
	answer := &c.answers[0]
	slot, count := answer.Through, 0
	if len(answer.Records) > 0 {
		slot = answer.Records[0].Slot
	}
	for count < len(answer.Records) && answer.Records[count].Slot == slot {
		count++
	}
	entries := e.decodeRecords(answer.Records[:count])
	c.answerSize -= getRecordsSize(answer.Records[:count])
	answer.Records = answer.Records[count:]
	e.supplySlots(slot, entries)
	return len(entries)
}

// supplySlots completes or queues the first answer's slots through slot, of which only the
// last has attempts on record: those in entries.
func (e *Executor) supplySlots(slot state.Slot, entries []wire.RecordEntry) {
	c := &e.catchUp
	answer := &c.answers[0]
	for _, list := range [...]*slotList{&e.deferred, &e.slots} {
		for _, s := range list.getRange(answer.After, min(slot, e.delivered)) {
			if s.slot == slot {
				e.supplySlot(s, entries)
			} else {
				e.supplySlot(s, nil)
			}
		}
	}
	if slot > e.delivered {
		if len(entries) > 0 {
			e.queueRecordEntries(e.slots.getOrCreate(slot), entries)
		}
		e.advanceDelivered(slot)
	}
	if answer.After, c.recorded = slot, max(c.recorded, slot); slot >= answer.Through {
		c.answers[0], c.answers = wire.Records{}, c.answers[1:]
	}
}
