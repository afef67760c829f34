package coordinator

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// restampMargin is added to the headroom of the second attempt, and doubles.
	restampMargin = 8 * time.Millisecond

	// A coordinator is busy, and sends a watermark in every period, from
	// busyAttemptsPerFrame until half of that. Below, most frames would be empty.
	busyAttemptsPerFrame = 0.4
	loadWindow           = 200 * time.Millisecond
	// watermarkMargin is the margin of a stamp while replicas wait for watermarks.
	watermarkMargin = 1500 * time.Microsecond
)

// stamper holds the calls that wait for the next stamping period.
type stamper struct {
	sequence    uint64
	unstamped   []*call
	stampedSlot state.Slot // The ended slot at the last stamping.
	boundary    state.Slot // The multiple of the period that it aimed at.
	stamped     []*call    // In the last batch, until the next Flush.
	stampedAt   time.Duration
	watermark   state.Slot
	minSlot     state.Slot      // Of stamps after a gap in the watermarks.
	batch       []*wire.Attempt // For the standby.

	// busy is set while watermarks are sent, and established once the replicas
	// have had a loadWindow to receive the first.
	busy, established bool
	windowStart       time.Duration
	sendCount         int // Attempts times their groups, since windowStart.
}

func (c *Coordinator) enqueueCall(pending *call) {
	if !pending.queued {
		pending.queued = true
		c.stamper.unstamped = append(c.stamper.unstamped, pending)
	}
}

// Stamp stamps the queued calls once per period, and reports whether it did. The
// frames must then leave before any other work, which would age their stamps.
func (c *Coordinator) Stamp() bool {
	s, context := &c.stamper, c.context
	period := protocol.GetStampPeriod(context.Layout)
	if elapsed := context.Now - s.windowStart; elapsed >= loadWindow {
		load := float64(s.sendCount) * float64(period.GetEndTime()) / float64(elapsed) / float64(context.Layout.GroupCount)
		s.established = s.busy && load >= busyAttemptsPerFrame/2
		s.busy, s.windowStart, s.sendCount = s.established || load >= busyAttemptsPerFrame, context.Now, 0
	}
	if !s.hasWork() {
		return false
	}
	// All coordinators aim at the multiples of the period, so a group votes, syncs
	// and reports once for all of them. One that starts early tolerates a late flush.
	slot := c.getStampSlot(context.Peers.Headroom)
	if s.established {
		slot = c.getStampSlot(context.Peers.Delay + watermarkMargin)
	}
	reached := slot + period/4
	boundary := reached - reached%period
	ended := context.GetEndedSlot()
	elapsed := ended - s.stampedSlot // Huge if the clock stepped back.
	if elapsed == 0 || boundary <= s.boundary && elapsed < period+period/2 {
		return false
	}
	// The replicas may have stopped waiting for this coordinator.
	if context.Now-s.stampedAt >= period.GetEndTime()+relayDelay/2 {
		s.minSlot = c.getStampSlot(max(context.Peers.Headroom, context.Peers.Delay+context.Peers.MaxJitter/2))
	}
	s.stampedSlot, s.stampedAt, s.boundary = ended, context.Now, boundary
	c.stampCalls(max(slot, boundary), period)
	return true
}

// restampAfterStall stamps the last batch again if its frames may have left too
// late. Waiting for the exclusions would cost a round trip.
func (c *Coordinator) restampAfterStall() {
	s, context := &c.stamper, c.context
	if context.Now-s.stampedAt >= max(context.Peers.MaxJitter, 2*relayDelay) && !context.Saturated {
		for _, pending := range s.stamped {
			// Large requests take that long to send without any stall.
			if !pending.done && pending.attemptCount == 1 && pending.cost == 1 && c.admission.allowRetry(context.Now, pending.cost) {
				c.enqueueCall(pending)
			}
		}
	}
	clear(s.stamped)
	s.stamped = s.stamped[:0]
}

func (s *stamper) hasWork() bool { return len(s.unstamped) > 0 || s.busy }

// getStampSlot returns the first slot that ends at least headroom from now.
func (c *Coordinator) getStampSlot(headroom time.Duration) state.Slot {
	return state.GetEndedSlot(c.context.ClusterTime+headroom) + 1
}

func (c *Coordinator) stampCalls(slot, period state.Slot) {
	s, layout, peers := &c.stamper, c.context.Layout, &c.context.Peers
	if s.watermark > slot+period+state.GetEndedSlot(peers.MaxJitter) { // The clock stepped back.
		s.watermark = 0
	}
	if s.established {
		slot = max(slot, s.minSlot)
	}
	slot = max(slot, s.watermark+1)
	resultRegions := uint8(1) << c.context.Region
	var regionBuffer [topology.MaxRegionCount]int
	if nearest := peers.AppendNearestRegions(regionBuffer[:0]); len(nearest) > 0 {
		resultRegions |= 1 << nearest[0]
	}
	for _, pending := range s.unstamped {
		if pending.queued = false; !pending.done {
			c.sendAttempt(pending, slot+state.GetEndedSlot(c.getRestampMargin(pending)), resultRegions)
		}
	}
	s.stamped, s.unstamped = s.unstamped, s.stamped[:0]
	if !s.busy {
		return
	}
	if s.established {
		s.watermark = max(s.watermark, s.boundary+period-1)
	} else {
		s.watermark = max(s.watermark, min(c.getStampSlot(peers.Delay+watermarkMargin), s.boundary)+period-1)
	}
	message := wire.Watermark{Coordinator: c.context.Self, Slot: s.watermark, Timeout: peers.MaxJitter + (period - 1).GetEndTime()}
	c.sendWatermark(&message)
	if standby := layout.GetStandby(c.context.Self); standby != c.context.Self {
		message.Attempts = s.batch
		c.context.Outbox.Send(standby, &message)
	}
	clear(s.batch)
	s.batch = s.batch[:0]
}

// sendWatermark skips the replicas that are near enough to have the worst jitter
// to spare.
func (c *Coordinator) sendWatermark(message *wire.Watermark) {
	layout, peers := c.context.Layout, &c.context.Peers
	for node := range topology.NodeID(layout.NodeCount()) {
		if peers.Delays[layout.GetRegion(node)]+peers.MaxJitter > peers.Delay+watermarkMargin && node != c.context.Self {
			c.context.Outbox.Send(node, message)
		}
	}
}

func (c *Coordinator) broadcastAttempt(attempt *wire.Attempt, groups []int) {
	for _, group := range groups {
		for region := range c.context.Layout.RegionCount {
			c.context.Outbox.Send(c.context.Layout.GetNode(region, group), attempt)
		}
	}
}

func (c *Coordinator) sendAttempt(pending *call, slot state.Slot, resultRegions uint8) {
	layout := c.context.Layout
	for _, group := range pending.plan.Groups {
		// A hedge means that a local node is paused, so one more pause must not matter.
		if pending.hedge || !c.context.Peers.IsHealthy(c.context.GetLocalReplica(group)) {
			resultRegions = 1<<layout.RegionCount - 1
		}
	}
	c.stamper.sequence++
	attempt := wire.NewAttempt(wire.Ref{Slot: slot, ID: wire.NewAttemptID(c.context.Self, c.stamper.sequence)}, resultRegions, &pending.plan)
	c.broadcastAttempt(attempt, pending.plan.Groups)
	if c.stamper.busy && len(attempt.Body) <= maxRelayedBodyBytes {
		c.stamper.batch = append(c.stamper.batch, attempt)
	}
	c.stamper.sendCount += len(pending.plan.Groups)
	c.context.Counters[protocol.AttemptsStamped]++
	if pending.attemptCount++; pending.attemptCount > 1 {
		c.context.Counters[protocol.AttemptsRestamped]++
	}
	pending.attempts, c.byAttempt[attempt.ID] = append(pending.attempts, attempt.Ref), pending
	pending.stampedAt, pending.headroom, pending.pulled = c.context.Now, slot.GetEndTime()-c.context.ClusterTime, false
	c.stamps = append(c.stamps, txn.Stamp{Token: pending.token, ResultDueIn: pending.headroom + c.context.Peers.GetMaxRoundTrip()/2})
}

// getRestampMargin returns the extra headroom of the call's next attempt. It
// covers a participant whose cluster time or decided slots are ahead, as they
// are for some seconds after a clock jump; it would exclude every attempt.
func (c *Coordinator) getRestampMargin(pending *call) time.Duration {
	if pending.attemptCount == 0 {
		return 0
	}
	lead := time.Duration(pending.earlyExclusionCount) * (c.context.Peers.GetMaxRoundTrip() + protocol.GroupHeartbeatInterval)
	for _, group := range pending.plan.Groups {
		if local := c.context.GetLocalReplica(group); c.context.Peers.IsResponsive(local) {
			lead = max(lead, c.context.Now+c.context.Peers.Nodes[local].ClockOffset-c.context.ClusterTime)
		}
	}
	return restampMargin<<(pending.attemptCount-1) + min(lead, protocol.MaxClockLead)
}
