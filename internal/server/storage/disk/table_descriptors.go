package disk

import (
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableDescriptorLimiter bounds the tables that have a descriptor between reads. Pebble's MaxOpenFiles does not: it omits the evicted
// tables that an iterator still uses, and those that wait to be closed in the background, which are up to 100 per processor.
type tableDescriptorLimiter struct {
	maxCount  int
	openCount atomic.Int64
}

// LimitOpenTables bounds the tables that have a descriptor between reads. It must precede all concurrent use of g.
func (g *FS) LimitOpenTables(maxCount int) { g.tableDescriptors.maxCount = maxCount }

// limitTable returns a limitedTable that owns file, which is a result of openFile.
func (l *tableDescriptorLimiter) limitTable(file vfs.File, openFile func() (vfs.File, error)) vfs.File {
	l.openCount.Add(1)
	return &limitedTable{File: file, limiter: l, openFile: openFile, isOpen: true}
}

// limitedTable closes its descriptor after a call while the limit is exceeded, and reopens it for the next call.
// It overrides the methods with which Pebble reads a table.
type limitedTable struct {
	limiter  *tableDescriptorLimiter
	openFile func() (vfs.File, error)

	mutex sync.Mutex
	vfs.File
	isOpen    bool
	callCount int // In progress.
}

func (t *limitedTable) acquireDescriptor() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isOpen {
		file, err := t.openFile()
		if err != nil {
			return err
		}
		t.File, t.isOpen = file, true
		t.limiter.openCount.Add(1)
	}
	t.callCount++
	return nil
}

func (t *limitedTable) releaseDescriptor() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callCount--; t.callCount == 0 && t.limiter.openCount.Load() > int64(t.limiter.maxCount) {
		_ = t.closeDescriptor() // The file is read-only.
	}
}

func (t *limitedTable) closeDescriptor() error {
	if !t.isOpen {
		return nil
	}
	t.isOpen = false
	defer t.limiter.openCount.Add(-1)
	return t.File.Close()
}

func (t *limitedTable) ReadAt(data []byte, offset int64) (int, error) {
	if err := t.acquireDescriptor(); err != nil {
		return 0, err
	}
	defer t.releaseDescriptor()
	return t.File.ReadAt(data, offset)
}

func (t *limitedTable) Prefetch(offset, length int64) error {
	if err := t.acquireDescriptor(); err != nil {
		return err
	}
	defer t.releaseDescriptor()
	return t.File.Prefetch(offset, length)
}

func (t *limitedTable) Stat() (vfs.FileInfo, error) {
	if err := t.acquireDescriptor(); err != nil {
		return nil, err
	}
	defer t.releaseDescriptor()
	return t.File.Stat()
}

func (t *limitedTable) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openFile = func() (vfs.File, error) { return nil, fs.ErrClosed }
	return t.closeDescriptor()
}
