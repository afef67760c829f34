package storage

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/hugepage"
)

const (
	cacheLineBytes        = 64
	maxPreloadedLineCount = 4
)

// mappedMemory is zeroed memory outside the Go heap, so it neither raises the
// collector's heap target nor becomes resident before it is touched.
type mappedMemory []byte

func mapMemory(size int) mappedMemory {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("storage: map %d bytes of memory: %v", size, err))
	}
	hugepage.Disable(memory)
	return memory
}

// CheckMemory returns an error unless the kernel lets the process map size bytes. It touches none.
func CheckMemory(size int64) error {
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return fmt.Errorf("map %d MiB: %w", size>>20, err)
	}
	return unix.Munmap(memory)
}

// mapDenseMemory is mapMemory with huge pages, which suit memory that the budget counts in full.
func mapDenseMemory(size int) mappedMemory {
	memory := mapMemory(size)
	hugepage.Enable(memory)
	return memory
}

// populateAhead makes the memory of arena just after usedBytes resident. populatedBytes is its state.
func populateAhead(arena []byte, usedBytes int, populatedBytes *int) {
	const hugePageBytes = 2 << 20
	if *populatedBytes < min(usedBytes+hugePageBytes, len(arena)) {
		*populatedBytes = min(usedBytes+2*hugePageBytes, len(arena))
		hugepage.Populate(arena[usedBytes:*populatedBytes])
	}
}

func (m mappedMemory) unmapPages() {
	if err := unix.Munmap(m); err != nil {
		panic(fmt.Sprintf("storage: unmap %d bytes of memory: %v", len(m), err))
	}
}

// discardPages zeroes the memory and makes it non-resident. It stays readable throughout.
func (m mappedMemory) discardPages() {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&m[0]), uintptr(len(m)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_FIXED)
	if err != nil {
		panic(fmt.Sprintf("storage: remap %d bytes of memory: %v", len(m), err))
	}
	hugepage.Disable(m)
}

// splitWords returns the first count words of memory, and the remainder.
func splitWords[Word uint32 | uint64](memory []byte, count int) ([]Word, []byte) {
	size := count * int(unsafe.Sizeof(Word(0)))
	return unsafe.Slice((*Word)(unsafe.Pointer(&memory[:size][0])), count), memory[size:]
}

// reduceHash maps the low 32 bits of hash to [0, count).
func reduceHash(hash uint64, count int) int { return int(uint64(uint32(hash)) * uint64(count) >> 32) }
