package seedtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

func TestSeedsThatAddAndRemoveGroups(t *testing.T) {
	defer func(count uint64) { *seedCount = count }(*seedCount)
	*seedCount /= 8 // Such a seed is about ten times as long as others.
	requireEvents(t, simulation.FirstTopologySeed, "group_added", "group_removed", "group_shut_down", "moved_shard", "report_for_removed_group")
}
