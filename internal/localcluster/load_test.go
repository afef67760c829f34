package localcluster_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/history"
	"github.com/forestamp/forestamp/internal/localcluster"
	"github.com/forestamp/forestamp/internal/localcluster/localclustertest"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	accountCount     = 16
	initialBalance   = 100
	workersPerRegion = 3
	testTimeout      = 90 * time.Second
)

// startCluster starts a cluster with a round trip of 20 ms between regions. The
// test then mostly waits, so it runs in parallel with the others.
func startCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Parallel()
	for first := range options.RegionCount {
		for second := range first {
			options.Emulation.Network.SetRTT(first, second, 20*time.Millisecond)
		}
	}
	return localclustertest.Start(t, options)
}

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

func connectClient(t *testing.T, cluster *localcluster.Cluster, region int) *client.Client {
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(region), TLS: cluster.GetClientTLSConfig()})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// transferLoad moves money between accounts from every region and records the history.
type transferLoad struct {
	t            *testing.T
	cluster      *localcluster.Cluster
	recorder     *history.Recorder
	origin       time.Time
	receiptBytes int
	resultCounts []atomic.Int64 // By region.
	lastError    atomic.Pointer[error]
	stopping     atomic.Bool
	workers      sync.WaitGroup
}

func formatAccount(index int) string { return "account/" + strconv.Itoa(index) }

// startLoad starts transfers that each also insert a receipt of receiptBytes.
func startLoad(t *testing.T, cluster *localcluster.Cluster, receiptBytes int) *transferLoad {
	regionCount := cluster.GetLayout().RegionCount
	l := &transferLoad{
		t: t, cluster: cluster, recorder: history.NewRecorder(history.Source{Name: t.Name()}), origin: time.Now(),
		receiptBytes: receiptBytes, resultCounts: make([]atomic.Int64, regionCount),
	}
	deposits := client.NewTxn()
	for index := range accountCount {
		deposits.Add(formatAccount(index), initialBalance)
	}
	_, err := l.commitRecorded(connectClient(t, cluster, 0), deposits)
	require.NoError(t, err)
	for region := range regionCount {
		c := connectClient(t, cluster, region)
		for worker := range workersPerRegion {
			l.workers.Go(func() { l.runWorker(c, region, worker) })
		}
	}
	t.Cleanup(l.stopWorkers)
	l.waitForProgress()
	return l
}

func (l *transferLoad) runWorker(c *client.Client, region, worker int) {
	random := rand.New(rand.NewPCG(uint64(region), uint64(worker)))
	receipt := make([]byte, l.receiptBytes)
	for index := range receipt {
		receipt[index] = byte(random.Uint32()) // Incompressible.
	}
	for sequence := 0; !l.stopping.Load(); sequence++ {
		buyer, price := random.IntN(accountCount), 1+random.Int64N(initialBalance)
		seller := (buyer + 1 + random.IntN(accountCount-1)) % accountCount
		_, err := l.commitRecorded(c, client.NewTxn().
			IfAtLeast(formatAccount(buyer), price).Add(formatAccount(buyer), -price).Add(formatAccount(seller), price).
			Put(fmt.Sprintf("receipt/%d/%d/%d", region, worker, sequence), receipt))
		if err == nil {
			l.resultCounts[region].Add(1)
		} else {
			l.lastError.Store(&err)
		}
	}
}

func (l *transferLoad) commitRecorded(c *client.Client, transaction *client.Txn) (*client.Result, error) {
	call := history.Call{Request: &txn.Request{Conditions: transaction.Conditions, Operations: transaction.Operations}, Start: time.Since(l.origin)}
	result, err := c.Commit(context.Background(), transaction)
	call.End, call.NotCommitted = time.Since(l.origin), errors.Is(err, client.ErrNotCommitted)
	if err == nil {
		call.Result = &result.Result
	}
	l.recorder.Record(call)
	return result, err
}

// waitForProgress waits for further results in the given regions, by default in all.
func (l *transferLoad) waitForProgress(regions ...int) {
	l.t.Helper()
	targets := map[int]int64{}
	for region := range l.resultCounts {
		if len(regions) == 0 || slices.Contains(regions, region) {
			targets[region] = l.resultCounts[region].Load() + 5*workersPerRegion
		}
	}
	for region, target := range targets {
		waitUntil(l.t, fmt.Sprintf("results in region %d", region), func() bool { return l.resultCounts[region].Load() >= target })
	}
}

func (l *transferLoad) stopWorkers() {
	l.stopping.Store(true)
	l.workers.Wait()
}

func (l *transferLoad) requireNoErrors() {
	l.t.Helper()
	if err := l.lastError.Load(); err != nil {
		require.NoError(l.t, *err)
	}
}

// finishLoad compares the replicas under load, then checks the balances and the history.
func (l *transferLoad) finishLoad() {
	l.t.Helper()
	ctx := newTimeoutContext(l.t)
	require.NoError(l.t, l.cluster.WaitUntilReady(ctx))
	require.NoError(l.t, l.cluster.CompareChecksums(ctx))
	l.stopWorkers()
	read := client.NewTxn()
	for index := range accountCount {
		read.Get(formatAccount(index))
	}
	for region := range l.resultCounts {
		result, err := l.commitRecorded(connectClient(l.t, l.cluster, region), read)
		require.NoError(l.t, err)
		total := 0
		for _, operation := range result.Operations {
			balance, err := strconv.Atoi(string(operation.Value))
			require.NoError(l.t, err)
			require.GreaterOrEqual(l.t, balance, 0)
			total += balance
		}
		require.Equal(l.t, accountCount*initialBalance, total)
	}
	report, err := l.recorder.Check(history.Options{})
	require.NoError(l.t, err)
	require.Nil(l.t, report.Violation)
}
