package backup_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

const (
	accountCount   = 2000
	initialBalance = 1000
	traderCount    = 8
)

func runCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) (string, error) {
	arguments = append(arguments, "--endpoint", strings.Join(cluster.GetEndpoints(0), ","))
	output, err := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), arguments...).CombinedOutput()
	return string(output), err
}

func requireSuccess(t *testing.T, cluster *localcluster.Cluster, arguments ...string) {
	t.Helper()
	output, err := runCommand(t, cluster, arguments...)
	require.NoError(t, err, output)
}

func requireFailure(t *testing.T, expected string, cluster *localcluster.Cluster, arguments ...string) {
	t.Helper()
	output, err := runCommand(t, cluster, arguments...)
	require.Error(t, err, output)
	require.Contains(t, output, expected)
}

func readBackup(t *testing.T, directory string) map[string]string {
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	reader := manifest.ListFiles(directory, 0).NewReader(t.Context(), io.Discard)
	defer reader.Close()
	values := map[string]string{}
	for {
		record, err := reader.ReadRecord()
		if err == io.EOF {
			return values
		}
		require.NoError(t, err)
		values[record.Key] = string(record.Value)
	}
}

func getBalanceKey(account int) string { return fmt.Sprintf("{%d}/balance", account) }

func getItemKey(owner, item int) string { return fmt.Sprintf("{%d}/item/%d", owner, item) }

// tradeLoad has each trader resell one item, with a receipt that describes the trade.
type tradeLoad struct {
	mutex    sync.Mutex
	receipts []string // Acknowledged.
}

func (l *tradeLoad) runTrader(ctx context.Context, t *testing.T, c *client.Client, item int) {
	random, seller := rand.New(rand.NewPCG(uint64(item), 1)), item
	for sequence := 0; ctx.Err() == nil; sequence++ {
		buyer, price := (seller+1+random.IntN(accountCount-1))%accountCount, 1+random.Int64N(100)
		receipt := fmt.Sprintf("receipt/%d/%d", item, sequence)
		result, err := c.Commit(context.WithoutCancel(ctx), client.NewTxn().
			Add(getBalanceKey(buyer), -price).Add(getBalanceKey(seller), price).
			Move(getItemKey(seller, item), getItemKey(buyer, item)).Put(receipt, fmt.Append(nil, buyer, seller, price)))
		if err != nil || !result.IsCommitted() {
			t.Errorf("trade %s has result %+v and error %v", receipt, result, err)
			return
		}
		seller = buyer
		l.mutex.Lock()
		l.receipts = append(l.receipts, receipt)
		l.mutex.Unlock()
	}
}

func (l *tradeLoad) getReceipts() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.receipts
}

func getInitialValues() map[string]string {
	values := map[string]string{}
	for account := range accountCount {
		values[getBalanceKey(account)], values[getItemKey(account, account)] = strconv.Itoa(initialBalance), "sword"
	}
	return values
}

// replayReceipts returns the state that results from exactly the trades whose receipts are in values.
func replayReceipts(t *testing.T, values map[string]string) map[string]string {
	expected, deltas := getInitialValues(), map[int]int{}
	for item := range traderCount {
		for sequence := 0; ; sequence++ {
			receipt := fmt.Sprintf("receipt/%d/%d", item, sequence)
			if values[receipt] == "" {
				break
			}
			var buyer, seller, price int
			_, err := fmt.Sscan(values[receipt], &buyer, &seller, &price)
			require.NoError(t, err)
			deltas[buyer] -= price
			deltas[seller] += price
			delete(expected, getItemKey(seller, item))
			expected[getItemKey(buyer, item)], expected[receipt] = "sword", values[receipt]
		}
	}
	for account, delta := range deltas {
		expected[getBalanceKey(account)] = strconv.Itoa(initialBalance + delta)
	}
	return expected
}

// TestBackupDuringTrades imports, backs up under load with a replica down, and
// restores into a cluster of another shape, all through the command line.
func TestBackupDuringTrades(t *testing.T) {
	source, directory := localclustertest.Start(t, localcluster.Options{RegionCount: 3, GroupCount: 2}), t.TempDir()
	var lines []byte
	for key, value := range getInitialValues() {
		lines = fmt.Appendf(lines, "{\"key\": %q, \"value\": %q}\r\n", key, value)
	}
	inputPath, backupPath := filepath.Join(directory, "input.jsonl"), filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(inputPath, lines, 0o600))
	requireSuccess(t, source, "import", inputPath)
	require.NoError(t, source.GetNode(source.GetLayout().GetNode(0, 1)).Crash())

	c, err := client.New(client.Options{Endpoints: source.GetEndpoints(1), AttemptTimeout: 20 * time.Second})
	require.NoError(t, err)
	defer c.Close()
	var load tradeLoad
	var traders sync.WaitGroup
	ctx, stopTraders := context.WithCancel(t.Context())
	defer traders.Wait()
	defer stopTraders()
	for item := range traderCount {
		traders.Go(func() { load.runTrader(ctx, t, c, item) })
	}
	require.Eventually(t, func() bool { return len(load.getReceipts()) > 50 }, time.Minute, 10*time.Millisecond)
	acknowledged := load.getReceipts()
	requireSuccess(t, source, "backup", backupPath)
	countAtEnd := len(load.getReceipts())
	require.Eventually(t, func() bool { return len(load.getReceipts()) > countAtEnd+traderCount }, time.Minute, 10*time.Millisecond)
	stopTraders()

	values := readBackup(t, backupPath)
	require.Equal(t, replayReceipts(t, values), values)
	for _, receipt := range acknowledged {
		require.Contains(t, values, receipt)
	}
	requireFailure(t, "is not empty", source, "backup", backupPath)
	requireFailure(t, "is the source of this backup", source, "restore", backupPath)

	target := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 3})
	groupPath := filepath.Join(backupPath, "group-0001-000000.rows")
	contents, err := os.ReadFile(groupPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(groupPath, contents[:len(contents)-1], 0o600))
	requireFailure(t, groupPath+" is corrupt", target, "restore", backupPath)
	require.NoError(t, os.WriteFile(groupPath, contents, 0o600))

	requireSuccess(t, target, "restore", backupPath)
	requireFailure(t, "the cluster is not empty", target, "restore", backupPath)
	requireSuccess(t, target, "backup", backupPath+"2")
	require.Equal(t, values, readBackup(t, backupPath+"2"))
}

func TestReadManifestRejectsInvalidFiles(t *testing.T) {
	directory := t.TempDir()
	_, err := backup.ReadManifest(t.Context(), directory)
	require.ErrorContains(t, err, "is not a complete backup")
	for contents, expected := range map[string]string{
		`{"version": 5}`: "format version 5, expected 1 to 4",
		`{"version": 1, "group_count": 2, "groups": [{}]}`: "lists 1 groups, but group_count is 2",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), []byte(contents), 0o600))
		_, err := backup.ReadManifest(t.Context(), directory)
		require.ErrorContains(t, err, expected)
	}
}
