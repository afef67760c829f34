package archivetest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// fixture is a cluster and the location of its archive.
type fixture struct {
	*localclustertest.Cluster
	location string
	// environment holds the only AWS variables of the commands.
	environment []string
}

func newFixture(c *localclustertest.Cluster) *fixture {
	return &fixture{Cluster: c, location: filepath.Join(c.T.TempDir(), "archive")}
}

// newTarget returns a fixture with the same archive and a new, empty cluster.
func (f *fixture) newTarget(t *testing.T, groupCount int) *fixture {
	return &fixture{&localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: groupCount}), T: t}, f.location, f.environment}
}

func (f *fixture) newCommand(ctx context.Context, region int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, localclustertest.BuildBinary(f.T), arguments...)
	command.Dir, command.Env = f.T.TempDir(), slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "AWS_") })
	command.Env = append(append(command.Env, f.environment...), "AWS_EC2_METADATA_DISABLED=true", "FORESTAMP_ENDPOINT="+strings.Join(f.GetEndpoints(region), ","))
	return command
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	output, err := f.newCommand(f.NewTimeoutContext(), 0, arguments...).CombinedOutput()
	return string(output), err
}

func (f *fixture) requireSuccess(arguments ...string) string {
	f.T.Helper()
	output, err := f.runCommand(arguments...)
	require.NoError(f.T, err, output)
	return output
}

func (f *fixture) requireFailure(expected string, arguments ...string) {
	f.T.Helper()
	output, err := f.runCommand(arguments...)
	require.Error(f.T, err, output)
	require.Regexp(f.T, expected, output)
}

var rangePattern = regexp.MustCompile(`from (\S+Z) to (\S+Z)`)

type timeRange struct{ first, last time.Time }

// listRanges returns the restorable ranges, or nil while the newest changes lack a verified base.
func (f *fixture) listRanges() (ranges []timeRange) {
	output, err := f.runCommand("archive", "status", f.location)
	if err != nil {
		return nil
	}
	for _, match := range rangePattern.FindAllStringSubmatch(output, -1) {
		var next timeRange
		require.NoError(f.T, errors.Join(next.first.UnmarshalText([]byte(match[1])), next.last.UnmarshalText([]byte(match[2]))))
		ranges = append(ranges, next)
	}
	return ranges
}

// waitUntilRestorable returns the first time of the last range of listRanges, once that reaches last.
func (f *fixture) waitUntilRestorable(last time.Time) time.Time {
	f.T.Helper()
	var ranges []timeRange
	f.WaitUntil("a restorable range up to "+last.String(), func() bool {
		time.Sleep(200 * time.Millisecond)
		ranges = f.listRanges()
		return len(ranges) > 0 && !ranges[len(ranges)-1].last.Before(last)
	})
	return ranges[len(ranges)-1].first
}

type row struct{ Value, Version string }

// exportRows returns the keys of the cluster, or of the source that arguments name.
func (f *fixture) exportRows(arguments ...string) map[string]row {
	f.T.Helper()
	path, rows := filepath.Join(f.T.TempDir(), "rows.jsonl"), map[string]row{}
	f.requireSuccess(append([]string{"export", path}, arguments...)...)
	content, err := os.ReadFile(path)
	require.NoError(f.T, err)
	for line := range bytes.Lines(content) {
		var decoded struct{ Key, Value, Version string }
		require.NoError(f.T, json.Unmarshal(line, &decoded))
		require.NotContains(f.T, rows, decoded.Key)
		rows[decoded.Key] = row{decoded.Value, decoded.Version}
	}
	return rows
}

// archiver is a process of "archive run".
type archiver struct {
	*fixture
	*exec.Cmd
	logPath string
}

func (f *fixture) startArchiver(region int, flags ...string) *archiver {
	command := f.newCommand(f.T.Context(), region, append([]string{"archive", "run", f.location, "--listen-http", "127.0.0.1:0"}, flags...)...)
	a := &archiver{f, command, filepath.Join(command.Dir, "log")}
	log, err := os.Create(a.logPath)
	require.NoError(f.T, err)
	command.Stderr = log
	require.NoError(f.T, command.Start())
	require.NoError(f.T, log.Close())
	f.T.Cleanup(func() {
		if a.killProcess(); f.T.Failed() {
			content, _ := os.ReadFile(a.logPath)
			f.T.Logf("log of an archiver:\n%s", content)
		}
	})
	return a
}

func (a *archiver) killProcess() {
	_ = a.Process.Kill() // It may have ended.
	_ = a.Wait()
}

func (a *archiver) waitForLog(pattern string) (match []string) {
	a.T.Helper()
	a.WaitUntil("the archiver to log "+pattern, func() bool {
		content, err := os.ReadFile(a.logPath)
		require.NoError(a.T, err)
		match = regexp.MustCompile(pattern).FindStringSubmatch(string(content))
		return match != nil
	})
	return match
}

func (a *archiver) getMetric(name string) float64 {
	a.T.Helper()
	response, err := http.Get("http://" + a.waitForLog(`serving metrics" address=(\S+)\n`)[1] + "/metrics")
	require.NoError(a.T, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(a.T, err)
	require.NoError(a.T, response.Body.Close())
	match := regexp.MustCompile(`\n` + name + ` (\S+)`).FindSubmatch(body)
	require.NotNil(a.T, match, "metric %s does not exist", name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(a.T, err)
	return value
}

// trade moves amount from payer to payee, gives the payer an item, and takes the payee's away.
type trade struct {
	payer, payee string
	amount       int
	result       *client.Result
}

// ledger is the model. It knows only what the clients have sent and received.
type ledger struct {
	mutex  sync.Mutex
	trades []trade
}

func startTrades(load *localclustertest.Load) *ledger {
	l := new(ledger)
	for worker := range 2 * len(load.Clients) {
		random, committer := rand.New(rand.NewPCG(uint64(worker), 0)), load.Clients[worker%len(load.Clients)]
		load.StartWorker(worker%len(load.Clients), func() bool {
			payer := random.IntN(200)
			next := trade{payer: fmt.Sprintf("{%d}/", payer), payee: fmt.Sprintf("{%d}/", (payer+1+random.IntN(199))%200), amount: 1 + random.IntN(100)}
			transaction := client.NewTxn().Add(next.payer+"balance", int64(-next.amount)).Add(next.payee+"balance", int64(next.amount)).
				Put(next.payer+"item", []byte(next.payee)).Delete(next.payee + "item")
			if worker%2 == 0 { // It has the same effect.
				transaction.Operations[3].Kind = client.OperationDeletePrefix
			}
			transaction.ID = newRequestID(0)
			for next.result == nil && load.T.Context().Err() == nil { // Every outcome must be known.
				if next.result, _ = committer.Commit(load.T.Context(), transaction); next.result == nil {
					time.Sleep(50 * time.Millisecond)
				}
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.trades = append(l.trades, next)
			return true
		})
	}
	return l
}

// listTrades returns all trades by position. The workers must have stopped.
func (l *ledger) listTrades() []trade {
	return slices.SortedFunc(slices.Values(l.trades), func(a, b trade) int { return a.result.Position.Compare(b.result.Position) })
}

func computeRows(trades []trade) map[string]row {
	rows := map[string]row{}
	for _, next := range trades {
		getVersion := func(index int) string { return fmt.Sprint(next.result.Versions[index].After) }
		for index, key := range []string{next.payer + "balance", next.payee + "balance"} {
			balance, _ := strconv.Atoi(rows[key].Value) // An absent key is 0.
			rows[key] = row{strconv.Itoa(balance + (2*index-1)*next.amount), getVersion(index)}
		}
		rows[next.payer+"item"] = row{next.payee, getVersion(2)}
		delete(rows, next.payee+"item")
	}
	return rows
}

// requireRestoredTrades compares the archive and a restored cluster at target with the model.
func (f *fixture) requireRestoredTrades(t *testing.T, target string, groupCount int, trades []trade) {
	restored, expected := f.newTarget(t, groupCount), computeRows(trades)
	require.Equal(t, expected, restored.exportRows("--backup", f.location, "--at", target))
	restored.requireSuccess("restore", f.location, "--at", target, "--checkpoint", "checkpoint")
	rows, sum := restored.exportRows(), 0
	require.Len(t, rows, len(expected))
	for key, actual := range rows {
		require.Equal(t, expected[key].Value, actual.Value, key)
		if balance, err := strconv.Atoi(actual.Value); err == nil {
			sum += balance
		}
	}
	require.Zero(t, sum)
}
