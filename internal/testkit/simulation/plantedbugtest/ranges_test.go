package plantedbugtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

func TestRangeSeedsDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	for _, bug := range []struct {
		name            string
		edits           []mutation.Edit
		expectedFailure string
	}{
		{"time is that of the previous slot", newEdits("../txn/program.go", "position.GetCommitTime().Microseconds()", "(position.GetCommitTime() - SlotWidth).Microseconds()"),
			`invalid_result: condition|wrong_value`},
		{"count admits one more key", newEdits("../txn/plan.go", "int(p.Conditions[use.Operation].Integer)", "int(p.Conditions[use.Operation].Integer) + 1"),
			`a call found at most \d+ keys`},
		{"scan of keys returns a deleted one", newEdits("execution/scan.go", "row.Version != 0 && s.KeysOnly", "s.KeysOnly && (row.Version != 0 || !s.IsCount)"),
			`a scan returned the key|the scan has a row|replicas diverge`},
	} {
		t.Run(bug.name, func(t *testing.T) {
			mutation.RequireDetectionBySeeds(t, "^TestSeedsWithTimeAndRanges", 2000, bug.edits, bug.expectedFailure)
		})
	}
}
