package plantedclustertest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

func TestMoveSeedsDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	const lostWrite = mutation.SafetyFailure + `|wrong_feed`
	for _, bug := range []struct {
		name            string
		edits           []mutation.Edit
		expectedFailure string
	}{
		{"ownership is not checked", mutation.NewProtocolEdits("execution/ownership.go", "if !isUsual && !hasRoles(", "if false && !hasRoles("), lostWrite + `|leftover row`},
		{"owner accepts an attempt without the mirror", mutation.NewProtocolEdits("execution/ownership.go", "(groups.Mirror == topology.NoGroup || slices", "(true || slices"), lostWrite},
		{"copy gets a new version", mutation.NewProtocolEdits("../txn/mirroring.go", "install(index, e.After[source])",
			"after := e.After[source]\nif after.Version > 1 && program.IsTransfer() { after.Version = e.participants[1].writeVersion }\ninstall(index, after)"), lostWrite},
		{"stored results are not copied", mutation.NewProtocolEdits("placement/phase.go", "p.addScan(txn.CopyResults, source, destination, route.Shards)", ""), `applied twice`},
		{"stored result is not mirrored", mutation.NewProtocolEdits("../txn/placement.go", "if !p.IsLookup {", "if false {"), `applied twice`},
		{"keys are listed by a replica that is behind", mutation.NewProtocolEdits("placement/scan.go", "return a.group == s.source })].slot", "return a.group == s.source })].slot * 0"), lostWrite + `|leftover row|a different request with the used ID`},
		{"keys are listed before the mirror's first slot", mutation.NewProtocolEdits("placement/phase.go", "return a.slot > p.startSlot", "return a.slot > 0"), lostWrite + `|leftover row`},
		{"failed transfer is not repeated", mutation.NewProtocolEdits("placement/scan.go", "s.failed, s.retryAt = append(s.failed, keys), m.now+retryDelay", ""), lostWrite + `|leftover row`},
		{"ownership row is written without a condition", mutation.NewProtocolEdits("../cluster/ownership.go", "int64(shardMap.Revision) - 1", "1 << 62"), lostWrite + `|leftover row|no progress`},
	} {
		t.Run(bug.name, func(t *testing.T) {
			mutation.RequireDetectionBySeeds(t, "^TestSeedsThatMoveShards$", 8000, bug.edits, bug.expectedFailure)
		})
	}
}

// No seed among 400 reaches this interleaving.
func TestScriptDetectsAReadAtTheSourceAfterTheCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator")
	}
	mutation.RequireDetection(t, mutation.Mutation{
		Edits:   mutation.NewProtocolEdits("../cluster/schedule.go", "|| !s.isCopied)", "|| true)"),
		Package: "./internal/testkit/simulation", Run: "^TestSourceServesNoReadAfterTheDestinationHasTakenOver$", ExpectedFailure: "stale read",
	})
}

func TestScriptDetectsATakeoverFromAReleasedSource(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator")
	}
	mutation.RequireDetection(t, mutation.Mutation{
		Edits:   mutation.NewProtocolEdits("placement/phase.go", "needsCheck: cluster.MayBeReleased(current, group)", "needsCheck: false"),
		Package: "./internal/testkit/simulation", Run: "^TestDestinationDoesNotTakeOverFromAReleasedSource$", ExpectedFailure: "lost write",
	})
}
