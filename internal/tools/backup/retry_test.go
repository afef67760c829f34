package backup_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const counterKey = "{a}/n"

func startCluster(t *testing.T, regionCount, groupCount int) *localclustertest.Cluster {
	return &localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: regionCount, GroupCount: groupCount}), T: t}
}

// newRequestID returns the ID of a caller whose clock is lead ahead.
func newRequestID(lead time.Duration) client.RequestID {
	return client.RequestID(txn.NewRequestID(time.Now().Add(lead), rand.Uint64(), rand.Uint64()))
}

// incrementCounter lets the client choose the ID if id is zero.
func incrementCounter(c *localclustertest.Cluster, id client.RequestID) (err error) {
	transaction := client.NewTxn().Add(counterKey, 1)
	transaction.ID = id
	_, err = c.RetryCommit(c.ConnectClient(0), transaction)
	return err
}

func requireCounter(c *localclustertest.Cluster, expected string) {
	c.T.Helper()
	require.Equal(c.T, expected, string(c.RequireCommit(c.ConnectClient(0), client.NewTxn().Get(counterKey)).Operations[0].Value))
}

// requireExpired retries each ID on a stream, and on the unary RPC and HTTP of every node.
func requireExpired(c *localclustertest.Cluster, ids ...client.RequestID) {
	for _, id := range ids {
		var failure *client.Error
		require.ErrorAs(c.T, incrementCounter(c, id), &failure)
		require.Equal(c.T, client.CodeExpired, failure.Code)
		for _, node := range c.GetConfig().Nodes {
			connection, err := grpc.NewClient(node.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
			require.NoError(c.T, err)
			_, err = pb.NewForestampClient(connection).Commit(c.NewTimeoutContext(), &pb.CommitRequest{
				RequestId: id.String(), Operations: []*pb.Operation{{Kind: &pb.Operation_Add_{Add: &pb.Operation_Add{Key: counterKey, Delta: 1}}}},
			})
			require.Error(c.T, err)
			require.Equal(c.T, pb.Error_EXPIRED, status.Convert(err).Details()[0].(*pb.Error).Code)
			require.NoError(c.T, connection.Close())

			response, err := http.Post("http://"+node.HTTPAddress+"/v1/commit", "application/json",
				strings.NewReader(fmt.Sprintf(`{"requestId": "%v", "operations": [{"add": {"key": %q, "delta": 1}}]}`, id, counterKey)))
			require.NoError(c.T, err)
			require.NoError(c.T, response.Body.Close())
			require.Equal(c.T, http.StatusGone, response.StatusCode)
		}
	}
}

// editManifest leaves a manifest.json without a checksum, as earlier releases wrote it, and no other manifest.
func editManifest(t *testing.T, directory string, edit func(*backup.Manifest)) {
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	edit(manifest)
	manifest.Checksum = ""
	for _, group := range manifest.Groups {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, fmt.Sprintf("group-%04d.json", group.Index))))
	}
	data, err := json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), data, 0o600))
}

// createCounterBackup returns a backup with the counter at 3, the IDs of those
// increments, and the ID of one that followed the backup.
func createCounterBackup(t *testing.T) (directory string, ids []client.RequestID) {
	source := startCluster(t, 1, 2)
	directory = filepath.Join(t.TempDir(), "backup")
	for _, lead := range []time.Duration{0, time.Hour, 24*time.Hour - time.Second} {
		ids = append(ids, newRequestID(lead))
		require.NoError(t, incrementCounter(source, ids[len(ids)-1]))
	}
	requireSuccess(t, source.Cluster, "backup", directory)
	ids = append(ids, newRequestID(0))
	require.NoError(t, incrementCounter(source, ids[len(ids)-1]))
	return directory, ids
}

func TestRetryAcrossRestoreIsExpired(t *testing.T) {
	t.Parallel()
	directory, ids := createCounterBackup(t)
	target := startCluster(t, 3, 1)
	oldDisk, oldNode, emptyNode := t.TempDir(), target.GetNode(1), target.GetNode(2)
	require.NoError(t, oldNode.Stop())
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(oldNode.GetDataDirectory())))
	require.NoError(t, oldNode.Restart())
	target.RequireReady()
	requireSuccess(t, target.Cluster, "restore", directory)
	requireExpired(target, ids...)

	require.NoError(t, oldNode.Destroy())
	require.NoError(t, os.CopyFS(oldNode.GetDataDirectory(), os.DirFS(oldDisk)))
	require.NoError(t, oldNode.Restart())
	target.RequireReady()
	require.NoError(t, emptyNode.Destroy())
	require.NoError(t, emptyNode.Restart())
	target.RequireReady()
	requireExpired(target, ids...)
	require.NoError(t, incrementCounter(target, newRequestID(0)), "a new ID from the caller's clock")
	requireCounter(target, "4")

	second := startCluster(t, 1, 1)
	requireSuccess(t, target.Cluster, "backup", directory+"2")
	requireSuccess(t, second.Cluster, "restore", directory+"2")
	require.NoError(t, second.GetNode(0).Crash())
	require.NoError(t, second.GetNode(0).Restart())
	second.RequireReady()
	requireExpired(second, ids...)
	requireCounter(second, "4")
}

// TestRetryAcrossRestoreOfFirstReleaseIsExpired removes the only field that the
// first release's backups lack. A stored one would soon be too old to test anything.
func TestRetryAcrossRestoreOfFirstReleaseIsExpired(t *testing.T) {
	t.Parallel()
	directory, ids := createCounterBackup(t)
	editManifest(t, directory, func(m *backup.Manifest) { m.AppliedRequests = nil })
	target := startCluster(t, 1, 2)
	output, err := runCommand(t, target.Cluster, "restore", directory)
	require.NoError(t, err, output)
	require.Contains(t, output, "Old request IDs may be up to 23h5")
	requireExpired(target, ids...)
	require.NoError(t, incrementCounter(target, client.RequestID{}))
	requireCounter(target, "4")

	editManifest(t, directory, func(m *backup.Manifest) { m.ClusterTime = m.ClusterTime.AddDate(200, 0, 0) })
	target = startCluster(t, 1, 1)
	requireFailure(t, "--max-id-lead 0", target.Cluster, "restore", directory)
	requireSuccess(t, target.Cluster, "restore", directory, "--max-id-lead", "0")
	requireExpired(target, ids[0], ids[3])
	require.NoError(t, incrementCounter(target, newRequestID(0)))
	requireCounter(target, "4")
}
