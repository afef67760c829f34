package emulated

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// With three regions, the group of these nodes has no quorum until the empty one is attested.
const lostDiskAndCrash = `
[[event]]
kind = "destroy"
at_s = 0.5
duration_ms = 200
targets = ["r0n0"]

[[event]]
kind = "crash"
at_s = 0.5
duration_ms = 200
targets = ["r1n0"]
`

func TestDestroyedNodeIsAttestedWhenItReturns(t *testing.T) {
	text, err := os.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description, err := scenario.Parse(append(text, lostDiskAndCrash...))
	require.NoError(t, err)
	progress := bench.NewProgress(t.Output())
	launcher := &Launcher{Scenario: description, Binary: localclustertest.BuildBinary(t), Progress: progress, DataDirectory: createMemoryDirectory(t)}
	result, err := bench.RunLocal(t.Context(), description, bench.LocalOptions{StartCluster: launcher.StartCluster, Progress: progress})
	require.NoError(t, err)
	require.True(t, result.InvariantsOK)
}
