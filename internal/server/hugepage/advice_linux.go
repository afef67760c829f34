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

func adviseKernel(memory []byte, advice int) {
	unalignedBytes := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % uintptr(os.Getpagesize()))
	_ = unix.Madvise(memory[min(unalignedBytes, len(memory)):], advice) // A kernel without huge pages refuses it.
}
