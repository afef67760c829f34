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
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
)

func TestWritesWithLargeResultsStayWithinTheMinimumMemoryBudget(t *testing.T) {
	const budgetMiB, writerCount = 128, 8
	load := faulttest.StartIntensiveLoad(t, localcluster.Options{RegionCount: 1, GroupCount: 2, Configure: func(file *config.Cluster) { file.MemoryBudgetMiB = budgetMiB }})
	keys := []string{load.FindKey("a", 1), load.FindKey("b", 1), load.FindKey("c", 1)}
	putLargeValues(load, keys...)
	isExceeded := func() bool {
		return slices.ContainsFunc(load.GetNodes(), func(node *localcluster.Node) bool { return node.GetUsage().PeakRSSBytes > budgetMiB<<20 })
	}
	ctx, c := load.NewTimeoutContext(), load.ConnectClient(0)
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			for key := load.FindKey(fmt.Sprint("order", index), 0); ctx.Err() == nil && !isExceeded(); {
				_, _ = c.Commit(ctx, client.NewTxn().Put(key, nil).Get(keys[0]).Get(keys[1]).Get(keys[2])) // A refusal is acceptable.
			}
		})
	}
	writers.Wait()
	var violation error
	if isExceeded() {
		violation = fmt.Errorf("the resident memory of a node exceeded %d MiB", budgetMiB)
	}
	knownbug.ExpectFailure(t, "small_budget_exceeded", violation)
}
