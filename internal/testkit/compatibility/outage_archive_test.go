package compatibility

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var archivedValueSizes = []int{0, 1, 63, 64, 65, 300, 4095, 4096, 4097, 70_000, txn.MaxValueBytes}

func getSizedKey(size int, name string) string {
	key := fmt.Sprintf("{size%d}/%s/\x00é", size, name)
	return key + strings.Repeat("k", min(size, txn.MaxKeyBytes-len(key)))
}

func getSizedValue(size int) []byte { return bytes.Repeat(fmt.Append(nil, size, ","), size)[:size] }

// listGroupKeys returns one key of each group.
func listGroupKeys(layout topology.Layout) (keys []string) {
	for index := 0; len(keys) < layout.GroupCount; index++ {
		if key := fmt.Sprint("deferred/", index); layout.GetKeyGroup(key) == len(keys) {
			keys = append(keys, key)
		}
	}
	return keys
}

// TestWriteOutageArchive creates a fixture with keys and values of extreme sizes, their overwritten
// and deleted versions in older tables, and a move that group 0 has deferred.
func TestWriteOutageArchive(t *testing.T) {
	if *outputArchive == "" {
		t.Skip("-write-archive is not set")
	}
	cluster := startCluster(t)
	c, keys := connectClient(t, cluster), listGroupKeys(cluster.GetLayout())
	for _, size := range archivedValueSizes {
		commit(t, c, client.NewTxn().Put(getSizedKey(size, "source"), getSizedValue(size)).Put(getSizedKey(size, "overwritten"), []byte("old")))
	}
	waitUntilDurable(t, cluster)
	for _, size := range archivedValueSizes {
		commit(t, c, client.NewTxn().Move(getSizedKey(size, "source"), getSizedKey(size, "target")).Put(getSizedKey(size, "overwritten"), getSizedValue(size)))
	}
	commit(t, c, client.NewTxn().Put(keys[0], getSizedValue(300)))

	require.NoError(t, cluster.GetNode(1).SetDiskStalled(true))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // The deferral and the next flush.
	defer cancel()
	_, err := c.Commit(ctx, client.NewTxn().Move(keys[0], keys[1]))
	require.Error(t, err)
	<-ctx.Done()
	directory := t.TempDir()
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Crash())
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.GetName()), os.DirFS(node.GetDataDirectory())))
	}
	writeArchive(t, directory)
}

func TestFormatVersion2KeepsExtremeRowsAndResolvesDeferredAttempts(t *testing.T) {
	requireOutageArchiveOpens(t, "testdata/format-2-outage.zip")
}

func TestFormatVersion4KeepsExtremeRowsAndResolvesDeferredAttempts(t *testing.T) {
	requireOutageArchiveOpens(t, "testdata/format-4-outage.zip")
}

func TestFormatVersion5KeepsExtremeRowsAndResolvesDeferredAttempts(t *testing.T) {
	requireOutageArchiveOpens(t, "testdata/format-5-outage.zip")
}

func requireOutageArchiveOpens(t *testing.T, path string) {
	t.Parallel()
	archive, directory := openArchive(t, path), t.TempDir()
	files, err := fs.Sub(archive, "r0n0")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, files))
	opened, err := storage.Open(directory, storage.Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	pending, err := opened.Store.ReadPendingAttempts()
	require.NotEmpty(t, pending, err)
	require.NoError(t, opened.Close())

	cluster := startCluster(t)
	restartFromArchive(t, cluster, archive)
	c, keys := connectClient(t, cluster), listGroupKeys(cluster.GetLayout())
	for _, size := range archivedValueSizes {
		commit(t, c, client.NewTxn().IfAbsent(getSizedKey(size, "source")).
			IfValue(getSizedKey(size, "target"), getSizedValue(size)).IfValue(getSizedKey(size, "overwritten"), getSizedValue(size)))
	}
	// Group 1 never logged the move. Its partition is refused until group 0 has learned that.
	require.Eventually(t, func() bool {
		_, err := c.Get(t.Context(), keys[0])
		return err == nil
	}, time.Minute, 20*time.Millisecond)
	commit(t, c, client.NewTxn().IfValue(keys[0], getSizedValue(300)).IfAbsent(keys[1]))
}
