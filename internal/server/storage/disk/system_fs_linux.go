package disk

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCachedPages asks the kernel to evict the clean pages of file.
func DropCachedPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It is only a hint.
	}
}

// startWriteback waits for the writeback in progress, and starts that of the other pages up to length.
func startWriteback(file vfs.File, length int64) error {
	if err := unix.SyncFileRange(int(file.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil // The next sync writes the pages.
}

// isOnlyReference reports whether the open file has neither a name nor another descriptor, in any process.
func isOnlyReference(file *os.File) bool {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return false
	}
	// The kernel grants a write lease only to the sole descriptor of a file.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}
