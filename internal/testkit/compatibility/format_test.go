package compatibility

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

var outputArchive = flag.String("write-archive", "", "write the data directories of this build to a new zip `file`")

const (
	accountCount   = 20
	initialBalance = 100
)

func getBalanceKey(account int) string { return fmt.Sprintf("{account%d}/balance", account) }
func getItemKey(owner, item int) string {
	return fmt.Sprintf("{account%d}/item/%02d", owner, item)
}

func startCluster(t *testing.T) *localcluster.Cluster {
	return localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 2, DiskFaults: true, Binary: *archiveBinary})
}

func connectClient(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(0), MaxAttempts: 50}) // The attempts outlast a stall of the host.
	require.NoError(t, err)
	t.Cleanup(c.Close)
	require.NoError(t, c.WaitUntilConnected(t.Context()))
	return c
}

func commit(t *testing.T, c *client.Client, transaction *client.Txn) {
	result, err := c.Commit(t.Context(), transaction)
	require.NoError(t, err)
	require.True(t, result.IsCommitted())
}

// sellItem makes account 0 buy the item of seller for seller units.
func sellItem(t *testing.T, c *client.Client, seller int) {
	commit(t, c, new(client.Txn).Add(getBalanceKey(0), -int64(seller)).Add(getBalanceKey(seller), int64(seller)).
		Move(getItemKey(seller, seller), getItemKey(0, seller)))
}

// TestWriteArchive creates the fixture of a new format version. The first half of
// the trades is in the store, and the second half only in the vote log.
func TestWriteArchive(t *testing.T) {
	if *outputArchive == "" {
		t.Skip("-write-archive is not set")
	}
	cluster := startCluster(t)
	c := connectClient(t, cluster)
	for account := range accountCount {
		commit(t, c, new(client.Txn).Put(getBalanceKey(account), []byte(strconv.Itoa(initialBalance))).
			Put(getItemKey(account, account), fmt.Appendf(nil, "item %d", account)))
	}
	for seller := 1; seller < accountCount; seller++ {
		if seller == accountCount/2 { // A start syncs the store.
			for _, node := range cluster.GetNodes() {
				require.NoError(t, errors.Join(node.Stop(), node.Restart()))
			}
			waitUntilDurable(t, cluster)
			c = connectClient(t, cluster)
		}
		sellItem(t, c, seller)
	}
	directory := t.TempDir()
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Crash())
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.GetName()), os.DirFS(node.GetDataDirectory())))
	}
	writeArchive(t, directory)
}

func writeArchive(t *testing.T, directory string) {
	file, err := os.OpenFile(*outputArchive, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}

// waitUntilDurable waits for a cut, which follows the sync that a start requests.
func waitUntilDurable(t *testing.T, cluster *localcluster.Cluster) {
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	require.NoError(t, cluster.CompareChecksums(t.Context()))
}

func TestFormatVersion1Opens(t *testing.T) { requireArchiveOpens(t, "testdata/format-1.zip") }

func TestFormatVersion2Opens(t *testing.T) { requireArchiveOpens(t, "testdata/format-2.zip") }

func TestFormatVersion4Opens(t *testing.T) { requireArchiveOpens(t, "testdata/format-4.zip") }

func TestFormatVersion5Opens(t *testing.T) { requireArchiveOpens(t, "testdata/format-5.zip") }

// After the trades, the wall clock of this cluster read 2227 for three seconds. The
// release that wrote the archive then answered every write with EXPIRED.
func TestFormatVersion1OfTheYear2227IsWritable(t *testing.T) {
	requireArchiveOpens(t, "testdata/format-1-year-2227.zip")
}

func openArchive(t *testing.T, path string) fs.FS {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	return archive
}

// replaceDataDirectories leaves all nodes stopped.
func replaceDataDirectories(t *testing.T, cluster *localcluster.Cluster, archive fs.FS) {
	for _, node := range cluster.GetNodes() {
		files, err := fs.Sub(archive, node.GetName())
		require.NoError(t, err)
		require.NoError(t, node.Destroy())
		require.NoError(t, os.CopyFS(node.GetDataDirectory(), files))
	}
}

func restartFromArchive(t *testing.T, cluster *localcluster.Cluster, archive fs.FS) {
	replaceDataDirectories(t, cluster, archive)
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Restart())
	}
}

func requireArchiveOpens(t *testing.T, path string) {
	t.Parallel()
	cluster := startCluster(t)
	restartFromArchive(t, cluster, openArchive(t, path))
	c := connectClient(t, cluster)

	expected := map[string]string{getBalanceKey(0): strconv.Itoa(initialBalance - accountCount*(accountCount-1)/2)}
	actual := map[string]string{}
	for account := range accountCount {
		expected[getItemKey(0, account)] = fmt.Sprintf("item %d", account)
		if account > 0 {
			expected[getBalanceKey(account)] = strconv.Itoa(initialBalance + account)
		}
		for row, err := range c.Scan(t.Context(), fmt.Sprintf("{account%d}/", account), "", 0) {
			require.NoError(t, err)
			actual[row.Key] = string(row.Value)
		}
	}
	require.Equal(t, expected, actual)

	before, err := c.Get(t.Context(), getBalanceKey(1))
	require.NoError(t, err)
	version, err := c.Put(t.Context(), getBalanceKey(1), []byte("0"))
	require.NoError(t, err)
	require.Greater(t, version, before.Version)
}
