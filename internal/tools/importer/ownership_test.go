package importer

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

func TestImportTakesOverThePendingRequestsOfEndedImportsFromPipes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	t.Setenv("TMPDIR", t.TempDir())
	startImport := func(clusterID string, id client.RequestID) (release func()) {
		checkpoint, release, err := AcquireCheckpoint("", clusterID)
		require.NoError(t, err)
		require.Empty(t, checkpoint.PendingRequests)
		transaction := client.NewTxn().Put("key", nil)
		transaction.ID, checkpoint.RecordCount = id, 7
		require.NoError(t, checkpoint.addPendingRequest(transaction))
		return release
	}
	releaseRunning := startImport("cluster", client.RequestID{6: 0x70, 8: 0x80, 15: 1})
	endedID := client.RequestID{6: 0x70, 8: 0x80, 15: 2}
	startImport("cluster", endedID)()
	startImport("other", client.RequestID{6: 0x70, 8: 0x80, 15: 3})()

	// The second import from a pipe ends before it has revoked the request.
	for _, path := range []string{"", path} {
		checkpoint, release, err := AcquireCheckpoint(path, "cluster")
		require.NoError(t, err)
		require.Equal(t, map[client.RequestID][]byte{endedID: []byte("key")}, checkpoint.PendingRequests)
		require.Zero(t, checkpoint.RecordCount)
		release()
	}
	require.Contains(t, openTestCheckpoint(t, path).PendingRequests, endedID)

	releaseRunning()
	checkpoint, release, err := AcquireCheckpoint("", "cluster")
	require.NoError(t, err)
	require.Len(t, checkpoint.PendingRequests, 1)
	require.NoError(t, checkpoint.revokePendingRequests(t.Context(), CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
		return nil, rejectionError("a condition is false")
	})))
	release()
	entries, err := os.ReadDir(os.TempDir())
	require.NoError(t, err)
	require.Len(t, entries, 1, "only the checkpoint of the other cluster remains")
}
