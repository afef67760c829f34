package simulation

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

const simulationPackage = "./internal/testkit/simulation"

// safetyFailure matches the failures that prove a wrong answer or a lost write,
// as opposed to a stall or a broken contract with the driver.
const safetyFailure = `not strictly serializable|lost commit|replicas diverge|applied twice|an audit reads|has two decisions`

// newEdits returns an edit of file, below internal/protocol, for each pair of old and new text.
func newEdits(file string, pairs ...string) (edits []mutation.Edit) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		edits = append(edits, mutation.Edit{File: "internal/protocol/" + file, Old: pairs[0], New: pairs[1]})
	}
	return edits
}

var plantedBugs = []struct {
	name            string
	edits           []mutation.Edit
	expectedFailure string
}{
	{"vote counts before fsync", newEdits("ordering/log.go", "r.context.Post(protocol.RoleDriver, write)", `
		r.context.Post(protocol.RoleDriver, write)
		r.context.SendToGroupPeers(protocol.RouteUrgent, &wire.Consensus{Generation: header.generation, Ballots: log.ballots})
		for i := range log.ballots { r.countBallot(&log.ballots[i]) }`,
	), safetyFailure},
	{"report precedes the resolution of an earlier read", newEdits("execution/queue.go", "\tp.tail = link\n", `
		ahead := p.tail
		for ahead != nil && ahead.readOnly && ahead.task.stage == stageReported && ahead.task.program.Participant != 0 { ahead = ahead.previous }
		link.granted, p.tail = link.granted || ahead == nil, link
		`,
	), `not strictly serializable: cycle`},
	{"old disk is trusted", newEdits("ordering/membership.go", "if summary.isTrusted {", "if summary.isTrusted || summary.isComplete {"), safetyFailure},
	{"votes pass the horizon", newEdits("ordering/voting.go",
		"min(r.getClosableSlot(), r.membership.getHorizon())", "r.getClosableSlot()", "through = min(through, r.membership.getHorizon()); ", ""), `second vote`},
	{"rejoin precedes the decision of the fence", newEdits("ordering/rejoin.go", "m.completeRejoin(r.decided)", "m.completeRejoin(fence)"), `second vote`},
	{"duplicate check is skipped", newEdits("../txn/report.go", "if len(input.StoredResult) > 0 {", "if false {"), `applied twice`},
	{"delivery gate ignores an undecided batch", newEdits("ordering/delivery.go", "Undecided: !isDecided}", "Undecided: !isDecided && false}"), safetyFailure},
	{"excluded candidate counts towards versions", newEdits("execution/effects.go", "if t.isExcluded {\n", "if t.isExcluded {\ne.assignVersion(t)\n"), safetyFailure},
	{"deferred attempt is not restored", newEdits("execution/executor.go", "e.restoreDeferred(pending)", "e.restoreDeferred(nil)"), safetyFailure},
	{"evaluator derives before its predecessors have all reports", newEdits("evaluator/evaluator.go",
		"if t.finishedCount < len(d.Predecessors) {", "if false {"), `premature report`},
	{"effects are applied out of queue order", newEdits("execution/task.go",
		"if !e.overlay.joinPartition(&t.links[i]) {", "if !e.overlay.joinPartition(&t.links[i]) && t.effects == nil {"), safetyFailure},
	{"majority is durable despite deferred attempts", newEdits("execution/writer.go",
		"w.unsynced[0].resolved, w.unsynced[1:]", "w.unsynced[0].applied, w.unsynced[1:]"), `lost report`},
	{"rebuild ends before the store is durable", newEdits("ordering/durability.go",
		"case d.stored.Applied >= d.target.Applied &&", "case r.decided >= d.target.Applied ||"), `lost effects`},
	{"results expire under a deferred attempt", newEdits("execution/writer.go", "next.resolved.GetEndTime()", "batch.AppliedSlot.GetEndTime()"), safetyFailure},
}

// Any change of the protocol gives the seeds new courses, so the search may go
// beyond the fixed set. The rarest bug fails about one seed in 200.
func TestSeedsDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits: bug.edits, Package: simulationPackage, Run: "^TestFixedSeeds$", ExpectedFailure: bug.expectedFailure,
				Arguments: []string{"-seeds", "4000", "-stop-at", bug.expectedFailure},
			}))
		})
	}
}

const outageTest = "TestAdmissionKeepsBlockedAttemptsWithinMemory"

var withoutSubstitution = newEdits("execution/executor.go", "e.pollSubscriptions()", "")

var disabledMechanisms = []struct {
	name, test string
	edits      []mutation.Edit
}{
	{"second route", "TestPausedRelaysMakeNoBatchLate", newEdits("network/routing.go", "hasSecondRoute := ", "hasSecondRoute := false && ")},
	{"substitution", "TestSlowNodeInEveryRegionKeepsLatency", withoutSubstitution},
	{"substitution for hot accounts", "TestHotAccountsWithSlowNodeInEveryRegionKeepLatency", withoutSubstitution},
	{"result copies to standbys", "TestHedgeGetsResultOfAttemptInFlight", newEdits("execution/outbox.go", "index%2*standbyCount", "0")},
	{"result from an unasked replica", "TestPausesOfBothResultSourcesKeepLatency", newEdits("execution/reports.go", " && !e.isResultSubstitute(t, len(data))", "")},
	{"early pull of a result", "TestPausesOfBothResultSourcesKeepLatency", newEdits("coordinator/recovery.go", "c.lacksResultSource(b) {", "false {")},
	{"drop of a late batch", "TestBatchThatIsLateInItsRegionCostsNoDetour", newEdits("network/routing.go", "headroom < n.monitor.GetLongestDelay()", "false")},
	{"restamp on late notices", "TestLateBatchCostsOneDetour", newEdits("coordinator/recovery.go", "pending.lead = notices.lead\n\t\t\tc.restampCall(pending, b)", "")},
	{"margin from lateness", "TestHabituallyLateCoordinatorAddsMargin", newEdits("coordinator/recovery.go", "c.recordLateness(b, notice.Lateness)", "")},
	{"delivery of undecided slots", "TestUndecidedBatchDelaysNoUnrelatedAttempt", newEdits("ordering/delivery.go", "if !isBounded ||", "if !isBounded || !in.decided ||")},
	{"evaluator", "TestHotAccountsKeepLatency", newEdits("execution/executor.go", "e.shareTasks()", "")},
	{"evaluator choice", "TestHotAccountsKeepLatencyWhenEvaluatorsPause", newEdits("health/estimate.go", "m.chooseEvaluator(view)", "")},
	{"close delay", "TestCloseDelayShortensStampsOfCentralRegion", newEdits("health/delays.go", "m.updateCloseDelay(view)", "")},
	{"life cycle", "TestReturnOfARegionKeepsLatency", newEdits("health/life_cycle.go", "view.Stage = m.chooseStage(view)", "view.Stage = wire.Active")},
	{"padding", "TestImmediateRestartOfARegionKeepsLatency", newEdits("network/outbox.go", "o.padFrame(buffer)", "")},
	{"joining", "TestImmediateRestartOfARegionKeepsLatency", newEdits("health/life_cycle.go", "joinRoundTripCount = 8", "joinRoundTripCount = 0")},
	{"parallel fetches", "TestReturnOfANodeKeepsLatency", newEdits("catchup/fetcher.go", "len(fetches) < maxCount", "len(fetches) < min(maxCount, 1)")},
	{"old slots are left to records", "TestInactiveReplicasAffectNoOtherNode", newEdits("catchup/fetcher.go", "if view.Stage == wire.Active {", "if view != nil {")},
	{"announced stop", "TestStopBesideASlowRelayKeepsTheFastPath", newEdits("network/network.go", "n.monitor.AnnounceStop()", "")},
	{"direct copy", "TestStopBesideASlowRelayKeepsTheFastPath", newEdits("network/routing.go", "health != wire.Healthy &&", "health > wire.Silent+1 &&")},
	{"activation on need", "TestReplicaThatItsGroupNeedsIsActiveAtOnce", newEdits("health/life_cycle.go", "isNeeded && responsiveCount", "false && isNeeded && responsiveCount")},
	{"hold for a snapshot", "TestSlowSnapshotOfAPausedReplicaIsInstalled", newEdits("execution/delivery.go", " && !e.fetcher.IsWaitingForSnapshot()", "")},
	{"rejoin", "TestCrashAndRejoinDelayNoDecision", newEdits("ordering/rejoin.go", " && r.isGenerationNeeded()", "")},
	{"budget of overdue calls", outageTest, newEdits("coordinator/outage.go", "o.overdueBytes[group] > budget", "o.overdueBytes[group] > budget<<20")},
	{"blocked calls leave the windows", outageTest, newEdits("coordinator/outage.go", "case a.hasBlocked &&", "case false &&")},
	{"early deferral in an outage", outageTest, newEdits("execution/deferral.go", " || e.hasBlockedGroup()", "")},
	{"group windows", "TestOverloadedGroupRefusesOnlyItsOwnRequests", newEdits("coordinator/admission.go", "visit(&a.groups[group], true)", "_ = group")},
	{"partition windows", "TestOverloadedPartitionRefusesOnlyItsOwnRequests", newEdits("coordinator/admission.go", "visit(w, false)", "")},
}

func TestScriptsDetectDisabledMechanisms(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each mechanism")
	}
	for _, mechanism := range disabledMechanisms {
		t.Run(mechanism.name, func(t *testing.T) {
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits: mechanism.edits, Package: simulationPackage, Run: "^" + mechanism.test + "$", ExpectedFailure: "limit exceeded", Arguments: []string{"-v"},
			}))
		})
	}
}
