package storage

import (
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestSubdirectoryOfAnotherStoreIsRefused(t *testing.T) {
	own, other := closedDirectory{}.addBatches(t, 2), closedDirectory{}.addBatches(t, 2)
	for _, name := range []string{"store/state", "store/rows", "store/records"} {
		err := own.openChanged(t, func(files map[string][]byte) {
			removePrefixes(name)(files)
			maps.Copy(files, readTree(t, createTree(t, other.files), "/data/"+name))
		})
		require.ErrorContains(t, err, "belongs to another data directory", name)
	}
}

func TestStoreOfAnEarlierReleaseInAnUpgradedDirectoryIsRefused(t *testing.T) {
	files := closedDirectory{}.addBatches(t, 2).files
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.Contains(path, storeMarkerPrefix) })
	fileSystem := createTree(t, files)
	useDatabase(t, fileSystem, func(database *pebble.DB) {
		stored, err := readMetadata(database)
		require.NoError(t, err)
		stored.Version = 3
		value, err := json.Marshal(stored)
		require.NoError(t, errors.Join(err, database.Set(metadataKey, value, pebble.NoSync)))
	})
	_, err := Open(testDirectory, newTestOptions(fileSystem))
	require.ErrorContains(t, err, "belongs to another data directory")
}
