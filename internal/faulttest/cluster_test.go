package faulttest

import (
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/emulation"
	"github.com/forestamp/forestamp/internal/localcluster"
	"github.com/forestamp/forestamp/internal/localcluster/localclustertest"
	"github.com/forestamp/forestamp/internal/topology"
)

// waitTimeout only ends a test that hangs. No test depends on the machine's speed.
const waitTimeout = 2 * time.Minute

// testCluster is a cluster whose operations fail the test on an error.
type testCluster struct {
	*localcluster.Cluster
	t *testing.T
}

// startCluster starts a cluster with disk faults and a round trip of 20 ms.
func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	t.Parallel()
	options.DiskFaults = true
	for first := range options.RegionCount {
		for second := range first {
			options.Emulation.Network.SetRTT(first, second, 20*time.Millisecond)
		}
	}
	return &testCluster{localclustertest.Start(t, options), t}
}

func (c *testCluster) newTimeoutContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.NoError(c.t, c.Err())
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(c.newTimeoutContext()))
}

// applyToNodes runs action on each of the nodes, in order.
func (c *testCluster) applyToNodes(action func(*localcluster.Node) error, nodes ...topology.NodeID) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, action(c.GetNode(node)))
	}
}

func (c *testCluster) setDiskFull(full bool, nodes ...topology.NodeID) {
	c.t.Helper()
	c.applyToNodes(func(node *localcluster.Node) error { return node.SetDiskFull(full) }, nodes...)
	for i := 0; full && i < len(nodes); i++ {
		c.waitUntil("a write that fails for lack of space", func() bool { return c.getMetric(nodes[i], "forestamp_disk_full") == 1 })
	}
}

// addPartition blocks the traffic between two sets of regions and returns the
// function that unblocks it.
func (c *testCluster) addPartition(from, to []int, oneWay bool) (removePartition func()) {
	require.NoError(c.t, c.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.AddPartition(from, to, oneWay) }))
	return func() {
		require.NoError(c.t, c.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.RemovePartition(from, to, oneWay) }))
	}
}

// getMetric returns the value of a series of node, or -1 if the node does not serve it.
func (c *testCluster) getMetric(node topology.NodeID, series string) float64 {
	httpClient := http.Client{Timeout: waitTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Get("http://" + c.GetConfig().Nodes[node].HTTPAddress + "/metrics")
	if err != nil {
		return -1
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindSubmatch(body)
	if err != nil || match == nil {
		return -1
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}

func (c *testCluster) readLog(node topology.NodeID) string {
	log, err := os.ReadFile(c.GetNode(node).GetLogFile())
	require.NoError(c.t, err)
	return string(log)
}
