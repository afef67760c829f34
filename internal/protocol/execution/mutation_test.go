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
	// Which of these checks fails first depends on the seeds.
	const violation = `(precedes|contradicts) its decision|precedes the resolution|rows are|result is|has version|reports of group \d+ .* differ|` +
		`replicas diverge|attempt \{.*\}: \{ID|ahead of a deferred|replicas differ|has stalled|nil pointer dereference`
	for _, test := range []struct{ name, file, old, new string }{
		{"an undecided attempt is executed", "task_builder.go", "candidate.Undecided;", "false;"},
		{"an excluded candidate is executed", "delivery.go", "e.decideTask(t, decision.Included)", "e.decideTask(t, true)"},
		{"an undecided attempt is shared", "sharing.go", "if t.isUndecided || t.loadCount > 0", "if t.isUndecided && t.isBlocked() || t.loadCount > 0"},
		{"the evaluator executes an excluded candidate", "sharing.go", "Excluded: t.isExcluded", "Excluded: false"},
		{"a shared excluded candidate uses a version", "sharing.go", "if !t.isExcluded {", "if true {"},
		{"an undecided slot is applied", "deferral.go", "s.undecidedCount > 0 || ", ""},
		{"versions count the candidates", "scheduling.go", "		if isBlocked && t.missingCount > 0 {", "if t.assignVersion(); isBlocked && t.missingCount > 0 {"},
		{"the writes of a slot share a version", "task_evaluator.go", "p.lastVersion+1", "p.lastVersion"},
		{"a write passes earlier reads", "queue.go", "link.readOnly && p.tail.readOnly && p.tail.granted", "p.tail.readOnly && p.tail.granted"},
		{"a deferred attempt gets its version late", "deferral.go", "		t.assignVersion()\n", ""},
		{"an evicted attempt is evaluated without its steps", "scheduling.go", " || !e.prepareEvaluation(t)", ""},
		{"a forked round evaluates an attempt without its steps", "task_evaluator.go", " || t.evictedBytes > 0", ""},
		{"a lane visits the parts in reverse", "lanes.go", "for index := range partCount {\n\t\t\tvisit(", "for index := partCount - 1; index >= 0; index-- {\nvisit("},
		{"a task behind a stub is shared", "stubs.go", "p.head.task.Slot <= e.eviction.stubs.lastSlot", "false"},
		{"a task is shared with the handles from before a stub", "sharing.go", "lacksHandles := e.mayFollowStub(t)", "lacksHandles := false"},
		{"results expire under a deferred attempt", "writer.go", "next.resolved.GetEndTime()", "batch.AppliedSlot.GetEndTime()"},
		{"records omit deferred attempts", "../catchup/record_query.go", "wire.ListDeferredRecords(read.Deferred)", "wire.ListDeferredRecords(nil)"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/protocol/execution/" + test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/execution", Run: "^TestExecutionMatchesSerialModel$", ExpectedFailure: violation,
			})
		})
	}
}
