package disk

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
)

const (
	// WritebackBytes is the step in which bulk writers start writeback, so that a
	// sync of the vote log never queues behind a long burst.
	WritebackBytes   = 512 << 10
	TemporarySuffix  = ".tmp"
	TableBufferBytes = 256 << 10
)

// bufferedFile merges the 4 KiB writes in which Pebble writes a table.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f *bufferedFile) Sync() error                    { return cmp.Or(f.writer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return cmp.Or(f.writer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error                   { return cmp.Or(f.writer.Flush(), f.File.Close()) }

func (g *FS) SyncDirectory(path string) error {
	directory, err := g.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its missing ancestors.
func (g *FS) CreateDirectory(path string) error {
	parent := g.PathDir(path)
	if exists, err := g.CheckExists(path); err != nil || exists || parent == path {
		return err
	}
	if err := g.CreateDirectory(parent); err != nil {
		return err
	}
	if err := g.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return g.SyncDirectory(parent)
}

func (g *FS) CheckExists(path string) (bool, error) {
	_, err := g.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func NewMissingFileError(path string) error { return fmt.Errorf("%s: %w", path, fs.ErrNotExist) }

// CheckFileSize returns an error that names path if the file is missing or has fewer than minBytes.
func (g *FS) CheckFileSize(path string, minBytes int64) (fs.FileInfo, error) {
	info, err := g.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, NewMissingFileError(path)
	}
	if err == nil && info.Size() < minBytes {
		err = fmt.Errorf("file %s is truncated: expected at least %d bytes", path, minBytes)
	}
	return info, err
}

// GetInodeNumber returns 0 for a file system in memory.
func GetInodeNumber(info fs.FileInfo) uint64 {
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return status.Ino
	}
	return 0
}

func (g *FS) RenameDurably(oldPath, newPath string) error {
	if err := g.Rename(oldPath, newPath); err != nil {
		return err
	}
	return g.SyncDirectory(g.PathDir(newPath))
}

// CreateBulkFile returns a file that starts writeback as it grows.
func (g *FS) CreateBulkFile(path string) (vfs.File, error) {
	file, err := g.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: WritebackBytes}), nil
}

// ReplaceFile atomically and durably sets the contents of path to the output of write.
func (g *FS) ReplaceFile(path string, write func(io.Writer) error) error {
	file, err := g.CreateBulkFile(path + TemporarySuffix)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		_ = g.FS.Remove(path + TemporarySuffix) // A leftover only wastes space.
		return err
	}
	return g.RenameDurably(path+TemporarySuffix, path)
}

// ReadFileRange reads length bytes at offset, or all of the file if length is negative.
func (g *FS) ReadFileRange(path string, offset, length int64) (data []byte, err error) {
	file, err := g.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if length < 0 {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		length = info.Size()
	}
	data = make([]byte, length)
	if count, err := file.ReadAt(data, offset); count < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", length, offset, path, err)
	}
	return data, nil
}

func (g *FS) WriteFrameFile(path string, body []byte) error {
	return g.ReplaceFile(path, func(writer io.Writer) error {
		_, err := writer.Write(frame.Encode(body))
		return err
	})
}

func (g *FS) ReadFrameFile(path string) ([]byte, error) {
	data, err := g.ReadFileRange(path, 0, -1)
	if err != nil {
		return nil, err
	}
	body, err := frame.Decode(data, 0)
	if err != nil {
		return nil, frame.NewCorruptionError(path, 0, err)
	}
	return body, nil
}

// ReadOptionalFrameFile is like ReadFrameFile, but returns nil if the file does not exist.
func (g *FS) ReadOptionalFrameFile(path string) ([]byte, error) {
	body, err := g.ReadFrameFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return body, err
}

type RequiredFile struct {
	Path     string
	MinBytes int64
}

// CheckFileSizes returns the error of the first file, in the order of paths, that is missing or truncated.
func (g *FS) CheckFileSizes(files []RequiredFile) error {
	slices.SortFunc(files, func(a, b RequiredFile) int { return cmp.Compare(a.Path, b.Path) })
	for _, file := range files {
		if _, err := g.CheckFileSize(file.Path, file.MinBytes); err != nil {
			return err
		}
	}
	return nil
}

// ReadDiscardedSlot returns the applied slot of a discarded store, or 0.
func (g *FS) ReadDiscardedSlot(storeDirectory string) (uint64, error) {
	path := g.PathJoin(storeDirectory, DiscardedFileName)
	body, err := g.ReadOptionalFrameFile(path)
	if body == nil || err != nil {
		return 0, err
	}
	if len(body) != 8 {
		return 0, frame.NewCorruptionError(path, 0, fmt.Errorf("the slot has %d bytes, expected 8", len(body)))
	}
	return binary.LittleEndian.Uint64(body), nil
}

func (g *FS) ReadIdentity(directory string) ([]byte, error) {
	return g.ReadOptionalFrameFile(g.PathJoin(directory, IdentityFileName))
}

// CreateEmptyFile durably creates the file at path. That needs no free block.
func (g *FS) CreateEmptyFile(path string) error {
	file, err := g.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), g.SyncDirectory(g.PathDir(path)))
}
