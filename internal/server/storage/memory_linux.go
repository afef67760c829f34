package storage

import "golang.org/x/sys/unix"

// adviseHugePages shortens the address translation of random accesses.
func (m mappedMemory) adviseHugePages() {
	_ = unix.Madvise(m, unix.MADV_HUGEPAGE) // The kernel may lack the feature.
}
