package archivetest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
)

// newRequestID returns the ID of a caller whose clock is lead ahead.
func newRequestID(lead time.Duration) client.RequestID {
	return client.RequestID(txn.NewRequestID(time.Now().Add(lead), rand.Uint64(), rand.Uint64()))
}

func TestRandomRestorePointsEqualTheModelAfterKills(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2}))
	load := f.NewLoad()
	model := startTrades(load)
	load.WaitForSuccesses(20)
	first := f.startArchiver(0)
	first.waitForLog("taking a base backup")
	first.killProcess()
	first, second := f.startArchiver(0, "--base-interval", "3s"), f.startArchiver(1)
	start := f.waitUntilRestorable(time.Time{})
	for group, stopNode := range []func(*localcluster.Node) error{(*localcluster.Node).Crash, (*localcluster.Node).Destroy} {
		node := f.GetNode(f.GetLayout().GetNode(0, group))
		require.NoError(t, stopNode(node))
		load.WaitForSuccesses(20)
		second.killProcess()
		require.NoError(t, node.Restart())
		f.RequireReady()
		load.WaitForSuccesses(20)
	}
	first.killProcess()
	load.WaitForSuccesses(20)
	last := f.startArchiver(2)
	load.WaitForSuccesses(20)
	load.StopWorkers()
	trades := model.listTrades()
	require.False(t, f.waitUntilRestorable(trades[len(trades)-1].result.Position.GetCommitTime()).After(start), "the archive has a gap")
	require.NoError(t, last.Process.Signal(syscall.SIGTERM))
	require.NoError(t, last.Wait())
	for _, node := range f.GetNodes() {
		require.NoError(t, node.Crash())
	}

	countTrades := func(at time.Time) int {
		return sort.Search(len(trades), func(index int) bool { return trades[index].result.Position.GetCommitTime().After(at) })
	}
	var restores errgroup.Group // They mostly wait, so the limit on parallel tests would only make this one long.
	restores.SetLimit(10)
	random := rand.New(rand.NewPCG(1, 0))
	for index := range 20 {
		count := countTrades(start) + 1 + random.IntN(len(trades)-countTrades(start))
		position := trades[count-1].result.Position
		target := position.String()
		if at := position.GetCommitTime().Add(-time.Millisecond); index%2 == 0 {
			target, count = at.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano), countTrades(at)
		}
		restores.Go(func() error {
			t.Run(target, func(t *testing.T) { f.requireRestoredTrades(t, target, 1+index%3/2, trades[:count]) })
			return nil
		})
	}
	require.NoError(t, restores.Wait())
}

func TestNoRetryAppliesTwiceAndBadInputLoadsNothing(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2}))
	source, committer := f.startArchiver(0), f.ConnectClient(0)
	start := f.waitUntilRestorable(time.Time{})
	newIncrement := func(lead time.Duration) *client.Txn {
		transaction := client.NewTxn().Add("count", 1)
		transaction.ID = newRequestID(lead)
		return transaction
	}
	// The first fails its condition, which holds in the restored cluster.
	included := []*client.Txn{newIncrement(time.Hour).IfValue("count", []byte("2")), newIncrement(0), newIncrement(time.Hour)}
	var position client.Position
	for index, transaction := range included {
		result, err := f.RetryCommit(committer, transaction)
		require.NoError(t, err)
		require.Equal(t, index > 0, result.IsCommitted())
		position = result.Position
	}
	excluded := newIncrement(time.Hour)
	f.waitUntilRestorable(f.RequireCommit(committer, excluded).Position.GetCommitTime())
	source.killProcess()

	target := f.newTarget(t, 1)
	target.requireFailure("is the archive of cluster", "archive", "run", f.location)
	f.requireFailure("is the source of this backup", "restore", f.location, "--at", position.String())
	for at, expected := range map[string]string{
		"": "expected a time", "14:03": "expected a time", start.Add(-time.Millisecond).Format(time.RFC3339Nano): "no complete base precedes it",
		"0001-01-01T00:00:00Z": "no complete base precedes it", "9999-01-01T00:00:00Z": "the archive ends before it",
	} {
		target.requireFailure(expected+".*restorable from "+start.Format("2006-01-02T15:04:05"), "restore", f.location, "--at", at)
	}
	paths, err := filepath.Glob(filepath.Join(f.location, "changes", "*", "*.changes"))
	require.NoError(t, err)
	path := paths[slices.IndexFunc(paths, func(path string) bool {
		return filepath.Base(path)[14:27] >= fmt.Sprintf("%013d", position.GetCommitTime().UnixMilli()/2)
	})]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[1:], 0o600))
	target.requireFailure("is corrupt", "restore", f.location, "--at", position.String(), "--verify-only")
	target.requireFailure("is corrupt", "restore", f.location, "--at", position.String())
	require.NoError(t, os.Remove(path))
	target.requireFailure("are missing|ends before it", "restore", f.location, "--at", position.String())
	committer = target.ConnectClient(0)
	require.Zero(t, target.RequireCommit(committer, client.NewTxn().Get("count")).Versions[0].Before, "the cluster is open and empty")

	require.NoError(t, os.WriteFile(path, content, 0o600))
	for group, expectedPinCount := range []int{1, 0} {
		target.requireSuccess("restore", f.location, "--at", position.String(), "--groups", fmt.Sprint(group))
		pins, err := filepath.Glob(filepath.Join(f.location, "pin-*"))
		require.NoError(t, err)
		require.Len(t, pins, expectedPinCount)
	}
	undividedTarget := f.newTarget(t, 1)
	undividedTarget.requireSuccess("restore", f.location, "--at", position.String())
	for _, target := range []*fixture{target, undividedTarget} {
		committer := target.ConnectClient(0)
		for _, transaction := range included {
			var failure *client.Error
			_, err := target.RetryCommit(committer, transaction)
			require.ErrorAs(t, err, &failure)
			require.Equal(t, client.CodeExpired, failure.Code)
		}
		target.RequireCommit(committer, excluded)
		count, err := committer.Get(target.NewTimeoutContext(), "count")
		require.NoError(t, err)
		require.Equal(t, "3", string(count.Value))
	}
}

func TestGapIsReportedAndEndsWithANewBase(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1, Configure: func(cluster *config.Cluster) {
		cluster.RecordRetentionMiB = 1
	}}))
	committer, first := f.ConnectClient(0), f.startArchiver(0)
	start := f.waitUntilRestorable(time.Time{})
	first.killProcess()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	lost := f.RequireCommit(committer, client.NewTxn().Put("lost", nil)).Position
	f.WaitUntil("the expiry of the changes", func() bool {
		_, _ = random.Read(value) // It cannot fail.
		f.RequireCommit(committer, client.NewTxn().Put("key", value))
		for batch, err := range committer.Watch(f.NewTimeoutContext(), client.WatchOptions{AfterTime: lost.GetCommitTime().Add(-time.Millisecond)}) {
			if err != nil || len(batch.Transactions) > 0 {
				return err != nil
			}
		}
		return false
	})
	last := f.RequireCommit(committer, client.NewTxn().Delete("key")).Position

	second := f.startArchiver(0, "--base-interval", "0")
	second.waitForLog("the archive has a gap(?s:.*)cannot be restored until")
	require.EqualValues(t, 1, second.getMetric("forestamp_archive_needs_base"))
	f.requireFailure("need a new base backup", "archive", "status", f.location)
	f.requireFailure("the changes from .* are missing; the archive is restorable from", "restore", f.location, "--at", lost.String(), "--verify-only")
	f.requireSuccess("backup", filepath.Join(f.location, "bases", "manual"))
	f.WaitUntil("the archiver to find the base", func() bool { return second.getMetric("forestamp_archive_needs_base") == 0 })
	last = f.RequireCommit(committer, client.NewTxn().Put("later", []byte(last.String()))).Position
	require.True(t, f.waitUntilRestorable(last.GetCommitTime()).After(lost.GetCommitTime()))
	require.Len(t, f.exportRows("--backup", f.location, "--at", last.String()), 2)
	require.Empty(t, f.exportRows("--backup", f.location, "--at", start.Format(time.RFC3339Nano)))
}

// The changes hold neither the end of a restore nor the request IDs that it has expired.
func TestRestoreIntoAnArchivedClusterIsAGap(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2}))
	increment, directory := client.NewTxn().Add("count", 1), filepath.Join(t.TempDir(), "backup")
	increment.ID = newRequestID(time.Hour)
	f.RequireCommit(f.ConnectClient(0), increment)
	restored := f.newTarget(t, 1)
	restored.startArchiver(0)
	f.requireSuccess("backup", directory)
	start := restored.waitUntilRestorable(time.Time{})

	restored.requireSuccess("restore", directory, "--groups", "0")
	partialTime := time.Now().Format(time.RFC3339Nano)
	restored.requireSuccess("restore", directory, "--groups", "1")
	var ranges []timeRange
	restored.WaitUntil("a range after the restore", func() bool {
		ranges = restored.listRanges()
		return len(ranges) > 1
	})
	restored.requireFailure("the changes from .* are missing", "export", "-", "--backup", f.location, "--at", partialTime)
	require.Empty(t, restored.exportRows("--backup", f.location, "--at", start.Format(time.RFC3339Nano)))

	target := f.newTarget(t, 1)
	target.requireSuccess("restore", f.location, "--at", ranges[len(ranges)-1].last.Format(time.RFC3339Nano))
	var failure *client.Error
	_, err := target.RetryCommit(target.ConnectClient(0), increment)
	require.ErrorAs(t, err, &failure)
	require.Equal(t, client.CodeExpired, failure.Code)
	require.Equal(t, "1", target.exportRows()["count"].Value)
}

func TestExportIntoAClosedPipeLeavesNoPin(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 1}))
	value := make([]byte, 300<<10) // Its JSON exceeds the buffer of the output.
	f.RequireCommit(f.ConnectClient(0), client.NewTxn().Put("a", value))
	f.startArchiver(0)
	at := f.waitUntilRestorable(time.Time{})
	reader, writer, err := os.Pipe()
	require.NoError(t, errors.Join(err, reader.Close()))
	defer func() { require.NoError(t, writer.Close()) }()
	command := f.newCommand(f.NewTimeoutContext(), 0, "export", "-", "--backup", f.location, "--at", at.Format(time.RFC3339Nano))
	command.Stdout = writer
	var message strings.Builder
	command.Stderr = &message
	require.Error(t, command.Run())
	pins, err := filepath.Glob(filepath.Join(f.location, "pin-*"))
	require.NoError(t, err)
	require.Empty(t, pins)
	require.Contains(t, message.String(), "broken pipe")
}
