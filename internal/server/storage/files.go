package storage

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// writebackBytes is the step in which bulk writers start writeback, so that a
	// sync of the vote log never queues behind a long burst.
	writebackBytes   = 512 << 10
	temporarySuffix  = ".tmp"
	tableBufferBytes = 256 << 10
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

// newCommandFS returns the operating system's file system, failing at once on a full disk.
func newCommandFS() *guardedFS {
	disk := newGuardedFS(systemFS, slog.New(slog.DiscardHandler))
	close(disk.closing)
	return disk
}

// CreateDirectory durably creates path and its missing ancestors.
func CreateDirectory(path string) error { return newCommandFS().createDirectory(path) }

// ReplaceFile atomically and durably sets the contents of path to the output of write.
func ReplaceFile(path string, write func(io.Writer) error) error {
	return newCommandFS().replaceFile(path, write)
}

func (g *guardedFS) syncDirectory(path string) error {
	directory, err := g.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDirectory durably creates path and its missing ancestors.
func (g *guardedFS) createDirectory(path string) error {
	parent := g.PathDir(path)
	if exists, err := g.checkExists(path); err != nil || exists || parent == path {
		return err
	}
	if err := g.createDirectory(parent); err != nil {
		return err
	}
	if err := g.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return g.syncDirectory(parent)
}

func (g *guardedFS) checkExists(path string) (bool, error) {
	_, err := g.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func newMissingFileError(path string) error { return fmt.Errorf("%s: %w", path, fs.ErrNotExist) }

// checkFileSize returns an error that names path if the file is missing or has fewer than minBytes.
func (g *guardedFS) checkFileSize(path string, minBytes int64) (fs.FileInfo, error) {
	info, err := g.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newMissingFileError(path)
	}
	if err == nil && info.Size() < minBytes {
		err = fmt.Errorf("file %s is truncated: expected at least %d bytes", path, minBytes)
	}
	return info, err
}

// getInodeNumber returns 0 for a file system in memory.
func getInodeNumber(info fs.FileInfo) uint64 {
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return status.Ino
	}
	return 0
}

func (g *guardedFS) renameDurably(oldPath, newPath string) error {
	if err := g.Rename(oldPath, newPath); err != nil {
		return err
	}
	return g.syncDirectory(g.PathDir(newPath))
}

// createBulkFile returns a file that starts writeback as it grows.
func (g *guardedFS) createBulkFile(path string) (vfs.File, error) {
	file, err := g.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

// replaceFile atomically and durably sets the contents of path to the output of write.
func (g *guardedFS) replaceFile(path string, write func(io.Writer) error) error {
	file, err := g.createBulkFile(path + temporarySuffix)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		_ = g.FS.Remove(path + temporarySuffix) // A leftover only wastes space.
		return err
	}
	return g.renameDurably(path+temporarySuffix, path)
}

// readFileRange reads length bytes at offset, or all of the file if length is negative.
func (g *guardedFS) readFileRange(path string, offset, length int64) (data []byte, err error) {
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

func (g *guardedFS) writeFrameFile(path string, body []byte) error {
	return g.replaceFile(path, func(writer io.Writer) error {
		_, err := writer.Write(encodeFrame(body))
		return err
	})
}

func (g *guardedFS) readFrameFile(path string) ([]byte, error) {
	data, err := g.readFileRange(path, 0, -1)
	if err != nil {
		return nil, err
	}
	body, err := decodeFrame(data, 0)
	if err != nil {
		return nil, newCorruptionError(path, 0, err)
	}
	return body, nil
}

// readOptionalFrameFile is like readFrameFile, but returns nil if the file does not exist.
func (g *guardedFS) readOptionalFrameFile(path string) ([]byte, error) {
	body, err := g.readFrameFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return body, err
}
