package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestManifestListsVeryManyEmptyShardsInRuns(t *testing.T) {
	const shardCount = 70_000
	c := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, Configure: func(file *config.Cluster) { file.ShardCount = shardCount }})
	expected, transaction := map[string]string{}, client.NewTxn()
	for _, key := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		expected[key] = key
		transaction.Put(key, []byte(key))
	}
	c.RequireCommit(c.ConnectClient(0), transaction)
	reporter, err := admin.Dial(c.GetEndpoints(0)[0], nil)
	require.NoError(t, err)
	defer reporter.Close()
	status, err := reporter.GetClusterStatus(t.Context(), new(adminv1.GetClusterStatusRequest))
	require.NoError(t, err)

	directory := t.TempDir()
	created, err := backup.Cluster{Status: status}.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	stored, err := verifyBackup(t, directory)
	require.NoError(t, err)
	require.Equal(t, shardCount, stored.CountShards())
	for index, group := range created.Groups {
		require.Equal(t, group.Shards, stored.Groups[index].Shards)
	}
	require.Equal(t, expected, readBackup(t, directory))
	file, err := os.Stat(filepath.Join(directory, "manifest.json"))
	require.NoError(t, err)
	require.Less(t, file.Size(), int64(shardCount))
}
