package memorytest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Each transaction gets one value and puts one. With values of 100 bytes, the same load stays within the budget.
// The cluster has no Options.DiskFaults, which would hold unsynced files on the heap.
func TestValuesOf40KBStayWithinTheMinimumMemoryBudget(t *testing.T) {
	const budgetMiB, clientCount, callsPerClient, keyCount, valueBytes = 128, 700, 3, 1000, 40_000
	cluster := localclustertest.StartIntensive(t, localcluster.Options{RegionCount: 1, GroupCount: 1, Configure: func(file *config.Cluster) { file.MemoryBudgetMiB = budgetMiB }})
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	ctx, cancel := context.WithCancel(cluster.NewTimeoutContext())
	var clients sync.WaitGroup
	start := make(chan struct{})
	for range clientCount {
		c := cluster.ConnectClient(0)
		for range callsPerClient {
			clients.Go(func() {
				<-start
				for ctx.Err() == nil {
					transaction := client.NewTxn().Get(fmt.Sprint(rand.IntN(keyCount))).Put(fmt.Sprint(rand.IntN(keyCount)), value)
					_, _ = c.Commit(ctx, transaction) // A refusal is acceptable.
				}
			})
		}
	}
	close(start)
	var violation error
	for ; violation == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, node := range cluster.GetNodes() {
			if peakMiB := node.GetUsage().PeakRSSBytes >> 20; peakMiB > budgetMiB {
				violation = fmt.Errorf("node %s reached %d MiB of resident memory with a budget of %d MiB", node.GetName(), peakMiB, budgetMiB)
			}
		}
	}
	cancel()
	clients.Wait()
	knownbug.ExpectFailure(t, "medium_values_exceed_budget", violation)
}
