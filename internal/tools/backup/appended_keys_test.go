package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/txn"
)

const outboxPrefix = "{outbox}/"

// createBackupAhead returns the backup of a cluster whose time was an hour ahead, with a key that was appended keyLead from now.
func createBackupAhead(t *testing.T, keyLead time.Duration) (directory, key string) {
	source, now := startCluster(t, 1, 1), time.Duration(time.Now().UnixNano())
	directory, key = filepath.Join(t.TempDir(), "backup"), outboxPrefix+txn.NewPosition(uint64(state.GetEndedSlot(now+keyLead)), 1).String()
	source.RequireCommit(source.ConnectClient(0), client.NewTxn().Put(key, nil))
	requireSuccess(t, source.Cluster, "backup", directory)
	editManifest(t, directory, func(m *backup.Manifest) { m.Slot = state.GetEndedSlot(now + time.Hour) })
	return directory, key
}

func TestAppendAfterARestoreSortsAfterTheRestoredKeys(t *testing.T) {
	t.Parallel()
	target := startCluster(t, 1, 1)
	directory, key := createBackupAhead(t, 8*time.Second)
	requireSuccess(t, target.Cluster, "restore", directory)
	result := target.RequireCommit(target.ConnectClient(0), client.NewTxn().Append(outboxPrefix, nil))
	require.Greater(t, result.Operations[0].Key, key)
}

func TestRestoreRefusesAnAppendedKeyThatIsFarAhead(t *testing.T) {
	t.Parallel()
	target := startCluster(t, 1, 1)
	directory, key := createBackupAhead(t, 30*time.Minute)
	output, err := runCommand(t, target.Cluster, "restore", directory)
	require.Error(t, err, output)
	require.Contains(t, output, key)
	requireCounter(target, "") // The cluster is still open.
	requireSuccess(t, target.Cluster, "restore", directory, "--allow-future-keys")

	directory, _ = createBackupAhead(t, 2*time.Hour) // The source cannot have appended this key.
	requireSuccess(t, startCluster(t, 1, 1).Cluster, "restore", directory)
}

func TestAppendAfterAnImportSortsAfterTheImportedKeys(t *testing.T) {
	t.Parallel()
	target, path := startCluster(t, 1, 1), filepath.Join(t.TempDir(), "export.jsonl")
	writeExport := func(lead time.Duration) string {
		key := outboxPrefix + txn.NewPosition(uint64(state.GetEndedSlot(time.Duration(time.Now().UnixNano())+lead)), 1).String()
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"key": %q, "value": ""}`, key), 0o600))
		return key
	}
	key := writeExport(time.Hour)
	output, err := runCommand(t, target.Cluster, "import", path)
	require.Error(t, err, output)
	require.Contains(t, output, key)

	key = writeExport(3 * time.Second)
	requireSuccess(t, target.Cluster, "import", path)
	require.Greater(t, target.RequireCommit(target.ConnectClient(0), client.NewTxn().Append(outboxPrefix, nil)).Operations[0].Key, key)

	key = writeExport(time.Hour)
	requireSuccess(t, target.Cluster, "import", path, "--allow-future-keys")
	target.RequireCommit(target.ConnectClient(0), client.NewTxn().IfExists(key))
}
