package execution

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
)

const (
	// A list is repeated every congestionInterval, and a long one less often.
	congestionInterval   = 50 * time.Millisecond
	intervalPerPartition = 60 * time.Microsecond
	maxCongestedCount    = 16 << 10
	// overdueDelay is how long after its decision an attempt in a hot queue is overdue.
	overdueDelay = 100 * time.Millisecond
)

// congestion tells the coordinators which partitions cannot take more requests: hot ones whose
// queues are overdue, and any that is blocked. A request that joined a blocked queue would block
// its other partitions too, until the whole group stood still.
type congestion struct {
	timer     protocol.Timer
	lastCount int
}

func (e *Executor) reportCongestion() {
	c, context := &e.congestion, e.context
	if c.lastCount == 0 && e.executed == e.delivered && len(e.deferred.slots) == 0 ||
		!c.timer.Fire(context, congestionInterval+time.Duration(c.lastCount)*intervalPerPartition) {
		return
	}
	var partitions []wire.PartitionDelay
	for s := range e.listUnresolvedSlots() {
		delay := context.ClusterTime - s.slot.GetEndTime()
		if delay < context.View.GetDecisionDelay()+overdueDelay || len(partitions) >= maxCongestedCount {
			break
		}
		// A replica that catches up has old slots, but they do not wait.
		isBlocked := context.Now-s.deliveredAt > context.View.GetBlockedLag()
		if !isBlocked {
			delay = min(delay, context.View.GetBlockedLag())
		}
		for t := range s.listUnresolvedTasks() {
			for i := range t.links {
				if link := &t.links[i]; link.previous == nil && (isBlocked || link.partition != nil && link.partition.queueLength >= hotQueueLength) {
					partitions = append(partitions, wire.PartitionDelay{Partition: link.hash, Delay: delay})
				}
			}
		}
	}
	if len(partitions) > 0 || c.lastCount > 0 {
		slices.SortFunc(partitions, func(a, b wire.PartitionDelay) int { return cmp.Compare(a.Partition, b.Partition) })
		context.Post(protocol.RoleNetwork, &protocol.Congestion{Partitions: partitions})
	}
	c.lastCount = len(partitions)
}
