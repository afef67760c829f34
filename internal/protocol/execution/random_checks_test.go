package execution_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

type reportKey struct {
	wire.Ref
	group int
}

// isSkippedRead reports whether verdict from sender is the legal exclusion of a read: it originates in
// a region that need not execute the read, or some store has passed it, and slot records omit reads.
func (run *randomRun) isSkippedRead(sender *replica, attempt *decidedAttempt, verdict txn.Verdict) bool {
	if verdict != txn.VerdictExcluded || !attempt.plan.ReadOnly {
		return false
	}
	if !attempt.isForgotten && !attempt.batch.hasAllResultRegions && sender.context.Region != run.layout.GetRegion(attempt.ID.GetCoordinator()) {
		run.eventCounts["omitted read"]++
		attempt.isOmitted = true
	}
	return attempt.isForgotten || attempt.isOmitted
}

// checkOmissions treats a dependency that omits values as the exclusion that an evaluator derives from it.
func (run *randomRun) checkOmissions(sender *replica, message *wire.Dependencies) {
	for _, dependency := range protocoltest.ListEntries(message.Data, (*wire.Reader).ReadDependency) {
		if dependency.OmitsValues {
			require.True(run.t, run.isSkippedRead(sender, run.attempts[dependency.Ref], txn.VerdictExcluded), "the dependency of %v omits its values", dependency.Ref)
		}
	}
}

func (run *randomRun) checkResult(sender *replica, message *wire.Result) {
	attempt := run.attempts[message.Ref]
	attempt.answered = true
	// A coordinator accepts an exclusion from any participant, and it must be true.
	if message.Verdict == txn.VerdictExcluded && len(attempt.excludingGroups) > 0 || run.isSkippedRead(sender, attempt, message.Verdict) {
		return
	}
	require.Equal(run.t, attempt.verdict, message.Verdict, "attempt %v: %+v", attempt.Ref, attempt.plan.Request)
	if message.HasData() && attempt.plan.Transfer == nil {
		result, err := new(txn.ResultDecoder).DecodeResult(attempt.plan, message.Data)
		require.NoError(run.t, err, "attempt %v: the result is malformed", attempt.Ref)
		require.NoError(run.t, run.model.matchResult(attempt.result, result), "attempt %v: %+v", attempt.Ref, attempt.plan.Request)
		run.eventCounts[fmt.Sprint("failure ", result.Failure)]++
	}
}

// minOmittedReportBytes is the size from which the report of a read has its values only where it is evaluated.
const minOmittedReportBytes = 1 << 10

// checkReport requires that all copies of a report, derived ones included, are equal but for minOmittedReportBytes,
// and that none leaves before its group has decided the attempt, and every participant
// of every conflicting predecessor has decided that predecessor.
func (run *randomRun) checkReport(sender *replica, sent message, report *wire.Report) {
	attempt, key := run.attempts[report.Ref], reportKey{report.Ref, report.Group}
	require.True(run.t, attempt.batch.isDecided[report.Group], "the report for %v precedes its decision", attempt.Ref)
	if run.isSkippedRead(sender, attempt, report.Data.GetVerdict()) {
		return
	}
	isEvaluated := protocol.GetHandler(sent.body) == protocol.RoleExecution && run.layout.GetGroup(sent.to) == attempt.plan.Groups[0]
	switch first, found := run.reports[key]; {
	case attempt.plan.ReadOnly && !isEvaluated && attempt.isIncluded(report.Group) && report.Data.GetVerdict() == txn.VerdictExcluded:
		run.eventCounts["report without values"]++
		run.hasOmittedValues[key] = true
	case found:
		require.Equal(run.t, first, report.Data, "the reports of group %d for attempt %v differ", report.Group, report.Ref)
		return
	default:
		run.reports[key] = report.Data
		require.Equal(run.t, attempt.isIncluded(report.Group), report.Data.GetVerdict() != txn.VerdictExcluded, "the report for %v contradicts its decision", attempt.Ref)
	}
	if complete, found := run.reports[key]; found && run.hasOmittedValues[key] {
		require.GreaterOrEqual(run.t, len(complete), minOmittedReportBytes, "a copy of the report of group %d for attempt %v has no values", report.Group, report.Ref)
	}
	for _, predecessor := range attempt.predecessors[report.Group] {
		for _, group := range predecessor.plan.Groups {
			require.True(run.t, predecessor.batch.isDecided[group], "the report for %v precedes the resolution of %v", attempt.Ref, predecessor.Ref)
		}
	}
}

// recordCutAnswers keeps the cuts that r has accepted and not withdrawn.
func (run *randomRun) recordCutAnswers(r *replica) {
	cuts := &run.cuts[r.context.Self]
	for _, answer := range r.cutAnswers {
		if answer.Err == nil {
			*cuts = append(*cuts, answer.Slot)
		} else if slices.Contains(*cuts, answer.Slot) && !strings.Contains(answer.Err.Error(), "already passed") {
			run.eventCounts["cut of a deferred attempt"]++
			*cuts = slices.DeleteFunc(*cuts, func(slot state.Slot) bool { return slot == answer.Slot })
		}
	}
	r.cutAnswers = nil
}

// applyWrite requires that the store holds the model's writes of exactly the attempts up
// to the batch's slot that are not pending, and that no batch passes a cut.
func (run *randomRun) applyWrite(r *replica) {
	batch, cuts := r.write, &run.cuts[r.context.Self]
	hasDeferred := slices.ContainsFunc(batch.Entries, func(entry state.Entry) bool { return entry.Space == state.DeferredSpace })
	require.True(run.t, batch.AppliedSlot > r.appliedSlot || batch.AppliedSlot == r.appliedSlot && hasDeferred, "the applied slot does not advance")
	r.applyWrite()
	expected, isBlocked := map[string]txn.Row{}, map[string]bool{}
	for _, decided := range run.slots[:run.findIndexAfter(batch.AppliedSlot)] {
		for _, attempt := range decided.attempts {
			isResolved := r.hasResolved(attempt.Ref)
			attempt.isForgotten = attempt.isForgotten || slices.Contains(attempt.plan.Groups, r.context.Group)
			attempt.wasDeferred = attempt.wasDeferred || !isResolved && attempt.plan.Groups[0] == r.context.Group
			for _, row := range attempt.writes {
				switch {
				case row.group != r.context.Group:
				case !isResolved:
					isBlocked[row.Key] = true
				case isBlocked[row.Key]:
					run.t.Fatalf("attempt %v has written key %q ahead of a deferred attempt", attempt.Ref, row.Key)
				case row.Version == 0:
					delete(expected, row.Key)
				default:
					expected[row.Key] = row.Row
				}
			}
		}
	}
	expectedRows, _ := scanRows(expected, state.RangeRead{MaxRows: math.MaxInt})
	rows, _ := scanRows(r.spaces[state.DataSpace], state.RangeRead{MaxRows: math.MaxInt})
	require.NoError(run.t, run.model.matchRows(expectedRows, rows), "store of node %d at slot %d", r.context.Self, batch.AppliedSlot)
	require.Equal(run.t, slices.Contains(*cuts, batch.AppliedSlot), batch.Cut)
	if batch.Cut {
		require.Empty(run.t, r.listPending(), "a cut lacks the writes of an attempt")
		run.eventCounts["cut"]++
	}
	*cuts = slices.DeleteFunc(*cuts, func(slot state.Slot) bool {
		require.GreaterOrEqual(run.t, slot, batch.AppliedSlot, "a batch passed a cut")
		return slot == batch.AppliedSlot
	})
}

// hasLargeResult reports whether only the coordinator's region sends the result unasked. Its
// replica may have taken the attempt's effects from a peer instead.
func (a *decidedAttempt) hasLargeResult() bool {
	isLarge := func(row txn.Row) bool { return len(row.Value) > len(largeValue)/2 }
	return a.result != nil && slices.ContainsFunc(a.result.Operations, func(output txn.OperationResult) bool {
		return isLarge(txn.Row{Value: output.Value}) || slices.ContainsFunc(output.Rows, isLarge)
	})
}

func (run *randomRun) checkFinalState() {
	for _, attempt := range run.attempts {
		isResultDue := attempt.isIncluded(attempt.plan.Groups[0]) && attempt.batch.hasAllResultRegions && !attempt.wasDeferred &&
			(!attempt.hasLargeResult() || run.layout.RegionCount == 1)
		require.True(run.t, attempt.answered || !isResultDue, "attempt %v has no result", attempt.Ref)
	}
	for _, r := range run.replicas {
		first := run.replicas[r.context.GetGroupPeer(0)]
		require.Empty(run.t, r.listPending())
		for name, size := range r.ListHeldSizes() {
			require.Zero(run.t, size, "node %d leaks: %s", r.context.Self, name)
		}
		require.True(run.t, maps.EqualFunc(first.spaces[state.DataSpace], r.spaces[state.DataSpace], func(a, b txn.Row) bool {
			return a.Version == b.Version && bytes.Equal(a.Value, b.Value)
		}), "replicas differ")
		if first.appliedSlot == r.appliedSlot { // Or else other results have expired.
			require.Equal(run.t, first.spaces[state.ResultSpace], r.spaces[state.ResultSpace], "replicas differ")
		}
	}
}
