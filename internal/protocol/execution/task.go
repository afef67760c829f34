package execution

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// A released task is reused unless its buffers grew past maxReusedKeyCount.
	maxReusedKeyCount = 32
	// The memory of a task with its buffers, and of one key with its entry and partition.
	taskMemoryBytes = 768
	keyMemoryBytes  = 448
)

// stage is the progress of a task.
type stage uint8

const (
	stageQueued   stage = iota // It waits for its decision, earlier tasks or the store.
	stageReported              // It is granted all its queues and waits for other groups.
	stageResolved              // Its effects are known and it has left its queues.
)

// localKey is a task's use of one entry.
type localKey struct {
	entry *entry
	// previousUser is the entry's lastUser from before this task was queued.
	previousUser keyUser
	// after is the state that the task wrote, if written. The entry itself may have moved
	// on by the time that the task's slot is applied.
	after      txn.KeyState
	written    bool
	needsValue bool
}

// keyUser is element index of a task's keys.
type keyUser struct {
	taskHandle
	index int
}

func (k *localKey) writeState(after txn.KeyState) {
	k.entry.KeyState, k.entry.omittedBytes, k.entry.loaded, k.after, k.written = after, 0, true, after, true
}

// task is the execution state of one attempt in one group, from the delivery of its slot
// until its writes are collected. That is a few milliseconds, so reused tasks stay in the
// processor's cache; an attempt that waits for its slot is only its encoded bytes.
type task struct {
	taskState

	// keys holds the local elements of program.Keys, followed, if storesResult, by the key
	// of the stored result.
	keys    []localKey
	links   []queueLink  // One per distinct local partition.
	reports []txn.Report // By participant.
	// program is empty in a task that was created from its effects.
	program txn.Program
}

// taskState is the part of a task that is zeroed for reuse.
type taskState struct {
	wire.Ref
	slot  *slotState
	index int    // In the slices of slot.
	body  []byte // The encoding of program.
	// effects is set if a peer has supplied them, which makes evaluation unnecessary.
	effects *wire.RecordEntry

	stage         stage
	resultRegions uint8
	storesResult  bool
	// omitsValues marks a read that no client awaits from this region. It only takes its
	// position in the queues, and reports that it has no effect.
	omitsValues bool
	// A task of an undecided batch is queued like any other, and waits for the decision. If
	// it is excluded, it leaves the queues when they are granted.
	isUndecided, isExcluded      bool
	isReady, isLarge, isDeferred bool

	version      uint64
	waitCount    int // Queues that it is not granted, pending loads and scans, and its decision.
	loadCount    int // The loads among those.
	missingCount int // Of other groups' reports.
	omittedBytes int // Of the values that it needs.
	size         int // Its share of Executor.backlogSize.
	reportedAt   time.Duration
	scans        []txn.ScanResult
	shareState
}

func (t *task) getAnswer() *answer { return &t.slot.answers[t.index] }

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

// addTask appends an empty task to s.
func (e *Executor) addTask(s *slotState, id wire.AttemptID) *task {
	t := e.freeTasks.Get()
	t.Ref = wire.Ref{Slot: s.slot, ID: id}
	s.addTask(t, answer{})
	return t
}

// decodeProgram parses an attempt, which was validated before it got a vote.
func (e *Executor) decodeProgram(program *txn.Program, body []byte, ref wire.Ref) {
	if err := program.Decode(body, e.context.Layout.GroupCount); err != nil {
		panic(fmt.Sprintf("attempt %v is malformed: %v", ref, err))
	}
}

// queueProgram makes t the task that executes body, and queues it.
func (e *Executor) queueProgram(t *task, body []byte) {
	program := &t.program
	e.decodeProgram(program, body, t.Ref)
	t.body, t.missingCount = body, len(program.Groups)-1
	t.reports = slices.Grow(t.reports, len(program.Groups))[:len(program.Groups)]
	t.omitsValues = program.ReadOnly && t.resultRegions>>e.context.Region&1 == 0 && len(e.substitution.subscribers) == 0
	for i := range program.Keys {
		if key := &program.Keys[i]; program.IsLocal(i) {
			if p := e.linkPartition(t, topology.HashPartition(key.Key)); !t.omitsValues {
				e.useKey(t, p, entryKey{state.DataSpace, key.Key}).needsValue = key.Need != txn.NeedVersion
			}
		}
	}
	for _, scan := range program.Scans {
		if int(scan.Participant) == program.Participant {
			e.linkPartition(t, topology.HashPartition(scan.Prefix))
		}
	}
	if program.Participant == 0 && !program.ReadOnly {
		e.useResultKey(t, program.ID, topology.HashPartition(program.GetHomeKey()))
	}
	for i := range t.keys {
		e.loadEntry(t, t.keys[i].entry)
	}
	e.queueTask(t, len(body))
}

// queueEffects makes t a task that only writes effects, which needs no read, and queues it.
func (e *Executor) queueEffects(t *task, effects *wire.RecordEntry) {
	size := len(effects.StoredResult)
	for _, write := range effects.Writes {
		e.useKey(t, e.linkPartition(t, topology.HashPartition(write.Key)), entryKey{state.DataSpace, write.Key})
		size += len(write.Key) + len(write.Value)
	}
	if len(effects.StoredResult) > 0 {
		e.useResultKey(t, effects.RequestID, effects.HomePartition)
	}
	t.effects = effects
	e.queueTask(t, size)
}

func (e *Executor) useKey(t *task, p *partition, key entryKey) *localKey {
	used := e.overlay.pinEntry(p, key)
	if t.keys = append(t.keys, localKey{entry: used, previousUser: used.lastUser}); !t.program.ReadOnly {
		used.lastUser = keyUser{t.getHandle(), len(t.keys) - 1}
	}
	return &t.keys[len(t.keys)-1]
}

func (e *Executor) useResultKey(t *task, id txn.RequestID, homePartition uint64) {
	t.storesResult = true
	e.useKey(t, e.linkPartition(t, homePartition), entryKey{state.ResultSpace, newResultKey(&e.overlay.resultKeys, id, homePartition)})
}

func newResultKey(memory *arena.Arena[byte], id txn.RequestID, homePartition uint64) string {
	key := memory.Allocate(len(id) + 8)
	binary.BigEndian.PutUint64(key[copy(key, id[:]):], homePartition)
	return codec.AliasString(key)
}

// linkPartition returns the partition with hash, pinned once per task.
func (e *Executor) linkPartition(t *task, hash uint64) *partition {
	p := e.overlay.getOrCreatePartition(hash)
	if p.lastLinked != t.Ref {
		p.lastLinked = t.Ref
		p.pinCount++
		t.links = append(t.links, queueLink{partition: p, task: t})
	}
	return p
}

func (e *Executor) queueTask(t *task, size int) {
	e.addBacklog(t, size+taskMemoryBytes+keyMemoryBytes*max(len(t.keys), len(t.links)))
	isBlocked := false
	for i := range t.links {
		if link := &t.links[i]; !link.partition.pushLink(link) {
			t.waitCount, isBlocked = t.waitCount+1, true
			e.hot.observeQueue(link.partition)
		}
	}
	if isBlocked && t.missingCount > 0 {
		e.sharing.candidates = append(e.sharing.candidates, t.getHandle())
	}
	e.scheduleTask(t)
}

// releaseTask unpins what the task has pinned.
func (e *Executor) releaseTask(t *task) {
	for i := range t.keys {
		e.overlay.unpinEntry(t.keys[i].entry)
	}
	for i := range t.links {
		e.overlay.unpinPartition(t.links[i].partition)
	}
	if max(len(t.keys), len(t.program.Keys), len(t.links)) > maxReusedKeyCount {
		*t = task{}
		return
	}
	clear(t.keys)
	clear(t.links)
	clear(t.reports)
	t.program.Reset()
	t.taskState, t.keys, t.links, t.reports = taskState{}, t.keys[:0], t.links[:0], t.reports[:0]
	e.freeTasks.Put(t)
}

// getDataKeys returns the local elements of program.Keys.
func (t *task) getDataKeys() []localKey {
	if t.storesResult {
		return t.keys[:len(t.keys)-1]
	}
	return t.keys
}
