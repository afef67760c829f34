// Package parallel runs the parts of a fork-join phase on several cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// maxWorkerCount is where the serial work of execution dominates a step; see journal/execution-lanes.md.
const maxWorkerCount = 8

// getWorkerCount leaves a quarter of the cores to the goroutines on the path of a vote, and to the store.
func getWorkerCount() int {
	return min(max((runtime.GOMAXPROCS(0)-int(extraProcessorCount.Load()))*3/4, 1), maxWorkerCount)
}

// extraProcessorCount is the part of GOMAXPROCS that has no core.
var extraProcessorCount atomic.Int64

// AddProcessors raises GOMAXPROCS by count, for goroutines that keep a processor while they block. RunParts gets no further workers.
func AddProcessors(count int) {
	extraProcessorCount.Add(int64(count))
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

const (
	// A part takes movedDataPercent of the time that it would on the core whose cache has its data.
	movedDataPercent = 130
	// A part that took longer than maxPartDuration was probably preempted, which one core need not have been.
	maxPartDuration = 2 * time.Millisecond
)

// RunParts is a protocol.PartRunner. The caller takes parts too, and waits only for those that
// another goroutine has started, so it loses nothing if no other core is free.
func RunParts(partCount int, runPart func(index int)) (gain time.Duration) {
	start := time.Now()
	var nextIndex, totalDuration atomic.Int64
	var parts sync.WaitGroup
	parts.Add(partCount)
	takeParts := func() {
		for index := int(nextIndex.Add(1) - 1); index < partCount; index = int(nextIndex.Add(1) - 1) {
			partStart := time.Now()
			runPart(index)
			totalDuration.Add(int64(min(time.Since(partStart), maxPartDuration)))
			parts.Done()
		}
	}
	for range min(partCount, getWorkerCount()) - 1 {
		go takeParts()
	}
	go func() {}() // The runtime reserves the newest goroutine for this core, and another takes it only after about 100 µs.
	takeParts()
	parts.Wait()
	return time.Duration(totalDuration.Load())*100/movedDataPercent - time.Since(start)
}
