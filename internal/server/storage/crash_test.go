package storage

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

// crashImage is the disk after a power loss.
type crashImage struct {
	fileSystem *vfs.MemFS
	confirmed  int64 // The recorder's confirmed value before the crash.
}

// crashRecorder takes two images before every write operation: one without any
// unsynced data and one with a random half of it.
type crashRecorder struct {
	vfs.FS
	confirmed atomic.Int64

	mutex   sync.Mutex
	enabled bool
	images  []crashImage
}

// serializedFS keeps the MemFS methods that read-lock twice from deadlocking with CrashClone.
type serializedFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f serializedFS) Link(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldPath, newPath)
}

func (f serializedFS) Lock(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Lock(path)
}

func newCrashRecorder() *crashRecorder {
	base, random := vfs.NewCrashableMem(), newRandom(1)
	r := &crashRecorder{enabled: true}
	r.FS = errorfs.Wrap(serializedFS{base, &r.mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.enabled && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			confirmed := r.confirmed.Load()
			for _, percent := range []int{0, 50} {
				r.images = append(r.images, crashImage{base.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), confirmed})
			}
		}
		return nil
	}))
	return r
}

func (r *crashRecorder) setEnabled(enabled bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.enabled = enabled
}

// checkImages opens and checks the images taken so far, and returns their count.
func (r *crashRecorder) checkImages(t *testing.T, check func(recovered *Storage, confirmed int64)) int {
	r.mutex.Lock()
	images := r.images
	r.images = nil
	r.mutex.Unlock()
	for index, image := range images {
		images[index] = crashImage{} // The recovery makes it larger.
		recovered, err := Open(testDirectory, newTestOptions(image.fileSystem))
		require.NoError(t, err)
		check(recovered, image.confirmed)
		require.NoError(t, recovered.Close())
	}
	return len(images)
}

func TestLogSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	const retainedCount = 4
	recorder, random := newCrashRecorder(), newRandom(2)
	log := openTestStorage(t, newTestOptions(recorder)).Log
	var written [][]byte
	imageCount, segments := 0, map[*logSegment]int{}
	for count := 1; count <= 70; count++ {
		log.Truncate(state.Slot(max(count-1-retainedCount, 0)))
		written = append(written, generateBytes(random, 8+random.IntN(80_000)))
		require.NoError(t, log.Append(&state.LogWrite{Data: written[count-1], MaxSlot: state.Slot(count)}))
		recorder.confirmed.Store(int64(count))
		if last := log.chunks[len(log.chunks)-1]; last.offset == segmentHeaderBytes {
			segments[last.segment]++
		}
		imageCount += recorder.checkImages(t, func(recovered *Storage, confirmed int64) {
			chunks, err := recovered.Log.ReadChunks()
			require.NoError(t, err)
			end := int(recovered.Log.nextSequence - 1)
			require.Contains(t, []int{int(confirmed), int(confirmed) + 1}, end)
			require.Equal(t, written[max(end-1-retainedCount, 0):end], chunks)
		})
	}
	require.Greater(t, imageCount, 200)
	reuseCount := 0
	for _, useCount := range segments {
		reuseCount += useCount - 1
	}
	require.Positive(t, reuseCount)
}

func TestStoreSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder, random := newCrashRecorder(), newRandom(3)
	options := newTestOptions(recorder)
	options.RecordBytes = 1
	options.OnDurable = func(slot state.Slot) { recorder.confirmed.Store(int64(slot)) }
	store := openTestStorage(t, options).Store
	var batches []*state.WriteBatch
	imageCount := 0
	for index := 1; index <= 16; index++ {
		batches = append(batches, generateBatch(random, index, 100))
		applyBatch(t, store, batches[index-1])
		if index%2 == 0 {
			require.NoError(t, store.Flush())
		}
		imageCount += recorder.checkImages(t, func(recovered *Storage, confirmed int64) {
			slot := recovered.Store.GetAppliedSlot()
			require.GreaterOrEqual(t, int64(slot), confirmed)
			expected := newModel(batches[:slot/10]...)
			expected.requireEqual(t, recovered.Store)
			// The lost slots may be applied again in different batches.
			next := generateBatch(newRandom(4), int(slot/10)+1, 100)
			applyBatch(t, recovered.Store, next)
			expected.applyBatch(next)
			expected.requireEqual(t, recovered.Store)
		})
	}
	require.Greater(t, imageCount, 200)
}

func TestSnapshotSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 6, 100)
	recorder := newCrashRecorder()
	recorder.enabled = false
	target := openTestStorage(t, newTestOptions(recorder))
	applyBatch(t, target.Store, batches[0])
	require.NoError(t, target.Store.Flush())
	recorder.setEnabled(true)

	installSnapshot(t, source.Store, target.Store)
	recorder.confirmed.Store(60)
	require.NoError(t, target.WriteIdentity(nil))
	var slots []state.Slot
	recorder.checkImages(t, func(recovered *Storage, confirmed int64) {
		slot := recovered.Store.GetAppliedSlot()
		slots = append(slots, slot)
		require.GreaterOrEqual(t, int64(slot), confirmed)
		newModel(batches[:slot/10]...).requireEqual(t, recovered.Store)
		if slot == 10 {
			installSnapshot(t, source.Store, recovered.Store)
			newModel(batches...).requireEqual(t, recovered.Store)
		}
	})
	slices.Sort(slots)
	require.Equal(t, []state.Slot{10, 60}, slices.Compact(slots))
}
