package server

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestAdviseHugeHeapLeavesTheRangeNonResident(t *testing.T) {
	getResidentBytes := func() int {
		self, err := procfs.Self()
		require.NoError(t, err)
		stat, err := self.Stat()
		require.NoError(t, err)
		return stat.ResidentMemory()
	}
	// Leave used pages free at the end of the heap. The first collection may
	// allocate its own buffers behind them.
	for _, size := range []int{16 << 20, 32 << 20} {
		runtime.KeepAlive(make([]byte, size))
		runtime.GC()
	}
	before := getResidentBytes()
	adviseHugeHeap(512 << 20)
	require.Less(t, getResidentBytes()-before, 256<<20)
}
