package backup_test

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/backup"
)

func createMockBackup(t *testing.T) string {
	cluster, _ := startMockCluster(t, 2)
	directory := t.TempDir()
	_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2})
	require.NoError(t, err)
	return directory
}

func verifyBackup(t *testing.T, directory string) (*backup.Manifest, error) {
	manifest, err := backup.ReadManifest(t.Context(), directory)
	if err != nil {
		return nil, err
	}
	return manifest, manifest.ListFiles(directory, 0).Verify(t.Context(), io.Discard)
}

// removeManifestChecksums gives the manifests the form that earlier releases wrote.
func removeManifestChecksums(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.json"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, regexp.MustCompile(`,\s*"checksum": "\w+"`).ReplaceAll(data, nil), 0o600))
	}
}

func TestVerificationDetectsAFlippedBitInEachManifestByte(t *testing.T) {
	for _, hasChecksum := range []bool{true, false} {
		directory := createMockBackup(t)
		if !hasChecksum {
			removeManifestChecksums(t, directory)
		}
		manifest, err := verifyBackup(t, directory)
		require.NoError(t, err)
		require.Equal(t, hasChecksum, manifest.Checksum != "")
		path := filepath.Join(directory, "manifest.json")
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for index := range data {
			data[index] ^= 1
			require.NoError(t, os.Remove(path)) // A truncation would flush the file.
			require.NoError(t, os.WriteFile(path, data, 0o600))
			_, err := verifyBackup(t, directory)
			require.Error(t, err, "byte %d of %s", index, data)
			data[index] ^= 1
		}
	}
}

func TestVerificationChecksRowCountsAndGroups(t *testing.T) {
	directory := createMockBackup(t)
	editManifest(t, directory, func(m *backup.Manifest) { m.Groups[0].Parts[0].RowCount++ })
	_, err := verifyBackup(t, directory)
	require.ErrorContains(t, err, "its row count differs from the manifest's by -1")

	rows, err := os.ReadFile(filepath.Join(directory, "group-0001-000000.rows"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "group-0000-000000.rows"), rows, 0o600))
	editManifest(t, directory, func(m *backup.Manifest) { m.Groups[0].Parts = m.Groups[1].Parts })
	_, err = verifyBackup(t, directory)
	require.ErrorContains(t, err, "which the manifest does not list for this file")

	editManifest(t, directory, func(m *backup.Manifest) {
		for index := range m.Groups {
			m.Groups[index].Shards, m.Groups[index].NextShard = nil, uint32(m.ShardCount)
		}
		m.Version, m.ShardCount, m.ReplicaCount = 2, 0, 0
	})
	_, err = verifyBackup(t, directory)
	require.ErrorContains(t, err, "belongs to group 1, expected 0")
}

func TestVerificationChecksThatEachShardIsListedOnceWithItsDigest(t *testing.T) {
	for expected, edit := range map[string]func(shards map[uint32]backup.Shard){
		"the digest of shard 0 is":           func(shards map[uint32]backup.Shard) { shards[0] = backup.Shard{Digest: "00"} },
		"list 11 shards, expected 12":        func(shards map[uint32]backup.Shard) { delete(shards, 0) },
		"shard 1 of group 1 is listed twice": func(shards map[uint32]backup.Shard) { shards[1] = shards[0] },
		"is in no listed part":               func(shards map[uint32]backup.Shard) { shards[0] = backup.Shard{PartNumber: 1} },
	} {
		directory := createMockBackup(t)
		editManifest(t, directory, func(m *backup.Manifest) { edit(m.Groups[0].Shards) })
		_, err := verifyBackup(t, directory)
		require.ErrorContains(t, err, expected)
	}
}

func TestPartsOfFormat2AreNumberedByTheirIndex(t *testing.T) {
	directory := createMockBackup(t)
	expected := readBackup(t, directory)
	editManifest(t, directory, func(m *backup.Manifest) {
		m.Groups = []backup.Group{{Parts: append(m.Groups[0].Parts, m.Groups[1].Parts...), NextShard: uint32(m.ShardCount), IsComplete: true}}
		m.Version, m.GroupCount, m.ShardCount, m.ReplicaCount = 2, 1, 0, 0
	})
	require.NoError(t, os.Remove(filepath.Join(directory, "group-0001.json")))
	require.NoError(t, os.Rename(filepath.Join(directory, "group-0001-000000.rows"), filepath.Join(directory, "group-0000-000001.rows")))
	_, err := verifyBackup(t, directory)
	require.NoError(t, err)
	require.Equal(t, expected, readBackup(t, directory))
}

// A resumed restore could not take back a row of the other file.
func TestNoRowIsReadFromAFileThatIsReplacedAfterItsVerification(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	directory, nextDirectory := t.TempDir(), t.TempDir()
	for _, path := range []string{directory, nextDirectory} {
		_, err := cluster.Create(t.Context(), path, backup.Options{})
		require.NoError(t, err)
		alterValues(replicas, []string{"x", "x", "x"})
	}
	manifest, err := verifyBackup(t, directory)
	require.NoError(t, err)
	const name = "group-0000-000000.rows"
	require.NoError(t, os.Rename(filepath.Join(nextDirectory, name), filepath.Join(directory, name)))
	reader := manifest.ListFiles(directory, 0).NewReader(t.Context(), io.Discard)
	defer reader.Close()
	_, err = reader.ReadRow()
	require.ErrorContains(t, err, name+" is corrupt: it has changed since its verification")
}
