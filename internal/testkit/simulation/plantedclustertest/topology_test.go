package plantedclustertest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

func TestTopologySeedsDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	for _, bug := range []struct {
		name            string
		edits           []mutation.Edit
		expectedFailure string
	}{
		{"closed gate excludes nothing", mutation.NewProtocolEdits("execution/delivery.go", "e.applyClosedGate(tasks)", ""), `replicas diverge|wrong_feed|false mismatch`},
		{"removed group is still asked for its reports", mutation.NewProtocolEdits("execution/pulls.go", "if p.answerForRemovedGroup(pull.group, message) {", "if false {"), `no progress`},
	} {
		t.Run(bug.name, func(t *testing.T) {
			mutation.RequireDetectionBySeeds(t, "^TestSeedsThatAddAndRemoveGroups", 6400, bug.edits, bug.expectedFailure)
		})
	}
}

// The seeds reach this interleaving first at the 160th.
func TestUnitTestDetectsAnIgnoredLastSlotOfARemovedGroup(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package")
	}
	mutation.RequireDetection(t, mutation.Mutation{
		Edits:   mutation.NewProtocolEdits("execution/layout.go", "state.Slot(c.View.ClusterState.Groups[group].LastSlot)", "state.Slot(0)"),
		Package: "./internal/protocol/execution", Run: "^TestRemovedGroupCountsAsExcludingOnlyAfterItsLastSlot$", ExpectedFailure: "should have 1 item",
	})
}
