package execution

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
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
	// longQueues holds the hashes of the partitions that have become hot, some repeatedly, until a list finds that they no longer are.
	longQueues []uint64
}

func (e *Executor) observeLongQueue(p *partition) {
	if e.congestion.longQueues = append(e.congestion.longQueues, p.head.hash); !p.tail.granted {
		e.hot.observeQueue(p)
	}
}

func (e *Executor) reportCongestion() {
	c, context := &e.congestion, e.context
	if c.completeAt == 0 || !context.View.Synchronized || context.IsFrontierOverdue(e.delivered) {
		c.completeAt = context.Now + blockedDelay
	}
	isOutage, isIdle := e.context.HasBlockedGroup(), e.executed == e.delivered && len(e.deferred.slots) == 0
	if isIdle {
		c.longQueues = c.longQueues[:0]
	}
	if c.lastCount == 0 && (isOutage && context.Now <= c.completeAt || !isOutage && isIdle) ||
		!c.timer.Fire(context, min(congestionInterval+time.Duration(c.steadyCount)*intervalPerPartition, maxCongestionInterval)) {
		return
	}
	partitions := e.listCongestedPartitions(isOutage)
	if len(partitions) > 0 || c.lastCount > 0 || isOutage {
		slices.SortFunc(partitions, func(a, b wire.PartitionDelay) int { return cmp.Compare(a.Partition, b.Partition) })
		context.Post(protocol.RoleNetwork, &protocol.Congestion{Partitions: partitions})
	}
	c.lastCount, c.steadyCount = len(partitions), min(len(partitions), c.lastCount)
}

// listCongestedPartitions reads all unresolved tasks only of the blocked and the deferred slots. To read those of a whole backlog
// would slow the replica when it can least afford that.
func (e *Executor) listCongestedPartitions(isOutage bool) (partitions []wire.PartitionDelay) {
	c, context := &e.congestion, e.context
	// A later slot waits for a group that is behind, which is the one to limit.
	frontier := context.View.Groups[context.Group].Frontier
	for _, status := range context.View.ListActiveGroups() {
		frontier = min(frontier, status.Frontier)
	}
	var spreadDelay time.Duration
	lastSlot, taskCount := e.executed, 0
	for s := range e.listUnresolvedSlots() {
		delay, isBlocked := e.getOverdueDelay(s, isOutage)
		if delay == 0 {
			break
		}
		if isBlocked || s.slot <= e.executed {
			for t := range s.listUnresolvedTasks() {
				for i := range t.links {
					if link := &t.links[i]; link.previous == nil && (isBlocked || link.isInHotQueue()) {
						partitions = append(partitions, wire.PartitionDelay{Partition: wire.GetListedHash(link.hash), Delay: delay})
					}
				}
			}
		}
		if s.slot > e.executed && s.slot <= frontier {
			lastSlot, taskCount, spreadDelay = s.slot, taskCount+len(s.ids), max(spreadDelay, delay)
		}
	}
	slices.Sort(c.longQueues)
	c.longQueues = slices.DeleteFunc(slices.Compact(c.longQueues), func(hash uint64) bool {
		p := e.overlay.getLane(hash).partitions.findValue(hash).partition
		if p == nil || p.queueLength < hotQueueLength {
			return true
		}
		if s := p.head.task.slot; s.slot > e.executed {
			if delay, isBlocked := e.getOverdueDelay(s, isOutage); delay > 0 && !isBlocked {
				partitions = append(partitions, wire.PartitionDelay{Partition: wire.GetListedHash(hash), Delay: delay})
			}
		}
		return false
	})
	if e.hasColdTasks(lastSlot, max(minSpreadCount, taskCount/spreadRatio)) {
		partitions = append(partitions, wire.PartitionDelay{Partition: wire.WholeGroup, Delay: spreadDelay})
	}
	return partitions
}

// getOverdueDelay returns the delay to list for the queues whose heads are in s, or 0 if s is not overdue.
func (e *Executor) getOverdueDelay(s *slotState, isOutage bool) (delay time.Duration, isBlocked bool) {
	view := e.context.View
	if delay = e.context.ClusterTime - s.slot.GetEndTime(); delay < view.GetDecisionDelay()+overdueDelay {
		return 0, false
	}
	maxWait := view.GetBlockedLag()
	if isOutage {
		maxWait = blockedDelay
	}
	// A replica that catches up has old slots, but they do not wait.
	if e.context.Now-s.deliveredAt > maxWait { // Every coordinator must take it for blocked, whatever its round trips.
		return max(delay, 2*view.GetBlockedLag()), true
	}
	return min(delay, view.GetBlockedLag()), false
}

// hasColdTasks reports whether at least minCount tasks of the slots in (executed, through] have not reported, and are in no hot queue.
func (e *Executor) hasColdTasks(through state.Slot, minCount int) bool {
	for _, s := range e.slots.getRange(e.executed, through) {
		if s.unresolvedCount == 0 {
			continue
		}
		for t := range s.listTasksBefore(stageReported) {
			isCold := true
			for i := range t.links {
				isCold = isCold && !t.links[i].isInHotQueue()
			}
			if isCold {
				if minCount--; minCount == 0 {
					return true
				}
			}
		}
	}
	return false
}

func (link *queueLink) isInHotQueue() bool {
	return link.partition != nil && link.partition.queueLength >= hotQueueLength
}
