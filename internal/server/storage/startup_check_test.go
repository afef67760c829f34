package storage

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// readTree returns the contents of all files below directory, by path.
func readTree(t *testing.T, fileSystem vfs.FS, directory string) map[string][]byte {
	files := map[string][]byte{}
	for _, filePath := range storagetest.ListPaths(t, fileSystem, directory, "") {
		info, err := fileSystem.Stat(filePath)
		if require.NoError(t, err); info.IsDir() {
			maps.Copy(files, readTree(t, fileSystem, filePath))
			continue
		}
		file, err := fileSystem.Open(filePath)
		require.NoError(t, err)
		files[filePath], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

func createTree(t *testing.T, files map[string][]byte) vfs.FS {
	fileSystem := vfs.NewMem()
	for filePath, data := range files {
		require.NoError(t, fileSystem.MkdirAll(path.Dir(filePath), 0o700))
		file, err := fileSystem.Create(filePath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(data))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return fileSystem
}

// closedDirectory is the data directory of a stopped node.
type closedDirectory struct {
	files   map[string][]byte
	batches []*state.WriteBatch
	chunks  [][]byte
}

// addBatches returns the directory after a process that has logged, applied and flushed batchCount more batches.
func (d closedDirectory) addBatches(t *testing.T, batchCount int) closedDirectory {
	fileSystem, random := createTree(t, d.files), storagetest.NewRandom(uint64(len(d.batches)))
	storage := openTestStorage(t, newTestOptions(fileSystem))
	require.NoError(t, storage.WriteIdentity([]byte("cluster")))
	for range batchCount {
		batch := generateBatch(random, len(d.batches)+1, 500)
		for range 3 {
			require.NoError(t, storage.Log.Append(&state.LogWrite{Data: storagetest.GenerateBytes(random, 15_000), MaxSlot: batch.AppliedSlot}))
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
		storage.Log.Truncate(batch.AppliedSlot)
		d.batches = append(d.batches, batch)
	}
	var err error
	d.chunks, err = storage.Log.ReadChunks()
	require.NoError(t, errors.Join(err, storage.Close()))
	d.files = readTree(t, fileSystem, testDirectory)
	return d
}

// openChanged opens a changed copy, and returns the error of the start or of reading everything. Without an
// error, nothing but the last chunk may be lost. A refused start must keep every file that holds data.
func (d closedDirectory) openChanged(t *testing.T, change func(files map[string][]byte)) error {
	files := maps.Clone(d.files)
	change(files)
	fileSystem := createTree(t, files)
	storage, err := Open(testDirectory, newTestOptions(fileSystem))
	if err != nil {
		if regexp.MustCompile(`\.sst is corrupt|\.rows|ERASURE`).MatchString(err.Error()) {
			return err // A background worker has found it, just before Open returned.
		}
		keptSuffixes := []string{rows.FileSuffix, ".rec"}
		if strings.Contains(err.Error(), "store/state") {
			keptSuffixes = append(keptSuffixes, ".sst")
		}
		remaining := readTree(t, fileSystem, testDirectory)
		for filePath, data := range files {
			if len(data) > 0 && slices.Contains(keptSuffixes, path.Ext(filePath)) || path.Dir(filePath) == "/data/log" {
				require.True(t, slices.Equal(data, remaining[filePath]), "%s changed before the error: %v", filePath, err)
			}
		}
		_, secondErr := Open(testDirectory, newTestOptions(createTree(t, remaining)))
		require.Error(t, secondErr)
		return err
	}
	defer func() { _ = storage.Close() }()
	expected, e := newModel(d.batches...), storage.Store.engine.Load()
	records := state.RecordRead{After: e.records.GetCompactedSlot(), Through: expected.last.AppliedSlot, MaxBytes: 1 << 30}
	read := state.ReadBatch{Ranges: getAccountRanges()}
	for key := range expected.rows {
		read.Entries = append(read.Entries, state.Entry{Key: key})
	}
	for key := range expected.results {
		read.Entries = append(read.Entries, state.Entry{Space: state.ResultSpace, Key: key})
	}
	if err := cmp.Or(storage.Store.ReadRecords(&records), storage.Store.Read(&read)); err != nil {
		return err
	}
	// A background worker may find the damage at any time, so only the results so far are compared.
	require.Equal(t, expected.last.AppliedSlot, storage.Store.GetAppliedSlot())
	require.LessOrEqual(t, records.After, expected.last.RecordsNeededAfter)
	require.Equal(t, expected.readRecords(state.RecordRead{After: records.After, Through: records.Through, MaxBytes: 1 << 30}), records)
	for i, rangeRead := range getAccountRanges() {
		require.Equal(t, expected.readRange(rangeRead), read.Ranges[i])
	}
	for _, entry := range read.Entries {
		require.Equal(t, slices.Concat(expected.rows[entry.Key].Value, expected.results[entry.Key].Value), entry.Value)
	}
	chunks, err := storage.Log.ReadChunks()
	require.NoError(t, err)
	require.Equal(t, d.chunks[:max(len(chunks), len(d.chunks)-1)], chunks)
	return nil
}

func removePrefixes(prefixes ...string) func(map[string][]byte) {
	return func(files map[string][]byte) {
		for _, prefix := range prefixes {
			maps.DeleteFunc(files, func(filePath string, _ []byte) bool { return strings.HasPrefix(filePath, "/data/"+prefix) })
		}
	}
}

func TestLossOrDamageOfAnyFileIsReportedOrHarmless(t *testing.T) {
	t.Parallel()
	directory := closedDirectory{}.addBatches(t, 3).addBatches(t, 3)
	require.NoError(t, directory.openChanged(t, removePrefixes()))
	for filePath, data := range directory.files {
		t.Run(filePath, func(t *testing.T) {
			changes := []func(map[string][]byte){func(files map[string][]byte) { delete(files, filePath) }}
			for _, offset := range []int{0, 80, len(data) / 10, len(data) / 2, len(data) - 1} {
				if offset >= 0 && offset < len(data) {
					changes = append(changes, func(files map[string][]byte) { files[filePath] = data[:offset] }, func(files map[string][]byte) {
						files[filePath] = slices.Clone(data)
						files[filePath][offset] ^= 4
					})
				}
			}
			// Pebble names a table by its number, and the full name of a marker is unknown once it is lost.
			expectedName, _, _ := strings.Cut(path.Base(filePath), ".")
			for index, change := range changes {
				if err := directory.openChanged(t, change); err != nil {
					require.ErrorContains(t, err, expectedName, "change %d", index)
				}
			}
		})
	}
}

func TestMissingDirectoryOrMarkerPreventsTheStart(t *testing.T) {
	directory := closedDirectory{}.addBatches(t, 6)
	for _, prefix := range []string{"log", "store", "store/state", "store/state/marker.manifest", "store/state/marker.format-version", "store/records", "store/rows"} {
		require.ErrorContains(t, directory.openChanged(t, removePrefixes(prefix)), "/data/"+prefix)
		require.ErrorContains(t, directory.openChanged(t, removePrefixes(prefix, "INVENTORY")), "/data/"+prefix)
	}
	require.ErrorContains(t, directory.openChanged(t, removePrefixes("log", "store", "INVENTORY")), "/data/store")
}

func TestOlderCopyOfOneDirectoryPreventsTheStart(t *testing.T) {
	older := closedDirectory{}.addBatches(t, 1)
	directory := older.addBatches(t, 2)
	for _, name := range []string{"log", "store", "store/state"} {
		err := directory.openChanged(t, func(files map[string][]byte) {
			removePrefixes(name)(files)
			maps.Copy(files, readTree(t, createTree(t, older.files), "/data/"+name))
		})
		require.ErrorContains(t, err, "/data/"+name)
	}
}

// The directory of an earlier release has no inventory.
func TestVoteLogRevealsLostFlushesWithoutAnInventory(t *testing.T) {
	directory := closedDirectory{}.addBatches(t, 3)
	delete(directory.files, "/data/INVENTORY")
	require.NoError(t, directory.openChanged(t, removePrefixes()))
	err := directory.openChanged(t, func(files map[string][]byte) {
		for filePath, data := range files {
			if strings.Contains(filePath, "MANIFEST") {
				files[filePath] = data[:len(data)/3]
			}
		}
	})
	require.ErrorContains(t, err, "MANIFEST")
}

func TestReceivedSnapshotIsCheckedAfterARestart(t *testing.T) {
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 4, 100)
	options := newTestOptions(vfs.NewMem())
	target := openTestStorage(t, options)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source.Store})
	require.NoError(t, errors.Join(err, target.Close()))
	files := readTree(t, options.FS, testDirectory)
	removePrefixes("incoming/state/marker.manifest")(files)
	target = openTestStorage(t, newTestOptions(createTree(t, files)))
	installSnapshot(t, source.Store, target.Store)
	newModel(batches...).requireEqual(t, target.Store)
}

func TestFilesOfOtherProgramsAreKept(t *testing.T) {
	for name, isRefused := range map[string]bool{
		"incoming/a.csv": true, "installing/a.csv": true, "store/scratch/a.csv": true, "log/a.tmp": true, "LOCK": true, "RESERVE": true, "INVENTORY": true,
		"cluster.toml": false, "lost+found/1": false, "log/lost+found/1": false,
	} {
		files := map[string][]byte{"/data/" + name: []byte("contents")}
		fileSystem := createTree(t, files)
		if storage, err := Open(testDirectory, newTestOptions(fileSystem)); isRefused {
			require.ErrorContains(t, err, "/data/"+strings.Split(name, "/")[0])
			require.Equal(t, files, readTree(t, fileSystem, testDirectory))
		} else {
			require.NoError(t, err)
			require.NoError(t, storage.Close())
			require.Subset(t, readTree(t, fileSystem, testDirectory), files)
		}
	}
	directory := closedDirectory{}.addBatches(t, 1)
	directory.files["/data/store/records/notes.txt"] = []byte("contents")
	require.Equal(t, []byte("contents"), directory.addBatches(t, 1).files["/data/store/records/notes.txt"])
}

// An earlier release accepts the directory until the first flush of this one, and does not update the inventory.
func TestInventoryOfAnAbortedUpgradeRequiresNoLogSegment(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, openTestStorage(t, newTestOptions(fileSystem)).Close())
	require.NoError(t, errors.Join(fileSystem.RemoveAll("/data/store"), fileSystem.Remove("/data/INVENTORY")))
	useDatabase(t, fileSystem, func(database *pebble.DB) {
		require.NoError(t, database.Set(schema.MetadataKey, []byte(`{"version":3,"shard_count":4000,"applied_slot":5}`), pebble.NoSync))
	})
	replaceSegments := func(files map[string][]byte) vfs.FS {
		for _, filePath := range slices.Collect(maps.Keys(files)) {
			if path.Ext(filePath) == ".log" && path.Dir(filePath) == "/data/log" {
				files[filePath+"2.log"] = files[filePath]
				delete(files, filePath)
			}
		}
		return createTree(t, files)
	}
	storage := openTestStorage(t, newTestOptions(fileSystem))
	require.Equal(t, state.Slot(5), storage.Store.GetAppliedSlot())

	upgraded := replaceSegments(readTree(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), testDirectory))
	require.NoError(t, openTestStorage(t, newTestOptions(upgraded)).Close())
	_, err := Open(testDirectory, newTestOptions(replaceSegments(readTree(t, upgraded, testDirectory))))
	require.ErrorContains(t, err, "a vote log segment is damaged or missing")
}

// An earlier release deletes expired free segments before it refuses the store.
func TestErrorAfterARefusedDowngradeNamesTheRepair(t *testing.T) {
	directory := closedDirectory{}.addBatches(t, 1)
	maps.DeleteFunc(directory.files, func(filePath string, data []byte) bool {
		return path.Dir(filePath) == "/data/log" && strings.Count(string(data), frame.Magic) == 1 // Only the header.
	})
	require.NoError(t, directory.openAsAdvised(t))
}

// openAsAdvised creates the files that the error of a first start names, and starts again.
func (d closedDirectory) openAsAdvised(t *testing.T) error {
	err := d.openChanged(t, removePrefixes())
	require.ErrorContains(t, err, "create these empty files: ")
	_, paths, _ := strings.Cut(err.Error(), "create these empty files: ")
	return d.openChanged(t, func(files map[string][]byte) {
		for filePath := range strings.FieldsSeq(paths) {
			files[filePath] = nil
		}
	})
}

func TestRepairAfterARefusedDowngradeHidesNoFlushedVote(t *testing.T) {
	directory := closedDirectory{}.addBatches(t, 1)
	maps.DeleteFunc(directory.files, func(filePath string, data []byte) bool {
		return path.Dir(filePath) == "/data/log" && strings.Count(string(data), frame.Magic) > 1
	})
	require.ErrorContains(t, directory.openAsAdvised(t), "but chunk 3 was durable")
}

func TestStoreOfAnotherDirectoryIsRefused(t *testing.T) {
	own, other := closedDirectory{}.addBatches(t, 2), closedDirectory{}.addBatches(t, 3)
	isInStore := func(filePath string) bool { return strings.Contains(filePath, "/"+disk.StoreDirectoryName+"/") }
	maps.DeleteFunc(own.files, func(filePath string, _ []byte) bool { return isInStore(filePath) })
	maps.DeleteFunc(other.files, func(filePath string, _ []byte) bool { return !isInStore(filePath) })
	maps.Copy(own.files, other.files)
	_, err := Open(testDirectory, newTestOptions(createTree(t, own.files)))
	require.ErrorContains(t, err, "belongs to another data directory")
}

// sortedListFS lists a directory by name, so that a test controls the order of its entries.
type sortedListFS struct{ vfs.FS }

func (s sortedListFS) List(directory string) ([]string, error) {
	names, err := s.FS.List(directory)
	slices.Sort(names)
	return names, err
}

func TestStoreMergedWithThatOfAnotherDirectoryIsRefused(t *testing.T) {
	directories := []closedDirectory{closedDirectory{}.addBatches(t, 2), closedDirectory{}.addBatches(t, 2)}
	for index, own := range directories { // The own marker is listed first in one iteration.
		files := maps.Clone(own.files)
		maps.Copy(files, readTree(t, createTree(t, directories[1-index].files), "/data/store"))
		_, err := Open(testDirectory, newTestOptions(sortedListFS{createTree(t, files)}))
		require.ErrorContains(t, err, "belongs to another data directory")

		delete(files, "/data/INVENTORY")
		_, err = Open(testDirectory, newTestOptions(createTree(t, files)))
		require.ErrorContains(t, err, "belongs to another data directory")
	}
}
