package statetest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// newIncrement returns a transaction that adds 1 to counters in several groups.
func newIncrement() *client.Txn {
	transaction := client.NewTxn()
	for index := range 8 {
		transaction.Add(fmt.Sprint("counter", index), 1)
	}
	return transaction
}

// readCounter requires all counters of newIncrement to be equal, and returns their value.
func readCounter(c *localclustertest.Cluster) int64 {
	c.T.Helper()
	read := client.NewTxn()
	for _, operation := range newIncrement().Operations {
		read.Get(operation.Key)
	}
	outputs := c.RequireCommit(c.ConnectClient(0), read).Operations
	for _, output := range outputs {
		require.Equal(c.T, outputs[0].Value, output.Value)
	}
	value, err := strconv.ParseInt(string(outputs[0].Value), 10, 64)
	require.NoError(c.T, err)
	return value
}

// waitForRefusal commits transaction until the cluster refuses it as frozen, and requires that it gets no result.
func waitForRefusal(c *localclustertest.Cluster, region int, transaction *client.Txn) (failure *client.Error) {
	c.T.Helper()
	committer := c.ConnectClient(region)
	c.WaitUntil("a refusal", func() bool {
		_, err := committer.Commit(c.T.Context(), transaction)
		require.ErrorAs(c.T, err, &failure)
		return failure.Code == client.CodeFrozen
	})
	return failure
}

func TestMigrationWithFreezeKeepsEveryAcknowledgedWrite(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, OmitsHostSyncs: true})
	load := c.NewLoad()
	var committedCount, unknownCount, refusedCount atomic.Int64
	for worker := range 6 {
		committer := c.ConnectClient(worker % 3)
		load.StartWorker(worker%3, func() bool {
			_, err := committer.Commit(t.Context(), newIncrement())
			switch failure, _ := errors.AsType[*client.Error](err); {
			case err == nil:
				committedCount.Add(1)
			case failure.OutcomeUnknown:
				unknownCount.Add(1)
			case failure.Code == client.CodeFrozen:
				refusedCount.Add(1)
			}
			return err == nil
		})
	}
	load.WaitForSuccesses(20)

	// A paused node knows nothing of the freeze when it resumes with the calls that it holds.
	paused := c.GetNode(c.GetLayout().GetNode(2, 1))
	require.NoError(t, paused.Pause())
	runCommand(c, "freeze")
	require.NoError(t, paused.Resume())
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(c, "backup", directory)
	load.StopWorkers()
	require.Positive(t, refusedCount.Load())
	expected := readCounter(c)
	require.GreaterOrEqual(t, expected, committedCount.Load())
	require.LessOrEqual(t, expected, committedCount.Load()+unknownCount.Load())

	target := &localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 3, OmitsHostSyncs: true}), T: t}
	runCommand(target, "restore", directory)
	require.Equal(t, expected, readCounter(target))
	target.RequireCommit(target.ConnectClient(0), client.NewTxn().Put("key", []byte("the restored cluster is not frozen")))
}

func TestFreezeOutlastsRestartsAndKeepsRequestIDsUsable(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, OmitsHostSyncs: true})
	committed, refused := newIncrement(), newIncrement()
	original := c.RequireCommit(c.ConnectClient(0), committed)
	committed.ID = original.RequestID
	initialStatus, _ := newCommand(c, "status").CombinedOutput()
	epochLine := regexp.MustCompile(`Cluster state: epoch \d+\n`).FindString(string(initialStatus)) // init has raised the active version.
	require.NotEmpty(t, epochLine, string(initialStatus))
	for range 2 {
		runCommand(c, "freeze")
		output, _ := newCommand(c, "status").CombinedOutput() // A slow node would make it fail.
		require.Contains(t, string(output), "The cluster is frozen")
		require.Contains(t, string(output), epochLine)
	}
	failure := waitForRefusal(c, 1, refused)
	require.ErrorIs(t, failure, client.ErrNotCommitted)
	refused.ID = failure.RequestID
	output, err := newCommand(c, "put", "key", "value").CombinedOutput()
	require.Contains(t, string(output), "not committed: the cluster is frozen")
	require.Equal(t, 3, err.(*exec.ExitError).ExitCode())
	load := newCommand(c, "import", "-")
	load.Stdin = strings.NewReader("key,value\nimported,1\n")
	output, err = load.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the cluster is frozen")

	for _, node := range c.GetNodes() {
		require.NoError(t, node.Crash())
	}
	for _, node := range c.GetNodes() {
		require.NoError(t, node.Restart())
	}
	c.RequireReady()
	for group := range 2 {
		replaced := c.GetNode(c.GetLayout().GetNode(1, group))
		require.NoError(t, replaced.Destroy())
		require.NoError(t, replaced.Restart())
	}
	c.RequireReady()
	for region := range 3 {
		require.NotNil(t, waitForRefusal(c, region, refused))
	}
	require.Equal(t, original.Position, c.RequireCommit(c.ConnectClient(1), committed).Position)
	require.EqualValues(t, 1, readCounter(c))

	for range 2 {
		runCommand(c, "unfreeze")
		output, _ := newCommand(c, "status").CombinedOutput()
		require.NotContains(t, string(output), "frozen")
		c.RequireCommit(c.ConnectClient(1), refused)
	}
	require.EqualValues(t, 2, readCounter(c))
	require.NoError(t, c.CompareChecksums(c.NewTimeoutContext()))
}

func TestDelayedUnfreezeDoesNotEndALaterFreeze(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2, OmitsHostSyncs: true})
	node, err := admin.Dial(c.GetEndpoints(0)[0], nil)
	require.NoError(t, err)
	defer node.Close()
	runCommand(c, "freeze")
	gates, err := node.ReadGates(c.NewTimeoutContext(), &adminv1.ReadGatesRequest{})
	require.NoError(t, err)
	runCommand(c, "freeze")

	_, err = node.SetFrozen(c.NewTimeoutContext(), &adminv1.SetFrozenRequest{GateVersions: gates.GateVersions})
	require.ErrorContains(t, err, "another freeze or unfreeze has run meanwhile")
	require.NotNil(t, waitForRefusal(c, 0, newIncrement()))
}

func TestClientFollowsAMigrationPastAnUnreachableAddress(t *testing.T) {
	source := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2, OmitsHostSyncs: true})
	target := &localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1, OmitsHostSyncs: true}), T: t}
	moved, dropped := source.GetConfig().Nodes[0].ClientAddress, source.GetConfig().Nodes[1].ClientAddress
	var hasMoved atomic.Bool
	committer, err := client.New(client.Options{Endpoints: []string{moved, dropped}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if address == moved && hasMoved.Load() {
			address = target.GetConfig().Nodes[0].ClientAddress
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	require.NoError(t, err)
	defer committer.Close()
	usedAddresses := map[string]bool{}
	require.Eventually(t, func() bool {
		if result, err := committer.Commit(t.Context(), client.NewTxn().Get("key")); err == nil {
			usedAddresses[result.FirstEndpoint] = true
		}
		return len(usedAddresses) == 2
	}, time.Minute, time.Millisecond)

	runCommand(source, "freeze")
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(source, "backup", directory)
	runCommand(target, "restore", directory)
	time.Sleep(time.Second) // A node reports a change with its next message, at most once per second.
	for range 10 {
		_, err = committer.Commit(t.Context(), newIncrement())
		require.ErrorIs(t, err, client.ErrNotCommitted)
	}
	for _, node := range source.GetNodes() {
		require.NoError(t, node.Crash())
	}
	hasMoved.Store(true)
	require.Eventually(t, func() bool {
		_, err := committer.Commit(t.Context(), client.NewTxn().Put("key", nil))
		return err == nil
	}, time.Minute, time.Millisecond)
}
