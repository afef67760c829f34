package storage

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// BenchmarkRestart measures the time from Open until the point index is complete, with an empty page cache: from a
// checkpoint, from that and an update of every tenth key, and by a build. Run it with -benchtime 1x; 100M needs 7 GB of disk.
func BenchmarkRestart(b *testing.B) {
	const keysPerPartition = 1000
	for _, millionCount := range []int{10, 30, 100} {
		b.Run(fmt.Sprint(millionCount, "M"), func(b *testing.B) {
			directory, options := b.TempDir(), newPersistingOptions(disk.SystemFS)
			options.MemoryBytes, options.indexLogLimits.MinIndexBytes = int64(millionCount)*22<<20, 1<<60
			storage, err := Open(directory, options)
			require.NoError(b, err)
			var prefixes []string
			for partition := range millionCount * 1_000_000 / keysPerPartition {
				prefixes = append(prefixes, fmt.Sprintf("{%d}/", partition))
			}
			slices.SortFunc(prefixes, func(a, b string) int { return cmp.Compare(testLayout.GetShard(a), testLayout.GetShard(b)) })
			writeKeys := func(keyCount int, version uint64) {
				batch := &state.WriteBatch{AppliedSlot: 1, Entries: make([]state.Entry, keyCount)}
				for _, prefix := range prefixes {
					for i := range batch.Entries {
						batch.Entries[i] = state.Entry{Key: prefix + strconv.Itoa(i), Value: []byte("12345678"), Version: version}
					}
					applyBatch(b, storage.Store, batch)
				}
			}
			measureRestart := func(unit string, expectsLoad bool) {
				require.NoError(b, storage.Close())
				require.NoError(b, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
					file, err := options.FS.Open(path)
					if err != nil {
						return err
					}
					disk.DropCachedPages(file)
					return file.Close()
				}))
				started := time.Now()
				storage, err = Open(directory, options)
				require.NoError(b, err)
				require.Equal(b, expectsLoad, wasIndexLoaded(storage.Store))
				b.ReportMetric(time.Since(started).Seconds(), unit)
				random, read := storagetest.NewRandom(1), state.ReadBatch{Entries: make([]state.Entry, 2000)}
				for i := range read.Entries {
					read.Entries[i].Key = prefixes[random.IntN(len(prefixes))] + strconv.Itoa(random.IntN(keysPerPartition))
				}
				require.NoError(b, storage.Store.Read(&read))
				require.False(b, slices.ContainsFunc(read.Entries, func(entry state.Entry) bool { return entry.Version == 0 }))
				require.Less(b, storage.GetMetrics().OrderedReadCount, int64(len(read.Entries)/100))
			}
			writeKeys(keysPerPartition, 1)
			require.NoError(b, storage.Store.Flush())
			writeIndexCheckpoint(b, storage.Store)
			measureRestart("checkpoint-s", true)
			writeKeys(keysPerPartition/10, 2)
			measureRestart("with-updates-s", true)
			storage.Store.engine.Load().indexLog.DeleteFiles(fs.ErrClosed)
			measureRestart("build-s", false)
			require.NoError(b, storage.Close())
		})
	}
}
