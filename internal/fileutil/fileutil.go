// Package fileutil has the file operations that commands share: durable replacement, and locks.
package fileutil

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// ErrLocked is the error of LockFile if the lock is held.
var ErrLocked = errors.New("the file is locked")

// LockFile creates the file at path and locks it, or fails at once. The lock lasts until the process ends or calls unlock.
// The file remains: after a deletion, one process could lock the deleted file and another a new one.
func LockFile(path string) (unlock func(), err error) {
	lock := flock.New(path, flock.SetFlag(os.O_CREATE|os.O_RDWR), flock.SetPermissions(0o666)) // NFS locks only files that are open for writing.
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !isLocked {
		return nil, ErrLocked
	}
	return func() { _ = lock.Unlock() }, nil // The end of the process releases it too.
}

// CreateDirectory durably creates path and its missing ancestors, accessible only to the user.
func CreateDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

// ReplaceFile atomically and durably sets the contents of path to the output of write.
// A crash can leave path+".tmp", which the next call for path replaces.
func ReplaceFile(path string, write func(io.Writer) error) error {
	temporaryPath := path + ".tmp"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666) //nolint:gosec // The umask and the directory restrict access.
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath) // A leftover only wastes space.
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
