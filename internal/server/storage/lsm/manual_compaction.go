package lsm

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// manualCompactionPriority is how pebble.WaitingCompaction describes a compaction of DB.Compact.
const manualCompactionPriority = 70

// compactionRequest is a call of DB.Compact, which runs one manual compaction per level.
type compactionRequest struct {
	deadline      time.Time
	getAbortCause func() error
	cancel        context.CancelCauseFunc
	returned      chan struct{}
}

// manualCompactions tracks the requests. Pebble starts their compactions only
// while no automatic one is due, which under a steady load may be never.
type manualCompactions struct {
	runningCount atomic.Int64

	mutex    sync.Mutex
	requests []*compactionRequest
}

func (m *manualCompactions) listRequests() []*compactionRequest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.requests)
}

// abortRequests ends the requests that have a cause for it. Pebble 2.1.7 panics if a compaction is canceled
// after it was picked and before it starts, so this must run between a grant and the next GetWaitingCompaction.
func (m *manualCompactions) abortRequests() {
	for _, request := range m.listRequests() {
		if cause := request.getAbortCause(); cause != nil {
			request.cancel(cause)
			<-request.returned
		}
	}
}

// isWaiting reports whether a request waits for automatic compactions.
func (m *manualCompactions) isWaiting() bool {
	return m.runningCount.Load() == 0 && len(m.listRequests()) > 0
}

// isOverdue reports whether a request waits for automatic compactions after its deadline.
func (m *manualCompactions) isOverdue() bool {
	return m.isWaiting() && slices.ContainsFunc(m.listRequests(), func(request *compactionRequest) bool { return time.Now().After(request.deadline) })
}

// manualGrant is the pebble.CompactionGrantHandle of a manual compaction.
type manualGrant struct{ *compactionScheduler }

func (g manualGrant) Done() {
	g.manual.runningCount.Add(-1)
	g.compactionScheduler.Done()
}
