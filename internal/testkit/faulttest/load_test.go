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
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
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
type tradeLoad struct{ *localclustertest.Load }

func formatBalanceKey(player int) string { return fmt.Sprintf("{%d}/balance", player) }

func formatItemPrefix(player int) string { return fmt.Sprintf("{%d}/item/", player) }

// startLoad starts a cluster with disk faults, and trades on it.
func startLoad(t *testing.T, options localcluster.Options) *tradeLoad {
	options.DiskFaults = true
	l := &tradeLoad{localclustertest.StartParallel(t, options).NewLoad()}
	population := client.NewTxn()
	for player := range playerCount {
		population.Add(formatBalanceKey(player), initialBalance)
		for item := player * itemsPerPlayer; item < (player+1)*itemsPerPlayer; item++ {
			population.Put(formatItemPrefix(player)+strconv.Itoa(item), []byte(strconv.Itoa(item)))
		}
	}
	require.True(t, l.commitUntilAnswered(0, population).IsCommitted())
	for worker := range options.RegionCount * workersPerRegion {
		region, random := worker%options.RegionCount, rand.New(rand.NewPCG(uint64(worker), 0))
		l.StartWorker(region, func() bool { return l.tryTrade(region, random) })
	}
	l.waitForTrades()
	return l
}

func (l *tradeLoad) tryTrade(region int, random *rand.Rand) (isCommitted bool) {
	seller, price := random.IntN(playerCount), 1+random.Int64N(initialBalance/2)
	buyer := (seller + 1 + random.IntN(playerCount-1)) % playerCount
	inventory, err := l.commitOnce(region, client.NewTxn().Scan(formatItemPrefix(seller), "", 0))
	if err != nil || len(inventory.Operations[0].Rows) == 0 {
		return false
	}
	item := inventory.Operations[0].Rows[0]
	result, err := l.commitOnce(region, client.NewTxn().
		IfAtLeast(formatBalanceKey(buyer), price).Add(formatBalanceKey(buyer), -price).Add(formatBalanceKey(seller), price).
		Move(item.Key, formatItemPrefix(buyer)+string(item.Value)))
	return err == nil && result.IsCommitted()
}

// commitUnrecorded returns a result, or an error after at most callTimeout.
func (l *tradeLoad) commitUnrecorded(region int, transaction *client.Txn) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	result, err := l.Clients[region].Commit(ctx, transaction)
	if err != nil {
		time.Sleep(20 * time.Millisecond) // A refusal is immediate.
	}
	return result, err
}

func (l *tradeLoad) commitOnce(region int, transaction *client.Txn) (*client.Result, error) {
	return l.RecordCall(transaction, func() (*client.Result, error) { return l.commitUnrecorded(region, transaction) })
}

// commitUntilAnswered retries with one request ID and records a single call.
func (l *tradeLoad) commitUntilAnswered(region int, transaction *client.Txn) *client.Result {
	l.T.Helper()
	answer, _ := l.RecordCall(transaction, func() (result *client.Result, err error) {
		l.WaitUntil(fmt.Sprintf("a result in region %d", region), func() bool {
			var callError *client.Error
			if result, err = l.commitUnrecorded(region, transaction); errors.Is(err, client.ErrOutcomeUnknown) && errors.As(err, &callError) {
				transaction.ID = callError.RequestID
			}
			return err == nil
		})
		return result, err
	})
	return answer
}

// waitForTrades waits for trades that started after this call to commit in the
// given regions, by default in all.
func (l *tradeLoad) waitForTrades(regions ...int) {
	l.T.Helper()
	l.WaitForSuccesses(workersPerRegion+3, regions...)
}

// requireNoAnswer requires that neither a new write nor a new read gets a result
// in any of the regions.
func (l *tradeLoad) requireNoAnswer(regions ...int) {
	var calls sync.WaitGroup
	for _, region := range regions {
		for _, transaction := range []*client.Txn{client.NewTxn().Add("probe", 1), client.NewTxn().Get("probe")} {
			calls.Go(func() {
				if result, err := l.commitOnce(region, transaction); err == nil {
					l.T.Errorf("region %d answered without a quorum: %+v", region, result)
				}
			})
		}
	}
	calls.Wait()
}

// overwriteValues writes byteCount incompressible bytes over a few keys, outside
// the recorded history.
func (l *tradeLoad) overwriteValues(byteCount int) {
	l.T.Helper()
	const keyCount, valueBytes = 2, 1 << 20
	source := rand.NewChaCha8([32]byte{})
	l.WaitUntil("the overwrites", func() bool {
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

// checkInvariants requires that every node serves again, then checks the
// replicas' checksums, the state as seen from every region, and the history.
func (l *tradeLoad) checkInvariants() {
	l.T.Helper()
	l.RequireReady()
	l.waitForTrades()
	require.NoError(l.T, l.CompareChecksums(l.NewTimeoutContext()))
	l.StopWorkers()
	for region := range l.Clients {
		audit := client.NewTxn().Get("probe")
		for player := range playerCount {
			audit.Get(formatBalanceKey(player)).Scan(formatItemPrefix(player), "", 0)
		}
		outputs := l.commitUntilAnswered(region, audit).Operations[1:]
		balanceSum, ownerCounts := 0, make([]int, playerCount*itemsPerPlayer)
		for player := range playerCount {
			balance, err := strconv.Atoi(string(outputs[2*player].Value))
			require.NoError(l.T, err)
			require.GreaterOrEqual(l.T, balance, 0)
			balanceSum += balance
			for _, row := range outputs[2*player+1].Rows {
				item, err := strconv.Atoi(strings.TrimPrefix(row.Key, formatItemPrefix(player)))
				require.NoError(l.T, err)
				ownerCounts[item]++
			}
		}
		require.Equal(l.T, playerCount*initialBalance, balanceSum)
		require.Equal(l.T, slices.Repeat([]int{1}, len(ownerCounts)), ownerCounts)
	}
	l.CheckHistory()
}
