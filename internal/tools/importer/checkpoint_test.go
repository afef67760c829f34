package importer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangedBitCannotAlterACheckpoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	saved, err := OpenCheckpoint(path, "cluster", "backup")
	require.NoError(t, err)
	saved.Position = Position{RecordCount: 12288, Checksum: 7}
	require.NoError(t, saved.writeFile())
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
		}
	}
}

func TestCheckpointOfAnEarlierReleaseOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"cluster_id":"cluster","record_count":12288,"checksum":"7"}`+"\n"), 0o600))
	require.Equal(t, Position{RecordCount: 12288, Checksum: 7}, openTestCheckpoint(t, path).Position)

	const fourthRelease = `{"version":1,"cluster_id":"6dfe185a-4149-43e7-8042-2bb4f63585a6","record_count":31800,"checksum":"18108104283129319347",` +
		`"pending_requests":{"01a2fc24-b341-7276-bbef-614b9a75e751":"ezEwMDI0fS9pdGVtLzQwMDk2","01a2fc24-b3a3-7809-8325-2c96922b3274":"ezEwNTMwfS9pdGVtLzQyMTIw"},` +
		`"file_checksum":"0370f802e291a933"}`
	require.NoError(t, os.WriteFile(path, []byte(fourthRelease+"\n"), 0o600))
	checkpoint, err := OpenCheckpoint(path, "6dfe185a-4149-43e7-8042-2bb4f63585a6", "")
	require.NoError(t, err)
	require.EqualValues(t, 31800, checkpoint.RecordCount)
}

func TestSecondImportCannotLockACheckpoint(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	for range 2 {
		_, unlock, err := LockCheckpoint(path, "cluster")
		require.NoError(t, err)
		_, _, err = LockCheckpoint(path, "cluster")
		require.ErrorContains(t, err, "which another import may hold")
		unlock()
	}
}
