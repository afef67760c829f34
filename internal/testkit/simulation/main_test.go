package simulation

import (
	"flag"
	"runtime/debug"
	"testing"
)

// With the default target, garbage collection takes a fifth of the CPU time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(250)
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
