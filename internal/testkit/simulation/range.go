package simulation

import (
	"sync"
	"sync/atomic"
)

// RunRange runs seedCount seeds from firstSeed on workerCount goroutines. It
// passes each report to handle, one at a time, and stops once that returns false.
func RunRange(firstSeed, seedCount uint64, workerCount int, handle func(Report) bool) {
	var (
		startedCount atomic.Uint64
		stopped      atomic.Bool
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for index := startedCount.Add(1); index <= seedCount && !stopped.Load(); index = startedCount.Add(1) {
				report := Run(firstSeed+index-1, Options{})
				mutex.Lock()
				if !handle(report) {
					stopped.Store(true)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
