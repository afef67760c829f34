package outagetest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Empty batches need no space, so the store's applied slot stays ahead of its peers' durable slots.
func TestIdleReplicaWhoseFlushIsBlockedErasesDeletedValues(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskFaults: true, DiskMiB: smallDiskMiB, Configure: func(file *config.Cluster) {
		file.RequestWindowSeconds, file.ErasureBoundSeconds = 30, 120
	}})
	node, secret, committer := cluster.GetNode(outdatedNode), generateItem(0)[:64], cluster.ConnectClient(int(outdatedNode))
	storeDirectory := filepath.Join(node.GetDataDirectory(), "store")
	cluster.RequireCommit(committer, client.NewTxn().Put("secret", secret).Put("live", []byte("value")))
	cluster.WaitUntil("the write of the value", func() bool { return checkFilesContain(storeDirectory, "", secret) })
	cluster.RequireCommit(committer, client.NewTxn().Delete("secret").Put("marker", generateItem(1)[:64]))
	cluster.WaitUntil("the write of the deletion", func() bool { return checkFilesContain(storeDirectory, "", generateItem(1)[:64]) })

	start := time.Now()
	cluster.WaitUntil("a blocked write", func() bool {
		require.NoError(t, node.FillDisk()) // The other program also takes the space that the node frees.
		return time.Since(start) > 3*time.Second && strings.Contains(cluster.ReadLog(outdatedNode), "writes are blocked")
	})
	cluster.WaitUntil("the discard of the store", func() bool {
		return strings.Contains(cluster.ReadLog(outdatedNode), "it cannot erase deleted values")
	})
	cluster.WaitUntil("the erasure of the value", func() bool { return !checkFilesContain(storeDirectory, "", secret) })

	require.NoError(t, node.Stop()) // The emulated disk measures other programs' files only at a start.
	fillers, err := filepath.Glob(filepath.Join(node.GetDataDirectory(), "filler*"))
	require.NoError(t, err)
	for _, path := range fillers {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, node.Restart())
	cluster.RequireReady()
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
}
