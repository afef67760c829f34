package storage

import (
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// shortWriteFS makes every write store a part of its data and fail with ENOSPC, and lets its retry succeed.
type shortWriteFS struct {
	vfs.FS
	base                    *vfs.MemFS
	durableSlot, chunkCount atomic.Int64

	mutex     sync.Mutex
	fileKinds map[string]bool
	images    []shortWriteImage
}

// shortWriteImage is the disk after the process was killed while it waited for space.
type shortWriteImage struct {
	fileSystem              *vfs.MemFS
	durableSlot, chunkCount int64
}

func newShortWriteFS() *shortWriteFS {
	f := &shortWriteFS{base: vfs.NewCrashableMem(), fileKinds: map[string]bool{}}
	f.FS = storagetest.SerializedFS{FS: f.base, Mutex: &f.mutex}
	return f
}

var fileNumberPattern = regexp.MustCompile(`\d[\da-f-]*`)

func (f *shortWriteFS) wrapFile(file vfs.File, path string, category vfs.DiskWriteCategory) vfs.File {
	kind := fileNumberPattern.ReplaceAllString(path[len(testDirectory)+1:], "N")
	if category == disk.CompactionWriteCategory {
		kind = "compaction"
	}
	return &shortWriteFile{File: file, fileSystem: f, kind: kind}
}

func (f *shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapFile(file, path, category), err
}

func (f *shortWriteFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(file, path, category), err
}

type shortWriteFile struct {
	vfs.File
	fileSystem *shortWriteFS
	kind       string
	isRetry    bool
}

func (f *shortWriteFile) Write(data []byte) (int, error) { return f.writePart(data, f.File.Write) }

func (f *shortWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writePart(data, func(part []byte) (int, error) { return f.File.WriteAt(part, offset) })
}

func (f *shortWriteFile) writePart(data []byte, write func([]byte) (int, error)) (int, error) {
	if f.isRetry = !f.isRetry; !f.isRetry {
		return write(data)
	}
	count, err := write(data[:len(data)*2/3])
	if err != nil {
		return count, err
	}
	owner := f.fileSystem
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	image := shortWriteImage{durableSlot: owner.durableSlot.Load(), chunkCount: owner.chunkCount.Load()}
	image.fileSystem = owner.base.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: storagetest.NewRandom(1)})
	owner.fileKinds[f.kind], owner.images = true, append(owner.images, image)
	return count, &fs.PathError{Op: "write", Path: f.kind, Err: syscall.ENOSPC}
}

// Each write is completed once there is space, and a process that is killed before that loses nothing confirmed.
func TestShortWritesInEveryKindOfFile(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 12, 100)
	fileSystem, random := newShortWriteFS(), storagetest.NewRandom(1)
	options := newTestOptions(fileSystem)
	options.RecordBytes = 1
	options.OnDurable = func(slot state.Slot) { fileSystem.durableSlot.Store(int64(slot)) }
	storage := openTestStorage(t, options)
	require.NoError(t, storage.WriteIdentity([]byte("cluster")))
	var chunks [][]byte
	for _, batch := range batches[:6] {
		chunks = append(chunks, storagetest.GenerateBytes(random, 1+random.IntN(100_000)))
		require.NoError(t, storage.Log.Append(&state.LogWrite{Data: chunks[len(chunks)-1]}))
		fileSystem.chunkCount.Add(1)
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	require.NoError(t, storage.Store.engine.Load().database.Compact(t.Context(), nil, []byte{0xff}, false))
	newModel(batches[:6]...).requireEqual(t, storage.Store)
	installSnapshot(t, source.Store, storage.Store)
	newModel(batches...).requireEqual(t, storage.Store)

	fileSystem.mutex.Lock()
	kinds, images := slices.Sorted(maps.Keys(fileSystem.fileKinds)), slices.Clone(fileSystem.images)
	fileSystem.mutex.Unlock()
	require.Subset(t, kinds, []string{
		"IDENTITY.tmp", "log/N.log", "log/N.log.tmp", "store/records/N.rec", "store/records/N.idx", "store/scratch/N.sst", "compaction",
		"store/state/MANIFEST-N", "store/state/temporary.N.dbtmp", "incoming/SNAPSHOT.tmp", "incoming/records/N.rec", "incoming/scratch/N.sst",
		"incoming/state/MANIFEST-N", "store/rows/N.rows", "incoming/rows/N.rows",
	})
	for _, image := range images {
		recovered, err := Open(testDirectory, newTestOptions(image.fileSystem))
		require.NoError(t, err)
		slot := recovered.Store.GetAppliedSlot()
		require.GreaterOrEqual(t, int64(slot), image.durableSlot)
		newModel(batches[:slot/10]...).requireEqual(t, recovered.Store)
		recoveredChunks, err := recovered.Log.ReadChunks()
		require.NoError(t, err)
		require.GreaterOrEqual(t, int64(len(recoveredChunks)), image.chunkCount)
		require.Equal(t, chunks[:len(recoveredChunks)], recoveredChunks)
		identity, err := recovered.ReadIdentity()
		require.NoError(t, err)
		require.True(t, string(identity) == "cluster" || identity == nil && image.chunkCount == 0)
		require.NoError(t, recovered.Close())
	}
}
