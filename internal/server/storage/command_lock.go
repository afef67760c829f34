package storage

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockFile creates the file at path and locks it, or fails at once. The lock lasts until
// the process ends or calls unlock, which deletes the file.
func LockFile(path string) (unlock func(), err error) {
	lock, err := vfs.Default.Lock(path)
	if err != nil {
		return nil, err
	}
	return func() { _, _ = os.Remove(path), lock.Close() }, nil // A leftover file is harmless.
}
