package faultfs

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockBytes is the unit of allocation. A directory takes one block.
const blockBytes = 4 << 10

// Limited emulates a disk of a given size that holds one directory tree. Allocations
// beyond that size fail with ENOSPC; overwrites and deletions succeed.
type Limited struct {
	vfs.FS
	// ActsAsQuota makes the size that of a user's quota: the error is EDQUOT, and GetDiskUsage reports an empty disk of 1 TiB.
	ActsAsQuota atomic.Bool

	mutex                    sync.Mutex
	capacityBytes, usedBytes int64
	allocations              map[string]*allocation // By clean path.
}

// allocation is the space of one inode, which is released with its last link.
type allocation struct {
	byteCount int64
	linkCount int
}

// NewLimited returns a disk of capacityBytes that holds the present contents of root.
func NewLimited(base vfs.FS, root string, capacityBytes int64) (*Limited, error) {
	l := &Limited{FS: base, capacityBytes: capacityBytes, allocations: map[string]*allocation{}}
	if err := l.addExisting(filepath.Clean(root)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return l, nil
}

func roundToBlocks(byteCount int64) int64 { return (byteCount + blockBytes - 1) &^ (blockBytes - 1) }

func (l *Limited) addExisting(path string) error {
	info, err := l.Stat(path)
	if err != nil {
		return err
	}
	byteCount := roundToBlocks(info.Size())
	if info.IsDir() {
		byteCount = blockBytes
	} else if status, ok := info.Sys().(*syscall.Stat_t); ok && byteCount == 0 { // It may be preallocated.
		byteCount = 512 * status.Blocks
	}
	l.allocations[path], l.usedBytes = &allocation{byteCount, 1}, l.usedBytes+byteCount
	if !info.IsDir() {
		return nil
	}
	names, err := l.List(path)
	for _, name := range names {
		err = errors.Join(err, l.addExisting(l.PathJoin(path, name)))
	}
	return err
}

// FillDisk takes all free space with a new file in directory.
func (l *Limited) FillDisk(directory string) error {
	path := l.PathJoin(directory, "filler-"+rand.Text())
	filler := l.getAllocation(path)
	_ = l.extendAllocation(path, filler, l.capacityBytes)
	file, err := l.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, filler.byteCount))
	return errors.Join(err, file.Sync(), file.Close())
}

// GetDiskUsage implements vfs.FS.
func (l *Limited) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if l.ActsAsQuota.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return vfs.DiskUsage{TotalBytes: uint64(l.capacityBytes), UsedBytes: uint64(l.usedBytes), AvailBytes: uint64(max(l.capacityBytes-l.usedBytes, 0))}, nil
}

func (l *Limited) getAllocation(path string) *allocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if path = filepath.Clean(path); l.allocations[path] == nil {
		l.allocations[path] = &allocation{linkCount: 1}
	}
	return l.allocations[path]
}

// extendAllocation takes all remaining space even if it fails, as a short write does.
func (l *Limited) extendAllocation(path string, target *allocation, end int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target.linkCount == 0 {
		return nil
	}
	addedBytes := max(min(roundToBlocks(end)-target.byteCount, (l.capacityBytes-l.usedBytes)&^(blockBytes-1)), 0)
	if target.byteCount, l.usedBytes = target.byteCount+addedBytes, l.usedBytes+addedBytes; target.byteCount < end {
		errno := syscall.ENOSPC
		if l.ActsAsQuota.Load() {
			errno = syscall.EDQUOT
		}
		return &fs.PathError{Op: "allocate", Path: path, Err: errno}
	}
	return nil
}

// moveAllocations moves the links at and below oldPath to newPath, or removes them if newPath is "".
func (l *Limited) moveAllocations(oldPath, newPath string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, moved := range movePaths(l.allocations, oldPath, newPath) {
		if newPath != "" {
			continue
		}
		if moved.linkCount--; moved.linkCount == 0 {
			l.usedBytes -= moved.byteCount
		}
	}
}

// movePaths moves the elements at and below oldPath to newPath, or deletes them if newPath is "", and returns them.
func movePaths[V any](elements map[string]V, oldPath, newPath string) map[string]V {
	moved := map[string]V{}
	oldPath = filepath.Clean(oldPath)
	for path, element := range elements {
		if suffix, found := strings.CutPrefix(path, oldPath); found && (suffix == "" || suffix[0] == filepath.Separator) {
			delete(elements, path)
			moved[filepath.Clean(newPath)+suffix] = element
		}
	}
	if newPath != "" {
		maps.Copy(elements, moved)
	}
	return moved
}

// Create implements vfs.FS.
func (l *Limited) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	base, err := l.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	l.moveAllocations(path, "")
	return &limitedFile{File: base, disk: l, path: path, allocation: l.getAllocation(path)}, nil
}

// OpenReadWrite implements vfs.FS.
func (l *Limited) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	base, err := l.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return &limitedFile{File: base, disk: l, path: path, allocation: l.getAllocation(path)}, nil
}

// MkdirAll implements vfs.FS.
func (l *Limited) MkdirAll(path string, mode fs.FileMode) error {
	if err := l.extendAllocation(path, l.getAllocation(path), blockBytes); err != nil {
		return err
	}
	return l.FS.MkdirAll(path, mode)
}

// Link implements vfs.FS.
func (l *Limited) Link(oldPath, newPath string) error {
	if err := l.FS.Link(oldPath, newPath); err != nil {
		return err
	}
	linked := l.getAllocation(oldPath)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.allocations[filepath.Clean(newPath)] = linked
	linked.linkCount++
	return nil
}

// Rename implements vfs.FS.
func (l *Limited) Rename(oldPath, newPath string) error {
	if err := l.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	l.moveAllocations(newPath, "")
	l.moveAllocations(oldPath, newPath)
	return nil
}

// Remove implements vfs.FS.
func (l *Limited) Remove(path string) error {
	if err := l.FS.Remove(path); err != nil {
		return err
	}
	l.moveAllocations(path, "")
	return nil
}

// RemoveAll implements vfs.FS.
func (l *Limited) RemoveAll(path string) error {
	l.moveAllocations(path, "")
	return l.FS.RemoveAll(path)
}

// Unwrap implements vfs.FS.
func (l *Limited) Unwrap() vfs.FS { return l.FS }

type limitedFile struct {
	vfs.File
	disk       *Limited
	path       string
	allocation *allocation
	position   int64
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if err := f.disk.extendAllocation(f.path, f.allocation, f.position+int64(len(data))); err != nil {
		return 0, err
	}
	count, err := f.File.Write(data)
	f.position += int64(count)
	return count, err
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.disk.extendAllocation(f.path, f.allocation, offset+int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *limitedFile) Preallocate(offset, length int64) error {
	if err := f.disk.extendAllocation(f.path, f.allocation, offset+length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}
