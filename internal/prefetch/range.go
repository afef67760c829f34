//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches the 64-byte lines that overlap size bytes at address.
//
//go:noescape
func loadRange(address unsafe.Pointer, size uintptr)
