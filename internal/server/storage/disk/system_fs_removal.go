package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// truncationStepBytes is the most that one system call frees of a deleted file. A file system that is mounted with
// the option discard passes each freed extent to the device, which delays the vote log's syncs by about 0.2 ms per MiB.
const truncationStepBytes = 4 << 20

// Remove frees the blocks of a large file in steps.
func (s systemFS) Remove(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > truncationStepBytes {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			if err = s.FS.Remove(path); err == nil && isOnlyReference(file) {
				err = s.truncateRemovedFile(file, info.Size())
			}
			return errors.Join(err, file.Close())
		}
	}
	return s.FS.Remove(path)
}

// truncateRemovedFile first makes the removal durable. On a file system without a journal, a crash could otherwise
// restore the name of a truncated file. A failed sync is an error, because the kernel may report it only once.
func (s systemFS) truncateRemovedFile(file *os.File, size int64) error {
	directory, err := s.OpenDir(filepath.Dir(file.Name()))
	if err != nil {
		return nil // Closing the file frees all its blocks.
	}
	if err = errors.Join(directory.Sync(), directory.Close()); err == nil {
		truncateInSteps(file.Truncate, size)
	}
	return err
}

// truncateInSteps ends at the first error, because closing the file frees the remainder.
func truncateInSteps(truncate func(size int64) error, size int64) {
	for size = (size - 1) / truncationStepBytes * truncationStepBytes; size > 0 && truncate(size) == nil; {
		size -= truncationStepBytes
	}
}

// RemoveAll deletes each file with Remove.
func (s systemFS) RemoveAll(path string) error {
	_ = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = s.Remove(path)
		}
		return err
	})
	return s.FS.RemoveAll(path) // It repeats what has failed above, and returns the error.
}
