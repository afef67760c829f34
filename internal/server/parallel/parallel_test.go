package parallel_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/parallel"
)

func TestEachPartHasRunOnceAtTheReturn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, coreCount := range []int{1, 2, 8} {
		runtime.GOMAXPROCS(coreCount)
		for partCount := range 40 {
			runCounts := make([]int, partCount)
			parallel.RunParts(partCount, func(index int) {
				runtime.Gosched()
				runCounts[index]++
			})
			require.Equal(t, slices.Repeat([]int{1}, partCount), runCounts)
		}
	}
}

// It blocks unless the parts overlap.
func TestPartsRunConcurrently(*testing.T) {
	const partCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var started sync.WaitGroup
	started.Add(partCount)
	parallel.RunParts(partCount, func(int) {
		started.Done()
		started.Wait()
	})
}
