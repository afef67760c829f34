package seedtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

func TestSeedsThatMoveShards(t *testing.T) {
	defer func(count uint64) { *seedCount = count }(*seedCount)
	*seedCount /= 4 // Such a seed is several times as long as others.
	requireEvents(t, simulation.FirstMoveSeed, "moved_shard", "aborted_move", "wrong_owners", "release")
}
