// Package hugepage controls the kernel's use of transparent huge pages. In a virtual machine, a TLB miss
// walks the page tables of both guest and host, and huge pages halve the time of a random memory access.
// journal/cpu.md has the figures.
package hugepage

import (
	"runtime"
	"runtime/debug"
)

// heapChunkBytes is the size of one allocation of EnableForHeap. The runtime zeroes all of an allocation
// if any of its pages was used before, which for the whole heap would take seconds of page faults.
const heapChunkBytes = 8 << 20

// EnableForHeap applies Enable to the next byteCount bytes by which the Go heap grows, without making them resident.
// The runtime keeps a mapping after it has released its pages, and always allocates from the lowest free address.
func EnableForHeap(byteCount int) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would put its own memory between the chunks.
	chunks := make([][]byte, 0, byteCount/heapChunkBytes+1)
	for ; byteCount > 0; byteCount -= heapChunkBytes {
		chunks = append(chunks, make([]byte, min(byteCount, heapChunkBytes)))
		Enable(chunks[len(chunks)-1])
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
