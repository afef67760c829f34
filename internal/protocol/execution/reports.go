package execution

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/prefetch"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// heldMessageSize estimates the memory of an early message without its data.
	heldMessageSize = 256
	// maxStandbyResultBytes is the largest result that the standby gets a copy of.
	maxStandbyResultBytes = 64 << 10
	standbyCopyCount      = 2
)

func (e *Executor) sendReport(to topology.NodeID, ref wire.Ref, data txn.Report) {
	if to == e.context.Self {
		return
	}
	e.report = wire.Report{Ref: ref, Group: e.context.Group, Data: data}
	if e.context.Layout.GetRegion(to) == e.context.Region {
		e.context.Outbox.SendPaced(to, &e.report)
	} else {
		e.context.Outbox.SendBatched(to, &e.report)
	}
}

func (e *Executor) sendResult(to topology.NodeID, result *wire.Result) {
	if e.context.Layout.GetRegion(to) == e.context.Region {
		e.context.Outbox.SendPaced(to, result)
	} else {
		e.context.Outbox.SendWithStamps(to, result)
	}
}

// emitReport sends a task's report to the other participants in this region.
func (e *Executor) emitReport(t *task) {
	t.answer.report, t.scans = e.buildOwnReport(t), nil
	t.stage, t.reports[t.participant], t.reportedAt = stageReported, t.answer.report, e.context.Now
	e.addAnswerSize(t.slot, len(t.answer.report))
	if !t.slot.fromRecord {
		e.broadcastReport(t.Ref, &t.plan, t.answer.report)
	}
	for _, s := range t.subscribers {
		if !s.results {
			e.sendReport(s.node, t.Ref, t.answer.report)
		}
	}
}

func (e *Executor) broadcastReport(ref wire.Ref, plan *txn.Plan, data txn.Report) {
	for _, group := range plan.Groups {
		e.sendReport(e.context.GetLocalReplica(group), ref, data)
	}
}

// emitResult builds the result of a task of the home group, after evaluation.
// For VerdictEvaluated it returns the result's stored form.
func (e *Executor) emitResult(t *task, verdict txn.Verdict) (stored []byte) {
	t.answer.result = &wire.Result{Ref: t.Ref, Verdict: verdict}
	if t.answer.result.HasData() {
		t.answer.result.RequestID, t.answer.result.Digest = t.plan.ID, t.plan.GetDigest()
		if verdict == txn.VerdictEvaluated {
			stored, t.answer.result.Data = e.evaluation.EncodeStoredResult(t.answer.result.Digest)
		} else {
			t.answer.result.Data = e.evaluation.EncodeResult()
		}
		e.addAnswerSize(t.slot, len(t.answer.result.Data))
		t.answer.result.Trace = txn.Trace{
			FastPath: t.slot.fastPath, Fsync: e.SyncDuration, VoteWait: t.slot.voteWait,
			ExecutionQueue: t.reportedAt - t.slot.deliveredAt, ReportWait: e.context.Now - t.reportedAt,
		}
	}
	if !t.slot.fromRecord {
		e.pushResult(t.attempt, t.answer.result)
	}
	for _, s := range t.subscribers {
		if s.results {
			e.sendResult(s.node, t.answer.result)
		}
	}
	return stored
}

// pushResult sends result to the coordinator if it asked this region for it. A
// remote region also sends it to the standby and to the standby's own standby, in
// case the coordinator is paused, or both are.
func (e *Executor) pushResult(attempt *wire.Attempt, result *wire.Result) {
	if attempt.ResultRegions>>e.context.Region&1 == 0 {
		return
	}
	coordinator := attempt.ID.GetCoordinator()
	e.sendResult(coordinator, result)
	if e.context.Layout.GetRegion(coordinator) == e.context.Region || !result.HasData() || len(result.Data) > maxStandbyResultBytes {
		return
	}
	standby := coordinator
	for range min(standbyCopyCount, e.context.Layout.GroupCount-1) {
		standby = e.context.Layout.GetStandby(standby)
		e.sendResult(standby, result)
	}
}

// isRetained reports whether slot is delivered and its attempts are listed in
// memory, so that any other is excluded.
func (e *Executor) isRetained(slot state.Slot) bool { return slot > e.retained && slot <= e.delivered }

// HandleLateAttempt announces the exclusion of an attempt whose slot was
// delivered without it.
func (e *Executor) HandleLateAttempt(attempt *wire.Attempt) {
	if s, _ := e.slots.findAttempt(attempt.Ref); s != nil || !e.isRetained(attempt.Slot) {
		return
	}
	var plan txn.Plan
	decodePlan(&plan, attempt, e.context.Layout)
	e.broadcastReport(attempt.Ref, &plan, txn.ExcludedReport)
	e.pushResult(attempt, &wire.Result{Ref: attempt.Ref, Verdict: txn.VerdictExcluded})
}

// holdSlot returns an undelivered slot and charges size to it, or nil if the
// memory for early messages is exhausted; the message is then pulled again.
func (e *Executor) holdSlot(slot state.Slot, size int) *slotState {
	if e.heldSize > e.context.QueueBytes/10 {
		return nil
	}
	s := e.slots.getOrCreate(slot)
	s.size += heldMessageSize + size
	e.heldSize += heldMessageSize + size
	return s
}

// HandleReport accepts another group's report. All copies of it are equal.
func (e *Executor) HandleReport(report *wire.Report) {
	if report.Route == wire.RouteDirect {
		e.sharing.reportedSlots[report.Group] = max(e.sharing.reportedSlots[report.Group], report.Slot)
	}
	if report.Slot > e.delivered {
		if s := e.holdSlot(report.Slot, len(report.Data)); s != nil {
			s.earlyReports = append(s.earlyReports, report)
		}
		return
	}
	switch s, index := e.slots.findAttempt(report.Ref); {
	case s == nil:
		if e.isRetained(report.Slot) && report.Data.GetVerdict() != txn.VerdictExcluded {
			e.sendReport(e.context.GetLocalReplica(report.Group), report.Ref, txn.ExcludedReport)
		}
	case s.tasks != nil:
		t := s.tasks[index]
		prefetch.LoadObject(t)
		if !e.addReport(t, report.Group, report.Data) || !e.sharing.isShared(t) {
			return
		}
		if report.Route == wire.RouteDerived {
			e.sharing.advancedAt = e.context.Now
		} else {
			e.forwardReport(t, report.Group, report.Data)
		}
	}
}

// addReport stores a report and returns whether it was missing.
func (e *Executor) addReport(t *task, group int, data txn.Report) bool {
	participant := t.plan.GetParticipant(group)
	if participant < 0 || participant == t.participant || t.reports[participant] != nil {
		return false
	}
	t.reports[participant] = data
	t.missingCount--
	t.slot.missingCount--
	e.addBacklog(t.slot, len(data))
	if t.stage == stageReported && t.missingCount == 0 {
		e.ready = append(e.ready, t)
	}
	return true
}
