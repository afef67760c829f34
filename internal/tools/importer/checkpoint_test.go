package importer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

func TestChangedBitCannotAlterACheckpoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	saved, err := OpenCheckpoint(path, "cluster", "backup")
	require.NoError(t, err)
	transaction := client.NewTxn().Put("key", nil)
	transaction.ID, saved.Position = endedRequestID, Position{RecordCount: 12288, Checksum: 7}
	require.NoError(t, saved.addPendingRequest(transaction))
	_, err = OpenCheckpoint(path, "cluster", "backup")
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for bitIndex := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.Remove(path)) // A truncation would wait for the disk.
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		if opened, err := OpenCheckpoint(path, "cluster", "backup"); err == nil {
			require.Equal(t, saved.Position, opened.Position, "%s", damaged)
			require.Equal(t, saved.PendingRequests, opened.PendingRequests, "%s", damaged)
		}
	}
}

func TestCheckpointOfAnEarlierReleaseOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"cluster_id":"cluster","record_count":12288,"checksum":"7"}`+"\n"), 0o600))
	require.Equal(t, Position{RecordCount: 12288, Checksum: 7}, openTestCheckpoint(t, path).Position)
}
