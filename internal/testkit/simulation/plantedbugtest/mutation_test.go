package plantedbugtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

const safetyFailure = mutation.SafetyFailure

var newEdits = mutation.NewProtocolEdits

// onlyLoggedReads makes every read of the seeds an attempt, which shortens the search for a bug in those.
var onlyLoggedReads = newEdits("../testkit/simulation/snapshot_reads.go", "loggedReadSeedInterval = 4", "loggedReadSeedInterval = 1", "bits%3 != 0", "true")

var plantedBugs = []struct {
	name            string
	edits           []mutation.Edit
	expectedFailure string
}{
	{"vote counts before fsync", newEdits("ordering/log.go", "r.context.Post(protocol.RoleDriver, write)", `
		r.context.Post(protocol.RoleDriver, write)
		r.context.SendToGroupPeers(protocol.RouteUrgent, &wire.Consensus{Generation: promise.GetGeneration(), Ballots: log.ballots})
		for i := range log.ballots { r.countBallot(&log.ballots[i]) }`,
	), safetyFailure},
	{"report precedes the resolution of an earlier read", append(newEdits("execution/queue.go", "\tp.tail = link\n", `
		ahead := p.tail
		for ahead != nil && ahead.readOnly && ahead.task.stage == stageReported && ahead.task.program.Participant != 0 { ahead = ahead.previous }
		link.granted, p.tail = link.granted || ahead == nil, link
		`,
	), onlyLoggedReads...), `not strictly serializable: cycle`},
	{"old disk is trusted", newEdits("membership/quorum.go", "countAtLeast(wire.StatusTrustedIncomplete)", "countAtLeast(wire.StatusComplete)"), safetyFailure},
	{"rejoin precedes the decision of the fence", newEdits("ordering/rejoin.go", "m.CompleteRejoin(r.decided)", "m.CompleteRejoin(fence)"), `second vote`},
	{"feed passes a pending attempt", newEdits("feed/reader.go", "p.Through, p.IsFull = wire.ListDeferredRecords(read.Deferred[index:][:1])[0].Slot-1, false",
		"read.Deferred = read.Deferred[:index]"), `wrong_feed`},
	{"duplicate check is skipped", newEdits("../txn/report.go", "if len(input.StoredResult) > 0 {", "if false {"), `applied twice`},
	{"retry returns the position of its own attempt", newEdits("coordinator/coordinator.go", "if pending.plan.ReadOnly {\n\t\tdecoded.Position", "if true {\ndecoded.Position"),
		`duplicate_application|wrong_position: request`},
	{"position of a read is at the start of its slot", newEdits("coordinator/coordinator.go",
		"result.GetPosition()", "txn.NewPosition(uint64(result.Slot)-1, uint64(result.ID)|1<<63)"), `wrong_position: the first transaction must precede`},
	{"delivery gate ignores an undecided batch", newEdits("ordering/delivery.go", "Undecided: !isDecided}", "Undecided: !isDecided && false}"), safetyFailure},
	{"excluded candidate counts towards versions", newEdits("execution/effects.go", "if t.isExcluded {\n", "if t.isExcluded {\nt.assignVersion()\n"), safetyFailure},
	{"deferred attempt is not restored", newEdits("execution/executor.go", "e.restoreDeferred(pending)", "e.restoreDeferred(nil)"), safetyFailure},
	{"evaluator derives before its predecessors have all reports", newEdits("evaluator/task.go",
		"if ref != lastWriter {", "if ref != lastWriter && false {"), `premature report`},
	{"effects are applied out of queue order", newEdits("execution/scheduling.go",
		"if !t.links[i].granted {", "if !t.links[i].granted && t.effects == nil {"), safetyFailure},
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
			mutation.RequireDetectionBySeeds(t, "^TestFixedSeeds$", 4000, bug.edits, bug.expectedFailure)
		})
	}
}
