package ordering

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// bulkKeyBytes is the memory that execution needs for a key, beyond its encoding.
	bulkKeyBytes = 128
	// For yieldDuration after an ordinary batch, bulk batches may cause a lag of only maxYieldingLag.
	yieldDuration  = 2 * time.Second
	maxYieldingLag = 40 * time.Millisecond
)

// bulkLoad measures how near a replica is to the load at which bulk batches must slow down.
type bulkLoad struct {
	unapplied     []bulkBatch
	unappliedSize int
	lag           time.Duration // Of execution, beyond the usual delay of a decision.
	yieldUntil    time.Duration
}

type bulkBatch struct {
	slot state.Slot
	size int
}

// recordBatch follows the acceptance of batch, which loads keyCount keys.
func (b *bulkLoad) recordBatch(c *protocol.Context, batch *wire.Batch, keyCount int) {
	if !batch.IsBulk {
		b.yieldUntil = c.Now + yieldDuration
		return
	}
	size := batch.GetMemorySize() + bulkKeyBytes*keyCount
	b.unapplied, b.unappliedSize = append(b.unapplied, bulkBatch{batch.Slot, size}), b.unappliedSize+size
}

func (b *bulkLoad) recordProgress(c *protocol.Context, progress *wire.Progress) {
	b.lag = c.ClusterTime - progress.Awaited.GetEndTime() - c.View.GetDecisionDelay()
	if !hasHealthyFastQuorum(c) { // Each decision takes a second hop, which no smaller window would shorten.
		b.lag -= c.View.GetDecisionDelay()
	}
	b.unapplied = slices.DeleteFunc(b.unapplied, func(batch bulkBatch) bool {
		isApplied := batch.slot <= progress.Applied
		if isApplied {
			b.unappliedSize -= batch.size
		}
		return isApplied
	})
}

func hasHealthyFastQuorum(c *protocol.Context) bool {
	healthyCount := 0
	for region := range c.Layout.RegionCount {
		if c.HasHealthyReplica(c.Group, 1<<region) {
			healthyCount++
		}
	}
	return healthyCount >= newQuorums(c.Layout.RegionCount).fast
}

// getBulkLoadPercent returns wire.BulkAck.LoadPercent. While it yields, a stall of the store at 100
// percent still leaves room for the ordinary batches in the queues of ordering and of execution.
func (r *Replica) getBulkLoadPercent() uint8 {
	b, backlogBytes := &r.bulk, float64(r.context.GetQueueBytes(protocol.BacklogShare)+1)
	load := max(float64(r.bodies.heldSize)/float64(r.getMaxHeldSize()*3/4+1), float64(b.unappliedSize)/(backlogBytes*5/4))
	if r.context.Now < b.yieldUntil {
		load = max(load, float64(b.unappliedSize)/(backlogBytes/3), float64(b.lag)/float64(maxYieldingLag))
	}
	return uint8(min(100*load, math.MaxUint8))
}
