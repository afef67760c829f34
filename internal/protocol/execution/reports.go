package execution

import (
	"cmp"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// emitReport sends a task's report to the other participants in this region.
func (e *Executor) emitReport(t *task) {
	var report txn.Report
	if e.assignVersion(t); t.neededBytes > 0 { // Its values need not be loaded.
		report = txn.NewAllowanceReport(int(t.neededBytes))
	} else {
		report = e.buildReport(t)
	}
	e.finishReading(t)
	t.stage, t.reports[t.program.Participant], t.reportedAt, t.scans = stageReported, report, e.context.Now, nil
	if len(t.reports) == 1 { // No other group can ask for it.
		e.addBacklog(t, len(report))
		return
	}
	t.getAnswer().report = report
	e.throttle.emittedBytes += len(report)
	e.addAnswerSize(t, len(report))
	e.broadcastReport(t.Ref, &t.program, report)
}

func (e *Executor) broadcastReport(ref wire.Ref, program *txn.Program, data txn.Report) {
	for participant, group := range program.Groups {
		if participant != program.Participant {
			e.sendReport(int(group), ref, data)
		}
	}
}

// emitResult records the result of a task of the home group, and sends it if the
// coordinator asked this region for it.
func (e *Executor) emitResult(t *task, verdict txn.Verdict, data []byte) {
	known := t.getAnswer()
	if known.verdict, known.result, known.hasResult = verdict, data, true; verdict == txn.VerdictExcluded {
		known.neededBytes = txn.GetNeededAllowance(t.reports)
	}
	if e.addAnswerSize(t, len(data)); t.resultRegions>>e.context.Region&1 == 0 && !e.isResultSubstitute(t, len(data)) {
		return
	}
	if len(data) >= protocol.LargeResultBytes && e.isServedByCoordinatorRegion(t) {
		return
	}
	// No task waits for a link to another region, whose coordinator pulls what does not fit.
	if region := e.context.Layout.GetRegion(t.ID.GetCoordinator()); region == e.context.Region || region >= e.context.Layout.RegionCount {
		e.throttle.emittedBytes += len(data)
	} else if !e.throttle.maySendAnswer(region, len(data)) {
		return
	}
	result := wire.Result{Ref: t.Ref, Verdict: verdict, NeededBytes: known.neededBytes, RequestID: t.program.ID, Digest: t.program.Digest, Data: data, Trace: t.slot.trace}
	result.Trace.ExecutionQueue, result.Trace.ReportWait = t.reportedAt-cmp.Or(t.slot.postedAt, t.slot.deliveredAt), e.context.Now-t.reportedAt
	e.sendResult(&result, !t.program.ReadOnly)
}

// isResultSubstitute reports whether all replicas that were asked for the task's small result have
// since become slow.
func (e *Executor) isResultSubstitute(t *task, size int) bool {
	return t.resultRegions != 0 && size < largeReadBytes && !e.context.HasHealthyReplica(e.context.Group, t.resultRegions)
}

// isServedByCoordinatorRegion reports whether the task's coordinator is in another region in which all
// its participants are healthy. The copy of a large result would delay the votes between the regions.
func (e *Executor) isServedByCoordinatorRegion(t *task) bool {
	c := e.context
	region := c.Layout.GetRegion(t.ID.GetCoordinator())
	return region != c.Region && region < c.Layout.RegionCount && !slices.ContainsFunc(t.program.Groups, func(group uint16) bool {
		return c.View.Health[c.Layout.GetNode(region, int(group))] != wire.Healthy
	})
}

// reportSource describes the sender of a report.
type reportSource struct {
	route       wire.ReportRoute
	region      uint8
	isEvaluator bool // Current or former.
}

func (e *Executor) handleReports(from topology.NodeID, reports *wire.Reports) {
	var report wire.Report
	source, isUseful := reportSource{reports.Route, uint8(e.context.Layout.GetRegion(from)), reports.Route == wire.RouteDerived}, false
	if source.isEvaluator && from != e.context.GetLocalReplica(e.context.View.EvaluatorGroup) {
		source.route = wire.RoutePulled // It is from a former evaluator, so the current one lacks it.
	}
	data := reports.Data
	if e.earlySize > e.context.GetQueueBytes(protocol.EarlyReportShare)/8 { // They will wait, and would keep their whole frame alive.
		data = slices.Clone(data)
	}
	e.prefetchReceivers(data)
	for reader := wire.NewReader(data); reader.ReadReport(&report) && report.Group < e.context.Layout.GroupCount; {
		if reported := &e.sharing.watched[report.Group].reportedSlot; reports.Route == wire.RouteDirect {
			*reported = max(*reported, report.Slot)
		}
		if report.Slot <= e.delivered {
			isUseful = e.handleReport(&report, source) || isUseful
		} else if e.hasEarlyRoom() {
			s := e.holdSlot(report.Slot, len(report.Data))
			s.earlyReports = append(s.earlyReports, earlyReport{report, source})
		}
	}
	if isUseful && reports.Route == wire.RoutePulled && report.Group < e.context.Layout.GroupCount {
		e.widenPulls(report.Group)
		e.detectLostChain(from)
	}
}

// handleReport accepts another group's report for a delivered slot, and returns whether it was
// missing. All copies of it are equal.
func (e *Executor) handleReport(report *wire.Report, source reportSource) bool {
	e.confirmRemoteReport(report, source)
	s, index := e.findAttempt(report.Ref)
	if s == nil {
		if e.isRetained(report.Slot) && !slices.Equal(report.Data, txn.ExcludedReport) && report.Group != e.context.Group {
			e.sendReport(report.Group, report.Ref, txn.ExcludedReport)
		}
		return false
	}
	t := s.tasks[index]
	if t == nil || len(report.Data) >= largeReadBytes && !e.mayHoldLargeReport(t) {
		return false
	}
	if t.stub != nil && !e.addStubReport(t, index, report) || t.stub == nil && !e.addReport(t, report.Group, report.Data) {
		return false
	}
	e.trackRemoteReport(t, report, source)
	isDerived := source.route == wire.RouteDerived
	t.hasDerivedReport = t.hasDerivedReport || isDerived
	e.forwardReport(t, report, isDerived)
	return true
}

// addReport stores a report and returns whether it was missing.
func (e *Executor) addReport(t *task, group int, data txn.Report) bool {
	participant := t.program.GetParticipant(group)
	if participant < 0 || participant == t.program.Participant || t.reports[participant] != nil || t.stage == stageResolved {
		return false
	}
	t.reports[participant] = data
	e.addBacklog(t, len(data))
	if t.missingCount--; t.missingCount == 0 && t.stage == stageReported {
		e.scheduleTask(t)
	}
	return true
}
