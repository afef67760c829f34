package localcluster_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// Node 3 pauses with calls that its standby then answers. It answers them again when it resumes.
func TestLatencyMetricCountsEachRequestOnceAsItsClientSawIt(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	load := cluster.NewLoad()
	c := load.Clients[0]
	// After a stall of both its nodes, the client also reports to other regions.
	runningNodes := []topology.NodeID{0, 1, 2, 3, 4, 5}
	getSum := func(series string) (sum float64) {
		for _, id := range runningNodes {
			sum += cluster.GetMetric(id, series)
		}
		return sum
	}
	const (
		countSeries, sumSeries   = "forestamp_client_latency_seconds_count", "forestamp_client_latency_seconds_sum"
		fastSeries, finiteSeries = `forestamp_client_latency_seconds_bucket{le="0.016"}`, `forestamp_client_latency_seconds_bucket{le="16.384"}`
	)
	waitForCount := func(minCount float64) float64 {
		cluster.WaitUntil("the client's reports", func() bool { return getSum(countSeries) >= minCount })
		return getSum(countSeries)
	}
	// The nodes measure the attempts of the first request. If one stalls and a hedge succeeds, its latency differs from the client's.
	firstStartedAt := time.Now()
	first, err := c.Commit(t.Context(), client.NewTxn().Put("first", nil))
	require.NoError(t, err)
	firstCount := waitForCount(1)
	require.LessOrEqual(t, firstCount, float64(1+first.RetryCount))
	firstSeconds, firstFastCount, firstFiniteCount := getSum(sumSeries), getSum(fastSeries), getSum(finiteSeries)
	if first.RetryCount == 0 && first.HedgeDelay == 0 {
		require.Zero(t, firstFastCount, "a node's own measurement includes the round trip")
		require.LessOrEqual(t, firstSeconds, time.Since(firstStartedAt).Seconds())
	}

	var mutex sync.Mutex
	var requestCount, totalSeconds float64
	for worker := range 32 {
		load.StartWorker(0, func() bool {
			startedAt := time.Now()
			_, err := c.Put(context.Background(), fmt.Sprint("key", worker), nil)
			mutex.Lock()
			defer mutex.Unlock()
			requestCount, totalSeconds = requestCount+1, totalSeconds+time.Since(startedAt).Seconds()
			return err == nil
		})
	}
	load.WaitForSuccesses(200, 0)
	require.NoError(t, cluster.GetNode(3).Pause())
	load.WaitForSuccesses(200, 0)
	require.NoError(t, cluster.GetNode(3).Resume())
	load.WaitForSuccesses(200, 0)
	load.StopWorkers()
	_, err = c.Get(t.Context(), "key0")
	require.NoError(t, err)
	cluster.WaitUntil("the report of the read", func() bool { return getSum("forestamp_client_read_latency_seconds_count") == 1 })
	require.Equal(t, firstCount+requestCount, waitForCount(firstCount+requestCount))
	require.Equal(t, firstFiniteCount+requestCount, getSum(finiteSeries))
	require.LessOrEqual(t, getSum(sumSeries)-firstSeconds, totalSeconds)
	require.Equal(t, firstFastCount, getSum(fastSeries), "a commit needs a round trip, also if a hedge gets its result at once")

	runningNodes = []topology.NodeID{0, 3}
	count, finiteCount := getSum(countSeries), getSum(finiteSeries)
	for _, id := range []int{1, 2, 4, 5} {
		require.NoError(t, cluster.GetNodes()[id].Crash())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = c.Put(ctx, "key", nil)
	require.Error(t, err)
	require.Equal(t, count+1, waitForCount(count+1))
	require.Equal(t, finiteCount, getSum(finiteSeries), "a request without a result counts as infinitely late")
}
