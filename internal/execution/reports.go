package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/prefetch"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	"github.com/forestamp/forestamp/internal/wire"
)

const (
	// heldMessageSize estimates the memory of an early message without its data.
	heldMessageSize = 256
	// maxStandbyResultBytes is the largest result that the standby gets a copy of.
	maxStandbyResultBytes = 64 << 10
	standbyCopyCount      = 2

	pullPollInterval = 10 * time.Millisecond
	// A report is pulled from all regions once it is missing for silentPullDelay
	// while the local replica of its group sends nothing, or for slowPullDelay
	// plus a round trip in any case.
	silentPullDelay = 30 * time.Millisecond
	slowPullDelay   = 150 * time.Millisecond
	// maxPulledSlots bounds the pulls in flight to those of the oldest slots.
	maxPulledSlots = 512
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

func (e *Executor) answerExcluded(ref wire.Ref, s subscriber) {
	if s.results {
		e.sendResult(s.node, &wire.Result{Ref: ref, Verdict: txn.VerdictExcluded})
	} else {
		e.sendReport(s.node, ref, txn.ExcludedReport)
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
		if e.addReport(t, report.Group, report.Data) && report.Route != wire.RouteDerived && e.sharing.isShared(t) {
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

// HandlePull answers what is ready and remembers the rest.
func (e *Executor) HandlePull(from topology.NodeID, pull *wire.Pull) {
	if pull.Slot <= e.retained {
		if !pull.Results { // A coordinator that gets no answer stamps a new attempt.
			e.readRecords(recordQuery{peer: from, pull: pull}, max(pull.Slot, 1)-1, pull.Slot)
		}
		return
	}
	if pull.Slot > e.delivered {
		if s := e.holdSlot(pull.Slot, 8*len(pull.IDs)); s != nil {
			s.earlyPulls = append(s.earlyPulls, earlyPull{from, pull})
		}
		return
	}
	requester := subscriber{node: from, results: pull.Results}
	for _, id := range pull.IDs {
		ref := wire.Ref{Slot: pull.Slot, ID: id}
		switch s, index := e.slots.findAttempt(ref); {
		case s == nil:
			e.answerExcluded(ref, requester)
		case pull.Results && s.answers[index].result != nil:
			e.sendResult(from, s.answers[index].result)
		case !pull.Results && s.answers[index].report != nil:
			e.sendReport(from, ref, s.answers[index].report)
		case s.tasks != nil && !slices.Contains(s.tasks[index].subscribers, requester):
			s.tasks[index].subscribers = append(s.tasks[index].subscribers, requester)
		}
	}
}

// pullReports asks every replica of a group for its overdue reports. It asks for
// whole slots, queued tasks included, so that a chain of dependent attempts
// costs one round trip and not one each.
func (e *Executor) pullReports() {
	if e.executed == e.delivered || e.context.Saturated || !e.pullTimer.Fire(e.context, pullPollInterval) {
		return
	}
	slots := e.slots.getRange(e.executed, e.delivered)
	for _, s := range slots[:min(len(slots), maxPulledSlots)] {
		if s.missingCount == 0 || e.context.Now < s.nextPullAt {
			continue
		}
		if !e.hasOverdueGroup(s) {
			break // Later slots were delivered later.
		}
		s.nextPullAt = e.context.Now + min(max(pullPollInterval, (e.context.Now-s.deliveredAt)/8), slowPullDelay)
		var groups []int
		for _, t := range s.tasks {
			for participant, report := range t.reports {
				if group := t.plan.Groups[participant]; report == nil && group != e.context.Group && !slices.Contains(groups, group) {
					groups = append(groups, group)
				}
			}
		}
		for _, group := range groups {
			if e.isOverdue(s, group) {
				e.pullGroup(s, group)
			}
		}
	}
}

// hasOverdueGroup reports whether any group would be overdue if s lacked its report.
func (e *Executor) hasOverdueGroup(s *slotState) bool {
	for group := range e.context.Layout.GroupCount {
		if group != e.context.Group && e.isOverdue(s, group) {
			return true
		}
	}
	return false
}

func (e *Executor) isOverdue(s *slotState, group int) bool {
	peers, local, age := &e.context.Peers, e.context.GetLocalReplica(group), e.context.Now-s.deliveredAt
	return !peers.IsHealthy(local) || age >= silentPullDelay && peers.IsSilentFor(local, silentPullDelay) ||
		age >= slowPullDelay+peers.GetMaxRoundTrip()
}

func (e *Executor) pullGroup(s *slotState, group int) {
	index := slices.IndexFunc(s.pulls, func(p groupPull) bool { return p.group == group })
	if index < 0 {
		s.pulls = append(s.pulls, groupPull{group, e.context.Now})
	} else if e.context.Now-s.pulls[index].pulledAt >= slowPullDelay+2*e.context.Peers.GetMaxRoundTrip() {
		s.pulls[index].pulledAt = e.context.Now
	} else {
		return
	}
	pull := &wire.Pull{Slot: s.slot}
	for _, t := range s.tasks {
		if participant := t.plan.GetParticipant(group); participant >= 0 && t.reports[participant] == nil {
			pull.IDs = append(pull.IDs, t.ID)
		}
	}
	e.context.Counters[protocol.ReportPulls]++
	for region := range e.context.Layout.RegionCount {
		// A pull this late suggests overload, which more frames would worsen.
		if node := e.context.Layout.GetNode(region, group); e.context.Now-s.deliveredAt >= slowPullDelay {
			e.context.Outbox.SendBatched(node, pull)
		} else {
			e.context.Outbox.Send(node, pull)
		}
	}
}
