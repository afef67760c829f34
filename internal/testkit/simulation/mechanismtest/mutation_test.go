package mechanismtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

const simulationPackage = "./internal/testkit/simulation"

var newEdits = mutation.NewProtocolEdits

const outageTest = "TestAdmissionKeepsBlockedAttemptsWithinMemory"

var withoutSubstitution = newEdits("execution/executor.go", "e.pollSubscriptions()", "")

// withoutSubstituteResults has the effect of a high volume of reports, at which the other sources of results are the only ones.
var withoutSubstituteResults = newEdits("execution/unasked_results.go", "return t.resultRegions != 0 &&", "return false &&")

var disabledMechanisms = []struct {
	name, test string
	edits      []mutation.Edit
}{
	{"second route", "TestPausedRelaysMakeNoBatchLate", newEdits("network/routing.go", "hasSecondRoute := ", "hasSecondRoute := false && ")},
	{"substitution", "TestSlowNodeInEveryRegionKeepsLatency", withoutSubstitution},
	{"substitution for hot accounts", "TestHotAccountsWithSlowNodeInEveryRegionKeepLatency", withoutSubstitution},
	{"result copies to standbys", "TestHedgeGetsResultOfAttemptInFlight", newEdits("execution/outbox.go", "index%2*standbyCount", "0")},
	{"result from an unasked replica", "TestPausesOfBothResultSourcesKeepLatency", append(newEdits("execution/reports.go", " && !e.isResultSubstitute(t, len(data))", ""), withoutSubstituteResults...)},
	{"results from a substitute", "TestSubstituteSendsTheResultsThatBothAskedRegionsLack", withoutSubstituteResults},
	{"early pull of a result", "TestPausesOfBothResultSourcesKeepLatency", append(newEdits("coordinator/recovery.go", "c.lacksResultSource(b) {", "false {"), withoutSubstituteResults...)},
	{"drop of a late batch", "TestBatchThatIsLateInItsRegionCostsNoDetour", newEdits("network/routing.go", "n.dropLateBatch(from, batch, n.monitor.GetLongestDelay())", "false")},
	{"no budget for a dropped batch", "TestDroppedBurstIsStampedAgainAtOnce", newEdits("coordinator/recovery.go", "if pending.mayFollow(b) {", "if pending.mayFollow(b) && c.takeBudget(&c.recovery.retryBudget, pending) {")},
	{"restamp on late notices", "TestLateBatchCostsOneDetour", newEdits("coordinator/recovery.go", "pending.lead = notices.lead\n\t\t\tc.restampCall(pending, b)", "")},
	{"margin from lateness", "TestHabituallyLateCoordinatorAddsMargin", newEdits("coordinator/recovery.go", "c.recordLateness(b, notice.Lateness)", "")},
	{"delivery of undecided slots", "TestUndecidedBatchDelaysNoUnrelatedAttempt", newEdits("ordering/delivery.go", "if !isBounded ||", "if !isBounded || !in.decided ||")},
	{"absent regions", "TestSplitVoteOfFourReplicasKeepsLatency", newEdits("ordering/voting.go", "vote.AbsentRegions = r.getAbsentRegions()", "")},
	{"notice from votes", "TestSplitVoteOfFourReplicasKeepsLatency", newEdits("ordering/replica.go", "r.announceSplitVote(in, ballot)", "")},
	{"decisive notice", "TestSplitVoteOfThreeReplicasKeepsLatency", newEdits("coordinator/recovery.go", " && !notice.IsDecisive", "")},
	{"evaluator", "TestHotAccountsKeepLatency", newEdits("execution/executor.go", "e.shareTasks()", "")},
	{"reports for substitutes' tasks", "TestHotAccountsKeepLatencyWithAReplicaMissingInEveryRegion", newEdits("execution/substitution.go", "c := s.context; c.Now >= s.highVolumeUntil {", "c := s.context; false {")},
	{"evaluator choice", "TestHotAccountsKeepLatencyWhenEvaluatorsPause", newEdits("health/estimate.go", "m.chooseEvaluator(view)", "")},
	{"close delay", "TestCloseDelayShortensStampsOfCentralRegion", newEdits("health/delays.go", "m.updateCloseDelay(view)", "")},
	{"life cycle", "TestReturnOfARegionKeepsLatency", newEdits("health/life_cycle.go", "view.Stage = m.chooseStage(view)", "view.Stage = wire.Active")},
	{"padding", "TestImmediateRestartOfARegionKeepsLatency", newEdits("network/outbox.go", "o.padFrame(buffer)", "")},
	{"joining", "TestImmediateRestartOfARegionKeepsLatency", newEdits("health/life_cycle.go", "joinRoundTripCount = 8", "joinRoundTripCount = 0")},
	{"parallel fetches", "TestReturnOfANodeKeepsLatency", newEdits("catchup/fetcher.go", "len(fetches) < maxCount", "len(fetches) < min(maxCount, 1)")},
	{"old slots are left to records", "TestInactiveReplicasAffectNoOtherNode", newEdits("catchup/fetcher.go", "if view.Stage == wire.Active {", "if view != nil {")},
	{"announced stop", "TestStopBesideASlowRelayKeepsTheFastPath", newEdits("network/network.go", "n.monitor.AnnounceStop()", "")},
	{"direct copy", "TestStopBesideASlowRelayKeepsTheFastPath", newEdits("network/routing.go", "health != wire.Healthy &&", "health > wire.Silent+1 &&")},
	{"activation on need", "TestReplicaThatItsGroupNeedsIsActiveAtOnce", newEdits("health/life_cycle.go", "isNeeded && (responsiveCount", "false && isNeeded && (responsiveCount")},
	{"hold for a snapshot", "TestSlowSnapshotOfAPausedReplicaIsInstalled", newEdits("execution/delivery.go", " && !e.fetcher.IsWaitingForSnapshot()", "")},
	{"rejoin", "TestCrashAndRejoinDelayNoDecision", newEdits("ordering/rejoin.go", " && r.isGenerationNeeded()", "")},
	{"budget of overdue calls", "TestLoadOnAStalledGroupStaysWithinMemory", newEdits("coordinator/outage.go", "o.overdueBytes[group] > budget", "o.overdueBytes[group] > budget<<20")},
	{"blocked calls leave the windows", outageTest, newEdits("coordinator/outage.go", "case a.hasBlocked &&", "case false &&")},
	{"early deferral in an outage", outageTest, newEdits("execution/deferral.go", " || e.context.HasBlockedGroup()", "")},
	{"admission queue", "TestStallRefusesNothing/clients", newEdits("coordinator/admission_queue.go", "if full == nil || isHedge ||", "if true || isHedge ||")},
	{"mean completion rate", "TestTwiceTheCapacityWithHedgesAndRetriesKeepsThroughput", newEdits("coordinator/admission.go", "rateMemory = 700", "rateMemory = 100")},
	{"windows by demand", "TestOneCoordinatorGetsTheWindowThatOthersDoNotUse", newEdits("coordinator/burst_budget.go", "return max(size, ", "return max(0*size, ")},
	{"read allowances by demand", "TestOneCoordinatorGetsTheReadAllowancesThatOthersDoNotUse", newEdits("coordinator/demand.go", "if ownLoad < 1 ||", "if true || ownLoad < 1 ||")},
	{"three result regions", "TestSlowNodeInEveryRegionAddsFewBytesBetweenRegions", newEdits("coordinator/stamping.go", "c.hasTwoHealthyReplicas(regions) {", "false {")},
	{"group windows", "TestOverloadedGroupRefusesOnlyItsOwnRequests", newEdits("coordinator/admission.go", "visit(a.groups[group], true)", "_ = group")},
	{"partition windows", "TestOverloadedPartitionRefusesOnlyItsOwnRequests", newEdits("coordinator/admission.go", "visit(w, false)", "")},
}

func TestScriptsDetectDisabledMechanisms(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each mechanism")
	}
	for _, mechanism := range disabledMechanisms {
		t.Run(mechanism.name, func(t *testing.T) {
			t.Parallel()
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits: mechanism.edits, Package: simulationPackage, Run: "^" + mechanism.test + "$", ExpectedFailure: "limit exceeded", Arguments: []string{"-v"},
			}))
		})
	}
}
