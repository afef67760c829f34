//go:build !race

// The race detector touches shadow memory for each allocation.

package hugepage

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getPageFaultCount(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Minflt
}

// A server has freed much of its heap by then, because it has loaded its store.
// The test runs in a child process, because it needs a heap without huge pages and leaves holes in it.
func TestEnableForHeapDoesNotTouchUnusedPages(t *testing.T) {
	const heapBytes, childVariable = 1 << 30, "HUGEPAGE_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	for _, byteCount := range []int{16 << 20, 32 << 20} { // The first leaves room for the runtime's own allocations below the second.
		runtime.KeepAlive(make([]byte, byteCount))
		runtime.GC()
	}
	before := getPageFaultCount(t)
	EnableForHeap(heapBytes)
	require.Less(t, getPageFaultCount(t)-before, int64(heapBytes/os.Getpagesize()/4))
}
