package backup_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

func TestImportResumesACheckpointWithoutReceiptsOnlyWithAllowRewrite(t *testing.T) {
	t.Parallel()
	const firstRecord = `{"key": "first", "value": "imported"}` + "\n"
	target, path := startCluster(t, 1, 1), filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(firstRecord+"malformed\n"), 0o600))
	requireFailure(t, "1 record written", target.Cluster, "import", path)
	convertToFifthReleaseCheckpoint(t, path+".checkpoint")
	require.NoError(t, os.WriteFile(path, []byte(firstRecord+`{"key": "second", "value": "imported"}`+"\n"), 0o600))

	requireFailure(t, "pass --allow-rewrite", target.Cluster, "import", path)
	c := target.ConnectClient(0)
	target.RequireCommit(c, client.NewTxn().IfExists("first").IfAbsent("second"))

	requireSuccess(t, target.Cluster, "import", path, "--allow-rewrite")
	target.RequireCommit(c, client.NewTxn().IfExists("second"))
}

// convertToFifthReleaseCheckpoint removes the members that describe the receipts, and the checksum that covers them.
func convertToFifthReleaseCheckpoint(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var members map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &members))
	for _, name := range []string{"is_exact", "receipt_id", "receipt_counts", "file_checksum"} {
		delete(members, name)
	}
	data, err = json.Marshal(members)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}
