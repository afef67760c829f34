package feedtest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

type jsonRow struct {
	Key, Version string
	Value        *string
	ValueBytes   []byte
}

type jsonLine struct {
	Position, RequestID, Token string
	Changes                    []jsonRow
}

func newCommand(ctx context.Context, c *localclustertest.Cluster, region int, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, localclustertest.BuildBinary(c.T), append(arguments, "--endpoint", strings.Join(c.GetEndpoints(region), ","))...)
}

// exportRows returns the rows and the token of an export, and the path of its file.
func exportRows(c *localclustertest.Cluster, arguments ...string) (rows map[string]jsonRow, token, path string) {
	c.T.Helper()
	var log bytes.Buffer
	path, rows = filepath.Join(c.T.TempDir(), "rows.jsonl"), map[string]jsonRow{}
	command := newCommand(c.NewTimeoutContext(), c, 0, append([]string{"export", path}, arguments...)...)
	command.Stderr = &log
	output, err := command.Output()
	require.NoError(c.T, err, log.String())
	content, err := os.ReadFile(path)
	require.NoError(c.T, err)
	for line := range bytes.Lines(content) {
		var row jsonRow
		require.NoError(c.T, json.Unmarshal(line, &row))
		require.NotContains(c.T, rows, row.Key)
		rows[row.Key] = row
	}
	return rows, strings.TrimSpace(string(output)), path
}

// follower collects the lines of the watch command.
type follower struct {
	*localclustertest.Cluster
	mutex sync.Mutex
	lines []jsonLine
}

func startFollower(c *localclustertest.Cluster, region int, token string) *follower {
	f := &follower{Cluster: c}
	command := newCommand(c.T.Context(), c, region, "watch", "--heartbeats", "--after", token)
	output, err := command.StdoutPipe()
	require.NoError(c.T, err)
	command.Stderr = c.T.Output()
	require.NoError(c.T, command.Start())
	var reader sync.WaitGroup
	reader.Go(func() {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			var line jsonLine
			if json.Unmarshal(scanner.Bytes(), &line) != nil { // The kill can cut the last line.
				return
			}
			f.mutex.Lock()
			f.lines = append(f.lines, line)
			f.mutex.Unlock()
		}
	})
	c.T.Cleanup(func() {
		reader.Wait()
		_ = command.Wait() // The test's context has killed it.
	})
	return f
}

// waitForTransactions returns those up to token. The tokens of one cluster sort as their positions.
func (f *follower) waitForTransactions(token string) (transactions []jsonLine) {
	var lines []jsonLine
	f.WaitUntil("the feed to reach "+token, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		lines = f.lines
		return len(lines) > 0 && lines[len(lines)-1].Token >= token
	})
	for _, line := range lines {
		if line.Position != "" && line.Token <= token {
			transactions = append(transactions, line)
		}
	}
	return transactions
}

// startTrades runs transfers between groups, some of which fail, and returns whether each request with a result has committed.
func startTrades(load *localclustertest.Load) (outcomes *sync.Map) {
	outcomes = new(sync.Map)
	for worker := range 4 * len(load.Clients) {
		random, region := rand.New(rand.NewPCG(uint64(worker), 0)), worker%len(load.Clients)
		load.StartWorker(region, func() bool {
			payer, payee := fmt.Sprintf("{%d}/", random.IntN(20)), fmt.Sprintf("{%d}/", 20+random.IntN(20))
			transaction := client.NewTxn().Add(payer+"balance", -3).Add(payee+"balance", 3)
			switch random.IntN(3) {
			case 0:
				transaction.Put(payer+"item", []byte{0xff, byte(random.Uint32())})
			case 1:
				transaction.Move(payer+"item", payee+"item")
			default:
				transaction.Delete(payee + "item")
			}
			result, err := load.Clients[region].Commit(load.T.Context(), transaction)
			if err == nil {
				outcomes.Store(result.RequestID.String(), result.IsCommitted())
			}
			return err == nil
		})
	}
	return outcomes
}

func TestExportPlusFeedEqualsALaterExportThroughFaults(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 3, OmitsHostSyncs: true, DiskFaults: true})
	layout, load := c.GetLayout(), c.NewLoad()
	first := startFollower(c, 1, func() string { _, token, _ := exportRows(c); return token }())
	outcomes := startTrades(load)
	load.WaitForSuccesses(50)
	rows, token, _ := exportRows(c)
	require.NotEmpty(t, rows)
	second := startFollower(c, 0, token)
	load.WaitForSuccesses(50)

	restartNodes := func(nodes ...*localcluster.Node) {
		for _, node := range nodes {
			require.NoError(t, node.Restart())
		}
		c.RequireReady()
		load.WaitForSuccesses(50)
	}
	killed := c.GetNode(layout.GetNode(0, 0))
	require.NoError(t, killed.Crash())
	load.WaitForSuccesses(50)
	restartNodes(killed)

	rebuilt := c.GetNode(layout.GetNode(0, 1))
	require.NoError(t, rebuilt.Destroy())
	load.WaitForSuccesses(50)
	restartNodes(rebuilt)

	var group []*localcluster.Node
	for region := range layout.RegionCount {
		group = append(group, c.GetNode(layout.GetNode(region, 2)))
		require.NoError(t, group[region].Crash())
	}
	c.WaitUntil("a deferred attempt", func() bool {
		return c.GetMetric(layout.GetNode(0, 0), `forestamp_protocol_events_total{event="attempts_deferred"}`)+
			c.GetMetric(layout.GetNode(0, 1), `forestamp_protocol_events_total{event="attempts_deferred"}`) > 0
	})
	restartNodes(group...)

	expected, lastToken, _ := exportRows(c)
	transactions, previous := second.waitForTransactions(lastToken), ""
	for _, transaction := range transactions {
		require.Greater(t, transaction.Position, previous)
		previous = transaction.Position
		for _, change := range transaction.Changes {
			if rows[change.Key] = change; change.Version == "" {
				delete(rows, change.Key)
			}
		}
		require.Zero(t, sumBalances(t, rows), "after %s", transaction.Position)
	}
	require.Equal(t, expected, rows)
	require.Equal(t, transactions, startFollower(c, 2, token).waitForTransactions(lastToken))

	load.StopWorkers()
	_, lastToken, _ = exportRows(c)
	counts := map[any]int{}
	for _, transaction := range first.waitForTransactions(lastToken) {
		counts[transaction.RequestID]++
	}
	for id, isCommitted := range outcomes.Range {
		require.Equal(t, map[any]int{true: 1}[isCommitted], counts[id], "request %s", id)
	}
}

func sumBalances(t *testing.T, rows map[string]jsonRow) (sum int) {
	for key, row := range rows {
		if strings.HasSuffix(key, "/balance") {
			balance, err := strconv.Atoi(*row.Value)
			require.NoError(t, err)
			sum += balance
		}
	}
	return sum
}

func TestExportOfACutOrABackupImportsUnchanged(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, OmitsHostSyncs: true})
	committer, writes, deletions := c.ConnectClient(0), client.NewTxn(), client.NewTxn()
	values := map[string]string{"{a}/empty": "", "{a}/binary": "\xff\x00", "{b}/null": "NULL", " {c}/<é>\n": " 1,000\u2028", "{b}/number": "007", "1e+5": "1.5E+10"}
	for key, value := range values {
		writes.Put(key, []byte(value))
		deletions.Delete(key)
	}
	c.RequireCommit(committer, writes)
	rows, _, path := exportRows(c)
	require.Len(t, rows, len(values))
	selected, _, _ := exportRows(c, "--pattern", "{a}/*y", "--pattern", "1e+5")
	require.Equal(t, map[string]jsonRow{"{a}/empty": rows["{a}/empty"], "{a}/binary": rows["{a}/binary"], "1e+5": rows["1e+5"]}, selected)

	runCommand := func(arguments ...string) (string, error) {
		output, err := newCommand(c.NewTimeoutContext(), c, 0, arguments...).CombinedOutput()
		return string(output), err
	}
	directory := filepath.Join(t.TempDir(), "backup")
	output, err := runCommand("backup", directory)
	require.NoError(t, err, output)
	deletion := c.RequireCommit(committer, deletions)
	fromBackup, token, _ := exportRows(c, "--backup", directory)
	require.Equal(t, rows, fromBackup)
	selected, _, _ = exportRows(c, "--backup", directory, "--pattern", "{*}/null")
	require.Equal(t, map[string]jsonRow{"{b}/null": rows["{b}/null"]}, selected)
	require.Equal(t, deletion.Position, readTransactions(c, committer, client.WatchOptions{AfterToken: token}, deletion.Position)[0].Position)

	output, _ = runCommand("export", path)
	require.Contains(t, output, "exists, expected the path of a new file")
	output, err = runCommand("import", path)
	require.NoError(t, err, output)
	imported, _, _ := exportRows(c)
	require.Len(t, imported, len(rows))
	for key, row := range imported {
		row.Version = rows[key].Version
		require.Equal(t, rows[key], row)
	}
}

func TestExportContinuesWithinAShardAfterItsSourceCrashes(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, OmitsHostSyncs: true})
	committer := c.ConnectClient(0)
	for index := range 40 {
		c.RequireCommit(committer, client.NewTxn().Put(fmt.Sprint("{a}/", index), bytes.Repeat([]byte("a"), 200<<10)))
	}
	command := newCommand(c.NewTimeoutContext(), c, 0, "export", "-", "--rate-mib-per-s", "2")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	keys := map[string]bool{}
	for decoder := json.NewDecoder(output); decoder.More(); {
		var row jsonRow
		require.NoError(t, decoder.Decode(&row))
		require.False(t, keys[row.Key], "%s is repeated", row.Key)
		if keys[row.Key] = true; len(keys) == 1 {
			require.NoError(t, c.GetNode(0).Crash())
		}
	}
	require.NoError(t, command.Wait())
	require.Len(t, keys, 40)
}
