// Package hugepage controls the kernel's use of transparent huge pages. In a virtual machine, a TLB miss
// walks the page tables of both guest and host, and huge pages halve the time of a random memory access.
// journal/cpu.md has the figures.
package hugepage

import "runtime/debug"

// EnableForHeap applies Enable to the next byteCount bytes by which the Go heap grows, without making them resident.
// The runtime keeps a mapping after it has released its pages, and always allocates from the lowest free address.
func EnableForHeap(byteCount int) {
	Enable(make([]byte, byteCount))
	debug.FreeOSMemory()
}
