package execution

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The memory of a task with the spare capacity of its slot, of a local key with its share of a
// partition, and of any key of its program. BenchmarkBacklogMemory compares them with the heap.
const (
	taskMemoryBytes       = 1408
	keyMemoryBytes        = 352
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
	// omitsValues marks a read that no client awaits from this region. It only takes its
	// position in the queues, and reports that it has no effect.
	omitsValues bool
	// A task of an undecided batch is queued like any other, and waits for the decision. If
	// it is excluded, it leaves the queues when they are granted.
	isUndecided, isExcluded bool
	isReady, isDeferred     bool

	waitCount    int32 // Queues that it is not granted, pending loads and scans, and its decision.
	loadCount    int32 // The loads among those.
	missingCount int32 // Of other groups' reports.
	size         int   // Its share of Executor.backlogSize.
	version      uint64
	batchNumber  uint64 // Of the write batch that has collected it.
	reportedAt   time.Duration

	// keys holds the local elements of program.Keys, followed, if storesResult, by the key of
	// the stored result.
	keys    []localKey
	links   []queueLink  // One per distinct local partition.
	reports []txn.Report // By participant.
	// effects is set if a peer has supplied them, which makes evaluation unnecessary. program is
	// empty in a task that was created from them.
	effects *wire.RecordEntry
	program txn.Program
	body    []byte // The encoding of program.
	scans   []txn.ScanResult
	stub    *stub // Set if the task only stands for unloaded ones.
	shareState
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

// addTask appends an empty task to s.
func (e *Executor) addTask(s *slotState, id wire.AttemptID) *task {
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

// decodeProgram parses an attempt, which was validated before it got a vote.
func (e *Executor) decodeProgram(program *txn.Program, body []byte, ref wire.Ref) {
	if err := program.Decode(body, e.context.Layout.GroupCount); err != nil {
		panic(fmt.Sprintf("attempt %v is malformed: %v", ref, err))
	}
}

// setProgram makes t the task that executes body.
func (e *Executor) setProgram(t *task, body []byte) {
	const usualKeyCount = 8
	program, m := &t.program, t.slot.memory
	program.Keys, program.Groups = m.programKeys.Reserve(usualKeyCount, 6*m.taskCount), m.groups.Reserve(usualKeyCount, 4*m.taskCount)
	e.decodeProgram(program, body, t.Ref)
	program.Keys, program.Groups = m.programKeys.Commit(program.Keys), m.groups.Commit(program.Groups)
	t.body, t.missingCount, t.reports = body, int32(len(program.Groups)-1), m.reports.Allocate(len(program.Groups), 3*m.taskCount)
	t.omitsValues = program.ReadOnly && t.resultRegions>>e.context.Region&1 == 0 && len(e.substitution.subscribers) == 0
	e.startKeys(t, len(program.Keys)+len(program.Scans))
	for i := range program.Keys {
		if key := &program.Keys[i]; program.IsLocal(i) {
			if link := e.addLink(t, topology.HashPartition(key.Key)); !t.omitsValues {
				t.keys = append(t.keys, localKey{key: key.Key, link: link, repeatCount: key.RepeatCount, needsValue: key.Need != txn.NeedVersion})
			}
		}
	}
	for _, scan := range program.Scans {
		if int(scan.Participant) == program.Participant {
			e.addLink(t, topology.HashPartition(scan.Prefix))
		}
	}
	if program.Participant == 0 && !program.ReadOnly { // The first link is that of the first key, unless a scan precedes it.
		home := t.links[0].hash
		if len(program.Scans) > 0 {
			home = topology.HashPartition(program.GetHomeKey())
		}
		e.addResultKey(t, program.ID, home)
	}
	e.finishKeys(t, len(body))
}

// setEffects makes t a task that only writes effects, which needs no read.
func (e *Executor) setEffects(t *task, effects *wire.RecordEntry) {
	e.startKeys(t, len(effects.Writes))
	for _, write := range effects.Writes {
		t.keys = append(t.keys, localKey{key: write.Key, link: e.addLink(t, topology.HashPartition(write.Key))})
	}
	if len(effects.StoredResult) > 0 {
		e.addResultKey(t, effects.RequestID, effects.HomePartition)
	}
	t.effects = effects
	e.finishKeys(t, getEffectBytes(effects))
}

func getEffectBytes(effects *wire.RecordEntry) int {
	size := len(effects.StoredResult)
	for _, write := range effects.Writes {
		size += len(write.Key) + len(write.Value)
	}
	return size
}

func (e *Executor) startKeys(t *task, keyCount int) {
	m := t.slot.memory
	t.keys, t.links = m.keys.Reserve(keyCount+1, 4*m.taskCount), m.links.Reserve(keyCount+1, 3*m.taskCount)
}

func (e *Executor) finishKeys(t *task, size int) {
	t.keys, t.links = t.slot.memory.keys.Commit(t.keys), t.slot.memory.links.Commit(t.links)
	e.addBacklog(t, size+taskMemoryBytes+keyMemoryBytes*max(len(t.keys), len(t.links))+programKeyMemoryBytes*len(t.program.Keys))
}

// addLink returns the index of the task's link to the partition with hash.
func (e *Executor) addLink(t *task, hash uint64) uint16 {
	for index := range t.links {
		if t.links[index].hash == hash {
			return uint16(index)
		}
	}
	t.links = append(t.links, queueLink{hash: hash, task: t})
	return uint16(len(t.links) - 1)
}

func (e *Executor) addResultKey(t *task, id txn.RequestID, homePartition uint64) {
	key := e.resultKeys.Allocate(len(id) + 8)
	binary.BigEndian.PutUint64(key[copy(key, id[:]):], homePartition)
	t.storesResult, t.keys = true, append(t.keys, localKey{key: codec.AliasString(key), space: state.ResultSpace, link: e.addLink(t, homePartition)})
}

// queueTasks queues new tasks in order, and starts to load their keys.
func (e *Executor) queueTasks(tasks []*task) {
	for index, t := range tasks {
		if index%prefetchGroupLength == 0 {
			e.overlay.table.prefetchPartitions(tasks[index:min(index+prefetchGroupLength, len(tasks))])
		}
		isBlocked := false
		for i := range t.links {
			if !e.overlay.joinPartition(&t.links[i]) {
				t.waitCount, isBlocked = t.waitCount+1, true
				e.hot.observeQueue(t.links[i].partition)
			}
		}
		e.separateLoads(t)
		for i := range t.keys {
			if e.overlay.shareKey(t, i); t.effects == nil {
				e.loadKey(t, &t.keys[i])
			}
		}
		e.separateLoads(t)
		if isBlocked && t.missingCount > 0 {
			e.watchBlockedTask(t)
		}
		e.scheduleTask(t)
	}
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
