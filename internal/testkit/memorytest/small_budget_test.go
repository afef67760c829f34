package memorytest

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Half of the clients put and get 3 MiB per transaction, and the others get 7 MiB.
func TestWritesWithLargeResultsStayWithinTheMinimumMemoryBudget(t *testing.T) {
	const budgetMiB, clientCount = 128, 16
	load := faulttest.StartIntensiveLoad(t, localcluster.Options{RegionCount: 1, GroupCount: 2, Configure: func(file *config.Cluster) { file.MemoryBudgetMiB = budgetMiB }})
	var keys []string
	for index := range 7 {
		keys = append(keys, load.FindKey(fmt.Sprint("value", index), 1))
	}
	value := putLargeValues(load, keys...)
	isExceeded := func() bool {
		return slices.ContainsFunc(load.GetNodes(), func(node *localcluster.Node) bool { return node.GetUsage().PeakRSSBytes > budgetMiB<<20 })
	}
	ctx, c := load.NewTimeoutContext(), load.ConnectClient(0)
	var clients sync.WaitGroup
	for clientIndex := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil && !isExceeded() {
				transaction := client.NewTxn()
				if clientIndex%2 == 0 {
					for index, key := range keys[:3] {
						transaction.Put(load.FindKey(fmt.Sprint("order", clientIndex, index), index%2), value).Get(key)
					}
				} else {
					for _, key := range keys {
						transaction.Get(key)
					}
				}
				_, _ = c.Commit(ctx, transaction) // A refusal is acceptable.
			}
		})
	}
	clients.Wait()
	var violation error
	if isExceeded() {
		violation = fmt.Errorf("the resident memory of a node exceeded %d MiB", budgetMiB)
	}
	knownbug.ExpectFailure(t, "small_budget_exceeded", violation)
}
