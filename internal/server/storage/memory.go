package storage

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mappedMemory is zeroed memory outside the Go heap, so it neither raises the
// collector's heap target nor becomes resident before it is touched.
type mappedMemory []byte

func mapMemory(size int) mappedMemory {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("storage: map %d bytes of memory: %v", size, err))
	}
	mappedMemory(memory).adviseHugePages()
	return memory
}

func (m mappedMemory) unmapPages() {
	if err := unix.Munmap(m); err != nil {
		panic(fmt.Sprintf("storage: unmap %d bytes of memory: %v", len(m), err))
	}
}

// getWords returns the first count 64-bit words of the memory.
func (m mappedMemory) getWords(count int) []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(&m[:count*8][0])), count)
}

// reduceHash maps the low 32 bits of hash to [0, count).
func reduceHash(hash uint64, count int) int { return int(uint64(uint32(hash)) * uint64(count) >> 32) }
