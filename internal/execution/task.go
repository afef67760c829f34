package execution

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	"github.com/forestamp/forestamp/internal/wire"
)

// stage is the progress of a task.
type stage uint8

const (
	stageHeld     stage = iota // Its slot is not delivered.
	stageQueued                // It waits for earlier tasks or for the store.
	stageReported              // It heads all its queues and waits for other groups.
	stageResolved              // It has all reports and has left its queues.
)

// localKey is a task's use of one entry.
type localKey struct {
	entry *entry
	// previousUser is the entry's lastUser from before this task was queued.
	previousUser *task
	// after is the state that the task wrote, if written. The entry itself may
	// have moved on by the time that the task's slot is applied.
	after   txn.KeyState
	written bool
}

// subscriber is a node that has pulled a report or result that is not ready.
type subscriber struct {
	node    topology.NodeID
	results bool
}

// task is the execution state of one attempt in one group. A report or a pull
// may create it before the attempt itself arrives.
type task struct {
	wire.Ref
	stage stage
	slot  *slotState
	*work // Nil before the attempt arrives and after its slot is applied.

	earlyReports []*wire.Report // Those that arrived before the attempt.
	subscribers  []subscriber
	ownReport    txn.Report
	result       *wire.Result // In the home group, once resolved.
}

// work is the part of a task that needs the attempt.
type work struct {
	attempt      *wire.Attempt
	participant  int
	writeVersion uint64
	// keys holds the local elements of Plan.Keys, followed, if storesResult, by
	// the key of the stored result.
	keys         []localKey
	storesResult bool
	links        []queueLink // One per distinct local partition.
	scans        []txn.ScanResult

	waitCount    int          // Queues that it does not head, and pending loads.
	reports      []txn.Report // By participant.
	missingCount int          // Of other groups' reports.
	reportedAt   time.Duration
	// The sharing epoch in which the evaluator was told of it, and the last pass
	// that found it impossible to describe.
	sharedEpoch, unsharablePass uint64

	keyBuffer    [4]localKey
	linkBuffer   [2]queueLink
	reportBuffer [4]txn.Report
}

// attach gives a held task its attempt and prefetches the local keys.
func (e *Executor) attach(t *task, attempt *wire.Attempt) {
	plan := &attempt.Plan
	w := takeFree(&e.freeWork)
	t.work, w.attempt, w.participant, w.missingCount = w, attempt, plan.GetParticipant(e.context.Group), len(plan.Groups)-1
	w.keys, w.links = w.keyBuffer[:0], w.linkBuffer[:0]
	w.reports = slices.Grow(w.reportBuffer[:0], len(plan.Groups))[:len(plan.Groups)]
	for i := range plan.Keys {
		if use := &plan.Keys[i]; int(use.Participant) == w.participant {
			w.keys = append(w.keys, localKey{entry: e.overlay.pinEntry(e.linkPartition(t, use.Key), entryKey{state.DataSpace, use.Key})})
		}
	}
	for i := range plan.Scans {
		if use := &plan.Scans[i]; int(use.Participant) == w.participant {
			e.linkPartition(t, use.Key)
		}
	}
	if w.storesResult = w.participant == 0 && !plan.ReadOnly; w.storesResult {
		home := e.linkPartition(t, plan.GetHomeKey())
		var key [24]byte
		binary.BigEndian.PutUint64(key[copy(key[:], plan.ID[:]):], xxhash.Sum64String(home.name))
		w.keys = append(w.keys, localKey{entry: e.overlay.pinEntry(home, entryKey{state.ResultSpace, string(key[:])})})
	}
	for _, report := range t.earlyReports {
		e.addReport(t, report.Group, report.Data)
	}
	t.earlyReports = nil
}

// linkPartition returns the partition of key, pinned once per task.
func (e *Executor) linkPartition(t *task, key string) *partition {
	p := e.overlay.pinPartition(topology.GetPartition(key))
	for i := 0; p.pinCount > 1 && i < len(t.links); i++ {
		if t.links[i].partition == p {
			p.pinCount--
			return p
		}
	}
	t.links = append(t.links, queueLink{partition: p, task: t})
	return p
}

// detach releases what attach pinned.
func (e *Executor) detach(t *task) {
	for i := range t.keys {
		e.overlay.unpinEntry(t.keys[i].entry)
	}
	for i := range t.links {
		e.overlay.unpinPartition(t.links[i].partition)
	}
	putFree(&e.freeWork, t.work)
	t.work = nil
}

// getDataKeys returns the local elements of Plan.Keys.
func (w *work) getDataKeys() []localKey {
	if w.storesResult {
		return w.keys[:len(w.keys)-1]
	}
	return w.keys
}

// isExpired reports whether attempt is a write past its request's window.
func isExpired(attempt *wire.Attempt, window time.Duration) bool {
	return !attempt.Plan.ReadOnly && attempt.Slot.GetEndTime() > attempt.Plan.ID.GetCreationTime()+window
}
