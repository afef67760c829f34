// Package execution runs the decided attempts of one replica in slot order per
// partition, exchanges reports with the other groups, and emits the store's writes.
package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// versionIndexBits is the width of a write's index within its slot, in a
	// version. Ordering's memory limit keeps a slot far below that many attempts.
	versionIndexBits = 20
	// maxRunCount and maxRunBytes keep a long queue that becomes ready from delaying votes.
	maxRunCount = 256
	maxRunBytes = 2 << 20
)

// Executor is the execution state machine of one node.
//
// A task emits its report only when the queues of all its partitions are granted,
// that is, when every earlier conflicting attempt, reads included, has all its
// reports. When a client gets a result, all transitive predecessors of its
// attempt have therefore been submitted, and a request that starts later cannot
// be one of them. This makes slot order strictly serializable whatever the clocks.
//
// Slots pass the marks retained <= applied <= collected <= executed <= delivered.
type Executor struct {
	context *protocol.Context
	overlay overlay
	slots   slotList

	// Every attempt of a slot in (retained, delivered] is listed there, except for
	// reads that a peer's record omitted.
	retained, executed, delivered     state.Slot
	executedAt                        time.Duration // When executed last advanced.
	heldSize, backlogSize, answerSize int

	ready     []*task
	throttled []*task // Ready but for the size of the backlog.
	freeTasks []*task

	evaluation txn.Evaluation
	keyStates  []txn.KeyState
	report     wire.Report // Scratch; never sent to this node itself.

	writer  writer
	records recordServer
	catchUp catchUp
	sharing sharing
	hot     hotPartitions

	pullTimer protocol.Timer
	// SyncDuration is the replica's latest log sync time, for traces.
	SyncDuration time.Duration
}

// NewExecutor returns an executor whose store has durably applied the slot applied.
func NewExecutor(context *protocol.Context, applied state.Slot) *Executor {
	return &Executor{
		context:  context,
		overlay:  overlay{partitions: newPartitionTable(), outstanding: map[uint64]*pendingRead{}},
		retained: applied, executed: applied, delivered: applied, executedAt: context.Now,
		writer:  writer{collected: applied, applied: applied, durable: applied, batchNumber: 1},
		sharing: sharing{epoch: 1, reportedSlots: make([]state.Slot, context.Layout.GroupCount)},
		records: recordServer{outstanding: map[uint64]recordQuery{}},
	}
}

// GetProgress returns the replica's position.
func (e *Executor) GetProgress() wire.Progress {
	return wire.Progress{
		Delivered: e.delivered, Executed: e.executed, Applied: e.writer.applied, Durable: e.writer.durable,
		Backlogged: e.backlogSize > e.getMaxBacklogSize()*3/4,
	}
}

// GetLag returns how long the oldest unresolved slot has been delivered.
func (e *Executor) GetLag() time.Duration {
	if slots := e.slots.getRange(e.executed, e.delivered); len(slots) > 0 {
		return e.context.Now - slots[0].deliveredAt
	}
	return 0
}

// HasCapacity reports whether another slot may be delivered. The oldest
// unresolved slot of the cluster never waits for a later one, so a full
// backlog cannot deadlock with another group's.
func (e *Executor) HasCapacity() bool { return e.backlogSize < e.getMaxBacklogSize() }

// getMaxBacklogSize bounds the memory of delivered slots that are not applied.
func (e *Executor) getMaxBacklogSize() int { return e.context.QueueBytes * 3 / 8 }

// Deliver queues the decided attempts of slot, in ascending order of ID. Every
// slot between the previous delivery and this one is empty.
func (e *Executor) Deliver(slot state.Slot, attempts []*wire.Attempt, fastPath bool) {
	e.deliverSlot(slot, attempts, fastPath, false)
}

func (e *Executor) deliverSlot(slot state.Slot, attempts []*wire.Attempt, fastPath, fromRecord bool) {
	if len(attempts) > 0 {
		s := e.slots.getOrCreate(slot)
		s.fromRecord, s.fastPath, s.voteWait = fromRecord, fastPath, e.context.ClusterTime-slot.GetEndTime()
		s.ids, s.answers, s.tasks = make([]wire.AttemptID, len(attempts)), make([]answer, len(attempts)), make([]*task, len(attempts))
	}
	slots := e.slots.getRange(e.delivered, slot)
	for _, s := range slots {
		e.heldSize -= s.size
		s.size, s.deliveredAt = 0, e.context.Now
	}
	writeVersion := uint64(slot) << versionIndexBits
	for i, attempt := range attempts {
		prefetchAttempts(getPrefetchGroup(attempts, i))
		s, t := slots[len(slots)-1], e.newTask(attempt)
		s.ids[i], s.tasks[i], t.slot, t.answer = t.ID, t, s, &s.answers[i]
		// Records omit reads, so only writes may advance the version.
		if !t.plan.ReadOnly {
			t.writeVersion = writeVersion
			writeVersion++
		}
		e.enqueueTask(t)
	}
	e.delivered = slot
	for _, s := range slots {
		for _, report := range s.earlyReports {
			e.HandleReport(report)
		}
		for _, early := range s.earlyPulls {
			e.HandlePull(early.from, early.pull)
		}
		s.earlyReports, s.earlyPulls = nil, nil
	}
}

func (e *Executor) addBacklog(s *slotState, size int) {
	s.size += size
	e.backlogSize += size
}

func (e *Executor) enqueueTask(t *task) {
	t.slot.unresolvedCount++
	t.slot.missingCount += t.missingCount
	e.addBacklog(t.slot, t.attempt.GetMemorySize()+taskMemoryBytes)
	for i := range t.links {
		if link := &t.links[i]; !link.partition.pushLink(link) {
			t.waitCount++
			e.hot.observeQueue(link.partition)
		}
	}
	if t.waitCount > 0 && t.missingCount > 0 {
		e.sharing.blocked = append(e.sharing.blocked, t.getHandle())
	}
	for i := range t.keys {
		used := t.keys[i].entry
		if t.keys[i].previousUser = used.lastUser; !t.plan.ReadOnly {
			used.lastUser = t.getHandle()
		}
		switch {
		case used.loaded:
			continue
		case used.firstWaiter == nil:
			used.firstWaiter = t
		default:
			used.waiters = append(used.waiters, t)
		}
		t.waitCount++
	}
	if t.waitCount == 0 {
		e.ready = append(e.ready, t)
	}
}

func (e *Executor) decrementWaitCount(t *task) {
	if t.waitCount--; t.waitCount == 0 {
		e.ready = append(e.ready, t)
	}
}

// CompleteRead accepts the result of a ReadBatch, which it then reuses.
func (e *Executor) CompleteRead(batch *state.ReadBatch) {
	read := e.overlay.outstanding[batch.ID]
	for i, loaded := range read.entries {
		prefetchLoaded(getPrefetchGroup(read.entries, i))
		loaded.KeyState, loaded.loaded = txn.KeyState{Value: batch.Entries[i].Value, Version: batch.Entries[i].Version}, true
		loaded.omittedBytes = int(batch.Entries[i].OmittedBytes)
		if batch.Entries[i].MayOmit { // A second load is charged in advance.
			e.addBacklog(loaded.firstWaiter.slot, len(loaded.Value))
		}
		e.decrementWaitCount(loaded.firstWaiter)
		for _, t := range loaded.waiters {
			e.decrementWaitCount(t)
		}
		loaded.firstWaiter, loaded.waiters = nil, nil
	}
	for i, s := range read.scans {
		e.continueScan(s, &batch.Ranges[i])
	}
	e.overlay.releaseRead(read)
}

// HasReadyTasks reports whether Run has work.
func (e *Executor) HasReadyTasks() bool { return len(e.ready) > 0 }

// Run advances the tasks that can advance, up to maxRunCount and maxRunBytes.
func (e *Executor) Run() {
	count, sizeLimit := 0, e.backlogSize+maxRunBytes
	for ; count < min(len(e.ready), maxRunCount) && e.backlogSize < sizeLimit; count++ {
		prefetchTasks(getPrefetchGroup(e.ready, count), true)
		t := e.ready[count]
		if t.stage == stageQueued {
			if !e.prepareReport(t) {
				continue
			}
			e.emitReport(t)
		}
		if t.missingCount == 0 {
			e.resolveTask(t)
		}
	}
	e.ready = slices.Delete(e.ready, 0, count)
	executed := e.delivered
	for _, s := range e.slots.getRange(e.executed, e.delivered) {
		if s.unresolvedCount > 0 {
			executed = s.slot - 1
			break
		}
	}
	if executed > e.executed || e.HasCapacity() {
		e.ready, e.throttled = append(e.ready, e.throttled...), nil
	}
	if executed > e.executed {
		e.executed, e.executedAt = executed, e.context.Now
	}
	if len(e.ready) > 0 {
		e.context.WakeAt(e.context.Now)
	}
}

func buildReport(plan *txn.Plan, slot state.Slot, window time.Duration, input *txn.ReportInput) txn.Report {
	if isExpired(plan, slot, window) {
		return txn.ExpiredReport
	}
	return txn.BuildReport(plan, input)
}

func (e *Executor) buildOwnReport(t *task) txn.Report {
	input := txn.ReportInput{Participant: t.participant, WriteVersion: t.writeVersion, Keys: e.keyStates[:0], Scans: t.scans, OmittedBytes: t.omittedBytes}
	for _, key := range t.getDataKeys() {
		input.Keys = append(input.Keys, key.entry.KeyState)
	}
	if t.storesResult {
		input.StoredResult = t.keys[len(t.keys)-1].entry.Value
	}
	e.keyStates = input.Keys
	return buildReport(&t.plan, t.Slot, e.context.RequestWindow, &input)
}

var verdictCounters = [...]protocol.Counter{
	txn.VerdictEvaluated: protocol.AttemptsEvaluated,
	txn.VerdictExcluded:  protocol.AttemptsExcluded,
	txn.VerdictDuplicate: protocol.AttemptsDuplicate,
	txn.VerdictIDReused:  protocol.AttemptsIDReused,
	txn.VerdictExpired:   protocol.AttemptsExpired,
}

// resolveTask evaluates a task that has all reports and releases its queues.
func (e *Executor) resolveTask(t *task) {
	plan := &t.plan
	verdict := e.evaluation.Run(plan, t.reports)
	e.context.Counters[verdictCounters[verdict]]++
	local := 0
	for i := range plan.Keys {
		if int(plan.Keys[i].Participant) == t.participant {
			if e.evaluation.Written[i] {
				t.keys[local].writeState(e.evaluation.After[i])
			}
			local++
		}
	}
	t.stage = stageResolved
	if t.participant == 0 {
		stored := e.emitResult(t, verdict)
		if t.storesResult && verdict == txn.VerdictEvaluated {
			t.keys[local].writeState(txn.KeyState{Value: stored, Version: 1})
		}
	}
	for i := range t.links {
		e.removeLink(&t.links[i])
	}
	if len(t.reports) == 1 { // No other group can pull the report.
		t.answer.report, t.reports[0] = nil, nil
	}
	t.slot.unresolvedCount--
}

func (k *localKey) writeState(after txn.KeyState) {
	k.entry.KeyState, k.entry.omittedBytes, k.after, k.written = after, 0, after, true
}

// Output is the storage work that a flush produced.
type Output struct {
	Write           *state.WriteBatch
	Reads           []*state.ReadBatch
	RecordReads     []*state.RecordRead
	SnapshotRegions []int // Of the peers to copy a snapshot from, if one is needed.
}

// Flush sends overdue pulls and returns the storage work. The slices are valid
// until the next call on the Executor.
func (e *Executor) Flush() Output {
	e.pullReports()
	e.hot.rotateWindow(e.context.Now)
	e.overlay.emitRead()
	output := Output{Write: e.emitWrite(), Reads: e.overlay.output, RecordReads: e.records.output, SnapshotRegions: e.pollCatchUp()}
	e.overlay.output, e.records.output = e.overlay.output[:0], e.records.output[:0]
	return output
}
