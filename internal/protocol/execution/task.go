package execution

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
)

// The memory of a task with the spare capacity of its slot, of a local key with its share of a
// partition, and of any key of its program. BenchmarkBacklogMemory compares them with the heap.
const (
	taskMemoryBytes       = 1408
	keyMemoryBytes        = 368
	programKeyMemoryBytes = 48
)

// stage is the progress of a task.
type stage uint8

const (
	stageQueued   stage = iota // It waits for its decision, earlier tasks or the store.
	stageReported              // It is granted all its queues and waits for other groups.
	stageResolved              // Its effects are known and it has left its queues.
)

// task is the execution state of one attempt in one group, from the delivery of its slot until
// its writes are applied. An attempt that waits for its slot is only its encoded bytes.
type task struct {
	wire.Ref
	slot  *slotState
	index int32 // In the slices of slot.

	stage         stage
	resultRegions uint8
	storesResult  bool
	// omitsValues marks a large read that no client awaits from this region. It only takes its
	// position in the queues, and reports that it has no effect.
	omitsValues bool
	// A task of an undecided batch is queued like any other, and waits for the decision. If
	// it is excluded, it leaves the queues when they are granted.
	isUndecided, isExcluded bool
	isReady, isDeferred     bool
	hasReaders              bool // A local read may wait for it.
	// mayReportEarly is set while it has a mirror link and has not tried to report. See moving_links.go.
	mayReportEarly, hasReportedEarly bool

	waitCount    int32 // Queues that it is not granted, pending loads and scans, and its decision.
	loadCount    int32 // The loads among those.
	missingCount int32 // Of other groups' reports.
	size         int   // Its share of memoryAccounts.backlogSize.

	// keys holds the local elements of program.Keys, then those of addDeletedKeys, and, if storesResult, the key of
	// the stored result.
	keys    []localKey
	links   []queueLink  // One per distinct local partition.
	reports []txn.Report // By participant.
	stub    *stub        // Set if the task only stands for unloaded ones.
	// effects is set if a peer has supplied them, which makes evaluation unnecessary. program is
	// empty in a task that was created from them.
	effects *wire.RecordEntry
	shareState
	// The fields above, and the start of program, are all that a report, a lane or a search of the slot needs. See prefetchHead.
	program txn.Program

	version     uint64
	batchNumber uint64 // Of the write batch that has collected it.
	reportedAt  time.Duration
	body        []byte // The encoding of program.
	scans       []txn.ScanResult
	throttleState
	evictionState
}

func (t *task) getAnswer() *answer { return &t.slot.answers[t.index] }

// taskHandle refers to a task whose memory may since have been reused.
type taskHandle struct {
	task *task
	ref  wire.Ref
}

func (t *task) getHandle() taskHandle { return taskHandle{t, t.Ref} }

// isBefore reports whether the task still exists and has not reached limit.
func (h taskHandle) isBefore(limit stage) bool {
	return h.task != nil && h.task.Ref == h.ref && h.task.stage < limit
}

// createTask appends an empty task to s.
func (s *slotState) createTask(id wire.AttemptID) *task {
	t := s.allocateTask(id)
	s.addTask(t, answer{})
	return t
}

func (s *slotState) allocateTask(id wire.AttemptID) *task {
	t := &s.memory.tasks.Allocate(1, s.memory.taskCount)[0]
	t.Ref = wire.Ref{Slot: s.slot, ID: id}
	return t
}

// clearTask invalidates the handles of t, and drops its references.
func (t *task) clearTask() {
	clear(t.keys)
	clear(t.reports)
	clear(t.program.Keys)
	*t = task{}
}

// setProgram makes t the task that executes body.
func (e *Executor) setProgram(t *task, body []byte) {
	e.accounts.addBacklog(t, e.phases.getSerialPart().builder.setProgram(t, body, len(e.substitution.subscribers) > 0))
}

// getDataKeys returns the local elements of program.Keys.
func (t *task) getDataKeys() []localKey {
	if t.storesResult {
		return t.keys[:len(t.keys)-1]
	}
	return t.keys
}

// getStoredResult returns the result of an earlier attempt of the request, in the home group.
func (t *task) getStoredResult() []byte {
	if !t.storesResult {
		return nil
	}
	return t.keys[len(t.keys)-1].getCurrent().Value
}
