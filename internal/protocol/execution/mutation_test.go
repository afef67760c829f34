package execution_test

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

// Each mutation is a plausible simplification of what execution does with undecided,
// deferred or supplied attempts.
func TestSerialModelDetectsShortcuts(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const (
		// The model and the other replicas both contradict a wrong state.
		wrongState = `rows are|result is|has version|reports of group \d+ .* differ|replicas diverge|attempt \{.*\}: \{ID`
		early      = "precedes its decision|precedes the resolution"
	)
	for _, test := range []struct{ name, file, old, new, expected string }{
		{"an undecided attempt is executed", "delivery.go", "candidate.Undecided;", "false;", early},
		{"an excluded candidate is executed", "delivery.go", "e.decideTask(t, decision.Included)", "e.decideTask(t, true)", wrongState},
		{"an undecided attempt is shared", "sharing.go", "if t.isUndecided || t.loadCount > 0", "if t.loadCount > 0", early + "|" + wrongState},
		{"an excluded candidate is shared", "sharing.go", "|| t.isExcluded || t.isDeferred", "|| t.isDeferred", early + "|" + wrongState},
		{"an undecided slot is applied", "deferral.go", "s.undecidedCount > 0 || ", "", early + "|" + wrongState + "|stalled|panic"},
		{"versions count the candidates", "task.go", "		if isBlocked && t.missingCount > 0 {", "if e.assignVersion(t); isBlocked && t.missingCount > 0 {", wrongState},
		{"the writes of a slot share a version", "executor.go", "p.lastVersion+1", "p.lastVersion", wrongState},
		{"a write passes earlier reads", "queue.go", "link.readOnly && p.tail.readOnly && p.tail.granted", "p.tail.readOnly && p.tail.granted", early + "|" + wrongState},
		{"a deferred attempt gets its version late", "deferral.go", "		e.assignVersion(t)\n", "", wrongState},
		{"results expire under a deferred attempt", "writer.go", "next.resolved.GetEndTime()", "batch.AppliedSlot.GetEndTime()", wrongState},
		{"records omit deferred attempts", "records.go", "wire.ListDeferredRecords(read.Deferred)", "wire.ListDeferredRecords(nil)", early + "|" + wrongState},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/protocol/execution/" + test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/execution", Run: "^TestExecutionMatchesSerialModel$", ExpectedFailure: test.expected,
			})
		})
	}
}
