package plantedbugtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

// safetyFailure matches the failures that prove a wrong answer or a lost write,
// as opposed to a stall or a broken contract with the driver.
const safetyFailure = `not strictly serializable|lost commit|replicas diverge|applied twice|an audit reads|has two decisions`

var newEdits = mutation.NewProtocolEdits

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
				Edits: bug.edits, Package: "./internal/testkit/simulation/seedtest", Run: "^TestFixedSeeds$", ExpectedFailure: bug.expectedFailure,
				Arguments: []string{"-seeds", "4000", "-stop-at", bug.expectedFailure},
			}))
		})
	}
}
