package compatibility

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
)

var crashArchive = flag.String("crash-archive", "testdata/format-*-crash.zip", "pattern of the results of TestWriteCrashArchive to open")

func runForCrashArchives(t *testing.T, test func(t *testing.T, path string)) {
	t.Parallel()
	paths, err := filepath.Glob(*crashArchive)
	require.NotEmpty(t, paths, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { test(t, path) })
	}
}

func readCrashArchive(t *testing.T, path string) (archive fs.FS, history crashHistory) {
	archive = openArchive(t, path)
	data, err := fs.ReadFile(archive, historyFile)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &history))
	return archive, history
}

// listCrashClocks returns clocks that continue from the crash, so that its requests are within their window.
func listCrashClocks(history crashHistory, nodeCount int) []emulation.ClockError {
	return slices.Repeat([]emulation.ClockError{{Offset: time.Until(history.CrashedAt)}}, nodeCount)
}

// readAccounts returns all rows by key.
func readAccounts(cluster *localclustertest.Cluster) map[string]client.Row {
	rows, regionClient := map[string]client.Row{}, cluster.ConnectClient(0)
	for account := range accountCount {
		cluster.WaitUntil("a complete scan", func() bool {
			for row, err := range regionClient.Scan(cluster.NewTimeoutContext(), fmt.Sprintf("{account%d}/", account), "", 0) {
				if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.IsRetryable() {
					return false
				}
				require.NoError(cluster.T, err)
				rows[row.Key] = row
			}
			return true
		})
	}
	return rows
}

func (c *recordedCall) getReceiptKey() string { return c.Txn.Operations[len(c.Txn.Operations)-1].Key }

// requireBalancesMatchReceipts requires that each payment has all of its effects or none, once.
func requireBalancesMatchReceipts(t *testing.T, calls []recordedCall, rows map[string]client.Row) {
	expected, actual := map[string]int64{}, map[string]int64{}
	for _, call := range calls {
		for _, operation := range call.Txn.Operations {
			if _, isApplied := rows[call.getReceiptKey()]; isApplied && operation.Kind == client.OperationAdd {
				expected[operation.Key] += operation.Delta
			}
		}
	}
	for key, row := range rows {
		if balance, err := strconv.ParseInt(string(row.Value), 10, 64); strings.HasSuffix(key, "/balance") {
			require.NoError(t, err)
			actual[key] = balance
		}
	}
	require.Equal(t, expected, actual)
}

// requireVersionChains requires that the writes of each key lead from absent to its
// current version, each beginning at the version that the previous one produced.
func requireVersionChains(t *testing.T, calls []recordedCall, rows map[string]client.Row) {
	successors := map[txn.KeyVersion]uint64{}
	for _, call := range calls {
		for _, version := range call.Result.Versions {
			if start := (txn.KeyVersion{Key: version.Key, Before: version.Before}); version.After != version.Before {
				require.Greater(t, version.After, version.Before)
				require.Zero(t, successors[start], "two writes follow %+v", start)
				successors[start] = version.After
			}
		}
	}
	for key, row := range rows {
		last := txn.KeyVersion{Key: key}
		for next := successors[last]; next != 0; next = successors[last] {
			delete(successors, last)
			last.Before = next
		}
		require.Equal(t, last.Before, row.Version, "key %q", key)
	}
	require.Empty(t, successors, "these writes are lost")
}

// retryCalls requires that each acknowledged call returns its result again, and sets those of the others.
func retryCalls(cluster *localclustertest.Cluster, calls []recordedCall) {
	const workerCount = 64
	regionClient := cluster.ConnectClient(1)
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(calls, 1+len(calls)/workerCount) {
		workers.Go(func() {
			for i := range chunk {
				result, err := cluster.RetryCommit(regionClient, chunk[i].Txn)
				if !assert.NoError(cluster.T, err) || chunk[i].Result != nil && !assert.Equal(cluster.T, fmt.Sprintf("%+v", *chunk[i].Result), fmt.Sprintf("%+v", *clienttxn.GetResult(result))) {
					return
				}
				chunk[i].Result = clienttxn.GetResult(result)
			}
		})
	}
	if workers.Wait(); cluster.T.Failed() {
		cluster.T.FailNow()
	}
}

func TestEarlierReleaseKilledUnderLoadKeepsEveryCommitAndResult(t *testing.T) {
	runForCrashArchives(t, requireCommitsAndResultsAreKept)
}

func requireCommitsAndResultsAreKept(t *testing.T, path string) {
	startRegions := func(cluster *localclustertest.Cluster, regions ...int) {
		for _, region := range regions {
			for group := range crashGroupCount {
				require.NoError(cluster.T, cluster.GetNode(cluster.GetLayout().GetNode(region, group)).Restart())
			}
		}
	}
	for name, start := range map[string]func(*localclustertest.Cluster){
		"one start": func(cluster *localclustertest.Cluster) { startRegions(cluster, 0, 1, 2) },
		// Its peers have then replayed their logs, which overwrites rows and writes records of the new format.
		"one region starts late": func(cluster *localclustertest.Cluster) {
			startRegions(cluster, 1, 2)
			time.Sleep(3 * time.Second)
			startRegions(cluster, 0)
		},
		// The logs and records then hold both formats.
		"crash after the first commit": func(cluster *localclustertest.Cluster) {
			startRegions(cluster, 0, 1, 2)
			cluster.WaitUntil("a commit", func() bool {
				_, err := cluster.ConnectClient(0).Put(cluster.NewTimeoutContext(), "key", nil)
				return err == nil
			})
			for _, action := range []func(*localcluster.Node) error{(*localcluster.Node).Crash, (*localcluster.Node).Restart} {
				for _, node := range cluster.GetNodes() {
					require.NoError(cluster.T, action(node))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			archive, history := readCrashArchive(t, path)
			cluster := localclustertest.StartParallel(t, newCrashOptions())
			replaceDataDirectories(t, cluster.Cluster, archive)
			require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) {
				settings.Clocks = listCrashClocks(history, len(cluster.GetNodes()))
			}))
			start(cluster)
			cluster.RequireReady()

			rows, unknownCount := readAccounts(cluster), 0
			for _, call := range history.Calls {
				if receipt := rows[call.getReceiptKey()]; call.Result == nil {
					unknownCount++
				} else {
					require.Equal(t, call.Result.Versions[len(call.Result.Versions)-1].After, receipt.Version, "receipt %q", call.getReceiptKey())
				}
			}
			require.True(t, 0 < unknownCount && unknownCount < len(history.Calls), "%d of %d calls have no result", unknownCount, len(history.Calls))
			requireBalancesMatchReceipts(t, history.Calls, rows)

			retryCalls(cluster, history.Calls)
			rows = readAccounts(cluster)
			requireBalancesMatchReceipts(t, history.Calls, rows)
			requireVersionChains(t, history.Calls, rows)
			require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
		})
	}
}

func TestBackupOfEarlierReleaseRestores(t *testing.T) { runForCrashArchives(t, requireBackupRestores) }

func requireBackupRestores(t *testing.T, path string) {
	t.Parallel() // The clocks must not run while the test waits for its turn.
	archive, history := readCrashArchive(t, path)
	options := localcluster.Options{RegionCount: 1, GroupCount: 2}
	options.Emulation.Clocks = listCrashClocks(history, 2)
	cluster := &localclustertest.Cluster{Cluster: localclustertest.Start(t, options), T: t}
	files, err := fs.Sub(archive, backupDirectory)
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), backupDirectory)
	require.NoError(t, os.CopyFS(directory, files))
	output, err := exec.CommandContext(cluster.NewTimeoutContext(), localclustertest.BuildBinary(t), "restore", directory, "--endpoint", cluster.GetEndpoints(0)[0]).CombinedOutput()
	require.NoError(t, err, string(output))

	rows := readAccounts(cluster)
	require.NotEmpty(t, rows)
	for _, call := range history.Calls {
		if _, isPresent := rows[call.getReceiptKey()]; call.BeforeBackup {
			require.Equal(t, call.Result.IsCommitted(), isPresent, "receipt %q", call.getReceiptKey())
		}
	}
	requireBalancesMatchReceipts(t, history.Calls, rows)

	regionClient, retryCount := cluster.ConnectClient(0), 0
	for _, call := range history.Calls {
		if call.BeforeBackup {
			_, err := cluster.RetryCommit(regionClient, call.Txn)
			var failure *client.Error
			require.ErrorAs(t, err, &failure)
			require.Equal(t, client.CodeExpired, failure.Code)
			retryCount++
		}
	}
	require.Positive(t, retryCount)
	require.Equal(t, rows, readAccounts(cluster), "a retry was applied again")
}

// All earlier releases make the same test of the version, so neither end accepts the other.
func TestPeerOfAnEarlierProtocolVersionIsRefusedInTheHandshake(t *testing.T) {
	for _, version := range []byte{1, 2, 3, 4} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
			connection, err := net.Dial("tcp", cluster.GetConfig().Nodes[0].PeerAddress)
			require.NoError(t, err)
			defer func() { require.NoError(t, connection.Close()) }()
			_, err = connection.Write(append([]byte("FSTP"), version, 0))
			require.NoError(t, err)
			reply, err := io.ReadAll(connection)
			require.NoError(t, err)
			require.Empty(t, reply)
			expected := fmt.Sprintf("peer protocol version is %d, expected 5", version)
			cluster.WaitUntil("the warning", func() bool { return strings.Contains(cluster.ReadLog(0), expected) })
		})
	}
}
