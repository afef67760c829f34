package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestCommitOfThreeReplicasSurvivesDiskLossOfOne(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			load := StartLoad(t, localcluster.Options{RegionCount: 5, GroupCount: 1})
			oldData, err := load.GetNode(2).CopyData()
			require.NoError(t, err)
			reconnectUninformed := load.AddPartition([]int{3, 4}, []int{0, 1, 2}, false)
			load.WaitForTrades(0, 1, 2)
			require.True(t, load.CommitUntilAnswered(0, client.NewTxn().Put("marker", []byte("committed"))).IsCommitted())

			// Regions 2, 3 and 4 become a majority that knows nothing of the commit.
			if disk == "old" {
				require.NoError(t, load.GetNode(2).Rollback(oldData))
			} else {
				require.NoError(t, load.GetNode(2).Destroy())
			}
			reconnectInformed := load.AddPartition([]int{0, 1}, []int{2, 3, 4}, false)
			reconnectUninformed()
			load.ApplyToNodes((*localcluster.Node).Restart, 2)
			load.RequireNoAnswer(2, 3, 4)
			load.RequireNoAnswer(0, 1, 2, 3, 4)

			reconnectInformed()
			require.Equal(t, "committed", string(load.CommitUntilAnswered(2, client.NewTxn().Get("marker")).Operations[0].Value))
			load.CheckInvariants()
		})
	}
}

func TestMajorityCommitsThroughBlockedRegionPairs(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	for first := range 3 {
		second, connected := (first+1)%3, (first+2)%3
		removeForward := load.AddPartition([]int{first}, []int{second}, true)
		load.WaitForTrades(connected)
		removeBackward := load.AddPartition([]int{second}, []int{first}, true)
		load.WaitForTrades(connected)
		removeForward()
		removeBackward()
		load.WaitForTrades()
	}
	removePartition := load.AddPartition([]int{0}, []int{1, 2}, false)
	load.WaitForTrades(1, 2)
	load.RequireNoAnswer(0)
	removePartition()
	load.CheckInvariants()
}

func TestTwoLostRegionsLeaveTheRestServing(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 5, GroupCount: 1})
	load.ApplyToNodes((*localcluster.Node).Destroy, 0, 1)
	load.WaitForTrades(2, 3, 4)
	load.ApplyToNodes((*localcluster.Node).Restart, 0, 1)
	load.CheckInvariants()
}

func TestRequestIDAppliesOnceAcrossRegionsAndCoordinatorCrash(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	for round := range 3 {
		increment := client.NewTxn().Add("counter", 1)
		increment.ID = client.RequestID(txn.NewRequestID(time.Now(), 0, 0))
		// Whether the crash precedes the stamp or follows the reply, the caller does not learn.
		load.Clients[0].CommitAsync(increment, func(*client.Result, error) {})
		time.Sleep(time.Duration(round) * 15 * time.Millisecond)
		load.ApplyToNodes((*localcluster.Node).Crash, 0)
		results := make(chan *client.Result, 2)
		for region := 1; region <= 2; region++ {
			go func() { results <- load.RetryUnrecorded(region, increment) }()
		}
		first, second := <-results, <-results
		load.ApplyToNodes((*localcluster.Node).Restart, 0)
		for _, result := range []*client.Result{first, second, load.RetryUnrecorded(0, increment)} {
			require.NotNil(t, result)
			require.EqualValues(t, round+1, result.Operations[0].Integer)
			require.Equal(t, first.Versions, result.Versions)
		}
		load.RequireReady()
	}
	load.CheckInvariants()
}

func TestResumedReplicaReadsAcknowledgedWrites(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	for round := range 5 {
		load.ApplyToNodes((*localcluster.Node).Pause, 2)
		for range round {
			load.WaitForTrades(0, 1)
		}
		written := load.CommitUntilAnswered(0, client.NewTxn().Add("counter", 1))
		load.ApplyToNodes((*localcluster.Node).Resume, 2)
		require.Equal(t, written.Versions[0].After, load.CommitUntilAnswered(2, client.NewTxn().Get("counter")).Versions[0].Before)
	}
	load.CheckInvariants()
}

// A key that waited for the wrong time would exceed localclustertest.WaitTimeout by hours.
func TestClockStepsOfHoursBlockNoKey(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	for _, step := range []time.Duration{5 * time.Hour, -5 * time.Hour, -5 * time.Hour, 5 * time.Hour} {
		require.NoError(t, load.UpdateEmulation(func(settings *emulation.Settings) { settings.Clocks[0].Step(step) }))
		load.WaitForTrades()
		load.ApplyToNodes((*localcluster.Node).Crash, 0)
		load.ApplyToNodes((*localcluster.Node).Restart, 0)
		load.RequireReady()
		load.WaitForTrades()
	}
	load.CheckInvariants()
}

// Region 4 is in no connected majority, so it may delay or refuse, but the
// history checks whatever it answers. It must not stop the others, nor its neighbor.
func TestRegionThatReachesOnlyOneOther(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 5, GroupCount: 2})
	removePartition := load.AddPartition([]int{4}, []int{1, 2, 3}, false)
	for range 3 {
		written := load.CommitUntilAnswered(1, client.NewTxn().Add("counter", 1))
		if read, err := load.CommitOnce(4, client.NewTxn().Get("counter")); err == nil {
			require.Equal(t, written.Versions[0].After, read.Versions[0].Before)
		}
		load.WaitForTrades(0, 1, 2, 3)
	}

	// Only the neighbor hears of its restart directly.
	replicas := []topology.NodeID{load.GetLayout().GetNode(4, 0), load.GetLayout().GetNode(4, 1)}
	load.ApplyToNodes((*localcluster.Node).Crash, replicas...)
	load.ApplyToNodes((*localcluster.Node).Restart, replicas...)
	for range 3 {
		_, _ = load.CommitOnce(4, client.NewTxn().Add("counter", 1))
		load.WaitForTrades(0, 1, 2, 3)
	}

	// The neighbor is now needed for every majority.
	removeSecondPartition := load.AddPartition([]int{3}, []int{0, 1, 2}, false)
	load.WaitForTrades(0, 1, 2)
	removeSecondPartition()
	removePartition()
	load.CheckInvariants()
}
