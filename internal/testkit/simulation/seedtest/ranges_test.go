package seedtest

import (
	"fmt"
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestSeedsWithTimeAndRanges(t *testing.T) {
	events := []string{"appended_key", "scan_with_all_options"}
	for kind := txn.CommitBefore; kind <= txn.CountAtMost; kind++ {
		events = append(events, fmt.Sprintf("condition_%d_true", kind), fmt.Sprintf("condition_%d_false", kind))
	}
	requireEvents(t, simulation.FirstRangeSeed, events...)
}

func TestSeedsWithDeletePrefix(t *testing.T) {
	defer func(count uint64) { *seedCount = count }(*seedCount)
	*seedCount /= 8 // Such a seed is several times as long as others.
	requireEvents(t, simulation.FirstMoveSeed+simulation.DeletionSeedOffset, "deleted_prefix_more_false", "deleted_prefix_more_true")
}
