package hugepage

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// getMappingFlags returns the VmFlags of the mapping that contains pointer.
func getMappingFlags(t *testing.T, pointer *byte) []string {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	address, isFound := uintptr(unsafe.Pointer(pointer)), false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isFound = start <= address && address < end
		} else if flags, hasFlags := strings.CutPrefix(line, "VmFlags:"); hasFlags && isFound {
			return strings.Fields(flags)
		}
	}
	return nil
}

// It checks the assumptions about the runtime's allocator, which a new Go release could change.
func TestLaterAllocationsAreInTheAdvisedPartOfTheHeap(t *testing.T) {
	EnableForHeap(256 << 20)
	for range 3 {
		allocation := make([]byte, 16<<20)
		require.Contains(t, getMappingFlags(t, &allocation[len(allocation)-1]), "hg")
		runtime.GC()
	}
}

func TestDisableMarksTheMapping(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	Disable(memory)
	require.Contains(t, getMappingFlags(t, &memory[0]), "nh")
	require.NoError(t, unix.Munmap(memory))
}
