package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// prepareFunc encodes a transaction for one interface and returns the function that commits it.
type prepareFunc func(b *testing.B, transaction *client.Txn) func(context.Context) error

func newRequestMessage(b *testing.B, transaction *client.Txn) *pb.CommitRequest {
	message := new(pb.CommitRequest)
	encoded := apicodec.AppendRequest(nil, clienttxn.GetRequest(transaction))
	require.NoError(b, proto.Unmarshal(encoded, message))
	return message
}

func checkCommitted(isCommitted bool, err error) error {
	if err == nil && !isCommitted {
		return fmt.Errorf("transaction did not commit")
	}
	return err
}

func useStream(c *client.Client) prepareFunc {
	return func(_ *testing.B, transaction *client.Txn) func(context.Context) error {
		return func(ctx context.Context) error {
			result, err := c.Commit(ctx, transaction)
			return checkCommitted(err == nil && result.IsCommitted(), err)
		}
	}
}

func useUnary(channel *grpc.ClientConn) prepareFunc {
	return func(b *testing.B, transaction *client.Txn) func(context.Context) error {
		request := newRequestMessage(b, transaction)
		return func(ctx context.Context) error {
			response, err := pb.NewForestampClient(channel).Commit(ctx, request)
			return checkCommitted(response.GetCommitted(), err)
		}
	}
}

func useHTTP(address string) prepareFunc {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	return func(b *testing.B, transaction *client.Txn) func(context.Context) error {
		body, err := protojson.Marshal(newRequestMessage(b, transaction))
		require.NoError(b, err)
		return func(context.Context) error {
			response, err := httpClient.Post("http://"+address+"/v1/commit", "application/json", bytes.NewReader(body))
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			text, err := io.ReadAll(response.Body)
			if err == nil && response.StatusCode != http.StatusOK {
				return fmt.Errorf("status %s: %s", response.Status, text)
			}
			return checkCommitted(!bytes.Contains(text[:min(len(text), 100)], []byte(`"failure"`)), err)
		}
	}
}

const smallWorkerCount, largeWorkerCount = 256, 8

var smallValue, largeValue = bytes.Repeat([]byte("v"), 64), bytes.Repeat([]byte("v"), txn.MaxValueBytes)

func getKey(worker int, name string) string { return fmt.Sprintf("{account%d}/%s", worker, name) }

// BenchmarkInterfaces times each kind of request through each interface of a
// one-node cluster. With one worker, ns/op is the latency; with many, it is the
// inverse of the throughput. server-µs/op is the CPU time of the whole node.
func BenchmarkInterfaces(b *testing.B) {
	cluster := localclustertest.Start(b, localcluster.Options{RegionCount: 1, GroupCount: 1})
	node := cluster.GetConfig().Nodes[0]
	c := connectClient(b, client.Options{Endpoints: []string{node.ClientAddress}, AttemptTimeout: time.Minute})
	for worker := range smallWorkerCount {
		itemCount, load := 10, client.NewTxn().Put(getKey(worker, "small"), smallValue)
		if worker < largeWorkerCount {
			itemCount = 1000
			load.Put(getKey(worker, "large"), largeValue)
		}
		for item := range itemCount {
			load.Put(getKey(worker, fmt.Sprint("item/", item)), smallValue)
		}
		require.NoError(b, useStream(c)(b, load)(b.Context()))
	}

	runInterfaces(b, node.ClientAddress, node.HTTPAddress, func(b *testing.B, load func()) {
		initialCPUTime := cluster.GetNode(0).GetUsage().CPUTime
		load()
		b.ReportMetric(float64((cluster.GetNode(0).GetUsage().CPUTime-initialCPUTime).Microseconds())/float64(b.N), "server-µs/op")
	})
}

// BenchmarkAPILayer is BenchmarkInterfaces with a scripted backend.
func BenchmarkAPILayer(b *testing.B) {
	server := startScriptedServer(b, 0)
	runInterfaces(b, server.Endpoints[0], server.HTTPAddress, server.measureCost)
}

// BenchmarkTrades sends trades at a fixed rate to three nodes with a scripted
// backend. Each client has a stream to every node.
func BenchmarkTrades(b *testing.B) {
	for _, load := range []struct{ rate, clientCount int }{{3000, 1}, {24000, 1}, {200000, 1}, {3000, 3400}} {
		b.Run(fmt.Sprintf("rate=%d/clients=%d", load.rate, load.clientCount), func(b *testing.B) {
			server := startScriptedServer(b, 150*time.Millisecond)
			clients := make([]*client.Client, load.clientCount)
			for i := range clients {
				clients[i] = connectClient(b, client.Options{Endpoints: server.Endpoints})
			}
			var (
				pending                  sync.WaitGroup
				hedgedCount, failedCount atomic.Int64
			)
			callback := func(result *client.Result, err error) {
				if err != nil {
					failedCount.Add(1)
				} else if result.HedgeDelay > 0 {
					hedgedCount.Add(1)
				}
				pending.Done()
			}
			pending.Add(b.N)
			server.measureCost(b, func() {
				start, trade := time.Now(), newTrade(client.NewTxn())
				for sentCount := 0; sentCount < b.N; time.Sleep(time.Millisecond) {
					for dueCount := min(b.N, int(time.Since(start).Seconds()*float64(load.rate))); sentCount < dueCount; sentCount++ {
						clients[sentCount%len(clients)].CommitAsync(trade, callback)
					}
				}
				pending.Wait()
			})
			b.ReportMetric(float64(hedgedCount.Load())/float64(b.N), "hedges/op")
			b.ReportMetric(float64(failedCount.Load())/float64(b.N), "errors/op")
		})
	}
}

func runInterfaces(b *testing.B, clientAddress, httpAddress string, measureCost func(b *testing.B, load func())) {
	c := connectClient(b, client.Options{Endpoints: []string{clientAddress}, AttemptTimeout: time.Minute})
	channel, err := grpc.NewClient(clientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(b, err)
	defer func() { require.NoError(b, channel.Close()) }()
	for _, workload := range []struct {
		name           string
		maxWorkerCount int
		build          func(worker int, transaction *client.Txn)
	}{
		{"get-64B", smallWorkerCount, func(i int, t *client.Txn) { t.Get(getKey(i, "small")) }},
		{"put-64B", smallWorkerCount, func(i int, t *client.Txn) { t.Put(getKey(i, "small"), smallValue) }},
		{"transfer", smallWorkerCount, func(i int, t *client.Txn) {
			t.IfExists(getKey(i, "small")).Add(getKey(i, "balance"), -1).Add(getKey(-i-1, "balance"), 1).Put(getKey(i, "receipt"), smallValue)
		}},
		{"scan-10", smallWorkerCount, func(i int, t *client.Txn) { t.Scan(getKey(i, "item/"), "", 10) }},
		{"scan-1000", largeWorkerCount, func(i int, t *client.Txn) { t.Scan(getKey(i, "item/"), "", 1000) }},
		{"put-64B-before", smallWorkerCount, func(i int, t *client.Txn) {
			t.IfBefore(time.Now().Add(time.Hour)).Put(getKey(i, "small"), smallValue)
		}},
		{"append-64B", smallWorkerCount, func(i int, t *client.Txn) { t.Append(getKey(i, "log/"), smallValue) }},
		{"reverse-10", smallWorkerCount, func(i int, t *client.Txn) {
			t.ScanRange(client.Range{Prefix: getKey(i, "item/"), Limit: 10, Reverse: true})
		}},
		{"reverse-1000", largeWorkerCount, func(i int, t *client.Txn) { t.ScanRange(client.Range{Prefix: getKey(i, "item/"), Reverse: true}) }},
		{"keys-1000", largeWorkerCount, func(i int, t *client.Txn) { t.ScanRange(client.Range{Prefix: getKey(i, "item/"), KeysOnly: true}) }},
		{"count-10", smallWorkerCount, func(i int, t *client.Txn) { t.IfCountAtMost(getKey(max(i, largeWorkerCount), "item/"), 10) }},
		{"count-1000", largeWorkerCount, func(i int, t *client.Txn) { t.IfCountAtMost(getKey(i, "item/"), 1000) }},
		{"get-1MiB", largeWorkerCount, func(i int, t *client.Txn) { t.Get(getKey(i, "large")) }},
		{"put-1MiB", largeWorkerCount, func(i int, t *client.Txn) { t.Put(getKey(i, "large"), largeValue) }},
	} {
		for _, transport := range []struct {
			name    string
			prepare prepareFunc
		}{{"stream", useStream(c)}, {"unary", useUnary(channel)}, {"http", useHTTP(httpAddress)}} {
			for _, workerCount := range []int{1, workload.maxWorkerCount} {
				b.Run(fmt.Sprintf("%s/%s/workers=%d", workload.name, transport.name, workerCount), func(b *testing.B) {
					commits := make([]func(context.Context) error, workerCount)
					for worker := range commits {
						transaction := client.NewTxn()
						workload.build(worker, transaction)
						commits[worker] = transport.prepare(b, transaction)
					}
					measureCost(b, func() { runWorkers(b, commits) })
				})
			}
		}
	}
}

// runWorkers makes b.N calls, with one goroutine per element of commits.
func runWorkers(b *testing.B, commits []func(context.Context) error) {
	var (
		group        errgroup.Group
		startedCount atomic.Int64
	)
	b.ResetTimer()
	for _, commit := range commits {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				err = commit(b.Context())
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
}
