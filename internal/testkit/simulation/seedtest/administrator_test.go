package seedtest

import (
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

func TestSeedsThatFreezeAndChangeTheClusterState(t *testing.T) {
	requireEvents(t, simulation.FirstAdministratorSeed, "freeze_command", "frozen", "outdated_gate_write", "state_update", "state_conflict", "finalized_upgrade", "snapshot_installed", "attempts_refused")
}

// requireEvents runs a quarter as many seeds as TestFixedSeeds, which must pass and reach each of events.
func requireEvents(t *testing.T, firstSeed uint64, events ...string) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	counters := map[string]uint64{}
	simulation.RunRange(firstSeed, *seedCount/4, runtime.GOMAXPROCS(0), func(report simulation.Report) bool {
		if report.Err != nil {
			t.Error(report.Err)
		}
		for _, name := range events {
			counters[name] += report.Counters[name] + report.Counters["simulator_"+name]
		}
		return report.Err == nil || !regexp.MustCompile(*failurePattern).MatchString(report.Err.Error())
	})
	for name, count := range counters {
		if count == 0 && !t.Failed() {
			t.Errorf("no seed reaches the event %s", name)
		}
	}
}
