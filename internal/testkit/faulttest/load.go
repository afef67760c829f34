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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	playerCount      = 12
	itemsPerPlayer   = 4
	initialBalance   = 100
	workersPerRegion = 2
	// callTimeout lets the workers move on from a call that a fault blocks.
	callTimeout = 3 * time.Second
)

// TradeLoad trades items for money from every region and records the history.
type TradeLoad struct{ *localclustertest.Load }

func formatBalanceKey(player int) string { return fmt.Sprintf("{%d}/balance", player) }

func formatItemPrefix(player int) string { return fmt.Sprintf("{%d}/item/", player) }

// StartLoad starts a cluster with disk faults, and trades on it.
func StartLoad(t *testing.T, options localcluster.Options) *TradeLoad {
	return startLoad(t, options, localclustertest.StartParallel)
}

// StartIntensiveLoad is StartLoad with localclustertest.StartIntensive.
func StartIntensiveLoad(t *testing.T, options localcluster.Options) *TradeLoad {
	return startLoad(t, options, localclustertest.StartIntensive)
}

func startLoad(t *testing.T, options localcluster.Options, startCluster func(*testing.T, localcluster.Options) *localclustertest.Cluster) *TradeLoad {
	options.DiskFaults = true
	l := &TradeLoad{startCluster(t, options).NewLoad()}
	population := client.NewTxn()
	for player := range playerCount {
		population.Add(formatBalanceKey(player), initialBalance)
		for item := player * itemsPerPlayer; item < (player+1)*itemsPerPlayer; item++ {
			population.Put(formatItemPrefix(player)+strconv.Itoa(item), []byte(strconv.Itoa(item)))
		}
	}
	require.True(t, l.CommitUntilAnswered(0, population).IsCommitted())
	for worker := range options.RegionCount * workersPerRegion {
		region, random := worker%options.RegionCount, rand.New(rand.NewPCG(uint64(worker), 0))
		l.StartWorker(region, func() bool { return l.tryTrade(region, random) })
	}
	l.WaitForTrades()
	return l
}

func (l *TradeLoad) tryTrade(region int, random *rand.Rand) (isCommitted bool) {
	seller, price := random.IntN(playerCount), 1+random.Int64N(initialBalance/2)
	buyer := (seller + 1 + random.IntN(playerCount-1)) % playerCount
	inventory, err := l.CommitOnce(region, client.NewTxn().Scan(formatItemPrefix(seller), "", 0))
	if err != nil || len(inventory.Operations[0].Rows) == 0 {
		return false
	}
	item := inventory.Operations[0].Rows[0]
	result, err := l.CommitOnce(region, client.NewTxn().
		IfAtLeast(formatBalanceKey(buyer), price).Add(formatBalanceKey(buyer), -price).Add(formatBalanceKey(seller), price).
		Move(item.Key, formatItemPrefix(buyer)+string(item.Value)))
	return err == nil && result.IsCommitted()
}

// CommitUnrecorded returns a result, or an error after at most callTimeout.
func (l *TradeLoad) CommitUnrecorded(region int, transaction *client.Txn) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	result, err := l.Clients[region].Commit(ctx, transaction)
	if err != nil {
		time.Sleep(20 * time.Millisecond) // A refusal is immediate.
	}
	return result, err
}

// CommitOnce is CommitUnrecorded with an entry in the history.
func (l *TradeLoad) CommitOnce(region int, transaction *client.Txn) (*client.Result, error) {
	return l.RecordCall(transaction, func() (*client.Result, error) { return l.CommitUnrecorded(region, transaction) })
}

// CommitUntilAnswered retries with one request ID and records a single call.
func (l *TradeLoad) CommitUntilAnswered(region int, transaction *client.Txn) *client.Result {
	l.T.Helper()
	answer, _ := l.RecordCall(transaction, func() (result *client.Result, err error) {
		l.WaitUntil(fmt.Sprintf("a result in region %d", region), func() bool {
			var callError *client.Error
			if result, err = l.CommitUnrecorded(region, transaction); errors.Is(err, client.ErrOutcomeUnknown) && errors.As(err, &callError) {
				transaction.ID = callError.RequestID
			}
			require.False(l.T, isFinal(err), "%v", err)
			return err == nil
		})
		return result, err
	})
	return answer
}

// isFinal reports whether the manual forbids a client to repeat the call that failed with err.
func isFinal(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && !failure.IsRetryable() && !errors.Is(err, context.DeadlineExceeded)
}

// WaitForTrades waits for trades that started after this call to commit in the
// given regions, by default in all.
func (l *TradeLoad) WaitForTrades(regions ...int) {
	l.T.Helper()
	l.WaitForSuccesses(workersPerRegion+3, regions...)
}

// RequireNoAnswer requires that neither a new write nor a new read gets a result
// in any of the regions.
func (l *TradeLoad) RequireNoAnswer(regions ...int) { l.probeRegions(false, regions) }

// RequireNoCommit is RequireNoAnswer for a majority that is reachable but cannot log. A read needs no log, so it may get a
// result, which must show none of the writes. No earlier probe may have committed.
func (l *TradeLoad) RequireNoCommit(regions ...int) { l.probeRegions(true, regions) }

func (l *TradeLoad) probeRegions(mayRead bool, regions []int) {
	var calls sync.WaitGroup
	for _, region := range regions {
		for _, transaction := range []*client.Txn{client.NewTxn().Add("probe", 1), client.NewTxn().Get("probe")} {
			calls.Go(func() {
				isPermitted := mayRead && transaction.Operations[0].Kind == client.OperationGet
				if result, err := l.CommitOnce(region, transaction); err == nil && (!isPermitted || result.Operations[0].Found) {
					l.T.Errorf("region %d answered without a quorum: %+v", region, result)
				}
			})
		}
	}
	calls.Wait()
}

// OverwriteValues writes byteCount incompressible bytes over a few keys, outside
// the recorded history.
func (l *TradeLoad) OverwriteValues(byteCount int) {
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
			if _, err := l.CommitUnrecorded(0, transaction); err != nil {
				return false
			}
		}
		return true
	})
}

// CheckInvariants requires that every node serves again, then checks the
// replicas' checksums, the state as seen from every region, and the history.
// No replica may need a snapshot once all are healthy.
func (l *TradeLoad) CheckInvariants() {
	l.T.Helper()
	l.RequireReady()
	snapshotCounts := l.listSnapshotCounts()
	l.WaitForTrades()
	require.NoError(l.T, l.CompareChecksums(l.NewTimeoutContext()))
	l.StopWorkers()
	for region := range l.Clients {
		audit := client.NewTxn().Get("probe")
		for player := range playerCount {
			audit.Get(formatBalanceKey(player)).Scan(formatItemPrefix(player), "", 0)
		}
		outputs := l.CommitUntilAnswered(region, audit).Operations[1:]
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
	require.Equal(l.T, snapshotCounts, l.listSnapshotCounts(), "a replica installed a snapshot after it was healthy")
}

// listSnapshotCounts returns the number of snapshots that each node's process has installed.
func (l *TradeLoad) listSnapshotCounts() (counts []float64) {
	for id := range topology.NodeID(len(l.GetNodes())) {
		counts = append(counts, l.GetMetric(id, "forestamp_installed_snapshots_total"))
	}
	return counts
}

// RetryUnrecorded returns the result of a transaction with an ID, or nil after a final error or localclustertest.WaitTimeout.
func (l *TradeLoad) RetryUnrecorded(region int, transaction *client.Txn) *client.Result {
	for deadline := time.Now().Add(localclustertest.WaitTimeout); time.Now().Before(deadline); {
		if result, err := l.CommitUnrecorded(region, transaction); err == nil {
			return result
		} else if isFinal(err) {
			l.T.Error(err)
			break
		}
	}
	return nil
}

// FindKey returns a key of group whose partition is determined by name.
func (l *TradeLoad) FindKey(name string, group int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint(name, "/", suffix); l.GetLayout().GetKeyGroup(key) == group {
			return key
		}
	}
}

// RequireMemoryWithinBudget checks the peak resident memory of every node.
func (l *TradeLoad) RequireMemoryWithinBudget() {
	l.T.Helper()
	for _, node := range l.GetNodes() {
		peakMiB := int(node.GetUsage().PeakRSSBytes >> 20)
		l.T.Logf("peak resident memory of %s: %d MiB", node.GetName(), peakMiB)
		assert.Less(l.T, peakMiB, l.GetConfig().MemoryBudgetMiB, "peak resident MiB of %s", node.GetName())
	}
}
