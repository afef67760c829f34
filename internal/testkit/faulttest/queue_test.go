package faulttest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

type latencyProbe struct {
	b      *testing.B
	client *client.Client
}

// measureCommit retries transaction until it has a result.
func (p latencyProbe) measureCommit(transaction *client.Txn) (*client.Result, time.Duration) {
	start := time.Now()
	result, err := p.client.Commit(p.b.Context(), transaction)
	for ; err != nil && time.Since(start) < localclustertest.WaitTimeout; result, err = p.client.Commit(p.b.Context(), transaction) {
		time.Sleep(10 * time.Millisecond)
	}
	assert.NoError(p.b, err)
	return result, time.Since(start)
}

// reportLatencies repeats transactions until ctx ends, and reports their latencies under name.
func (p latencyProbe) reportLatencies(ctx context.Context, name string, mutex *sync.Mutex, newTransaction func() *client.Txn) {
	var latencies []float64
	for ctx.Err() == nil || len(latencies) == 0 {
		_, latency := p.measureCommit(newTransaction())
		latencies = append(latencies, latency.Seconds()*1000)
	}
	slices.Sort(latencies)
	mutex.Lock()
	defer mutex.Unlock()
	p.b.ReportMetric(latencies[len(latencies)/2], name+"-p50-ms")
	p.b.ReportMetric(latencies[len(latencies)*99/100], name+"-p99-ms")
}

// One partition is a queue of a million entries, whose first thousand are repeatedly scanned and
// deleted. Puts and scans of other partitions should be as fast as they are before.
func BenchmarkQueuePartition(b *testing.B) {
	const entryCount, batchLength, peekerCount = 1_000_000, 1000, 8
	cluster := localclustertest.Start(b, localcluster.Options{RegionCount: 1, GroupCount: 1})
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(0)})
	require.NoError(b, err)
	defer c.Close()
	probe := latencyProbe{b, c}
	measureOthers := func(phase string, run func(ctx context.Context, probes *sync.WaitGroup)) {
		var probes sync.WaitGroup
		var mutex sync.Mutex
		ctx, cancel := context.WithCancel(b.Context())
		probes.Go(func() {
			probe.reportLatencies(ctx, phase+"-put", &mutex, func() *client.Txn { return client.NewTxn().Put("{put}/key", nil) })
		})
		probes.Go(func() {
			probe.reportLatencies(ctx, phase+"-scan", &mutex, func() *client.Txn { return client.NewTxn().Scan("{scan}/", "", 1) })
		})
		run(ctx, &probes)
		cancel()
		probes.Wait()
	}
	for range b.N {
		for start := 0; start < entryCount; start += batchLength {
			puts := client.NewTxn()
			for index := range batchLength {
				puts.Put(fmt.Sprintf("{queue}/%07d", start+index), make([]byte, 100))
			}
			probe.measureCommit(puts)
		}
		measureOthers("idle", func(context.Context, *sync.WaitGroup) { time.Sleep(5 * time.Second) })
		measureOthers("draining", func(ctx context.Context, probes *sync.WaitGroup) {
			for range peekerCount {
				probes.Go(func() {
					for ctx.Err() == nil {
						probe.measureCommit(client.NewTxn().Scan("{queue}/", "", 1))
					}
				})
			}
			for range entryCount / batchLength {
				result, _ := probe.measureCommit(client.NewTxn().Scan("{queue}/", "", batchLength))
				require.Len(b, result.Operations[0].Rows, batchLength)
				deletes := client.NewTxn()
				for _, row := range result.Operations[0].Rows {
					deletes.Delete(row.Key)
				}
				probe.measureCommit(deletes)
			}
		})
	}
}
