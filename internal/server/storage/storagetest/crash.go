package storagetest

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// crashImage is the disk after a power loss.
type crashImage struct {
	FileSystem *vfs.MemFS
	confirmed  int64 // The recorder's confirmed value before the crash.
}

// CrashRecorder takes two images before every write operation: one without any
// unsynced data and one with a random half of it.
type CrashRecorder struct {
	vfs.FS
	Confirmed atomic.Int64

	mutex   sync.Mutex
	enabled bool
	Images  []crashImage
}

// SerializedFS keeps the MemFS methods that read-lock twice from deadlocking with CrashClone.
type SerializedFS struct {
	vfs.FS
	Mutex *sync.Mutex
}

func (f SerializedFS) Link(oldPath, newPath string) error {
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	return f.FS.Link(oldPath, newPath)
}

func (f SerializedFS) Lock(path string) (io.Closer, error) {
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	return f.FS.Lock(path)
}

func NewCrashRecorder() *CrashRecorder {
	base, random := vfs.NewCrashableMem(), NewRandom(1)
	r := &CrashRecorder{enabled: true}
	r.FS = errorfs.Wrap(SerializedFS{base, &r.mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		// Preallocate leaves a MemFS unchanged, so the next write has the same images.
		if r.enabled && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFilePreallocate {
			confirmed := r.Confirmed.Load()
			for _, percent := range []int{0, 50} {
				r.Images = append(r.Images, crashImage{base.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), confirmed})
			}
		}
		return nil
	}))
	return r
}

func (r *CrashRecorder) SetEnabled(enabled bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.enabled = enabled
}

// VisitImages passes the images taken since its last call to visit, and returns their count.
func (r *CrashRecorder) VisitImages(visit func(fileSystem vfs.FS, confirmed int64)) int {
	r.mutex.Lock()
	images := r.Images
	r.Images = nil
	r.mutex.Unlock()
	for index, image := range images {
		images[index] = crashImage{} // The recovery makes it larger.
		visit(image.FileSystem, image.confirmed)
	}
	return len(images)
}
