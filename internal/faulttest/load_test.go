package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/history"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	playerCount      = 12
	itemsPerPlayer   = 4
	initialBalance   = 100
	workersPerRegion = 2
	// callTimeout lets the workers move on from a call that a fault blocks.
	callTimeout = 3 * time.Second
)

// tradeLoad trades items for money from every region and records the history.
type tradeLoad struct {
	*testCluster
	clients  []*client.Client // By region.
	recorder *history.Recorder
	origin   time.Time

	commitCounts []atomic.Int64 // By region.
	stopping     atomic.Bool
	workers      sync.WaitGroup
}

func formatBalanceKey(player int) string { return fmt.Sprintf("{%d}/balance", player) }

func formatItemPrefix(player int) string { return fmt.Sprintf("{%d}/item/", player) }

func (c *testCluster) startLoad() *tradeLoad {
	regionCount := c.GetLayout().RegionCount
	l := &tradeLoad{testCluster: c, recorder: history.NewRecorder(history.Source{Name: c.t.Name()}), origin: time.Now(), commitCounts: make([]atomic.Int64, regionCount)}
	for region := range regionCount {
		regionClient, err := client.New(client.Options{Endpoints: c.GetEndpoints(region)})
		require.NoError(c.t, err)
		c.t.Cleanup(regionClient.Close)
		l.clients = append(l.clients, regionClient)
	}
	population := client.NewTxn()
	for player := range playerCount {
		population.Add(formatBalanceKey(player), initialBalance)
		for item := player * itemsPerPlayer; item < (player+1)*itemsPerPlayer; item++ {
			population.Put(formatItemPrefix(player)+strconv.Itoa(item), []byte(strconv.Itoa(item)))
		}
	}
	require.True(c.t, l.commitUntilAnswered(0, population).IsCommitted())
	for worker := range regionCount * workersPerRegion {
		l.workers.Go(func() { l.runWorker(worker%regionCount, rand.New(rand.NewPCG(uint64(worker), 0))) })
	}
	c.t.Cleanup(l.stopWorkers)
	l.waitForTrades()
	return l
}

func (l *tradeLoad) runWorker(region int, random *rand.Rand) {
	for !l.stopping.Load() {
		seller, price := random.IntN(playerCount), 1+random.Int64N(initialBalance/2)
		buyer := (seller + 1 + random.IntN(playerCount-1)) % playerCount
		inventory, err := l.commitOnce(region, client.NewTxn().Scan(formatItemPrefix(seller), "", 0))
		if err != nil || len(inventory.Operations[0].Rows) == 0 {
			continue
		}
		item := inventory.Operations[0].Rows[0]
		result, err := l.commitOnce(region, client.NewTxn().
			IfAtLeast(formatBalanceKey(buyer), price).Add(formatBalanceKey(buyer), -price).Add(formatBalanceKey(seller), price).
			Move(item.Key, formatItemPrefix(buyer)+string(item.Value)))
		if err == nil && result.IsCommitted() {
			l.commitCounts[region].Add(1)
		}
	}
}

func (l *tradeLoad) recordCall(transaction *client.Txn, start time.Duration, result *client.Result, notCommitted bool) {
	call := history.Call{
		Request: &txn.Request{Conditions: transaction.Conditions, Operations: transaction.Operations},
		Start:   start, End: time.Since(l.origin), NotCommitted: notCommitted,
	}
	if result != nil {
		call.Result = &result.Result
	}
	l.recorder.Record(call)
}

// commitUnrecorded returns a result, or an error after at most callTimeout.
func (l *tradeLoad) commitUnrecorded(region int, transaction *client.Txn) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	result, err := l.clients[region].Commit(ctx, transaction)
	if err != nil {
		time.Sleep(20 * time.Millisecond) // A refusal is immediate.
	}
	return result, err
}

func (l *tradeLoad) commitOnce(region int, transaction *client.Txn) (*client.Result, error) {
	start := time.Since(l.origin)
	result, err := l.commitUnrecorded(region, transaction)
	l.recordCall(transaction, start, result, errors.Is(err, client.ErrNotCommitted))
	return result, err
}

// commitUntilAnswered retries with one request ID and records a single call.
func (l *tradeLoad) commitUntilAnswered(region int, transaction *client.Txn) (result *client.Result) {
	l.t.Helper()
	start := time.Since(l.origin)
	l.waitUntil(fmt.Sprintf("a result in region %d", region), func() bool {
		var err error
		var callError *client.Error
		if result, err = l.commitUnrecorded(region, transaction); errors.Is(err, client.ErrOutcomeUnknown) && errors.As(err, &callError) {
			transaction.ID = callError.RequestID
		}
		return err == nil
	})
	l.recordCall(transaction, start, result, false)
	return result
}

// waitForTrades waits for trades that started after this call to commit in the
// given regions, by default in all.
func (l *tradeLoad) waitForTrades(regions ...int) {
	l.t.Helper()
	targets := map[int]int64{}
	for region := range l.commitCounts {
		if len(regions) == 0 || slices.Contains(regions, region) {
			targets[region] = l.commitCounts[region].Load() + workersPerRegion + 3
		}
	}
	for region, target := range targets {
		l.waitUntil(fmt.Sprintf("trades in region %d", region), func() bool { return l.commitCounts[region].Load() >= target })
	}
}

// requireNoAnswer requires that neither a new write nor a new read gets a result
// in any of the regions.
func (l *tradeLoad) requireNoAnswer(regions ...int) {
	var calls sync.WaitGroup
	for _, region := range regions {
		for _, transaction := range []*client.Txn{client.NewTxn().Add("probe", 1), client.NewTxn().Get("probe")} {
			calls.Go(func() {
				if result, err := l.commitOnce(region, transaction); err == nil {
					l.t.Errorf("region %d answered without a quorum: %+v", region, result)
				}
			})
		}
	}
	calls.Wait()
}

// overwriteValues writes byteCount incompressible bytes over a few keys, outside
// the recorded history.
func (l *tradeLoad) overwriteValues(byteCount int) {
	l.t.Helper()
	const keyCount, valueBytes = 2, 1 << 20
	source := rand.NewChaCha8([32]byte{})
	l.waitUntil("the overwrites", func() bool {
		for ; byteCount > 0; byteCount -= keyCount * valueBytes {
			transaction := client.NewTxn()
			for key := range keyCount {
				value := make([]byte, valueBytes)
				_, _ = source.Read(value)
				transaction.Put(fmt.Sprint("{bulk}/", key), value)
			}
			if _, err := l.commitUnrecorded(0, transaction); err != nil {
				return false
			}
		}
		return true
	})
}

func (l *tradeLoad) stopWorkers() {
	l.stopping.Store(true)
	l.workers.Wait()
}

// checkInvariants requires that every node serves again, then checks the
// replicas' checksums, the state as seen from every region, and the history.
func (l *tradeLoad) checkInvariants() {
	l.t.Helper()
	l.waitUntilReady()
	l.waitForTrades()
	require.NoError(l.t, l.CompareChecksums(l.newTimeoutContext()))
	l.stopWorkers()
	for region := range l.clients {
		audit := client.NewTxn().Get("probe")
		for player := range playerCount {
			audit.Get(formatBalanceKey(player)).Scan(formatItemPrefix(player), "", 0)
		}
		outputs := l.commitUntilAnswered(region, audit).Operations[1:]
		balanceSum, ownerCounts := 0, make([]int, playerCount*itemsPerPlayer)
		for player := range playerCount {
			balance, err := strconv.Atoi(string(outputs[2*player].Value))
			require.NoError(l.t, err)
			require.GreaterOrEqual(l.t, balance, 0)
			balanceSum += balance
			for _, row := range outputs[2*player+1].Rows {
				item, err := strconv.Atoi(strings.TrimPrefix(row.Key, formatItemPrefix(player)))
				require.NoError(l.t, err)
				ownerCounts[item]++
			}
		}
		require.Equal(l.t, playerCount*initialBalance, balanceSum)
		require.Equal(l.t, slices.Repeat([]int{1}, len(ownerCounts)), ownerCounts)
	}
	report, err := l.recorder.Check(history.Options{})
	require.NoError(l.t, err)
	require.Nil(l.t, report.Violation)
}
