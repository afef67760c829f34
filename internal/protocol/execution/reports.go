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
	report := t.reports[t.program.Participant]
	e.accounts.finishReading(t)
	t.stage, t.reportedAt, t.scans = stageReported, e.context.Now, nil
	if len(t.reports) == 1 { // No other group can ask for it.
		e.accounts.addBacklog(t, len(report))
		return
	}
	if !t.hasReportedEarly {
		e.sendOwnReport(t)
	}
}

func (e *Executor) sendOwnReport(t *task) {
	report := t.reports[t.program.Participant]
	known := t.getAnswer()
	known.report, known.isRead, known.homeGroup = report, t.program.ReadOnly, t.program.Groups[0]
	e.throttle.emittedBytes += len(report)
	e.accounts.addAnswerSize(t, len(report))
	e.outbox.broadcastReport(t.Ref, &t.program, report)
}

func (o *outbox) broadcastReport(ref wire.Ref, program *txn.Program, data txn.Report) {
	for participant, group := range program.Groups {
		if participant != program.Participant {
			known := answer{report: data, isRead: program.ReadOnly, homeGroup: program.Groups[0]}
			o.sendReport(int(group), ref, known.getReportFor(int(group)))
		}
	}
}

// getReportFor returns the report that group is sent. Only the home group evaluates a read. The others
// wait for the reports only to keep the serial order, so they get none with values that are worth omitting.
func (a *answer) getReportFor(group int) txn.Report {
	if a.isRead && group != int(a.homeGroup) && len(a.report) >= minThrottledBytes {
		return txn.ExcludedReport
	}
	return a.report
}

// emitResult records the result of a task of the home group, and sends it if the
// coordinator asked this region for it.
func (e *Executor) emitResult(t *task, verdict txn.Verdict, data []byte) {
	known := t.getAnswer()
	if known.verdict, known.result, known.hasResult = verdict, data, true; verdict == txn.VerdictExcluded {
		known.neededBytes = txn.GetNeededAllowance(t.reports)
	}
	e.accounts.addAnswerSize(t, len(data))
	region := e.context.Layout.GetRegion(t.ID.GetCoordinator())
	isUnasked := t.resultRegions>>e.context.Region&1 == 0 && !e.isResultSubstitute(t, len(data))
	if isUnasked && !e.substitution.mayNeedUnaskedResult(t, len(data)) || len(data) >= protocol.LargeResultBytes && e.isServedByCoordinatorRegion(t) {
		return
	}
	result := wire.Result{Ref: t.Ref, Verdict: verdict, NeededBytes: known.neededBytes, RequestID: t.program.ID, Digest: t.program.Digest, Data: data, Trace: t.slot.trace}
	result.Trace.ExecutionQueue, result.Trace.ReportWait = t.reportedAt-cmp.Or(t.slot.postedAt, t.slot.deliveredAt), e.context.Now-t.reportedAt
	switch {
	case isUnasked && !e.substitution.hasSubscriberIn(region):
		e.substitution.retainResult(&result)
		return
	case region == e.context.Region || region >= e.context.Layout.RegionCount:
		e.throttle.emittedBytes += len(data)
	case !e.throttle.maySendAnswer(region, len(data)): // No task waits for a link to another region, whose coordinator pulls what does not fit.
		return
	}
	e.outbox.sendResult(&result, t.program.HasRequestID())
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

func (e *Executor) handleReports(from topology.NodeID, reports *wire.Reports) {
	route, usefulGroup := reports.Route, -1
	if route == wire.RouteDerived && from != e.context.GetLocalReplica(e.context.View.EvaluatorGroup) {
		route = wire.RoutePulled // It is from a former evaluator, so the current one lacks it.
	}
	if route == wire.RouteDerived {
		e.sharing.shareCount, e.sharing.isEvaluatorFull, e.sharing.shareCountUntil = reports.ShareCount, reports.IsFull, e.context.Now+windowTimeout
		e.sharing.recordLostSlot(reports.LostSlot)
	}
	data := reports.Data
	if e.accounts.earlySize > e.context.GetQueueBytes(protocol.EarlyReportShare)/8 { // They will wait, and would keep their whole frame alive.
		data = slices.Clone(data)
	}
	for report := range e.listReceivedReports(data) {
		if report.Group >= e.context.Layout.GroupCount {
			continue
		}
		if reported := &e.sharing.watched[report.Group].reportedSlot; reports.Route == wire.RouteDirect {
			*reported = max(*reported, report.Slot)
		}
		if report.Slot <= e.delivered {
			if e.handleReport(report, route) {
				usefulGroup = report.Group
			}
		} else if e.accounts.hasEarlyRoom() {
			e.holdSlot(report.Slot, len(report.Data)).holdReport(data, report.start, report.end, route)
		}
	}
	if usefulGroup >= 0 && reports.Route == wire.RoutePulled {
		e.puller.widenPulls(usefulGroup)
		e.sharing.detectLostChain(from)
	}
}

// handleReport accepts another group's report for a delivered slot, and returns whether it was
// missing. All copies of it that an evaluation uses are equal.
func (e *Executor) handleReport(received *receivedReport, route wire.ReportRoute) bool {
	report, s, index := &received.Report, received.slot, received.index
	if s == nil {
		if e.isRetained(report.Slot) && !slices.Equal(report.Data, txn.ExcludedReport) && report.Group != e.context.Group {
			e.outbox.sendReport(report.Group, report.Ref, txn.ExcludedReport)
		}
		return false
	}
	t := received.task
	if t == nil || len(report.Data) >= largeReadBytes && !e.mayHoldLargeReport(t) {
		return false
	}
	if t.stub != nil && !e.addStubReport(t, index, report) || t.stub == nil && !e.addReport(t, report.Group, report.Data) {
		return false
	}
	isDerived := route == wire.RouteDerived
	t.hasDerivedReport = t.hasDerivedReport || isDerived
	e.sharing.forwardReport(t, report, isDerived)
	return true
}

// addReport stores a report and returns whether it was missing.
func (e *Executor) addReport(t *task, group int, data txn.Report) bool {
	participant := t.program.GetParticipant(group)
	if participant < 0 || participant == t.program.Participant || t.reports[participant] != nil || t.stage == stageResolved {
		return false
	}
	t.reports[participant] = data
	e.accounts.addBacklog(t, len(data))
	if t.missingCount--; t.missingCount == 0 && t.stage == stageReported {
		e.scheduleTask(t)
	}
	return true
}
