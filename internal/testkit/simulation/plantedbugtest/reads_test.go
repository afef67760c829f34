package plantedbugtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

func TestScriptsDetectPlantedBugsOfStrictReads(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	const isolation, inversion = "TestIsolatedRegionAnswersNoStrictRead", "TestStrictReadsOfTwoGroupsSurviveATimestampInversion"
	for _, bug := range []struct{ name, test, old, new string }{
		{"one answer gives a bound", isolation, "if len(equal) <= regionCount/2 {", "if len(equal) <= regionCount/2 {\nreturn equal[0].Voted, true\n}\nif false {"},
		{"reports are not checked at the bound", isolation, "part.last >= minSlot {", "part.last >= r.minSlot && part.last > 0 {"},
		{"a read of several partitions is at the highest bound", inversion, "max(bound, r.minSlot, 1)\n", "max(bound, r.minSlot, 1)\nr.minSlot = minSlot\n"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			edits := newEdits("coordinator/strict_reads.go", bug.old, bug.new)
			if bug.test == inversion {
				edits = newEdits("coordinator/strict_reads.go", bug.old, bug.new, "r.isOptimistic = hasSeveralPartitions(plan)", "r.isOptimistic = false",
					"}) && c.takeDetourBudget(r)", "}) && false")
			}
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits: edits, Package: "./internal/testkit/simulation", Run: "^" + bug.test + "$", ExpectedFailure: `serializable: cycle`,
			}))
		})
	}
}

func TestSeedsDetectPlantedBugsOfReads(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	for _, bug := range []struct {
		name            string
		edits           []mutation.Edit
		expectedFailure string
	}{
		{"reports need no slot in common", newEdits("coordinator/local_reads.go", "r.phase != phaseFirst && first <= last:", "r.phase != phaseFirst && r.minSlot <= last:"), safetyFailure},
		{"minimum position is ignored", newEdits("coordinator/snapshot_reads.go", "state.Slot(plan.Snapshot.MinPosition.GetSlot())", "0"), `below its minimum position`},
		{"a read passes an unresolved write", newEdits("execution/local_reads.go", "if awaited == nil {", "if awaited == nil || r.slot > awaited.task.Slot {"), safetyFailure},
		{"a load may show a later write", newEdits("execution/local_read_loads.go", "return stored > r.slot &&", "return stored < 0 &&"), safetyFailure},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Log(mutation.RequireDetection(t, mutation.Mutation{
				Edits: bug.edits, Package: "./internal/testkit/simulation/seedtest", Run: "^TestFixedSeeds$", ExpectedFailure: bug.expectedFailure,
				Arguments: []string{"-seeds", "4000", "-stop-at", bug.expectedFailure},
			}))
		})
	}
}
