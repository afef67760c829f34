package disk

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// These are from linux/quota.h.
const (
	getQuotaCommand               = 0x800007
	userQuotaType, groupQuotaType = 0, 1
	quotaBlockBytes               = 1 << 10
)

// quota is struct if_dqblk. A limit of 0 is no limit.
type quota struct {
	hardBlockCount, softBlockCount, usedBytes uint64
	_                                         [6]uint64
}

// limitUsage makes the quota the size of a disk that is larger. Writes above a soft limit fail after a grace period.
func (q quota) limitUsage(usage vfs.DiskUsage) vfs.DiskUsage {
	for _, blockCount := range [...]uint64{q.hardBlockCount, q.softBlockCount} {
		if limitBytes := blockCount * quotaBlockBytes; limitBytes > 0 {
			usage.TotalBytes, usage.AvailBytes = min(usage.TotalBytes, limitBytes), min(usage.AvailBytes, limitBytes-min(q.usedBytes, limitBytes))
		}
	}
	return usage
}

// GetDiskUsage includes the quotas of the process's user and of the group of new files in path. statfs shows only that of a project.
// As in the percentage of df, the size excludes the blocks that the file system reserves, which would otherwise count as used.
func (w systemFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := w.FS.GetDiskUsage(path)
	if err != nil {
		return usage, err
	}
	usage.TotalBytes = usage.UsedBytes + usage.AvailBytes
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil { // A process at its limit on open files still needs the free space.
		return usage, nil
	}
	defer func() { _ = unix.Close(descriptor) }() // Nothing was written.
	var status unix.Stat_t
	groupID := os.Getegid()
	if unix.Fstat(descriptor, &status) == nil && status.Mode&unix.S_ISGID != 0 {
		groupID = int(status.Gid)
	}
	for quotaType, id := range [...]int{userQuotaType: os.Geteuid(), groupQuotaType: groupID} {
		var q quota
		// The call fails if the file system has no such quota, and before Linux 5.14.
		if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(descriptor), getQuotaCommand<<8|uintptr(quotaType), uintptr(id), uintptr(unsafe.Pointer(&q)), 0, 0); errno == 0 {
			usage = q.limitUsage(usage)
		}
	}
	return usage, nil
}
