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
	congestionInterval    = 50 * time.Millisecond
	intervalPerPartition  = 60 * time.Microsecond
	maxCongestionInterval = time.Second
	// blockedDelay is how long after its delivery an attempt counts as blocked while a group is.
	blockedDelay = 200 * time.Millisecond
	// overdueDelay is how long after its decision an attempt in a hot queue is overdue.
	overdueDelay = 100 * time.Millisecond
	// A backlog has spread if at least minSpreadCount overdue tasks, and one in spreadRatio, wait in
	// queues that are not hot.
	minSpreadCount = 256
	spreadRatio    = 16
)

// congestion tells the coordinators which partitions cannot take more requests: hot ones whose
// queues are overdue, and any that is blocked. A request that joined a blocked queue would block
// its other partitions too, until the whole group stood still. If that has begun, it lists
// wire.WholeGroup. While a group is blocked it also sends an empty list, because a missing one then counts as unknown.
type congestion struct {
	timer     protocol.Timer
	lastCount int
	// steadyCount is the smaller length of the last two lists. One that has just grown may grow further, so the next is not delayed.
	steadyCount int
	// completeAt is blockedDelay after the replica started or last trailed cluster time. An earlier list may omit blocked partitions.
	completeAt time.Duration
}

func (e *Executor) reportCongestion() {
	c, context := &e.congestion, e.context
	if c.completeAt == 0 || !context.View.Synchronized || context.IsFrontierOverdue(e.delivered) {
		c.completeAt = context.Now + blockedDelay
	}
	isOutage, isIdle := e.context.HasBlockedGroup(), e.executed == e.delivered && len(e.deferred.slots) == 0
	if c.lastCount == 0 && (isOutage && context.Now <= c.completeAt || !isOutage && isIdle) ||
		!c.timer.Fire(context, min(congestionInterval+time.Duration(c.steadyCount)*intervalPerPartition, maxCongestionInterval)) {
		return
	}
	var partitions []wire.PartitionDelay
	var taskCount, spreadCount int
	var spreadDelay time.Duration
	// A later slot waits for a group that is behind, which is the one to limit.
	frontier := context.View.Groups[context.Group].Frontier
	for _, status := range context.View.ListActiveGroups() {
		frontier = min(frontier, status.Frontier)
	}
	maxWait := context.View.GetBlockedLag()
	if isOutage {
		maxWait = blockedDelay
	}
	for s := range e.listUnresolvedSlots() {
		delay := context.ClusterTime - s.slot.GetEndTime()
		if delay < context.View.GetDecisionDelay()+overdueDelay {
			break
		}
		// A replica that catches up has old slots, but they do not wait.
		isBlocked := context.Now-s.deliveredAt > maxWait
		if isBlocked { // Every coordinator must take it for blocked, whatever its round trips.
			delay = max(delay, 2*context.View.GetBlockedLag())
		} else {
			delay = min(delay, context.View.GetBlockedLag())
		}
		coldCount := 0
		for t := range s.listUnresolvedTasks() {
			isCold := t.stage == stageQueued
			for i := range t.links {
				link := &t.links[i]
				isHot := link.partition != nil && link.partition.queueLength >= hotQueueLength
				if isCold = isCold && !isHot; link.previous == nil && (isBlocked || isHot) {
					partitions = append(partitions, wire.PartitionDelay{Partition: wire.GetListedHash(link.hash), Delay: delay})
				}
			}
			if isCold {
				coldCount++
			}
		}
		if s.slot > e.executed && s.slot <= frontier {
			taskCount, spreadCount, spreadDelay = taskCount+len(s.ids), spreadCount+coldCount, max(spreadDelay, delay)
		}
	}
	if spreadCount >= max(minSpreadCount, taskCount/spreadRatio) {
		partitions = append(partitions, wire.PartitionDelay{Partition: wire.WholeGroup, Delay: spreadDelay})
	}
	if len(partitions) > 0 || c.lastCount > 0 || isOutage {
		slices.SortFunc(partitions, func(a, b wire.PartitionDelay) int { return cmp.Compare(a.Partition, b.Partition) })
		context.Post(protocol.RoleNetwork, &protocol.Congestion{Partitions: partitions})
	}
	c.lastCount, c.steadyCount = len(partitions), min(len(partitions), c.lastCount)
}
