package emulated

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// A move is announced over a second ahead, so it cannot end with the load, at 4 s.
const lateGroup = `
[[event]]
kind = "add_group"
at_s = 3
`

func TestChangeOfTheGroupsThatOutlastsTheLoadFailsTheRun(t *testing.T) {
	text, err := os.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description, err := scenario.Parse(append(text, lateGroup...))
	require.NoError(t, err)
	progress := bench.NewProgress(t.Output())
	launcher := &Launcher{Scenario: description, Binary: localclustertest.BuildBinary(t), Progress: progress, DataDirectory: createMemoryDirectory(t)}
	result, err := bench.RunLocal(t.Context(), description, bench.LocalOptions{StartCluster: launcher.StartCluster, Progress: progress, SkipVerification: true})
	require.NoError(t, err)
	require.False(t, result.InvariantsOK)
	last := result.Invariants[len(result.Invariants)-1]
	require.Equal(t, audit.GroupsChanged, last.Name)
	require.Equal(t, 1, last.ViolationCount)
}
