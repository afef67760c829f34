package plantedclustertest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

func TestAdministratorSeedsDetectPlantedBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the simulator for each bug")
	}
	for _, bug := range []struct {
		name            string
		edits           []mutation.Edit
		expectedFailure string
	}{
		{"gate is written without a condition", mutation.NewProtocolEdits("../cluster/gate.go", "return newWriteRequest(row.Key, row.Version, data), err",
			"return &txn.Request{Operations: newWriteRequest(row.Key, row.Version, data).Operations}, err"), `write after a freeze|wrong refusal`},
		{"state of the next epoch is not fetched", mutation.NewProtocolEdits("propagation/propagation.go", "heartbeat.ClusterEpoch > p.getEpoch() &&", "heartbeat.ClusterEpoch > p.getEpoch()+1 &&"), `every node to have the stored cluster state`},
	} {
		t.Run(bug.name, func(t *testing.T) {
			mutation.RequireDetectionBySeeds(t, "^TestSeedsThatFreeze", 2000, bug.edits, bug.expectedFailure)
		})
	}
}
