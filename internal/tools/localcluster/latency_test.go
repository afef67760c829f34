package localcluster_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Node 3 pauses with calls that its standby then answers. It answers them again when it resumes.
func TestLatencyMetricCountsEachRequestOnceAsItsClientSawIt(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	load := cluster.NewLoad()
	c := load.Clients[0]
	getSum := func(series string) float64 { return cluster.GetMetric(0, series) + cluster.GetMetric(3, series) }
	waitForCount := func(expected float64) {
		cluster.WaitUntil("the client's reports", func() bool { return getSum("forestamp_client_latency_seconds_count") >= expected })
		require.Equal(t, expected, getSum("forestamp_client_latency_seconds_count"))
	}
	// A node measures the first request. If that node stalls and a hedge succeeds, its latency differs from the client's.
	_, err := c.Put(t.Context(), "first", nil)
	require.NoError(t, err)
	waitForCount(1)
	const sumSeries, fastSeries, finiteSeries = "forestamp_client_latency_seconds_sum", `forestamp_client_latency_seconds_bucket{le="0.016"}`, `forestamp_client_latency_seconds_bucket{le="16.384"}`
	firstSeconds, firstFastCount, firstFiniteCount := getSum(sumSeries), getSum(fastSeries), getSum(finiteSeries)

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
	waitForCount(1 + requestCount)
	require.LessOrEqual(t, getSum(sumSeries)-firstSeconds, totalSeconds)
	require.Equal(t, firstFastCount, getSum(fastSeries), "a commit needs a round trip, also if a hedge gets its result at once")

	for _, id := range []int{1, 2, 4, 5} {
		require.NoError(t, cluster.GetNodes()[id].Crash())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = c.Put(ctx, "key", nil)
	require.Error(t, err)
	waitForCount(2 + requestCount)
	require.Equal(t, firstFiniteCount+requestCount, getSum(finiteSeries), "a request without a result counts as infinitely late")
}
