package parallel

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddedProcessorsGetNoWorkers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for coreCount, expectedCount := range map[int]int{1: 1, 2: 1, 4: 3, 8: 6, 32: maxWorkerCount} {
		runtime.GOMAXPROCS(coreCount)
		AddProcessors(2)
		processorCount, workerCount := runtime.GOMAXPROCS(0), getWorkerCount()
		AddProcessors(-2)
		require.Equal(t, coreCount+2, processorCount)
		require.Equal(t, expectedCount, workerCount, "%d cores", coreCount)
	}
}
