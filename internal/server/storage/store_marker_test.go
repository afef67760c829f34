package storage

import (
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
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
	useDatabase(t, fileSystem, func(database *pebble.DB) { setFormatVersion(t, database, 3) })
	_, err := Open(testDirectory, newTestOptions(fileSystem))
	require.ErrorContains(t, err, "belongs to another data directory")
}

func TestUnmarkedStoreOfAnotherClusterIsRefused(t *testing.T) {
	files, other := closedDirectory{}.addBatches(t, 2).files, closedDirectory{}.addBatches(t, 3)
	removePrefixes(storeDirectoryName, "INVENTORY")(files)
	maps.Copy(files, readTree(t, createTree(t, other.files), "/data/"+storeDirectoryName))
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.Contains(path, storeMarkerPrefix) })
	var violation error
	if storage, err := Open(testDirectory, newTestOptions(createTree(t, files))); err != nil {
		require.ErrorContains(t, err, "another data directory")
	} else {
		require.NoError(t, storage.Close())
		violation = errors.New("the store of another data directory was opened")
	}
	knownbug.ExpectFailure(t, "unmarked_foreign_store_accepted", violation)
}

func setFormatVersion(t *testing.T, database *pebble.DB, version int) {
	stored, err := readMetadata(database)
	require.NoError(t, err)
	stored.Version = version
	value, err := json.Marshal(stored)
	require.NoError(t, errors.Join(err, database.Set(metadataKey, value, pebble.NoSync), database.Flush()))
}

func TestInstallationOfASnapshotOfAnEarlierReleaseSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 4, 100)
	recorder := newCrashRecorder()
	recorder.setEnabled(false)
	target := openTestStorage(t, newTestOptions(recorder)).Store
	applyBatch(t, target, batches[0])
	_, err := receiveSnapshot(t, target, &testSource{store: source.Store})
	require.NoError(t, errors.Join(err, target.Flush()))
	staged, err := target.openStagedStore(target.transfer.Load())
	require.NoError(t, err)
	setFormatVersion(t, staged.database, 3)
	require.NoError(t, staged.database.Close())

	expected, installedCount := newModel(batches...), 0
	recorder.setEnabled(true)
	requireInstallation(t, target, expected)
	recorder.setEnabled(false)
	recorder.checkImages(t, func(recovered *Storage, _ int64) {
		if recovered.Store.GetAppliedSlot() == batches[0].AppliedSlot {
			installSnapshot(t, source.Store, recovered.Store)
		} else {
			installedCount++
		}
		expected.requireEqual(t, recovered.Store)
	})
	require.Positive(t, installedCount)
}
