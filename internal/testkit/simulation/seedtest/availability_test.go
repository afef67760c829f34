package seedtest

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

func TestSeedsThatRequireCommitsDuringFaults(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	counters := map[string]uint64{
		"commit_needs_copying_replica": 0, "lasting_blocked_link": 0, "lasting_disk_stall": 0, "lasting_empty_disk": 0, "lasting_power_loss": 0,
		"lasting_second_process": 0, "lasting_snapshot_end": 0,
	}
	simulation.RunRange(simulation.FirstAvailabilitySeed, *seedCount/10, runtime.GOMAXPROCS(0), func(report simulation.Report) bool {
		if report.Err != nil {
			t.Error(report.Err)
		}
		for name := range counters {
			counters[name] += report.Counters["simulator_"+name]
		}
		return report.Err == nil
	})
	for name, count := range counters {
		if count == 0 {
			t.Errorf("no seed reaches the event %s", name)
		}
	}
}
