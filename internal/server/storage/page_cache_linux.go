package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCachedPages asks the kernel to evict the clean pages of file.
func dropCachedPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It is only a hint.
	}
}

// startWriteback waits for the writeback in progress, and starts that of the other pages up to length.
func startWriteback(file vfs.File, length int64) error {
	return unix.SyncFileRange(int(file.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}
