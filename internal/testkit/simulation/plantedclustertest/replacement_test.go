package plantedclustertest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

// Each of these bugs fails over one seed in 50. membership.TestReplacementCheckerDetectsShortcuts has the rarer ones.
func TestReplacementSeedsDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	for _, bug := range []struct {
		name            string
		edits           []mutation.Edit
		expectedFailure string
	}{
		{"there is no second round", mutation.NewProtocolEdits("membership/ownership.go", "return m.isTrusted || m.isOwnerConfirmed", "return true"), mutation.SafetyFailure},
		{"the quorum of all needs no attestation", mutation.NewProtocolEdits("membership/quorum.go", "(wire.StatusAttestedEmpty) == q.total", "(wire.StatusEmpty) == q.total"), mutation.SafetyFailure},
		{"votes pass the horizon", mutation.NewProtocolEdits("ordering/voting.go",
			"min(r.getClosableSlot(), r.membership.GetHorizon())", "r.getClosableSlot()", "through = min(through, r.membership.GetHorizon()); ", ""), "second vote"},
		// An attestation would resume the group, but the operator must not be needed.
		{"complete disks are no quorum", mutation.NewProtocolEdits("membership/quorum.go", "statuses.countAtLeast(wire.StatusComplete) > q.majority ||", ""), "no progress"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			mutation.RequireDetectionBySeeds(t, "^TestSeedsThatReplaceRunningProcesses$", 3000, bug.edits, bug.expectedFailure)
		})
	}
}
