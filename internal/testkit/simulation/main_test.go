package simulation

import (
	"flag"
	"runtime/debug"
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

// With the default target, garbage collection takes a fifth of the CPU time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(250)
	// The scripts that measure latency or memory under load take four fifths of the time.
	shortsuite.Exclude(
		"Latency", "Contract", "Hot", "Memory", "Overload", "Capacity", "Burst", "Slow", "Stall", "Late[A-Z]", "Delay", "Coordinator", "Queue", "Bytes", "Random",
		"CauseNoRefusal", "UnderFaults", "AcrossRestarts", "ServerThreads", "LogEarly", "TestWrongReportStops", "TestMonotonicStepOfOneNode",
		"TestInactiveReplicas", "TestBareMajorityOutlasts",
	)
	m.Run()
}

// runCase runs a parallel subtest. With -failfast it is serial, so that a failure omits the later ones.
func runCase(t *testing.T, name string, body func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		if flag.Lookup("test.failfast").Value.String() != "true" {
			t.Parallel()
		}
		body(t)
	})
}
