package coordinator

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// relayDelay is how overdue a watermark is when the standby takes over.
	relayDelay = 6 * time.Millisecond
	// maxRelayedBodyBytes is the largest attempt that the standby gets a copy of.
	maxRelayedBodyBytes = 4 << 10
	relaysPerSecond     = 5
)

// relay finishes the broadcast of the busy coordinator whose standby this is.
//
// That coordinator sends each batch here first. If it then pauses, some replicas
// have the batch and others do not, which would split their votes, and the
// farthest wait for its watermark. The relay sends them its last attempts and
// then tells them to stop waiting.
type relay struct {
	primary topology.NodeID
	batches []relayBatch // Those that jitter may still be delaying.
	budget  protocol.TokenBucket
}

type relayBatch struct {
	*wire.Watermark
	receivedAt time.Duration
}

// HandleWatermark keeps the attempts that accompany a watermark to the standby.
func (c *Coordinator) HandleWatermark(from topology.NodeID, watermark *wire.Watermark) {
	r, now := &c.relay, c.context.Now
	if from == watermark.Coordinator && c.context.Layout.GetStandby(from) == c.context.Self {
		r.batches = slices.DeleteFunc(r.batches, func(batch relayBatch) bool { return now-batch.receivedAt > watermark.Timeout })
		r.primary, r.batches = from, append(r.batches, relayBatch{watermark, now})
	}
}

func (c *Coordinator) pollRelay() {
	r, context := &c.relay, c.context
	if len(r.batches) == 0 {
		return
	}
	last := r.batches[len(r.batches)-1]
	if deadline := last.receivedAt + protocol.GetStampPeriod(context.Layout).GetEndTime() + relayDelay; context.Now < deadline {
		context.WakeAt(deadline)
		return
	}
	// After a pause of this node itself, the replicas have stopped waiting.
	if context.Now-last.receivedAt < last.Timeout && r.budget.Take(context.Now, 1, relaysPerSecond, relaysPerSecond) {
		context.Counters[protocol.BroadcastsRelayed]++
		for _, batch := range r.batches {
			for _, attempt := range batch.Attempts {
				var plan txn.Plan
				if plan.Decode(attempt.Body, context.Layout) == nil {
					c.broadcastAttempt(attempt, plan.Groups)
				}
			}
		}
		c.sendWatermark(&wire.Watermark{Coordinator: r.primary, Slot: last.Slot})
	}
	clear(r.batches)
	r.batches = r.batches[:0]
}
