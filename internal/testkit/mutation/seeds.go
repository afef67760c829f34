package mutation

import (
	"strconv"
	"testing"
)

// SafetyFailure matches the failures of a seed that prove a wrong answer or a lost write,
// as opposed to a stall or a broken contract with the driver.
const SafetyFailure = `not strictly serializable|lost commit|replicas diverge|applied twice|an audit reads|has two decisions`

// RequireDetectionBySeeds is RequireDetection for the test of package seedtest that matches run. Its seeds run concurrently,
// so the search passes other failures: which of them follow the first one depends on the schedule.
func RequireDetectionBySeeds(t *testing.T, run string, seedCount int, edits []Edit, expectedFailure string) {
	t.Helper()
	t.Log(RequireDetection(t, Mutation{
		Edits: edits, Package: "./internal/testkit/simulation/seedtest", Run: run, ExpectedFailure: expectedFailure,
		Arguments: []string{"-seeds", strconv.Itoa(seedCount), "-stop-at", expectedFailure},
	}))
}
