package seedtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

// A change of the protocol can alter the course of this seed without fixing the bug.
func TestBareMajorityCommitsIfItsThirdMemberNeedsASnapshotOfItsDeliveredSlot(t *testing.T) {
	report := simulation.Run(simulation.FirstTopologySeed+40_002_421, simulation.Options{})
	if report.Err != nil {
		require.ErrorContains(t, report.Err, "expected a commit with a quorum")
	}
	knownbug.ExpectFailure(t, "snapshot_at_delivered_slot", report.Err)
}
