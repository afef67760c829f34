package coordinator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	initialBulkWindowBytes = 512 << 10
	minBulkWindowBytes     = 64 << 10
	// Above fairWindowBytes a window grows more slowly than it shrinks, so the flows to a replica converge.
	fairWindowBytes = 2 << 20
	// maxWindowChange is the fraction by which a window can change in one cycle.
	maxWindowChange = 0.25
	// minBulkRoundTrip keeps a window on short links from growing faster than a replica's load shows.
	minBulkRoundTrip  = 100 * time.Millisecond
	minBulkMargin     = 40 * time.Millisecond
	maxPeakDelay      = 2 * time.Second
	peakDelayHalfLife = 500 * time.Millisecond
	// bulkIdleTimeout is the time without calls after which a flow starts again like a new one.
	bulkIdleTimeout = 2 * time.Second
)

// bulkFlow is the congestion control of the bulk calls for one group; see journal/loading.md.
// Their batches have connections of their own, and each replica acknowledges them. The window
// follows the slowest link and the most loaded replica, so that no batch is late.
type bulkFlow struct {
	group     int
	queue     []*call
	transfers []bulkTransfer // Oldest first.
	// minDeadline is at most the earliest deadline in queue.
	minDeadline time.Duration
	// windowBytes limits unacknowledgedBytes, and the bytes that are sent in one cycle.
	windowBytes, unacknowledgedBytes float64
	nextSendAt, activeAt             time.Duration
	// minDelays holds the least queue delay of the current cycle and of the previous one. A
	// standing queue raises both, and a replica's pause neither.
	minDelays      [2]time.Duration
	cycleStartedAt time.Duration
	// peakDelay is the highest recent queue delay, as of peakAt.
	peakDelay, peakAt time.Duration
}

// bulkTransfer is a batch that some replica has not acknowledged.
type bulkTransfer struct {
	id                  wire.AttemptID
	byteCount           float64
	sentAt, expiresAt   time.Duration
	wasLimited          bool // Other calls waited behind it.
	acknowledgedRegions uint8
	// The maxima among the acknowledgments.
	queueDelay  time.Duration
	loadPercent uint8
}

func (c *Coordinator) findBulkFlow(group int) *bulkFlow {
	if index := slices.IndexFunc(c.bulkFlows, func(flow *bulkFlow) bool { return flow.group == group }); index >= 0 {
		return c.bulkFlows[index]
	}
	return nil
}

func (c *Coordinator) enqueueBulkCall(pending *call) {
	flow := c.findBulkFlow(pending.plan.Groups[0])
	if flow == nil {
		// The first batch may wait for the handshakes of TCP, TLS and the transport, and for slow start.
		const initialRoundTrips = 5
		flow = &bulkFlow{
			group: pending.plan.Groups[0], windowBytes: initialBulkWindowBytes,
			peakDelay: min(initialRoundTrips*c.context.View.GetMaxRoundTrip(), maxPeakDelay), peakAt: c.context.Now,
		}
		c.bulkFlows = append(c.bulkFlows, flow)
	}
	flow.queue, flow.minDeadline = append(flow.queue, pending), min(flow.minDeadline, pending.deadline)
}

func (c *Coordinator) handleBulkAck(from topology.NodeID, ack *wire.BulkAck) {
	context := c.context
	flow, region := c.findBulkFlow(context.Layout.GetGroup(from)), context.Layout.GetRegion(from)
	for i := 0; flow != nil && i < len(flow.transfers); i++ {
		if transfer := &flow.transfers[i]; transfer.id == ack.ID {
			transfer.acknowledgedRegions |= 1 << region
			transfer.queueDelay = max(transfer.queueDelay, context.Now-transfer.sentAt-context.View.RoundTrips[region])
			transfer.loadPercent = max(transfer.loadPercent, ack.LoadPercent)
			return
		}
	}
}

func (c *Coordinator) pollBulkFlows() {
	c.bulkFlows = slices.DeleteFunc(c.bulkFlows, func(flow *bulkFlow) bool {
		if len(flow.queue)+len(flow.transfers) > 0 {
			flow.activeAt = c.context.Now
		}
		c.finishTransfers(flow)
		c.stampBulkCalls(flow)
		return c.context.Now-flow.activeAt >= bulkIdleTimeout
	})
}

// getBulkCycle returns the least time in which a flow sends one window.
func (c *Coordinator) getBulkCycle() time.Duration {
	return max(c.context.View.GetMaxRoundTrip(), minBulkRoundTrip)
}

// finishTransfers adjusts the window for each batch that has expired, or that all healthy and slow replicas have.
func (c *Coordinator) finishTransfers(flow *bulkFlow) {
	context := c.context
	var awaitedRegions uint8
	for region := range context.Layout.RegionCount {
		if context.View.Health[context.Layout.GetNode(region, flow.group)] <= wire.Slow {
			awaitedRegions |= 1 << region
		}
	}
	for ; len(flow.transfers) > 0; flow.transfers = flow.transfers[1:] {
		transfer := &flow.transfers[0]
		if awaitedRegions&^transfer.acknowledgedRegions != 0 {
			if context.Now < transfer.expiresAt {
				context.WakeAt(transfer.expiresAt)
				return
			}
			transfer.queueDelay = transfer.expiresAt - transfer.sentAt
		}
		flow.unacknowledgedBytes -= transfer.byteCount
		flow.recordDelay(transfer.queueDelay, context.Now)
		flow.adjustWindow(transfer, c.getBulkCycle(), context.Now)
	}
}

func (f *bulkFlow) recordDelay(delay, now time.Duration) {
	decayed := protocol.DecayDuration(f.peakDelay, now-f.peakAt, peakDelayHalfLife)
	f.peakDelay, f.peakAt = min(max(decayed, delay), maxPeakDelay), now
}

// adjustWindow moves the window towards a load of 100 percent or a queue delay of half a
// cycle. TCP raises its own window only while data waits.
func (f *bulkFlow) adjustWindow(transfer *bulkTransfer, cycle, now time.Duration) {
	if now-f.cycleStartedAt >= cycle {
		f.minDelays, f.cycleStartedAt = [2]time.Duration{transfer.queueDelay, f.minDelays[0]}, now
	}
	f.minDelays[0] = min(f.minDelays[0], transfer.queueDelay)
	// The delay shows late, so a linear response to it would oscillate around the target.
	delayError := 1 - float64(slices.Min(f.minDelays[:]))/float64(cycle/2)
	change := maxWindowChange * max(min(1-float64(transfer.loadPercent)/100, delayError*math.Abs(delayError)), -1)
	if change > 0 && f.windowBytes > fairWindowBytes {
		change *= math.Sqrt(fairWindowBytes / f.windowBytes)
	}
	if change < 0 || transfer.wasLimited {
		f.windowBytes = max(f.windowBytes+min(transfer.byteCount, f.windowBytes)*change, minBulkWindowBytes)
	}
}

func (c *Coordinator) stampBulkCalls(flow *bulkFlow) {
	context := c.context
	for c.dropEndedCalls(flow); len(flow.queue) > 0 && flow.unacknowledgedBytes < flow.windowBytes; {
		if context.Now < flow.nextSendAt {
			context.WakeAt(flow.nextSendAt)
			return
		}
		var calls []*call
		var restampMargin time.Duration
		transfer := bulkTransfer{id: c.stamper.nextID, sentAt: context.Now}
		for ; len(flow.queue) > 0 && len(calls) < wire.MaxBatchLength && transfer.byteCount < maxBatchBytes; c.dropEndedCalls(flow) {
			pending := flow.popCall()
			if pending.attemptCount > 0 {
				queuedBytes := pending.sentBytes * (pending.countRegularAttempts() + 1) // Its earlier attempts may be ahead of it.
				restampMargin = max(restampMargin, time.Duration(queuedBytes)*time.Second/restampBytesPerSecond<<pending.getBackoffExponent()+pending.lead)
			}
			calls, transfer.byteCount = append(calls, pending), transfer.byteCount+float64(pending.plan.Size)
		}
		var currentDelay time.Duration
		if len(flow.transfers) > 0 {
			currentDelay = context.Now - flow.transfers[0].sentAt - context.View.GetMaxRoundTrip()
		}
		flow.recordDelay(currentDelay, context.Now)
		// The margin also covers the growth of a queue that no acknowledgment shows yet.
		cycle := c.getBulkCycle()
		headroom := min(c.GetHeadroom()+minBulkMargin+max(flow.peakDelay, cycle/4)+cycle/2+restampMargin, maxLead)
		c.sendBatch(calls, c.getStampSlot(headroom), len(calls))
		transfer.expiresAt, transfer.wasLimited = context.Now+headroom+context.View.GetMaxRoundTrip(), len(flow.queue) > 0
		flow.transfers, flow.unacknowledgedBytes = append(flow.transfers, transfer), flow.unacknowledgedBytes+transfer.byteCount
		flow.nextSendAt = max(flow.nextSendAt, context.Now-pollInterval) + time.Duration(float64(cycle)*transfer.byteCount/flow.windowBytes)
	}
}

func (f *bulkFlow) popCall() *call {
	pending := f.queue[0]
	f.queue[0], f.queue, pending.queued = nil, f.queue[1:], false
	return pending
}

// dropEndedCalls fails the queued calls that are past their deadline, and removes the answered calls at the head of the queue.
func (c *Coordinator) dropEndedCalls(flow *bulkFlow) {
	if now := c.context.Now; now >= flow.minDeadline {
		flow.minDeadline = math.MaxInt64
		flow.queue = slices.DeleteFunc(flow.queue, func(pending *call) bool {
			if now < pending.deadline {
				flow.minDeadline = min(flow.minDeadline, pending.deadline)
				return false
			}
			if !pending.done {
				c.context.Counters[protocol.CallsTimedOut]++
				c.failCall(pending, fmt.Sprintf("the bulk call waited %v for capacity", now-pending.submittedAt))
			}
			pending.queued = false
			c.releaseCall(pending)
			return true
		})
	}
	for len(flow.queue) > 0 && flow.queue[0].done {
		c.releaseCall(flow.popCall())
	}
	if len(flow.queue) > 0 {
		c.context.WakeAt(flow.minDeadline)
	}
}

// sendBulkBatch sends batch on one route to each replica of group. A second would
// multiply its cost, and its stamp has the margin to do without.
func (c *Coordinator) sendBulkBatch(group int, batch *wire.Batch) {
	for region := range c.context.Layout.RegionCount {
		c.context.Send(c.context.Layout.GetNode(region, group), protocol.RouteBulk, batch)
	}
}
