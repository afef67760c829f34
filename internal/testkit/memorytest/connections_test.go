package memorytest

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// The test is not parallel, because its clients starve those of other tests in this process.
func TestManyClientsLeaveRoomOnTheHeap(t *testing.T) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil || limit.Cur < 20_000 || testing.Short() {
		t.Skip("opens 10,000 connections, which needs a limit of 20,000 open files")
	}
	const budgetMiB, clientCount = 1024, 10_000
	cluster := &localclustertest.Cluster{T: t, Cluster: localclustertest.Start(t, localcluster.Options{
		RegionCount: 1, GroupCount: 1, Configure: func(file *config.Cluster) { file.MemoryBudgetMiB = budgetMiB },
	})}
	ctx := cluster.NewTimeoutContext()
	var puts errgroup.Group
	puts.SetLimit(32)
	for index := range clientCount {
		puts.Go(func() error {
			c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(0), AttemptTimeout: time.Minute})
			if err != nil {
				return err
			}
			t.Cleanup(c.Close)
			for { // A node that the host has stalled refuses calls while it is backlogged.
				if _, err = c.Put(ctx, fmt.Sprint(index), make([]byte, 20_000)); !errors.Is(err, client.ErrNotCommitted) || ctx.Err() != nil {
					return err
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	require.NoError(t, puts.Wait())
	// A heap without room is collected continuously.
	cluster.WaitUntil("room for 100 MiB of allocations between collections", func() bool {
		cluster.GetPage(0, nil, "/debug/pprof/heap?gc=1")
		return cluster.GetMetric(0, "go_memstats_next_gc_bytes")-cluster.GetMetric(0, "go_memstats_heap_alloc_bytes") > 100<<20
	})
	require.Less(t, int(cluster.GetNode(0).GetUsage().PeakRSSBytes>>20), budgetMiB)
}
