package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// sharePollInterval is the period at which blocked tasks are examined.
	sharePollInterval = 2 * time.Millisecond
	// minChainedCount is the number of tasks that must be blocked both here and in
	// another group before any is shared. Fewer cost less than the sharing does.
	minChainedCount = 4
	// If the oldest shared task stays blocked for reshareInterval, a message may be
	// lost, so everything is shared again, unless derived reports are still arriving.
	// Progress alone proves nothing: a chain that the evaluator lost advances too.
	reshareInterval = 200 * time.Millisecond
	// maxSharedBytes bounds the request and the values that one task shares.
	maxSharedBytes = 32 << 10
	// maxTasksPerPass bounds the work of one pass over a long backlog.
	maxTasksPerPass = 512
	// maxSharedCount bounds the shared tasks that are still blocked, and so the
	// evaluator's queue: it serves all groups, and its own must not fall behind.
	maxSharedCount = 4096
)

// sharing describes blocked tasks to the regional Evaluator. It is only an
// accelerator: the replica carries on regardless and uses the first copy of
// each report.
type sharing struct {
	blocked []taskHandle // Queued behind others and not shared, in execution order.
	shared  []taskHandle // Shared in this epoch and perhaps still queued, in about that order.
	// reportedSlots holds, by group, the highest slot of its reports so far.
	reportedSlots []state.Slot

	evaluator topology.NodeID
	// epoch changes whenever the evaluator may have forgotten what was shared.
	epoch, pass uint64
	advancedAt  time.Duration // The epoch's start, or when a derived report last came first.
	timer       protocol.Timer
}

func (s *sharing) isShared(t *task) bool { return t.sharedEpoch == s.epoch }

// chooseEvaluator returns the healthy node of this region with the highest
// group, which is not a reference clock if there is a choice.
func (e *Executor) chooseEvaluator() topology.NodeID {
	for group := e.context.Layout.GroupCount - 1; group > e.context.Group; group-- {
		if node := e.context.GetLocalReplica(group); e.context.Peers.IsHealthy(node) {
			return node
		}
	}
	return e.context.Self
}

// ShareBlockedTasks tells the evaluator of the tasks that wait for others.
func (e *Executor) ShareBlockedTasks() {
	s, now := &e.sharing, e.context.Now
	for len(s.shared) > 0 && !s.shared[0].isBefore(stageReported) {
		s.shared = s.shared[1:]
	}
	for len(s.blocked) > 0 && !s.blocked[0].isBefore(stageReported) {
		s.blocked = s.blocked[1:]
	}
	if len(s.blocked)+len(s.shared) == 0 || e.context.Saturated || !s.timer.Fire(e.context, sharePollInterval) {
		return
	}
	stalled := len(s.shared) > 0 && now-max(s.shared[0].task.slot.deliveredAt, s.advancedAt) >= reshareInterval
	if evaluator := e.chooseEvaluator(); evaluator != s.evaluator || stalled {
		s.evaluator, s.advancedAt, s.blocked, s.shared = evaluator, now, append(s.shared, s.blocked...), nil
		s.epoch++
	}
	if len(s.shared) >= maxSharedCount {
		return
	}
	examined := s.blocked[:min(len(s.blocked), maxTasksPerPass)]
	candidates := slices.DeleteFunc(examined, func(h taskHandle) bool { return !h.isBefore(stageReported) || s.isShared(h.task) })
	s.blocked = s.blocked[len(examined)-len(candidates):]
	candidates = s.blocked[:copy(s.blocked, candidates)]
	chainedCount := len(s.shared)
	for _, h := range candidates {
		if s.isBlockedElsewhere(h.task) {
			chainedCount++
		}
	}
	if chainedCount < minChainedCount {
		return
	}
	s.pass++
	for _, h := range candidates {
		if s.isBlockedElsewhere(h.task) {
			e.shareTask(h.task)
		}
	}
}

// isBlockedElsewhere reports whether a group has reported for the task's slot but
// not for the task. Each such task costs a network hop in series; a queue on one
// hot account, whose counterparties are free, costs none and is not shared.
func (s *sharing) isBlockedElsewhere(t *task) bool {
	for participant, group := range t.plan.Groups {
		if participant != t.participant && t.reports[participant] == nil && s.reportedSlots[group] >= t.Slot {
			return true
		}
	}
	return false
}

// shareTask shares t and the tasks ahead of it, and reports whether it could.
func (e *Executor) shareTask(t *task) bool {
	s := &e.sharing
	if s.isShared(t) {
		return true
	}
	if t.unsharablePass == s.pass {
		return false
	}
	t.unsharablePass = s.pass
	dependency := describeTask(t)
	if dependency == nil {
		return false
	}
	var buffer [8]*task
	blockers := buffer[:0]
	for i := range t.links {
		blockers = t.links[i].appendBlockers(blockers)
	}
	for _, blocker := range blockers {
		if !e.shareTask(blocker) {
			return false
		}
		dependency.Predecessors = append(dependency.Predecessors, blocker.Ref)
	}
	e.context.Counters[protocol.AttemptsShared]++
	t.sharedEpoch, s.shared = s.epoch, append(s.shared, t.getHandle())
	e.context.Outbox.Send(s.evaluator, dependency)
	for participant, report := range t.reports {
		if report != nil && participant != t.participant {
			e.forwardReport(t, t.plan.Groups[participant], report)
		}
	}
	return true
}

// describeTask returns the sources of the task's report, or nil if the evaluator
// cannot derive it: the task scans, is large, awaits the store, or follows an
// unresolved attempt of the same request.
func describeTask(t *task) *wire.Dependency {
	size := len(t.plan.Body)
	if len(t.plan.Scans) > 0 || size > maxSharedBytes {
		return nil
	}
	keys := t.getDataKeys()
	dependency := &wire.Dependency{Attempt: t.attempt, WriteVersion: t.writeVersion, Reported: t.stage == stageReported, Keys: make([]wire.KeySource, len(keys))}
	for i := range t.keys {
		key := &t.keys[i]
		unresolved := key.previousUser.isBefore(stageResolved)
		switch {
		case !key.entry.loaded || key.entry.omittedBytes > 0 || unresolved && i == len(keys):
			return nil
		case i == len(keys):
			dependency.StoredResult = key.entry.Value
		case unresolved:
			dependency.Keys[i].Writer = key.previousUser.ref
			continue
		default:
			dependency.Keys[i].State = key.entry.KeyState
		}
		if size += len(key.entry.Value); size > maxSharedBytes {
			return nil
		}
	}
	return dependency
}

func (e *Executor) forwardReport(t *task, group int, data txn.Report) {
	e.context.Outbox.Send(e.sharing.evaluator, &wire.Report{Ref: t.Ref, Group: group, Route: wire.RouteEvaluator, Data: data})
}
