package execution_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletePrefixMatchesSerialModel(t *testing.T) {
	eventCounts := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/6; seed++ {
		require.True(t, t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := newRandomRun(t, seed, eventCounts)
			if run.deletesPrefixes, run.extensionRate = true, pickOne(run.random, 0, 0.2); run.layout.GroupCount > 1 && seed%2 == 0 {
				run.partitionCount = pickOne(run.random, 1, 2, 4)
				run.addMover(eventCounts)
			}
			run.runSchedule()
		}))
	}
	for _, event := range []string{
		"ended move", "result in groups 2", "attempts_duplicate", "attempts_evicted", "attempts_unloaded", "attempts_from_effects", "reports_derived", "restart with deferred attempts",
	} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}
