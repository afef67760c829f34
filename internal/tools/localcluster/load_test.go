package localcluster_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
)

const (
	accountCount     = 16
	initialBalance   = 100
	workersPerRegion = 3
)

// transferLoad moves money between accounts from every region. Its calls have no
// deadline, so that a test can require that none fails.
type transferLoad struct {
	*localclustertest.Load
	lastError atomic.Pointer[error]
}

func formatAccount(index int) string { return "account/" + strconv.Itoa(index) }

// startLoad starts transfers that each also insert a receipt of receiptBytes.
func startLoad(cluster *localclustertest.Cluster, receiptBytes int) *transferLoad {
	l := &transferLoad{Load: cluster.NewLoad()}
	deposits := client.NewTxn()
	for index := range accountCount {
		deposits.Add(formatAccount(index), initialBalance)
	}
	l.requireRecordedResult(l.Clients[0], deposits)
	for region := range l.Clients {
		for worker := range workersPerRegion {
			l.startTransfers(region, worker, receiptBytes)
		}
	}
	l.waitForProgress()
	return l
}

func (l *transferLoad) startTransfers(region, worker, receiptBytes int) {
	random, sequence := rand.New(rand.NewPCG(uint64(region), uint64(worker))), 0
	receipt := make([]byte, receiptBytes)
	for index := range receipt {
		receipt[index] = byte(random.Uint32()) // Incompressible.
	}
	l.StartWorker(region, func() bool {
		buyer, price := random.IntN(accountCount), 1+random.Int64N(initialBalance)
		seller := (buyer + 1 + random.IntN(accountCount-1)) % accountCount
		_, err := l.commitRecorded(l.Clients[region], client.NewTxn().
			IfAtLeast(formatAccount(buyer), price).Add(formatAccount(buyer), -price).Add(formatAccount(seller), price).
			Put(fmt.Sprintf("receipt/%d/%d/%d", region, worker, sequence), receipt))
		sequence++
		if err != nil {
			l.lastError.Store(&err)
		}
		return err == nil
	})
}

func (l *transferLoad) commitRecorded(c *client.Client, transaction *client.Txn) (*client.Result, error) {
	return l.RecordCall(transaction, func() (*client.Result, error) { return c.Commit(context.Background(), transaction) })
}

// requireRecordedResult is for the set-up and the audit, which a stall of the host must not fail.
func (l *transferLoad) requireRecordedResult(c *client.Client, transaction *client.Txn) *client.Result {
	l.T.Helper()
	result, err := l.RecordCall(transaction, func() (*client.Result, error) { return l.RetryCommit(c, transaction) })
	require.NoError(l.T, err)
	return result
}

// waitForProgress waits for further results in the given regions, by default in all.
func (l *transferLoad) waitForProgress(regions ...int) {
	l.T.Helper()
	l.WaitForSuccesses(5*workersPerRegion, regions...)
}

func (l *transferLoad) requireNoErrors() {
	l.T.Helper()
	if err := l.lastError.Load(); err != nil {
		require.NoError(l.T, *err)
	}
}

// finishLoad compares the replicas under load, then checks the balances and the history.
func (l *transferLoad) finishLoad() {
	l.T.Helper()
	l.RequireReady()
	require.NoError(l.T, l.CompareChecksums(l.NewTimeoutContext()))
	l.StopWorkers()
	read := client.NewTxn()
	for index := range accountCount {
		read.Get(formatAccount(index))
	}
	for region := range l.Clients {
		// A new client has the addresses that a test may have changed.
		result := l.requireRecordedResult(l.ConnectClient(region), read)
		total := 0
		for _, operation := range result.Operations {
			balance, err := strconv.Atoi(string(operation.Value))
			require.NoError(l.T, err)
			require.GreaterOrEqual(l.T, balance, 0)
			total += balance
		}
		require.Equal(l.T, accountCount*initialBalance, total)
	}
	l.CheckHistory()
}
