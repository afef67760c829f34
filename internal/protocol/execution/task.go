package execution

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/prefetch"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// A released task is reused unless its buffers grew past maxReusedKeyCount.
	maxFreeTasks      = 4096
	maxReusedKeyCount = 32
	// taskMemoryBytes is the size of a small task with its buffers and partitions.
	taskMemoryBytes = 3 << 10
)

// stage is the progress of a task.
type stage uint8

const (
	stageQueued   stage = iota // It waits for earlier tasks or for the store.
	stageReported              // It is granted all its queues and waits for other groups.
	stageResolved              // It has all reports and has left its queues.
)

// localKey is a task's use of one entry.
type localKey struct {
	entry *entry
	// previousUser is the entry's lastUser from before this task was queued.
	previousUser taskHandle
	// after is the state that the task wrote, if written. The entry itself may
	// have moved on by the time that the task's slot is applied.
	after      txn.KeyState
	written    bool
	needsValue bool // Of its element of Plan.Keys.
}

// subscriber is a node that has pulled a report or result that is not ready.
type subscriber struct {
	node    topology.NodeID
	results bool
}

// task is the execution state of one attempt in one group, from the delivery of
// its slot until the slot's writes are collected. That is a few milliseconds, so
// reused tasks stay in the processor's cache; an attempt that waits for its slot
// is only its encoded bytes.
type task struct {
	taskProgress

	// keys holds the local elements of plan.Keys, followed, if storesResult, by
	// the key of the stored result.
	keys    []localKey
	links   []queueLink  // One per distinct local partition.
	reports []txn.Report // By participant.
	plan    txn.Plan
}

// taskProgress is the part of a task that is zeroed for reuse.
type taskProgress struct {
	wire.Ref
	attempt *wire.Attempt
	slot    *slotState
	answer  *answer

	stage        stage
	storesResult bool
	participant  int
	writeVersion uint64
	waitCount    int // Queues that it is not granted, and pending loads.
	missingCount int // Of other groups' reports.
	omittedBytes int // Of the values that it needs.
	reportedAt   time.Duration
	// The sharing epoch in which the evaluator was told of it, and the last pass
	// that found it impossible to describe.
	sharedEpoch, unsharablePass uint64

	scans       []txn.ScanResult
	subscribers []subscriber
}

// allocateTask returns a task whose buffers, sized for a small request, adjoin it.
func allocateTask() *task {
	memory := new(struct {
		task
		reports    [3]txn.Report
		links      [4]queueLink
		keys       [5]localKey
		uses       [8]txn.KeyUse
		conditions [2]txn.Condition
		operations [6]txn.Operation
	})
	t := &memory.task
	t.reports, t.links, t.keys = memory.reports[:0], memory.links[:0], memory.keys[:0]
	t.plan.Keys, t.plan.Conditions, t.plan.Operations = memory.uses[:0], memory.conditions[:0], memory.operations[:0]
	return t
}

// takeTask returns an unused task, and prefetches the next ones.
func (e *Executor) takeTask() *task {
	last := len(e.freeTasks) - 1
	if last < 0 {
		return allocateTask()
	}
	if last >= 2 {
		prefetch.LoadObject(e.freeTasks[last-2])
		next := e.freeTasks[last-1]
		prefetch.LoadSlice(next.plan.Conditions)
		prefetch.LoadSlice(next.plan.Operations)
		prefetch.LoadSlice(next.plan.Keys)
		prefetch.LoadSlice(next.keys[:cap(next.keys)])
		prefetch.LoadSlice(next.links[:cap(next.links)])
	}
	t := e.freeTasks[last]
	e.freeTasks = e.freeTasks[:last]
	return t
}

// taskHandle refers to a task that may since have been released and reused.
type taskHandle struct {
	task *task
	ref  wire.Ref
}

func (t *task) getHandle() taskHandle { return taskHandle{t, t.Ref} }

// isBefore reports whether the task still exists and has not reached limit.
func (h taskHandle) isBefore(limit stage) bool {
	return h.task != nil && h.task.Ref == h.ref && h.task.stage < limit
}

// decodePlan parses an attempt, which was validated when its frame was decoded.
func decodePlan(plan *txn.Plan, attempt *wire.Attempt, layout topology.Layout) {
	if err := plan.Decode(attempt.Body, layout); err != nil {
		panic(fmt.Sprintf("attempt %v is malformed: %v", attempt.Ref, err))
	}
}

// newTask returns the task of attempt, and starts to load its local keys.
func (e *Executor) newTask(attempt *wire.Attempt) *task {
	t := e.takeTask()
	plan := &t.plan
	decodePlan(plan, attempt, e.context.Layout)
	t.Ref, t.attempt, t.participant, t.missingCount = attempt.Ref, attempt, plan.GetParticipant(e.context.Group), len(plan.Groups)-1
	if t.participant < 0 {
		panic(fmt.Sprintf("attempt %v has no key in group %d", attempt.Ref, e.context.Group))
	}
	t.reports = slices.Grow(t.reports, len(plan.Groups))[:len(plan.Groups)]
	for i := range plan.Keys {
		if use := &plan.Keys[i]; int(use.Participant) == t.participant {
			e.overlay.partitions.prefetchBucket(hashPartition(topology.GetPartition(use.Key)))
		}
	}
	for i := range plan.Keys {
		if use := &plan.Keys[i]; int(use.Participant) == t.participant {
			t.keys = append(t.keys, localKey{entry: e.overlay.pinEntry(e.linkPartition(t, use.Key), entryKey{state.DataSpace, use.Key}), needsValue: use.NeedsValue})
		}
	}
	for i := range plan.Scans {
		if use := &plan.Scans[i]; int(use.Participant) == t.participant {
			e.linkPartition(t, use.Key)
		}
	}
	if t.storesResult = t.participant == 0 && !plan.ReadOnly; t.storesResult {
		home := e.linkPartition(t, plan.GetHomeKey())
		var key [24]byte
		binary.BigEndian.PutUint64(key[copy(key[:], plan.ID[:]):], xxhash.Sum64String(home.name))
		t.keys = append(t.keys, localKey{entry: e.overlay.pinEntry(home, entryKey{state.ResultSpace, string(key[:])})})
	}
	return t
}

// linkPartition returns the partition of key, pinned once per task.
func (e *Executor) linkPartition(t *task, key string) *partition {
	name := topology.GetPartition(key)
	p := e.overlay.getOrCreatePartition(name, hashPartition(name))
	if p.lastLinked != t.Ref {
		p.lastLinked = t.Ref
		p.pinCount++
		t.links = append(t.links, queueLink{partition: p, task: t})
	}
	return p
}

// releaseTask unpins what newTask pinned.
func (e *Executor) releaseTask(t *task) {
	for i := range t.keys {
		e.overlay.unpinEntry(t.keys[i].entry)
	}
	for i := range t.links {
		e.overlay.unpinPartition(t.links[i].partition)
	}
	if len(e.freeTasks) >= maxFreeTasks || len(t.plan.Conditions)+len(t.plan.Operations) > maxReusedKeyCount {
		*t = task{}
		return
	}
	clear(t.keys)
	clear(t.links)
	clear(t.reports)
	t.plan.Reset()
	t.taskProgress, t.keys, t.links, t.reports = taskProgress{}, t.keys[:0], t.links[:0], t.reports[:0]
	e.freeTasks = append(e.freeTasks, t)
}

// getDataKeys returns the local elements of plan.Keys.
func (t *task) getDataKeys() []localKey {
	if t.storesResult {
		return t.keys[:len(t.keys)-1]
	}
	return t.keys
}

// isExpired reports whether plan, stamped with slot, is a write past its window.
func isExpired(plan *txn.Plan, slot state.Slot, window time.Duration) bool {
	return !plan.ReadOnly && slot.GetEndTime() > plan.ID.GetCreationTime()+window
}
