package simulation

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

// safetyFailure matches the failures that prove a wrong answer or a lost write,
// as opposed to a stall or a broken contract with the driver.
const safetyFailure = `not strictly serializable|lost commit|replicas diverge|applied twice|an audit reads|has two decisions`

var plantedBugs = []struct {
	name            string
	edits           []mutation.Edit
	expectedFailure string
}{
	{"vote counts before fsync", []mutation.Edit{{
		File: "internal/protocol/ordering/log.go",
		Old:  "\treturn write\n",
		New: `r.context.Outbox.SendToGroupPeers(&wire.Consensus{Generation: header.Generation, Ballots: log.ballots})
			for i := range log.ballots { r.countBallot(&log.ballots[i]) }
			return write`,
	}}, safetyFailure},
	{"report precedes the resolution of an earlier read", []mutation.Edit{{
		File: "internal/protocol/execution/executor.go",
		Old:  "e.emitReport(t)\n",
		New: `e.emitReport(t)
			for i := 0; i < len(t.links) && t.plan.ReadOnly; i++ {
				e.removeLink(&t.links[i])
			}
			`,
	}, {
		File: "internal/protocol/execution/executor.go",
		Old:  "e.removeLink(&t.links[i])\n\t}\n\tif len",
		New:  "if t.plan.ReadOnly { break }\ne.removeLink(&t.links[i])\n}\nif len",
	}}, `not strictly serializable: cycle`},
	{"old disk is trusted", []mutation.Edit{{
		File: "internal/protocol/ordering/recovery.go",
		Old:  "if message.Trusted {",
		New:  "if message.Trusted || message.Complete {",
	}}, safetyFailure},
	{"duplicate check is skipped", []mutation.Edit{{
		File: "internal/txn/report.go",
		Old:  "if len(input.StoredResult) > 0 {",
		New:  "if false {",
	}}, `applied twice`},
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
				Edits: bug.edits, Package: "./internal/testkit/simulation", Run: "^TestFixedSeeds$", ExpectedFailure: bug.expectedFailure,
				Arguments: []string{"-seeds", "4000", "-stop-at", bug.expectedFailure},
			}))
		})
	}
}
