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

	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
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
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.Contains(path, inventory.StoreMarkerPrefix) })
	fileSystem := createTree(t, files)
	useDatabase(t, fileSystem, func(database *pebble.DB) { setFormatVersion(t, database, 3) })
	_, err := Open(testDirectory, newTestOptions(fileSystem))
	require.ErrorContains(t, err, "belongs to another data directory")
}

func setFormatVersion(t *testing.T, database *pebble.DB, version int) {
	stored, err := schema.ReadMetadata(database)
	require.NoError(t, err)
	stored.Version = version
	value, err := json.Marshal(stored)
	require.NoError(t, errors.Join(err, database.Set(schema.MetadataKey, value, pebble.NoSync), database.Flush()))
}

func TestInstallationOfASnapshotOfAnEarlierReleaseSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 4, 100)
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	target := openTestStorage(t, newTestOptions(recorder)).Store
	applyBatch(t, target, batches[0])
	_, err := receiveSnapshot(t, target, &testSource{store: source.Store})
	require.NoError(t, errors.Join(err, target.Flush()))
	staged, err := pebble.Open("/data/incoming/state", lsm.NewOptions(target.disk, 1<<20))
	require.NoError(t, err)
	setFormatVersion(t, staged, 3)
	require.NoError(t, staged.Close())

	expected, installedCount := newModel(batches...), 0
	recorder.SetEnabled(true)
	requireInstallation(t, target, expected)
	recorder.SetEnabled(false)
	checkImages(t, recorder, func(recovered *Storage, _ int64) {
		if recovered.Store.GetAppliedSlot() == batches[0].AppliedSlot {
			installSnapshot(t, source.Store, recovered.Store)
		} else {
			installedCount++
		}
		expected.requireEqual(t, recovered.Store)
	})
	require.Positive(t, installedCount)
}
