package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

func TestRestartKeepsTheCountsAndFailsWithoutAnEvent(t *testing.T) {
	var cpuSeconds atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, "# TYPE %s counter\n%[1]s %d\n", CPUMetric, cpuSeconds.Load())
	}))
	defer server.Close()
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	address := server.Listener.Addr().String()
	m, err := New(description, &config.Cluster{Regions: []string{"r0"}, Nodes: []config.Node{{Name: "a", ClientAddress: address, HTTPAddress: address}}}, nil)
	require.NoError(t, err)
	defer m.Close()
	checkProcesses := func() audit.Invariant {
		var findings audit.Findings
		m.CheckProcesses(t.Context(), &findings)
		invariants := findings.GetInvariants()
		return invariants[len(invariants)-1]
	}
	requireIncrease := func(value int64, expected float64) {
		cpuSeconds.Store(value)
		increases, err := m.sampleMetrics(t.Context(), m.targets[0])
		require.NoError(t, err)
		require.Equal(t, expected, increases[CPUMetric])
	}
	require.NotEmpty(t, checkProcesses().Limitation)
	requireIncrease(100, 0)
	requireIncrease(130, 30)
	require.True(t, checkProcesses().OK)
	requireIncrease(4, 4)
	require.Equal(t, 1, checkProcesses().ViolationCount)
	description.Events = []scenario.Event{{Kind: scenario.EventCrash, Targets: []string{"r0n0"}}}
	require.True(t, checkProcesses().OK)

	description.Events, m.targets[0].restartCount = nil, 0
	server.Close()
	require.Contains(t, checkProcesses().NotVerified, "no longer answers")

	_, err = m.SelectServers([]string{"b"})
	require.ErrorContains(t, err, `no node with name "b"`)
}
