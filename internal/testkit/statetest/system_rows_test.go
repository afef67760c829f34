package statetest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// runCommand runs forestamp against region 0 of c, requires success and returns the output.
func runCommand(c *localclustertest.Cluster, arguments ...string) string {
	c.T.Helper()
	output, err := newCommand(c, arguments...).CombinedOutput()
	require.NoError(c.T, err, "%s", output)
	return string(output)
}

func newCommand(c *localclustertest.Cluster, arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.NewTimeoutContext(), localclustertest.BuildBinary(c.T), append(arguments, "--endpoint", strings.Join(c.GetEndpoints(0), ","))...)
}

func requireErrorCode(t *testing.T, err error, expected client.ErrorCode) {
	t.Helper()
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.Code, failure.Message)
}

func TestImportFenceIsForBulkCallsAndNotInBackups(t *testing.T) {
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, OmitsHostSyncs: true})
	user := c.ConnectClient(0)
	loader, err := client.New(client.Options{Endpoints: c.GetEndpoints(0), Metadata: map[string]string{txn.PriorityHeader: txn.BulkPriority}})
	require.NoError(t, err)
	defer loader.Close()

	for group := range 2 {
		fence, key := txn.NewImportFenceKey(group), fmt.Sprint("key", group)
		version := c.RequireCommit(loader, client.NewTxn().Put(fence, []byte("1"))).Versions[0].After
		c.RequireCommit(loader, client.NewTxn().IfVersion(fence, version).Put(key, []byte("current")))
		c.RequireCommit(loader, client.NewTxn().Put(fence, []byte("2")))
		result, err := c.RetryCommit(loader, client.NewTxn().IfVersion(fence, version).Put(key, []byte("stale")))
		require.NoError(t, err)
		require.False(t, result.IsCommitted())

		_, err = user.Get(t.Context(), fence)
		requireErrorCode(t, err, client.CodeInvalid)
	}
	for _, key := range []string{txn.NewImportFenceKey(2), topology.NewSystemKey(0, "cluster-state")} {
		_, err = loader.Put(t.Context(), key, []byte("1"))
		requireErrorCode(t, err, client.CodeInvalid)
	}

	// A replacement receives the rows, and its checksum covers them.
	require.NoError(t, c.GetNode(1).Destroy())
	require.NoError(t, c.GetNode(1).Restart())
	c.RequireReady()
	require.NoError(t, c.CompareChecksums(c.NewTimeoutContext()))

	require.Contains(t, runCommand(c, "backup", filepath.Join(t.TempDir(), "backup")), "of 2 keys")
}
