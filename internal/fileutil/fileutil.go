// Package fileutil has the file operations that commands share: durable replacement, and locks.
package fileutil

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// A write deletes the files that have its path and one of these suffixes, so no output may have such a name.
const temporarySuffix, lockSuffix = ".forestamp-tmp", ".forestamp-lock"

// ErrLocked is the error of LockFile if the lock is held.
var ErrLocked = errors.New("the file is locked")

// LockFile creates the file at path and locks it, or fails at once. The lock lasts until the process ends or calls unlock.
// The file remains: after a deletion, one process could lock the deleted file and another a new one.
func LockFile(path string) (unlock func(), err error) {
	lock, err := acquireLock(path)
	if err != nil {
		return nil, err
	}
	return func() { _ = lock.Unlock() }, nil // The end of the process releases it too.
}

func acquireLock(path string) (*flock.Flock, error) {
	lock := flock.New(path, flock.SetFlag(os.O_CREATE|os.O_RDWR), flock.SetPermissions(0o666)) // NFS locks only files that are open for writing.
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = ErrLocked
	}
	return lock, err
}

// CreateFile is ReplaceFile for a path that must not exist. It fails at once while another CreateFile of path runs.
// A crash can also leave path+lockSuffix, which the next call for path deletes.
func CreateFile(path string, write func(io.Writer) error) error {
	requireAbsence := func() error {
		_, err := os.Lstat(path)
		if err == nil {
			return fmt.Errorf("%s exists, expected the path of a new file", path)
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	if err := requireAbsence(); err != nil {
		return err
	}
	unlock, err := lockTemporaryFile(path + lockSuffix)
	if err != nil {
		return fmt.Errorf("lock %s, which another command may be writing: %w", path, err)
	}
	defer unlock()
	return ReplaceFile(path, func(file io.Writer) error {
		if err := write(file); err != nil {
			return err
		}
		return requireAbsence()
	})
}

// lockTemporaryFile is LockFile, but unlock deletes the file. The lock of a file that is already deleted does not count.
func lockTemporaryFile(path string) (unlock func(), err error) {
	lock, err := acquireLock(path)
	if err != nil {
		return nil, err
	}
	locked, lockedErr := lock.Stat()
	if current, err := os.Stat(path); lockedErr != nil || err != nil || !os.SameFile(locked, current) {
		return nil, errors.Join(ErrLocked, lockedErr, lock.Unlock())
	}
	return func() { _, _ = os.Remove(path), lock.Unlock() }, nil // A leftover file is locked again by the next call.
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
// A crash can leave path+temporarySuffix, which the next call for path replaces. Concurrent calls for one path need a lock.
func ReplaceFile(path string, write func(io.Writer) error) error {
	if extension := filepath.Ext(path); extension == temporarySuffix || extension == lockSuffix {
		return fmt.Errorf("%s has the extension %s, which is reserved for temporary files; choose another path", path, extension)
	}
	return ReplaceFileThrough(path, path+temporarySuffix, write)
}

// ReplaceFileThrough is ReplaceFile for a directory whose names the caller controls. It deletes any file at temporaryPath.
func ReplaceFileThrough(path, temporaryPath string, write func(io.Writer) error) error {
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
