package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// extentBytes is the size at which sequential writes start a new extent.
const extentBytes = 256 << 10

// extent is a run of unsynced bytes.
type extent struct {
	offset int64
	data   []byte
}

func (e *extent) getEnd() int64 { return e.offset + int64(len(e.data)) }

var extentPool = sync.Pool{New: func() any { return new(extent) }}

// inode holds the unsynced writes of one file, for all its handles.
type inode struct {
	writerCount int // Guarded by FS.mutex.

	mutex   sync.RWMutex
	extents []*extent // In the order written.
	end     int64     // The highest end of an extent.
}

func (n *inode) getUnsyncedEnd() int64 {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.end
}

func (n *inode) addWrite(data []byte, offset int64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if count := len(n.extents); count == 0 || n.extents[count-1].getEnd() != offset || len(n.extents[count-1].data) >= extentBytes {
		added := extentPool.Get().(*extent)
		added.offset, added.data = offset, added.data[:0]
		n.extents = append(n.extents, added)
	}
	last := n.extents[len(n.extents)-1]
	last.data = append(last.data, data...)
	n.end = max(n.end, last.getEnd())
}

// drainWrites passes the unsynced writes to target and forgets them, even if it fails.
func (n *inode) drainWrites(target func(data []byte, offset int64) (int, error)) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, drained := range n.extents {
		if err == nil {
			_, err = target(drained.data, drained.offset)
		}
		extentPool.Put(drained)
	}
	clear(n.extents)
	n.extents, n.end = n.extents[:0], 0
	return err
}

func (n *inode) getInfo(getBaseInfo func() (vfs.FileInfo, error)) (vfs.FileInfo, error) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	info, err := getBaseInfo()
	if err != nil {
		return nil, err
	}
	return resizedInfo{info, max(info.Size(), n.end)}, nil
}

type resizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i resizedInfo) Size() int64 { return i.size }

type file struct {
	vfs.File
	fileSystem *FS
	path       string
	inode      *inode
	writable   bool
	position   int64
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if !f.writable {
		return f.File.WriteAt(data, offset)
	}
	if err := f.fileSystem.admitWrite("write", f.path); err != nil {
		return 0, err
	}
	f.inode.addWrite(data, offset)
	return len(data), nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	if f.position += int64(count); count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.inode.mutex.RLock()
	defer f.inode.mutex.RUnlock()
	count, err := f.File.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	clear(buffer[count:])
	end := offset + int64(len(buffer))
	for _, unsynced := range f.inode.extents {
		if start := max(offset, unsynced.offset); start < min(end, unsynced.getEnd()) {
			copy(buffer[start-offset:], unsynced.data[start-unsynced.offset:])
		}
	}
	if count = max(count, int(min(end, f.inode.end)-offset)); count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Stat() (vfs.FileInfo, error) { return f.inode.getInfo(f.File.Stat) }

func (f *file) writeBack() error {
	f.fileSystem.waitWhileStalled(f.path)
	if f.fileSystem.syncFailing.Load() {
		failure := &fs.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
		_ = f.inode.drainWrites(func([]byte, int64) (int, error) { return 0, failure })
		return failure
	}
	return f.inode.drainWrites(f.File.WriteAt)
}

func (f *file) Sync() error {
	if err := f.writeBack(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) SyncData() error {
	if err := f.writeBack(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *file) SyncTo(length int64) (bool, error) {
	if err := f.writeBack(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *file) Close() error {
	if f.writable {
		f.fileSystem.releaseWriter(f.inode)
	}
	return f.File.Close()
}
