package outagetest

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// commitPuts commits putCount single puts on group from all regions, outside the
// recorded history. It fails the test only if they stop committing.
func commitPuts(l *faulttest.TradeLoad, group int, putCount int64) {
	l.T.Helper()
	const workerCount, progressStep = 600, 1000
	var commitCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	defer commitCount.Store(putCount) // Stops the workers after a failure.
	for worker := range workerCount {
		key := l.FindKey(fmt.Sprint("unrelated", worker), group)
		workers.Go(func() {
			for commitCount.Load() < putCount {
				if _, err := l.CommitUnrecorded(worker%len(l.Clients), client.NewTxn().Put(key, make([]byte, 100))); err == nil {
					commitCount.Add(1)
				}
			}
		})
	}
	for target := int64(progressStep); target <= putCount; target += progressStep {
		l.WaitUntil(fmt.Sprintf("put %d of %d on group %d", target, putCount, group), func() bool { return commitCount.Load() >= target })
	}
}

// interruptTransfers crashes a majority of lostGroup with two transactions on both
// groups in flight, one with each as its home group. Each adds 1 to two new keys.
func interruptTransfers(l *faulttest.TradeLoad, healthyGroup, lostGroup int) (transfers []*client.Txn) {
	majority := l.ListReplicas(lostGroup, l.GetLayout().RegionCount/2+1)
	round := 0
	// A coordinator that has already noticed the outage refuses them, so the pause may need repeating.
	l.WaitUntil("transactions that hold their partitions", func() bool {
		round, transfers = round+1, nil
		l.ApplyToNodes((*localcluster.Node).Pause, majority...)
		var calls sync.WaitGroup
		var heldCount atomic.Int64
		for home := range 2 {
			name := fmt.Sprint("transfer", round, "-", home)
			transfer := client.NewTxn().Add(l.FindKey(name, home), 1).Add(l.FindKey(name, 1-home), 1)
			transfer.ID = client.RequestID(txn.NewRequestID(time.Now(), uint64(home), 0))
			transfers = append(transfers, transfer)
			calls.Go(func() {
				_, _ = l.CommitUnrecorded(0, transfer)
				if _, err := l.CommitUnrecorded(0, client.NewTxn().Get(l.FindKey(name, healthyGroup))); err != nil {
					heldCount.Add(1)
				}
			})
		}
		if calls.Wait(); heldCount.Load() == 2 {
			return true
		}
		l.ApplyToNodes((*localcluster.Node).Resume, majority...)
		l.RequireReady()
		return false
	})
	l.ApplyToNodes((*localcluster.Node).Crash, majority...)
	return transfers
}

func TestUnresolvedTransactionBlocksOnlyItsPartitions(t *testing.T) {
	if testing.Short() {
		t.Skip("commits 200,000 puts")
	}
	for lostGroup := range 2 {
		t.Run(fmt.Sprint("group", lostGroup), func(t *testing.T) {
			const regionCount = 3
			load := faulttest.StartIntensiveLoad(t, localcluster.Options{RegionCount: regionCount, GroupCount: 2,
				Configure: func(cluster *config.Cluster) { cluster.RequestWindowSeconds = 3600 }})
			healthyGroup := 1 - lostGroup
			transfers := interruptTransfers(load, healthyGroup, lostGroup)
			commitPuts(load, healthyGroup, 130_000)

			healthyReplicas := load.ListReplicas(healthyGroup, regionCount)
			load.ApplyToNodes((*localcluster.Node).Crash, healthyReplicas...)
			load.ApplyToNodes((*localcluster.Node).Restart, healthyReplicas...)
			commitPuts(load, healthyGroup, 70_000)
			for _, transfer := range transfers {
				// The outcome still depends on the lost group, so any value would be a guess.
				for _, operation := range transfer.Operations {
					result, err := load.CommitUnrecorded(0, client.NewTxn().Get(operation.Key))
					require.Error(t, err, "key %s of an unresolved transaction was read as %+v", operation.Key, result)
				}
			}
			load.RequireMemoryWithinBudget()

			load.ApplyToNodes((*localcluster.Node).Restart, load.ListReplicas(lostGroup, regionCount/2+1)...)
			for _, transfer := range transfers {
				read := client.NewTxn().Get(transfer.Operations[0].Key).Get(transfer.Operations[1].Key)
				for region := range regionCount {
					result := load.RetryUnrecorded(region, read)
					require.NotNil(t, result, "the transaction is still unresolved in region %d", region)
					require.Equal(t, result.Operations[0], result.Operations[1])
				}
				require.NotNil(t, load.RetryUnrecorded(1, transfer))
				result := load.RetryUnrecorded(2, read)
				require.NotNil(t, result)
				require.Equal(t, []string{"1", "1"}, []string{string(result.Operations[0].Value), string(result.Operations[1].Value)})
			}
			load.CheckInvariants()
		})
	}
}

func TestGroupWithoutQuorumIsRefusedInEveryRegion(t *testing.T) {
	for _, test := range []struct{ regionCount, lostCount int }{{3, 2}, {3, 3}, {5, 3}} {
		t.Run(fmt.Sprintf("%d_of_%d_down", test.lostCount, test.regionCount), func(t *testing.T) {
			load := faulttest.StartLoad(t, localcluster.Options{RegionCount: test.regionCount, GroupCount: 2})
			lostReplicas := load.ListReplicas(1, test.lostCount)
			load.ApplyToNodes((*localcluster.Node).Crash, lostReplicas...)
			callCount := 0
			for region := range test.regionCount {
				// The refusal must last, so that a flag that alternates does not pass.
				const expectedRefusalCount = 10
				refusalCount := 0
				load.WaitUntil(fmt.Sprintf("consecutive refusals in region %d", region), func() bool {
					callCount++
					healthyKey, lostKey := load.FindKey(fmt.Sprint("call", callCount), 0), load.FindKey(fmt.Sprint("call", callCount), 1)
					_, err := load.CommitOnce(region, client.NewTxn().Add(healthyKey, 1).Add(lostKey, 1))
					require.Error(t, err)
					if failure, _ := errors.AsType[*client.Error](err); failure.OutcomeUnknown || failure.Code != client.CodeUnavailable {
						refusalCount = 0
						return false
					}
					require.False(t, load.CommitUntilAnswered(region, client.NewTxn().Get(healthyKey)).Operations[0].Found)
					refusalCount++
					return refusalCount == expectedRefusalCount
				})
			}
			load.ApplyToNodes((*localcluster.Node).Restart, lostReplicas...)
			load.CheckInvariants()
		})
	}
}

func TestNodeThatCannotSendIsNotReady(t *testing.T) {
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	getReadiness := func(node topology.NodeID) int {
		statusCode, _ := load.GetPage(node, nil, "/readyz")
		return statusCode
	}
	removePartition := load.AddPartition([]int{0}, []int{1, 2}, true)
	load.WaitUntil("a node that is not ready", func() bool { return getReadiness(0) == http.StatusServiceUnavailable })
	for range 3 {
		load.RequireNoAnswer(0)
		load.WaitForTrades(1, 2)
		require.Equal(t, http.StatusServiceUnavailable, getReadiness(0))
		require.Zero(t, load.GetMetric(0, "forestamp_ready"))
	}
	load.WaitUntil("a ready majority", func() bool { return getReadiness(1) == http.StatusOK && getReadiness(2) == http.StatusOK })
	removePartition()
	load.CheckInvariants()
}
