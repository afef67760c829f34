package server

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugeHeap asks the kernel to back the next size bytes of the Go heap with
// huge pages, which in a virtual machine makes a cache miss up to 40% cheaper.
// Go gives no such advice itself. The range stays part of the heap after the
// slices are freed, and is not resident until it is used.
func adviseHugeHeap(size int64) {
	// The runtime zeroes a whole allocation if any page of it was used before, so
	// a single slice would sometimes make the entire range resident.
	const chunkBytes = 8 << 20
	chunks := make([][]byte, size/chunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // The kernel may lack the feature.
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}
