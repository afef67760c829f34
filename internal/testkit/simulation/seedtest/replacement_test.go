package seedtest

import (
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

func TestSeedsThatReplaceRunningProcesses(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	counters := map[string]uint64{
		"bare_majority_commit": 0, "lost_disk": 0, "replaced_process": 0, "replaced_process_readmitted": 0, "replaced_process_restarted": 0,
		"concurrent_replacements": 0, "attestation": 0,
	}
	simulation.RunRange(simulation.FirstReplacementSeed, *seedCount*2/3, runtime.GOMAXPROCS(0), func(report simulation.Report) bool {
		if report.Err != nil {
			t.Error(report.Err)
		}
		for name := range counters {
			counters[name] += report.Counters["simulator_"+name]
		}
		return report.Err == nil || !regexp.MustCompile(*failurePattern).MatchString(report.Err.Error())
	})
	for name, count := range counters {
		if count == 0 {
			t.Errorf("no seed reaches the event %s", name)
		}
	}
}
