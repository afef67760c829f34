package etcdpeer

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

func TestTradesOnEtcd(t *testing.T) {
	binary, err := exec.LookPath("etcd")
	if err != nil {
		t.Skip("etcd is not in PATH")
	}
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description.Load.TradesPerSecond, description.HotSets, description.Checks = scenario.Steps{{0, 30}}, nil, nil
	description.Events = []scenario.Event{{Kind: scenario.EventPause, At: 1, Duration: new(scenario.Milliseconds(300)), Targets: []string{"r0n1"}}}
	launcher := &Launcher{Scenario: description, Binary: binary, Progress: bench.NewProgress(t.Output())}
	require.NoError(t, launcher.Validate())
	result, err := bench.RunLocal(t.Context(), description, bench.LocalOptions{StartCluster: launcher.StartCluster, Progress: launcher.Progress})
	require.NoError(t, err)
	require.NoError(t, result.WriteText(t.Output()))
	require.True(t, result.InvariantsOK)
	require.Positive(t, result.Trades.CommittedCount)
	// The proxies delay a trade of region 2 by at least its 20 ms round trip to the leader in region 0.
	require.GreaterOrEqual(t, float64(result.Regions[2].P50Ratio), 20.0/30)
}
