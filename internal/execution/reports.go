package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	"github.com/forestamp/forestamp/internal/wire"
)

const (
	// heldTaskSize estimates the memory of a task without its attempt.
	heldTaskSize = 256
	// maxStandbyResultBytes is the largest result that the standby gets a copy of.
	maxStandbyResultBytes = 64 << 10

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
		e.context.Outbox.Send(to, &e.report)
	} else {
		e.context.Outbox.SendBatched(to, &e.report)
	}
}

func (e *Executor) sendResult(to topology.NodeID, result *wire.Result) {
	if e.context.Layout.GetRegion(to) == e.context.Region {
		e.context.Outbox.Send(to, result)
	} else {
		e.context.Outbox.SendBatched(to, result)
	}
}

// emitReport sends a task's report to the other participants in this region.
func (e *Executor) emitReport(t *task) {
	t.ownReport, t.scans = e.buildOwnReport(t), nil
	t.stage, t.reports[t.participant], t.reportedAt = stageReported, t.ownReport, e.context.Now
	e.addBacklog(t.slot, len(t.ownReport))
	if !t.slot.fromRecord {
		e.broadcastReport(t.attempt, t.ownReport)
	}
	for _, s := range t.subscribers {
		if !s.results {
			e.sendReport(s.node, t.Ref, t.ownReport)
		}
	}
}

func (e *Executor) broadcastReport(attempt *wire.Attempt, data txn.Report) {
	for _, group := range attempt.Plan.Groups {
		e.sendReport(e.context.GetLocalReplica(group), attempt.Ref, data)
	}
}

// emitResult builds the result of a task of the home group, after evaluation.
func (e *Executor) emitResult(t *task, verdict txn.Verdict) {
	t.result = &wire.Result{Ref: t.Ref, Verdict: verdict}
	if t.result.HasData() {
		t.result.RequestID, t.result.Digest, t.result.Data = t.attempt.Plan.ID, t.attempt.Plan.GetDigest(), e.evaluation.EncodeResult()
		t.result.Trace = txn.Trace{
			FastPath: t.slot.fastPath, Fsync: e.SyncDuration, VoteWait: t.slot.voteWait,
			ExecutionQueue: t.reportedAt - t.slot.deliveredAt, ReportWait: e.context.Now - t.reportedAt,
		}
	}
	if !t.slot.fromRecord {
		e.pushResult(t.attempt, t.result)
	}
	for _, s := range t.subscribers {
		if s.results {
			e.sendResult(s.node, t.result)
		}
	}
}

// pushResult sends result to the coordinator if it asked this region for it. A
// remote region also sends it to the standby, in case the coordinator is paused.
func (e *Executor) pushResult(attempt *wire.Attempt, result *wire.Result) {
	if attempt.ResultRegions>>e.context.Region&1 == 0 {
		return
	}
	coordinator := attempt.ID.GetCoordinator()
	e.sendResult(coordinator, result)
	standby := e.context.Layout.GetStandby(coordinator)
	if standby != coordinator && e.context.Layout.GetRegion(standby) != e.context.Region && result.HasData() && len(result.Data) <= maxStandbyResultBytes {
		e.sendResult(standby, result)
	}
}

// exclude tells everyone who waits for a held task that its slot lacks it.
func (e *Executor) exclude(t *task) {
	if t.work != nil {
		if !t.slot.fromRecord {
			e.announceExclusion(t.attempt)
		}
		e.detach(t)
	}
	for _, report := range t.earlyReports {
		e.sendReport(e.context.GetLocalReplica(report.Group), t.Ref, txn.ExcludedReport)
	}
	for _, s := range t.subscribers {
		e.answerExcluded(t.Ref, s)
	}
}

func (e *Executor) announceExclusion(attempt *wire.Attempt) {
	e.broadcastReport(attempt, txn.ExcludedReport)
	e.pushResult(attempt, &wire.Result{Ref: attempt.Ref, Verdict: txn.VerdictExcluded})
}

func (e *Executor) answerExcluded(ref wire.Ref, s subscriber) {
	if s.results {
		e.sendResult(s.node, &wire.Result{Ref: ref, Verdict: txn.VerdictExcluded})
	} else {
		e.sendReport(s.node, ref, txn.ExcludedReport)
	}
}

// isRetained reports whether slot is delivered and its tasks are in memory, so
// that an attempt without a task is excluded.
func (e *Executor) isRetained(slot state.Slot) bool { return slot > e.retained && slot <= e.delivered }

// HandleLateAttempt announces the exclusion of an attempt that arrived after its
// slot was delivered without it.
func (e *Executor) HandleLateAttempt(attempt *wire.Attempt) {
	if e.isRetained(attempt.Slot) && e.slots.findTask(attempt.Ref) == nil {
		e.announceExclusion(attempt)
	}
}

// holdTask returns the task of an undelivered slot and charges size to it, or
// nil if the memory for such tasks is exhausted; the message is then pulled again.
func (e *Executor) holdTask(ref wire.Ref, size int) *task {
	if e.heldSize > maxHeldSize {
		return nil
	}
	s := e.slots.getOrCreate(ref.Slot)
	s.size += heldTaskSize + size
	e.heldSize += heldTaskSize + size
	return s.getOrCreateTask(ref.ID)
}

// HandleReport accepts another group's report. All copies of it are equal.
func (e *Executor) HandleReport(report *wire.Report) {
	if report.Route == wire.RouteDirect {
		e.sharing.reportedSlots[report.Group] = max(e.sharing.reportedSlots[report.Group], report.Slot)
	}
	var t *task
	if report.Slot > e.delivered {
		t = e.holdTask(report.Ref, len(report.Data))
	} else if t = e.slots.findTask(report.Ref); t == nil && e.isRetained(report.Slot) && report.Data.GetVerdict() != txn.VerdictExcluded {
		e.sendReport(e.context.GetLocalReplica(report.Group), report.Ref, txn.ExcludedReport)
	}
	switch {
	case t == nil:
	case t.work != nil:
		if e.addReport(t, report.Group, report.Data) && report.Route != wire.RouteDerived && e.sharing.isShared(t) {
			e.forwardReport(t, report.Group, report.Data)
		}
	case t.stage == stageHeld:
		t.earlyReports = append(t.earlyReports, report)
	}
}

// addReport stores a report and returns whether it was missing.
func (e *Executor) addReport(t *task, group int, data txn.Report) bool {
	participant := t.attempt.Plan.GetParticipant(group)
	if participant < 0 || participant == t.participant || t.reports[participant] != nil {
		return false
	}
	t.reports[participant] = data
	t.missingCount--
	if t.stage != stageHeld {
		t.slot.missingCount--
		e.addBacklog(t.slot, len(data))
	}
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
	s := subscriber{node: from, results: pull.Results}
	for _, id := range pull.IDs {
		ref := wire.Ref{Slot: pull.Slot, ID: id}
		var t *task
		if pull.Slot > e.delivered {
			t = e.holdTask(ref, 0)
		} else if t = e.slots.findTask(ref); t == nil {
			e.answerExcluded(ref, s)
		}
		switch {
		case t == nil:
		case pull.Results && t.result != nil:
			e.sendResult(from, t.result)
		case !pull.Results && t.ownReport != nil:
			e.sendReport(from, ref, t.ownReport)
		case !slices.Contains(t.subscribers, s):
			t.subscribers = append(t.subscribers, s)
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
		s.nextPullAt = e.context.Now + max(pullPollInterval, (e.context.Now-s.deliveredAt)/8)
		var groups []int
		for _, t := range s.tasks {
			for participant, report := range t.reports {
				if group := t.attempt.Plan.Groups[participant]; report == nil && group != e.context.Group && !slices.Contains(groups, group) {
					groups = append(groups, group)
				}
			}
		}
		s.nextPullAt = min(s.nextPullAt, e.context.Now+slowPullDelay)
		for _, group := range groups {
			if e.isOverdue(s, group) {
				e.pullGroup(s, group)
			}
		}
	}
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
		if participant := t.attempt.Plan.GetParticipant(group); participant >= 0 && t.reports[participant] == nil {
			pull.IDs = append(pull.IDs, t.ID)
		}
	}
	e.context.Counters[protocol.ReportPulls]++
	for region := range e.context.Layout.RegionCount {
		e.context.Outbox.Send(e.context.Layout.GetNode(region, group), pull)
	}
}
