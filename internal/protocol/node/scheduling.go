package node

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// One flush handles at most maxFlushWork units of execution messages and
// delivers at most as many units of attempts, about a millisecond of each. Votes
// and stamps then stay on time under any load, and overload appears only as
// execution lag, instead of as late attempts that are stamped again.
const (
	maxFlushWork = 512
	// saturationDelay is how long execution work must remain for Context.Saturated.
	saturationDelay = 30 * time.Millisecond
	// maxDeferredCount bounds the queue. Whatever is dropped is pulled again.
	maxDeferredCount = 1 << 17
)

// deferredMessage is a message for execution that waits for its turn.
type deferredMessage struct {
	from    topology.NodeID
	message wire.Message
}

// getWork returns the cost of a message, in units of one report or one key.
func getWork(message wire.Message) int {
	switch message := message.(type) {
	case *wire.Dependency:
		return 1 + len(message.Keys)
	case *wire.Pull:
		return len(message.IDs)
	}
	return 1
}

func (n *Node) deferMessage(from topology.NodeID, message wire.Message) {
	// A saturated replica leaves other regions' pulls to its peers; answering them
	// would multiply the load that makes their reports late.
	if _, isPull := message.(*wire.Pull); isPull && n.context.Saturated && n.context.Layout.GetRegion(from) != n.context.Region {
		return
	}
	if len(n.deferred)-n.deferredStart < maxDeferredCount {
		n.deferred = append(n.deferred, deferredMessage{from, message})
	}
}

// wasSaturated reports whether the node was saturated during the last heartbeats.
func (n *Node) wasSaturated() bool { return n.context.Now < n.saturatedUntil }

// hasExecutionWork reports whether advanceExecution would have more than a little to do.
func (n *Node) hasExecutionWork() bool {
	return len(n.deferred) > 0 || n.executor.HasReadyTasks() || n.replica.GetDecidedSlot() > n.executor.GetProgress().Delivered
}

// advanceExecution advances execution by one flush's share of work.
func (n *Node) advanceExecution() {
	deliveryWork := 0
	for deliveryWork < maxFlushWork && n.executor.HasCapacity() {
		delivery, ok := n.replica.Deliver()
		if !ok {
			break
		}
		n.executor.Deliver(delivery.Slot, delivery.Attempts, delivery.FastPath)
		for _, attempt := range delivery.Attempts {
			deliveryWork += int(attempt.StepCount)
		}
		for _, attempt := range delivery.Excluded {
			n.executor.HandleLateAttempt(attempt)
		}
	}
	messageWork := 0
	for progressed := true; progressed; progressed = n.context.Outbox.DrainLocal(n.handleLocal) {
		for ; n.deferredStart < len(n.deferred) && messageWork < maxFlushWork; n.deferredStart++ {
			next := n.deferred[n.deferredStart]
			n.deferred[n.deferredStart] = deferredMessage{}
			messageWork += getWork(next.message)
			n.handleExecutionMessage(next.from, next.message)
		}
		n.executor.Run()
		n.executor.ShareBlockedTasks()
		n.evaluator.Run()
	}
	if n.deferredStart*2 >= len(n.deferred) {
		count := copy(n.deferred, n.deferred[n.deferredStart:])
		clear(n.deferred[count:])
		n.deferred, n.deferredStart = n.deferred[:count], 0
	}
	if deliveryWork < maxFlushWork && len(n.deferred) == 0 && !n.executor.HasReadyTasks() {
		n.unsaturatedAt = n.context.Now
	} else {
		n.context.WakeAt(n.context.Now)
	}
	if n.context.Saturated = n.context.Now-n.unsaturatedAt >= saturationDelay; n.context.Saturated {
		n.saturatedUntil = n.context.Now + 2*protocol.GroupHeartbeatInterval
	}
	n.replica.Release(n.executor.GetProgress().Applied)
}

func (n *Node) handleExecutionMessage(from topology.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Report:
		if message.Route == wire.RouteEvaluator {
			n.evaluator.HandleReport(message)
		} else {
			n.executor.HandleReport(message)
		}
	case *wire.Dependency:
		n.evaluator.HandleDependency(n.context.Layout.GetGroup(from), message)
	case *wire.Pull:
		n.executor.HandlePull(from, message)
	}
}
