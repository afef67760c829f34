package execution_test

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude(
		"TestExecutionMatchesSerialModel/seed([3-9].|...)$", "^Test(Gates|Moves|DeletePrefix|LocalReads|TimeAndRanges)MatchSerialModel",
		"TestOutputsDoNotDependOnTheOrderOfParts", "TestForksPauseWhileTheyLoseTime",
	)
	m.Run()
}
