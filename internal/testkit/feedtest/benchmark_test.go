package feedtest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// BenchmarkWatch alternates 5 s of trades without and with a consumer. It reports the CPU time of all
// servers per trade, and the lag from a trade's commit time to its arrival. Run it with -benchtime 1x.
func BenchmarkWatch(b *testing.B) {
	const tradesPerSecond, duration = 10_000, 5 * time.Second
	c := localclustertest.Start(b, localcluster.Options{RegionCount: 3, GroupCount: 3, OmitsHostSyncs: true})
	committer, err := client.New(client.Options{Endpoints: c.GetEndpoints(0)})
	require.NoError(b, err)
	defer committer.Close()
	getCPUTime := func() (total time.Duration) {
		for _, node := range c.GetNodes() {
			total += node.GetUsage().CPUTime
		}
		return total
	}
	for round := range 9 {
		hasConsumer := round%2 == 1
		b.Run(fmt.Sprint("consumer=", hasConsumer), func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			var consumer sync.WaitGroup
			var lags []time.Duration
			if hasConsumer {
				consumer.Go(func() { lags = measureLags(ctx, committer) })
			}
			cpuTime := getCPUTime()
			tradeCount := runTrades(committer, uint64(round), tradesPerSecond, duration)
			time.Sleep(time.Second)
			b.ReportMetric(float64((getCPUTime()-cpuTime).Microseconds())/float64(tradeCount), "server-µs/trade")
			b.ReportMetric(float64(tradeCount), "trades")
			cancel()
			if consumer.Wait(); hasConsumer {
				slices.Sort(lags)
				b.ReportMetric(float64(len(lags)), "received")
				b.ReportMetric(float64(lags[len(lags)/2].Milliseconds()), "p50-lag-ms")
				b.ReportMetric(float64(lags[len(lags)*99/100].Milliseconds()), "p99-lag-ms")
			}
		})
	}
}

func measureLags(ctx context.Context, watcher *client.Client) (lags []time.Duration) {
	for batch, err := range watcher.Watch(ctx, client.WatchOptions{AfterTime: time.Now()}) {
		for index := 0; err == nil && index < len(batch.Transactions); index++ {
			lags = append(lags, time.Since(batch.Transactions[index].Position.GetCommitTime()))
		}
	}
	return lags
}

// runTrades submits trades at a fixed rate, and returns the number that have committed.
func runTrades(committer *client.Client, seed uint64, tradesPerSecond int, duration time.Duration) int64 {
	var inFlight sync.WaitGroup
	var committedCount atomic.Int64
	random, item := rand.New(rand.NewPCG(seed, 0)), bytes.Repeat([]byte("item"), 40)
	for startedAt, count := time.Now(), 0; time.Since(startedAt) < duration; time.Sleep(time.Millisecond) {
		for ; count < int(time.Since(startedAt).Seconds()*float64(tradesPerSecond)); count++ {
			buyer, seller := fmt.Sprintf("{%d}/", random.IntN(100_000)), fmt.Sprintf("{%d}/", random.IntN(100_000))
			inFlight.Add(1)
			committer.CommitAsync(client.NewTxn().Add(buyer+"balance", -3).Add(seller+"balance", 3).Put(buyer+"item", item).Delete(seller+"item"), func(_ *client.Result, err error) {
				if err == nil {
					committedCount.Add(1)
				}
				inFlight.Done()
			})
		}
	}
	inFlight.Wait()
	return committedCount.Load()
}
