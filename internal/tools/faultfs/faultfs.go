// Package faultfs emulates disk faults in a real process.
package faultfs

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS holds writes in process memory until they are synced, so SIGKILL discards
// them as a power loss would. Reads through the FS see them.
//
// File.SyncTo passes the writes on, as the writeback that it starts would; that
// bounds the memory of bulk writers. Directory operations take effect at once.
type FS struct {
	vfs.FS
	full, syncFailing atomic.Bool
	stall             atomic.Pointer[stall]

	mutex  sync.Mutex
	inodes map[string]*inode // The files opened for writing, by clean path.
}

// New returns an FS over base, which is normally vfs.Default.
func New(base vfs.FS) *FS { return &FS{FS: base, inodes: map[string]*inode{}} }

type stall struct {
	pathPrefix string
	ended      chan struct{}
}

// SetStalled blocks or unblocks all writes and syncs.
func (f *FS) SetStalled(stalled bool) { f.SetStalledBelow("", stalled) }

// SetStalledBelow is SetStalled, except that a new stall affects only the paths that have pathPrefix.
func (f *FS) SetStalledBelow(pathPrefix string, stalled bool) {
	if stalled {
		f.stall.CompareAndSwap(nil, &stall{pathPrefix, make(chan struct{})})
	} else if stall := f.stall.Swap(nil); stall != nil {
		close(stall.ended)
	}
}

// SetFull makes writes and file creation fail with ENOSPC.
func (f *FS) SetFull(full bool) { f.full.Store(full) }

// SetSyncFailing makes syncs fail with EIO and discard the unsynced writes.
func (f *FS) SetSyncFailing(failing bool) { f.syncFailing.Store(failing) }

func (f *FS) waitWhileStalled(path string) {
	if stall := f.stall.Load(); stall != nil && strings.HasPrefix(path, stall.pathPrefix) {
		<-stall.ended
	}
}

func (f *FS) admitWrite(operation, path string) error {
	f.waitWhileStalled(path)
	if f.full.Load() {
		return &fs.PathError{Op: operation, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

func (f *FS) findInode(path string) *inode {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.inodes[filepath.Clean(path)]
}

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.admitWrite("create", path); err != nil {
		return nil, err
	}
	base, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	f.moveInodes(path, "")
	return f.wrapWritable(base, path), nil
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	base, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return f.wrapWritable(base, path), nil
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newPath, category)
}

func (f *FS) wrapWritable(base vfs.File, path string) vfs.File {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	path = filepath.Clean(path)
	if f.inodes[path] == nil {
		f.inodes[path] = &inode{}
	}
	f.inodes[path].writerCount++
	return &file{File: base, fileSystem: f, path: path, inode: f.inodes[path], writable: true}
}

// releaseWriter forgets an inode that has neither a writer nor unsynced data.
func (f *FS) releaseWriter(released *inode) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if released.writerCount--; released.writerCount == 0 && released.getUnsyncedEnd() == 0 {
		for path, candidate := range f.inodes {
			if candidate == released {
				delete(f.inodes, path)
			}
		}
	}
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	base, err := f.FS.Open(path, options...)
	if node := f.findInode(path); err == nil && node != nil {
		return &file{File: base, fileSystem: f, path: path, inode: node}, nil
	}
	return base, err
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(path string) (vfs.File, error) {
	base, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &file{File: base, fileSystem: f, path: path, inode: &inode{}}, nil
}

// Stat implements vfs.FS.
func (f *FS) Stat(path string) (vfs.FileInfo, error) {
	if node := f.findInode(path); node != nil {
		return node.getInfo(func() (vfs.FileInfo, error) { return f.FS.Stat(path) })
	}
	return f.FS.Stat(path)
}

// Link implements vfs.FS.
func (f *FS) Link(oldPath, newPath string) error {
	if err := f.FS.Link(oldPath, newPath); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if node := f.inodes[filepath.Clean(oldPath)]; node != nil {
		f.inodes[filepath.Clean(newPath)] = node
	}
	return nil
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	if err := f.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	f.moveInodes(newPath, "")
	f.moveInodes(oldPath, newPath)
	return nil
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	if err := f.FS.Remove(path); err != nil {
		return err
	}
	f.moveInodes(path, "")
	return nil
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(path string) error {
	f.moveInodes(path, "")
	return f.FS.RemoveAll(path)
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// moveInodes moves the inodes at and below oldPath to newPath, or forgets them if newPath is "".
func (f *FS) moveInodes(oldPath, newPath string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	movePaths(f.inodes, oldPath, newPath)
}
