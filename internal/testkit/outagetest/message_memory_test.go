package outagetest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestLargeWritesToAFailedGroupLeaveMemoryForOthers(t *testing.T) {
	const writeCount, writeTimeout = 10, time.Minute // A node's memory for large messages holds no further write.
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	connectClient := func() *client.Client {
		c, err := client.New(client.Options{Endpoints: load.GetEndpoints(2)[:1], AttemptTimeout: writeTimeout, MaxAttempts: 1, DisableHedging: true})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return c
	}
	newPut := func(name string, group int) *client.Txn {
		return client.NewTxn().Put(load.FindKey(name, group), make([]byte, txn.MaxValueBytes))
	}
	writer, prober, majority := connectClient(), connectClient(), load.ListReplicas(1, 2)
	load.RequireCommit(writer, newPut("first", 1))

	var (
		writes       sync.WaitGroup
		pendingCount atomic.Int32
	)
	ctx, cancel := context.WithCancel(t.Context())
	defer writes.Wait()
	defer cancel()
	// A coordinator that has already noticed the outage refuses them, so the pause may need repeating.
	load.WaitUntil("writes that wait for the failed group", func() bool {
		load.ApplyToNodes((*localcluster.Node).Pause, majority...)
		pendingCount.Store(writeCount)
		for index := range writeCount {
			writes.Go(func() {
				defer pendingCount.Add(-1)
				_, _ = writer.Commit(ctx, newPut(fmt.Sprint("lost", index), 1))
			})
		}
		load.WaitUntil("the refusal of the failed group", func() bool {
			_, err := load.CommitOnce(2, client.NewTxn().Get(load.FindKey("first", 1)))
			return err != nil && err.(*client.Error).Code == client.CodeUnavailable
		})
		if pendingCount.Load() == writeCount {
			return true
		}
		load.ApplyToNodes((*localcluster.Node).Resume, majority...)
		writes.Wait()
		load.RequireReady()
		return false
	})
	load.RequireCommit(prober, newPut("healthy", 0))
	require.Positive(t, pendingCount.Load(), "the write to the healthy group has waited until those to the failed one timed out")
}
