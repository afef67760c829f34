package hugepage

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Enable asks for huge pages in memory. The first access to one makes all of it resident, so it suits memory that fills densely.
func Enable(memory []byte) { adviseKernel(memory, unix.MADV_HUGEPAGE) }

// Disable keeps sparsely used memory in small pages, also where the kernel's default is huge ones.
func Disable(memory []byte) { adviseKernel(memory, unix.MADV_NOHUGEPAGE) }

// Populate makes memory resident without changing it. In a virtual machine the first access to a huge page can take several
// milliseconds, which a caller can thus spend before it takes a lock.
func Populate(memory []byte) { adviseKernel(memory, unix.MADV_POPULATE_WRITE) }

func adviseKernel(memory []byte, advice int) {
	unalignedBytes := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % uintptr(os.Getpagesize()))
	_ = unix.Madvise(memory[min(unalignedBytes, len(memory)):], advice) // It is only a hint.
}
