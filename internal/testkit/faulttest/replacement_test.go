package faulttest

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

var replacementBinary = flag.String("replacement.binary", "", "the servers' binary in TestCommitOfTwoConcurrentReplacementsSurvivesAnOldDisk, such as an earlier release")

// connectRegions lets only the given regions exchange frames.
func connectRegions(c *localclustertest.Cluster, regions ...int) {
	require.NoError(c.T, c.UpdateEmulation(func(settings *emulation.Settings) {
		all := []int{0, 1, 2, 3, 4}
		settings.Network.PartitionCount = [topology.MaxRegionCount][topology.MaxRegionCount]int{}
		settings.Network.AddPartition(all, all, true)
		settings.Network.RemovePartition(regions, regions, true)
	}))
}

// pollCondition reports whether condition holds within timeout. It is for a step that a correct system never takes.
func pollCondition(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

// Regions 0 and 1 are replaced while their processes are paused. If the replacements could confirm each other's claims,
// the reader would never hear those, and would form a quorum with the two originals and the writer's old disk.
func TestCommitOfTwoConcurrentReplacementsSurvivesAnOldDisk(t *testing.T) {
	const writer, reader, other = 2, 3, 4
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 5, GroupCount: 1, Binary: *replacementBinary})
	hasMetric := func(name string, expected float64, nodes ...topology.NodeID) func() bool {
		return func() bool {
			for _, id := range nodes {
				if c.GetMetric(id, "forestamp_"+name) != expected {
					return false
				}
			}
			return true
		}
	}
	writerClient, readerClient := c.ConnectClient(writer), c.ConnectClient(reader)
	c.RequireCommit(writerClient, client.NewTxn().Put("key", []byte("old")))
	oldData, err := c.GetNode(writer).CopyData()
	require.NoError(t, err)

	machines := make([]*localcluster.Machine, 2)
	swapMachines := func() {
		for _, machine := range machines {
			require.NoError(t, c.SwapMachine(machine))
		}
	}
	for id := range topology.NodeID(len(machines)) {
		require.NoError(t, c.GetNode(id).Pause())
		machines[id], err = c.NewMachine(id)
		require.NoError(t, err)
	}
	swapMachines()

	// The replacements start a generation, in which the three voters then resume without them.
	connectRegions(c, 0, 1, writer, other)
	for id := range topology.NodeID(len(machines)) {
		require.NoError(t, c.GetNode(id).Restart())
	}
	c.WaitUntil("a new generation", hasMetric("voting", 0, writer, other))
	time.Sleep(3 * time.Second) // The other replacement joins it.
	connectRegions(c, writer, reader, other)
	c.WaitUntil("three voters", hasMetric("voting", 1, writer, reader, other))

	connectRegions(c, 0, 1, writer, other)
	if !pollCondition(6*time.Second, hasMetric("rebuilding", 0, 0, 1)) {
		connectRegions(c, 0, 1, writer, reader, other)
		c.RequireReady()
		connectRegions(c, 0, 1, writer, other)
	}
	c.RequireCommit(writerClient, client.NewTxn().Put("key", []byte("acknowledged")))

	connectRegions(c)
	require.NoError(t, c.GetNode(writer).Rollback(oldData))
	for id := range topology.NodeID(len(machines)) {
		require.NoError(t, c.GetNode(id).Crash())
	}
	swapMachines()
	connectRegions(c, 0, 1, writer, reader)
	require.NoError(t, c.GetNode(writer).Restart())
	for id := range topology.NodeID(len(machines)) {
		require.NoError(t, c.GetNode(id).Resume())
	}
	pollCondition(10*time.Second, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		result, err := readerClient.Commit(ctx, client.NewTxn().Get("key"))
		if err == nil {
			t.Fatalf("replicas without the commit answer a read with %q", result.Operations[0].Value)
		}
		return false
	})

	for id := range topology.NodeID(len(machines)) {
		require.NoError(t, c.GetNode(id).Crash())
	}
	swapMachines()
	connectRegions(c, 0, 1, writer, reader, other)
	for id := range topology.NodeID(len(machines)) {
		require.NoError(t, c.GetNode(id).Restart())
	}
	require.Equal(t, "acknowledged", string(c.RequireCommit(readerClient, client.NewTxn().Get("key")).Operations[0].Value))
}
