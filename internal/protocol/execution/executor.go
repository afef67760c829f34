// Package execution is the role that runs the attempts of one replica in slot order per
// partition, exchanges reports with the other groups, and emits the store's writes.
package execution

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Tuning holds the constants of the role. None affects safety.
type Tuning struct {
	// StepAttempts bounds the attempts that one step queues, so that reports leave and the
	// tasks stay in the processor's cache under a backlog.
	StepAttempts int
	// WriteInterval is the period over which writes to one key are coalesced.
	WriteInterval time.Duration
	// ShareSpan is the distance between two attempts of a partition below which they count
	// as a chain.
	ShareSpan time.Duration
	// ShareDelay is how long a task may be blocked before it counts as part of a chain.
	ShareDelay time.Duration
	// PullDelay is how long a report may be missing before it is requested.
	PullDelay time.Duration
	// DeferDelay is how long an unresolved attempt may hold back the applied slot.
	DeferDelay time.Duration
	// MinEvictedBytes is the size from which the steps of a deferred attempt may leave the memory.
	MinEvictedBytes int
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{
	StepAttempts: 1024, WriteInterval: 16 * time.Millisecond, ShareSpan: 120 * time.Millisecond, ShareDelay: 8 * time.Millisecond,
	PullDelay: 100 * time.Millisecond, DeferDelay: 3 * time.Second, MinEvictedBytes: 256,
}

// Executor is the state machine of protocol.RoleExecution.
//
// A task emits its report only when the queues of all its partitions are granted, that
// is, when every earlier conflicting attempt, reads included, has all its reports. When a
// client gets a result, all transitive predecessors of its attempt have therefore been
// submitted, and a request that starts later cannot be one of them. This makes slot order
// strictly serializable whatever the clocks.
//
// Slots pass the marks retained <= applied <= collected <= executed <= delivered. Every
// attempt up to executed is resolved or deferred.
type Executor struct {
	context *protocol.Context
	tuning  Tuning
	overlay overlay
	loader  loader
	scanner scanner
	// Every attempt of a slot in (retained, delivered] is listed in slots, except for reads
	// that a peer's record omitted. deferred lists those that outlast their slot's write.
	slots, deferred slotList

	retained, executed, delivered state.Slot
	executedAt                    time.Duration // When executed last advanced.
	oldest                        state.Slot    // The first slot that may have an unresolved attempt.
	oldestSince                   time.Duration
	// deliveries wait for memory. nextSlot is the Next of the last one that was queued.
	deliveries []*protocol.Delivery
	nextSlot   state.Slot
	// The memory of messages for undelivered slots, of all tasks that are not applied, of
	// the resolved ones among those, of the deferred ones that are not large, and of the answers.
	earlySize, backlogSize, resolvedSize, deferredSize, answerSize int

	ready      []*task
	freeMemory *taskMemoryPool
	resultKeys arena.Arena[byte]
	throttle   throttle
	eviction   eviction
	// largeResultTasks wait for memory for their results. It includes tasks that have since resolved.
	largeResultTasks handleHeap

	evaluation txn.Evaluation
	keyStates  []txn.KeyState // Scratch.

	outbox       outbox
	substitution substitution
	sharing      sharing
	writer       writer
	fetcher      *catchup.Fetcher
	nextProbeAt  time.Duration
	congestion   congestion
	hot          hotPartitions
	puller       puller

	remoteReports remoteReports

	progress       protocol.Progress // As last posted.
	progressMemory arena.Arena[protocol.Progress]
}

// New returns an executor whose store has durably applied the slot applied and holds the
// pending entries of state.DeferredSpace. Any of those may be a result of wire.OmitSteps.
func New(context *protocol.Context, tuning Tuning, applied state.Slot, pending []state.Entry) (*Executor, error) {
	e := &Executor{
		context: context, tuning: tuning, overlay: overlay{table: newPartitionTable(rand.Uint64())},
		freeMemory: new(taskMemoryPool), throttle: newThrottle(context),
		retained: applied, executed: applied, delivered: applied, executedAt: context.Now,
		scanner:      scanner{partitions: map[uint64]*scanQueue{}},
		outbox:       newOutbox(context.Layout),
		substitution: substitution{subscriptions: make([]subscription, context.Layout.GroupCount)},
		sharing:      sharing{epoch: 1, watched: make([]watchList, context.Layout.GroupCount)},
		puller:       puller{extraSlots: make([]int, context.Layout.GroupCount), queries: map[queryKey]bool{}},
		fetcher:      catchup.NewFetcher(context),
	}
	if err := e.restoreDeferred(pending); err != nil {
		return nil, fmt.Errorf("deferred attempts: %w", err)
	}
	resolved := e.getResolvedSlot(applied)
	e.writer = writer{collected: applied, applied: applied, resolved: resolved, synced: applied, durable: resolved, batchNumber: 1}
	return e, nil
}

// HandleInput accepts a message, an event of ordering, or a request or completion of the driver.
func (e *Executor) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case *protocol.Delivery:
		e.addDelivery(body)
	case protocol.Decision, protocol.UnlistedBatch:
		e.handleBatchEvent(body)
	case *wire.Reports:
		e.handleReports(input.Peer, body)
	case *wire.Pull:
		e.handlePull(input.Peer, body)
	case *wire.Subscription:
		e.handleSubscription(input.Peer, body)
	case protocol.ContradictedRegions:
		e.fetcher.SetContradictedRegions(body)
	case protocol.SnapshotInterruption:
		e.fetcher.HandleInterruption(body)
	case *wire.Records:
		e.handleRecords(input.Peer, body)
	case *state.ReadBatch:
		e.completeRead(body)
	case *catchup.ReportQuery:
		e.completeReportQuery(body)
	case *state.WriteBatch:
		e.completeWrite()
	case protocol.DurableSlot:
		e.setDurableSlot(state.Slot(body))
	case protocol.SendBacklog:
		e.throttle.queuedBytes = body
	case protocol.SyncRequest:
		e.writer.syncRequest = body
	case protocol.CutRequest:
		e.requestCut(state.Slot(body))
	}
}

// Flush advances every task that can advance, and emits messages and storage requests.
func (e *Executor) Flush() {
	e.evictDeferredTasks()
	e.queueSlots()
	e.runTasks()
	e.shareTasks()
	e.flushOutbox()
	e.emitRead()
	e.loadEvictedSteps()
	e.startScans()
	e.pollSubscriptions()
	e.pullReports()
	e.emitWrite()
	e.pollFetcher()
	e.reportCongestion()
	e.throttle.emittedBytes = 0
	e.hot.rotateWindow(e.context.Now)
	if progress := e.GetProgress(); progress != e.progress {
		e.progress = progress
		posted := &e.progressMemory.Clone([]protocol.Progress{progress})[0]
		e.context.Post(protocol.RoleNetwork, posted)
		if progress.Recorded == progress.Delivered || progress.Synced == progress.Applied { // Recovery may wait for these.
			e.context.Post(protocol.RoleOrdering, posted)
		} else {
			e.context.PostLazily(protocol.RoleOrdering, posted)
		}
	}
	if len(e.ready) > 0 || e.canQueueSlot() {
		e.context.WakeAt(e.context.Now)
	}
}

// GetProgress returns the replica's position.
func (e *Executor) GetProgress() protocol.Progress {
	awaited, w := max(e.nextSlot, e.delivered+1), &e.writer
	if len(e.deliveries) > 0 {
		awaited = max(min(awaited, e.deliveries[0].Slot), e.delivered+1)
	}
	for _, read := range e.loader.outstanding {
		if read.slot != 0 {
			awaited = min(awaited, read.slot)
		}
	}
	return protocol.Progress{
		Progress:     wire.Progress{Awaited: awaited, Delivered: e.delivered, Applied: w.applied, Resolved: w.resolved, Durable: w.durable},
		AwaitedSince: e.findPostTime(awaited),
		Recorded:     e.fetcher.GetRecordedSlot(), Synced: min(w.synced, w.applied),
	}
}

// findPostTime returns when ordering delivered the awaited slot, or 0 if it has not.
func (e *Executor) findPostTime(awaited state.Slot) time.Duration {
	if awaited > e.delivered && len(e.deliveries) > 0 {
		return e.deliveries[0].PostedAt
	}
	if s := e.slots.findSlot(awaited); s != nil {
		return s.postedAt
	}
	return 0
}

// GetLag returns how long the oldest unresolved attempt has been queued. While a group is
// blocked, deferred attempts wait on every replica, so they do not count.
func (e *Executor) GetLag() time.Duration {
	for s := range e.listUnresolvedSlots() {
		if s.slot > e.writer.collected || !e.context.HasBlockedGroup() {
			return e.context.Now - s.deliveredAt
		}
	}
	return 0
}

// getMaxBacklogSize bounds the memory of the tasks that are not applied, apart from the large ones.
// It includes the part of their share that those do not use.
func (e *Executor) getMaxBacklogSize() int {
	return e.context.GetQueueBytes(protocol.BacklogShare) + max(e.context.GetQueueBytes(protocol.LargeReadShare)-e.throttle.size, 0)
}

// hasCapacity reports whether another slot may be queued. The oldest unresolved slot of
// the cluster never waits for a later one, so a full backlog cannot deadlock with another
// group's. Deferred tasks may fill it for as long as a group is down, so the others have a
// reserve beyond it.
func (e *Executor) hasCapacity() bool {
	limit := e.getMaxBacklogSize()
	return e.getSmallBacklogSize() < min(max(limit, e.deferredSize+limit/4), limit*3/2)
}

func (e *Executor) getSmallBacklogSize() int { return e.backlogSize - e.throttle.size }

func (e *Executor) addBacklog(t *task, size int) {
	t.size += size
	if e.backlogSize += size; t.isLarge {
		e.throttle.size += size
	} else if t.isDeferred {
		e.deferredSize += size
	}
}

func (e *Executor) decrementWaitCount(t *task) {
	t.waitCount--
	e.scheduleTask(t)
}

// scheduleTask lets t run unless it waits for a queue, a decision or the store.
func (e *Executor) scheduleTask(t *task) {
	if t.waitCount == 0 && !t.isReady && t.stage != stageResolved {
		t.isReady, e.ready = true, append(e.ready, t)
	}
}

func (e *Executor) runTasks() {
	for index := 0; index < len(e.ready) || e.resumeLargeResultTask() || e.startLargeTask(); index++ {
		prefetchTasks(e.ready, index)
		t := e.ready[index]
		t.isReady = false
		switch {
		case t.isExcluded || t.effects != nil:
			e.applyEffects(t)
		case t.stage == stageQueued && !e.prepareReport(t):
			continue
		default:
			if t.stage == stageQueued {
				e.emitReport(t)
			}
			if t.missingCount > 0 || !e.prepareEvaluation(t) || !e.prepareResult(t) {
				continue
			}
			e.evaluateTask(t)
		}
		e.finishTask(t)
	}
	e.ready = e.ready[:0]
	e.advanceExecuted()
}

func (e *Executor) advanceExecuted() {
	executed := e.delivered
	for _, s := range e.slots.getRange(e.executed, e.delivered) {
		if s.unresolvedCount > 0 {
			executed = s.slot - 1
			break
		}
	}
	if executed > e.executed {
		e.executed, e.executedAt = executed, e.context.Now
	}
	if oldest := e.getResolvedSlot(e.executed) + 1; oldest != e.oldest {
		e.oldest, e.oldestSince = oldest, e.context.Now
	}
}

// assignVersion chooses the version of a write's keys: the slot, followed by a number
// above that of every earlier write to its partitions in the slot. Unlike a position in
// the slot, this needs no decision on unrelated attempts. Each partition's writes get
// theirs in order, once all ahead of them are decided.
func (e *Executor) assignVersion(t *task) {
	if t.version != 0 || t.program.ReadOnly {
		return
	}
	t.version = uint64(t.Slot) << wire.VersionIndexBits
	for i := range t.links {
		if p := t.links[i].partition; p != nil {
			t.version = max(t.version, p.lastVersion+1)
		}
	}
	for i := range t.links {
		if p := t.links[i].partition; p != nil {
			p.lastVersion = t.version
		}
	}
}

// listKeyStates returns the current state of the task's local keys, in scratch memory.
func (e *Executor) listKeyStates(t *task) []txn.KeyState {
	e.keyStates = e.keyStates[:0]
	for i := range t.getDataKeys() {
		e.keyStates = append(e.keyStates, t.keys[i].getCurrent().KeyState)
	}
	return e.keyStates
}

func (e *Executor) buildReport(t *task) txn.Report {
	switch e.assignVersion(t); {
	case t.omitsValues:
		return txn.ExcludedReport
	case e.context.IsExpired(&t.program, t.Slot):
		return txn.ExpiredReport
	}
	input := txn.ReportInput{WriteVersion: t.version, Keys: e.listKeyStates(t), Scans: t.scans, OmittedBytes: t.omittedBytes, StoredResult: t.getStoredResult()}
	return e.evaluation.BuildReport(&t.program, &input)
}

var verdictCounters = [...]protocol.Counter{
	txn.VerdictEvaluated: protocol.AttemptsEvaluated,
	txn.VerdictExcluded:  protocol.AttemptsExcluded,
	txn.VerdictDuplicate: protocol.AttemptsDuplicate,
	txn.VerdictIDReused:  protocol.AttemptsIDReused,
	txn.VerdictExpired:   protocol.AttemptsExpired,
}

// evaluateTask computes the outcome of a task that has all reports, and applies its share.
func (e *Executor) evaluateTask(t *task) {
	program := &t.program
	if program.ReadOnly && (program.Participant != 0 || t.omitsValues) {
		return
	}
	verdict := e.evaluation.Run(program, t.reports, e.listKeyStates(t))
	e.context.Counters[verdictCounters[verdict]]++
	local, writtenBytes := 0, 0
	for i := range program.Keys {
		if program.IsLocal(i) {
			if e.evaluation.Written[i] {
				t.keys[local].writeState(e.evaluation.After[i])
				writtenBytes += len(e.evaluation.After[i].Value)
			}
			local++
		}
	}
	if !t.isLarge && writtenBytes > len(t.body) { // The values of adds and moves. See finishReading for a large task.
		e.addBacklog(t, writtenBytes-len(t.body))
	}
	if program.Participant != 0 {
		return
	}
	var result []byte
	switch verdict {
	case txn.VerdictEvaluated:
		stored := e.evaluation.EncodeStoredResult()
		if result = txn.GetResult(stored); t.storesResult {
			t.keys[local].writeState(txn.KeyState{Value: stored, Version: 1})
		}
	case txn.VerdictDuplicate:
		result = t.reports[0][1:]
	}
	e.emitResult(t, verdict, result)
}

// finishTask releases the queues of a task whose effects are applied.
func (e *Executor) finishTask(t *task) {
	t.stage = stageResolved
	for i := range t.links {
		e.removeLink(&t.links[i])
	}
	e.finishSharing(t)
	if t.slot.unresolvedCount--; t.isLarge {
		e.finishReading(t)
	}
	if t.program.ReadOnly {
		e.releaseReadData(t)
	}
	if e.resolvedSize += t.size; t.isDeferred {
		e.collectDeferred(t)
	}
}
