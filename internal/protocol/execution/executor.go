package execution

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
)

// Tuning holds the constants of the role. None affects safety.
type Tuning struct {
	// StepAttempts bounds the attempts that one step queues, so that reports leave and the
	// tasks stay in the processor's cache under a backlog.
	StepAttempts int
	// ForkAttempts is the number of attempts from which a phase of a step runs on several cores.
	ForkAttempts int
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
	StepAttempts: 2048, ForkAttempts: 512, WriteInterval: 16 * time.Millisecond, ShareSpan: 120 * time.Millisecond, ShareDelay: 8 * time.Millisecond,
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
	context    *protocol.Context
	tuning     Tuning
	phases     *phaseRunner
	overlay    overlay
	loader     loader
	scanner    scanner
	systemRows systemRows
	localReads localReads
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
	logFloor   state.Slot // The last protocol.LogFloor.
	accounts   memoryAccounts

	ready       []*task
	mirrorReady []taskHandle // See moving_links.go.
	freeMemory  *taskMemoryPool
	throttle    throttle
	eviction    eviction
	// largeResultTasks wait for memory for their results. It includes tasks that have since resolved.
	largeResultTasks handleHeap

	// Scratch.
	builtSlots      []builtSlot
	newTasks        []*task
	outcomes        []outcome
	receivedReports []receivedReport

	outbox       outbox
	substitution substitution
	sharing      sharing
	writer       writer
	fetcher      *catchup.Fetcher
	nextProbeAt  time.Duration
	congestion   congestion
	hot          hotPartitions
	puller       puller
	detector     *divergence.Detector

	progress       protocol.Progress // As last posted.
	progressMemory arena.Arena[protocol.Progress]
}

// New returns an executor whose store has durably applied the slot applied with effectSum, and holds the
// pending entries of state.DeferredSpace. Any of those may be a result of wire.OmitSteps.
func New(context *protocol.Context, tuning Tuning, applied state.Slot, effectSum state.EffectSum, pending []state.Entry) (*Executor, error) {
	e := &Executor{
		context: context, tuning: tuning, phases: newPhaseRunner(context, tuning.ForkAttempts), overlay: newOverlay(rand.Uint64()),
		loader: loader{context: context}, freeMemory: new(taskMemoryPool), throttle: newThrottle(context),
		retained: applied, executed: applied, delivered: applied, executedAt: context.Now,
		substitution: substitution{context: context},
		systemRows:   newSystemRows(context, applied), fetcher: catchup.NewFetcher(context),
	}
	e.localReads.lastWrites.floor, e.localReads.writtenRows = applied, map[uint64]*writtenRows{}
	e.accounts = memoryAccounts{context: context, throttle: &e.throttle}
	e.scanner = scanner{loader: &e.loader, partitions: map[uint64]*scanQueue{}}
	e.outbox = newOutbox(context, &e.substitution)
	e.sharing = sharing{
		context: context, outbox: &e.outbox, substitution: &e.substitution, getResolvedSlot: func() state.Slot { return e.getResolvedSlot(e.executed) },
		epoch: 1,
	}
	e.puller = puller{context: context, tuning: &e.tuning, throttle: &e.throttle, queries: map[queryKey]bool{}}
	e.HandleLayout()
	e.detector = divergence.New(context, applied, effectSum, e.hasDeferredAttempt)
	if err := e.restoreDeferred(pending); err != nil {
		return nil, fmt.Errorf("deferred attempts: %w", err)
	}
	resolved := e.getResolvedSlot(applied)
	e.writer = writer{
		context: context, phases: e.phases, detector: e.detector,
		collected: applied, applied: applied, resolved: resolved, synced: applied, durable: resolved, batchNumber: 1,
	}
	return e, nil
}

// HandleInput accepts a message, an event of ordering, or a request or completion of the driver.
func (e *Executor) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case *protocol.Delivery:
		e.addDelivery(body)
	case protocol.LogFloor:
		e.withdrawDeliveries(state.Slot(body))
	case protocol.Decision, protocol.UnlistedBatch:
		e.handleBatchEvent(body)
	case *wire.Reports:
		e.handleReports(input.Peer, body)
	case *wire.Pull:
		e.handlePull(input.Peer, body)
	case *wire.ReadRequests:
		e.handleReadRequests(input.Peer, body)
	case protocol.ArrivedWrites:
		e.addArrivedWrites(body)
	case *wire.Subscription:
		e.handleSubscription(input.Peer, body)
	case *wire.EffectDigests, divergence.MaxIndependence:
		e.detector.HandleInput(input)
	case protocol.ContradictedRegions:
		e.fetcher.SetContradictedRegions(body)
		e.context.Post(protocol.RoleOrdering, body)
	case protocol.SnapshotInterruption:
		e.fetcher.HandleInterruption(body)
	case *wire.Records:
		e.handleRecords(input.Peer, body)
	case *state.ReadBatch:
		if !e.systemRows.completeSystemRead(body) && !e.completeLocalLoad(body) {
			e.completeRead(body)
		}
	case *catchup.ReportQuery:
		e.puller.completeReportQuery(body)
	case *state.WriteBatch:
		e.completeWrite()
		clear(e.localReads.writtenRows)
	case protocol.DurableSlot:
		e.writer.setDurableSlot(state.Slot(body))
	case protocol.SendBacklog:
		e.throttle.queuedBytes = body
	case protocol.SyncRequest:
		e.writer.syncRequest = body
	case protocol.ProgressRequest:
		e.writer.isProgressRequested = true
	case protocol.CutRequest:
		e.writer.requestCut(state.Slot(body))
	}
}

// Flush advances every task that can advance, and emits messages and storage requests.
func (e *Executor) Flush() {
	e.loadSystemRows()
	e.evictDeferredTasks()
	earlierSlot := e.delivered
	e.queueSlots()
	e.startLocalReads(earlierSlot)
	e.runTasks()
	e.shareTasks()
	e.outbox.flushOutbox()
	e.sharing.flushShares()
	e.emitRead()
	e.loadEvictedSteps()
	e.scanner.startScans()
	e.flushLocalReads()
	e.pollSubscriptions()
	e.pullReports()
	e.emitWrite()
	e.detector.Flush(e.writer.collected)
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
	if len(e.ready)+len(e.mirrorReady) > 0 || e.canQueueSlot() {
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
	var logged state.Slot
	if e.logFloor > w.applied {
		logged = e.logFloor
	}
	return protocol.Progress{
		Progress:     wire.Progress{Awaited: awaited, Delivered: e.delivered, Applied: w.applied, Resolved: w.resolved, Durable: w.durable, Logged: logged},
		AwaitedSince: e.findPostTime(awaited),
		Recorded:     e.fetcher.GetRecordedSlot(), Synced: min(w.synced, w.applied), StateSlot: e.getStateSlot(),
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
