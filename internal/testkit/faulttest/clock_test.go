package faulttest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestMajorityOfClocksInTheYear2227BlocksNoWrite(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 5, GroupCount: 1})
	allNodes := []topology.NodeID{0, 1, 2, 3, 4}
	lead := time.Until(time.Date(2227, 1, 1, 0, 0, 0, 0, time.UTC))
	var commitCount int64
	// The ID comes from the host's clock, so it expires if cluster time has stepped.
	requireOneIncrement := func() {
		load.WaitForTrades()
		increment := client.NewTxn().Add("counter", 1)
		increment.ID = client.RequestID(txn.NewRequestID(time.Now(), 0, 0))
		commitCount++
		for _, region := range []int{0, 4} {
			result := load.RetryUnrecorded(region, increment)
			require.NotNil(t, result)
			require.Equal(t, commitCount, result.Operations[0].Integer)
		}
	}
	for _, step := range []time.Duration{lead, -lead} {
		require.NoError(t, load.UpdateEmulation(func(settings *emulation.Settings) {
			for node := range 3 {
				settings.Clocks[node].Step(step)
			}
		}))
		load.WaitUntil("a status that reports exactly the wrong clocks", func() bool {
			_, status := load.GetPage(4, nil, "/status.json")
			return strings.Contains(status, "from a majority of the wall clocks of group 0") == (step > 0)
		})
		requireOneIncrement()
		load.ApplyToNodes((*localcluster.Node).Crash, allNodes...)
		load.ApplyToNodes((*localcluster.Node).Restart, allNodes...)
		load.RequireReady()
		requireOneIncrement()
	}
	load.CheckInvariants()
}

func TestMonotonicStepOfOneNodeExpiresNoRequest(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	load.WaitForTrades()
	require.NoError(t, load.UpdateEmulation(func(settings *emulation.Settings) { settings.Clocks[0].MonotonicOffset += time.Hour }))
	load.WaitForTrades()
	load.RequireReady()
	for region := range 3 {
		increment := client.NewTxn().Add("counter", 1)
		increment.ID = client.RequestID(txn.NewRequestID(time.Now(), 0, uint64(region)))
		require.NotNil(t, load.RetryUnrecorded(region, increment))
	}
	load.CheckInvariants()
}
