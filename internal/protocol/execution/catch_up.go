package execution

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// A replica fetches records if a peer has applied catchUpLag more than it has
	// delivered, or anything more than it has executed after stallTimeout.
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
	// Every task up to supplied has all reports of other groups.
	supplied state.Slot
	// continuing is set if the last answer left the replica far behind.
	continuing bool

	fetching bool
	deadline time.Duration
	// failureCount rotates the choice of peer after a timeout.
	failureCount   int
	compactedUntil [topology.MaxRegionCount]time.Duration
	compacted      [topology.MaxRegionCount]bool

	pollTimer, snapshotTimer protocol.Timer
}

// pollCatchUp requests records if the replica is behind. It returns the regions
// to copy a snapshot from if no peer that is ahead has the records.
func (e *Executor) pollCatchUp() (snapshotRegions []int) {
	c, now := &e.catchUp, e.context.Now
	if !c.pollTimer.Fire(e.context, catchUpPollInterval) && !c.continuing || c.fetching && now < c.deadline {
		return nil
	}
	if c.fetching {
		c.fetching = false
		c.failureCount++
	}
	after := max(c.supplied, e.executed)
	// An answer is delivered whole, and its tasks take ten times its size.
	if e.backlogSize >= e.getMaxBacklogSize()/2 && after == e.delivered {
		return nil
	}
	urgent := c.continuing || now-e.executedAt >= stallTimeout
	c.continuing = false
	var sources []int
	for _, region := range e.context.Peers.AppendNearestRegions(nil) {
		applied := e.context.Peers.Nodes[e.context.GetGroupPeer(region)].Progress.Applied
		switch {
		case applied <= after || !urgent && applied <= e.delivered+catchUpLag:
		case c.compacted[region] && now < c.compactedUntil[region]:
			snapshotRegions = append(snapshotRegions, region)
		default:
			sources = append(sources, region)
		}
	}
	if len(sources) > 0 {
		e.context.Counters[protocol.RecordFetches]++
		e.context.Outbox.Send(e.context.GetGroupPeer(sources[c.failureCount%len(sources)]), &wire.RecordRequest{After: after})
		c.fetching, c.deadline = true, now+fetchTimeout+2*e.context.Peers.GetMaxRoundTrip()
		return nil
	}
	if len(snapshotRegions) == 0 || !c.snapshotTimer.Fire(e.context, snapshotInterval) {
		return nil
	}
	e.context.Counters[protocol.SnapshotRequests]++
	return snapshotRegions
}

// HandleRecords executes the slots of a peer's answer, and supplies the reports
// that delivered slots still lack. The caller must then make ordering skip to
// the delivered slot.
func (e *Executor) HandleRecords(region int, message *wire.Records) {
	c := &e.catchUp
	after := max(c.supplied, e.executed)
	if message.After > after {
		return
	}
	c.fetching = false
	if message.Compacted {
		if message.After == after {
			c.compacted[region], c.compactedUntil[region], c.continuing = true, e.context.Now+compactedTimeout, true
		}
		return
	}
	if message.Through <= after {
		return
	}
	clear(c.compacted[:])
	for i, record := range message.Records {
		if record.Slot > after {
			e.supplySlots(after, record.Slot, message.Entries[i])
			after = record.Slot
		}
	}
	e.supplySlots(after, message.Through, nil)
	c.supplied, c.continuing = message.Through, message.Through-message.After > catchUpLag || len(message.Records) > 0 && e.isFarBehind(region)
}

func (e *Executor) isFarBehind(region int) bool {
	return e.context.Peers.Nodes[e.context.GetGroupPeer(region)].Progress.Applied > e.delivered+catchUpLag
}

// supplySlots completes the slots in (after, slot], of which only the last has
// write attempts: those in entries.
func (e *Executor) supplySlots(after, slot state.Slot, entries []wire.RecordEntry) {
	if slot > e.delivered {
		attempts := make([]*wire.Attempt, len(entries))
		for i := range entries {
			attempts[i] = entries[i].Attempt
		}
		e.deliverSlot(slot, attempts, false, true)
	}
	for _, s := range e.slots.getRange(after, slot) {
		for _, t := range s.tasks {
			entry := findRecordEntry(entries, t.ID)
			for participant, group := range t.plan.Groups {
				if s.slot != slot || entry == nil {
					e.addReport(t, group, txn.ExcludedReport)
				} else if entry.Reports != nil {
					e.addReport(t, group, entry.Reports[participant])
				}
			}
		}
	}
}
