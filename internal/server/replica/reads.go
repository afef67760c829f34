package replica

import (
	"runtime/debug"
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// A step with at least minOffloadedReadCount read batches has a backlog, and goes on while cacheReaderCount other
	// goroutines look them up in memory. Fewer batches take less time than waking those.
	minOffloadedReadCount = 12
	cacheReaderCount      = 2
)

// startReads performs or starts the reads that a step of execution has emitted. It reports whether it has completed any.
func (r *replica) startReads() (hasCompletion bool) {
	batches := r.emittedReads
	if len(batches) >= minOffloadedReadCount {
		r.cacheReaders.submitItems(slices.Collect(slices.Chunk(batches, (len(batches)+cacheReaderCount-1)/cacheReaderCount))...)
		r.emittedReads = nil
		return false
	}
	hasCompletion = r.readFromMemory(batches)
	clear(batches)
	r.emittedReads = batches[:0]
	return hasCompletion
}

// readFromMemory completes the batches that need no disk, without waking the role, and starts the others.
// It reports whether it has completed any.
func (r *replica) readFromMemory(batches []*state.ReadBatch) (hasCompletion bool) {
	completions := make([]protocol.Envelope, 0, minOffloadedReadCount)
	for _, batch := range batches {
		switch isCompleted := r.driver.Storage.Store.ReadCached(batch); {
		case isCompleted && budget.NeedsHeapRelease(r.driver.GetCluster().MemoryBudgetMiB, getReadBytes(batch)):
			go func() {
				debug.FreeOSMemory()
				r.postInput(protocol.RoleExecution, batch)
			}()
		case isCompleted:
			completions = append(completions, protocol.Envelope{To: protocol.RoleExecution, Body: batch})
		case len(batch.Ranges) > 0:
			r.scanners.submitItems(batch)
		default:
			r.diskReadCount.Add(1)
			r.readers.submitItems(batch)
		}
	}
	if len(completions) > 0 {
		r.pushEnvelopes(r.runners[protocol.RoleExecution], completions)
	}
	return len(completions) > 0
}
