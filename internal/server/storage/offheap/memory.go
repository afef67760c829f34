// Package offheap maps memory outside the Go heap.
package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/hugepage"
)

const WordBytes = 8

const (
	CacheLineBytes        = 64
	MaxPreloadedLineCount = 4
)

// Memory is zeroed memory outside the Go heap, so it neither raises the
// collector's heap target nor becomes resident before it is touched.
type Memory []byte

func MapMemory(size int) Memory {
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

// MapDenseMemory is MapMemory with huge pages, which suit memory that the budget counts in full.
func MapDenseMemory(size int) Memory {
	memory := MapMemory(size)
	hugepage.Enable(memory)
	return memory
}

// PopulateAhead makes the memory of arena just after usedBytes resident. populatedBytes is its state.
func PopulateAhead(arena []byte, usedBytes int, populatedBytes *int) {
	const hugePageBytes = 2 << 20
	if *populatedBytes < min(usedBytes+hugePageBytes, len(arena)) {
		*populatedBytes = min(usedBytes+2*hugePageBytes, len(arena))
		hugepage.Populate(arena[usedBytes:*populatedBytes])
	}
}

func (m Memory) UnmapPages() {
	if err := unix.Munmap(m); err != nil {
		panic(fmt.Sprintf("storage: unmap %d bytes of memory: %v", len(m), err))
	}
}

// DiscardPages zeroes the memory and makes it non-resident. It stays readable throughout.
func (m Memory) DiscardPages() {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&m[0]), uintptr(len(m)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_FIXED)
	if err != nil {
		panic(fmt.Sprintf("storage: remap %d bytes of memory: %v", len(m), err))
	}
	hugepage.Disable(m)
}

// SplitWords returns the first count words of memory, and the remainder.
func SplitWords[Word uint32 | uint64](memory []byte, count int) ([]Word, []byte) {
	size := count * int(unsafe.Sizeof(Word(0)))
	return unsafe.Slice((*Word)(unsafe.Pointer(&memory[:size][0])), count), memory[size:]
}

// ReduceHash maps the low 32 bits of hash to [0, count).
func ReduceHash(hash uint64, count int) int { return int(uint64(uint32(hash)) * uint64(count) >> 32) }
