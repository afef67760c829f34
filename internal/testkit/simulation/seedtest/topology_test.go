package seedtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

func TestSeedsThatAddAndRemoveGroups(t *testing.T) {
	defer func(count uint64) { *seedCount = count }(*seedCount)
	*seedCount /= 8 // Such a seed is about ten times as long as others.
	requireEvents(t, simulation.FirstTopologySeed, "group_added", "group_removed", "group_shut_down", "moved_shard", "report_for_removed_group")
}

// A change of the protocol can alter the course of this seed, so catchup.TestStalledReplicaRequestsASnapshotOfItsDeliveredSlot also tests the rule.
func TestBareMajorityCommitsIfItsThirdMemberNeedsASnapshotOfItsDeliveredSlot(t *testing.T) {
	require.NoError(t, simulation.Run(simulation.FirstTopologySeed+40_002_421, simulation.Options{}).Err)
}
