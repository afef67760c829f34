package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// readWorkerCount is the I/O depth of reads that miss the cache, and of prefetches.
	readWorkerCount = 32
	// maxPrefetchKeys splits a prefetch, so that its disk reads overlap.
	maxPrefetchKeys = 256
	// maxPrefetchBacklog is the number of uncached read batches from which prefetches are dropped.
	maxPrefetchBacklog = 12
	statusInterval     = 100 * time.Millisecond
)

// replica drives one node.Node until the process stops or a snapshot replaces the store. No
// step of a role waits for a disk, a peer or a client.
type replica struct {
	server        *Server
	node          *node.Node
	runners       [protocol.RoleCount]*roleRunner
	pacer         pacer
	stopping      atomic.Bool
	needsDiscard  atomic.Bool   // It stops for a discard of its store.
	erasureSlot   atomic.Uint64 // If not 0, the slot of that discard; see planErasureDiscard.
	waitsForFlush atomic.Bool   // No batch is applied until the earlier ones are durable; see monitorBlockedStore.
	isLagging     atomic.Bool
	commitLatency atomic.Int64   // A time.Duration.
	diskReadCount atomic.Int32   // Of the batches that the readers have not completed.
	slowReads     slownessFilter // See observeRead.
	diskStall     diskStallDetector

	calls       callTable // Of the coordinator role.
	cuts        cutTable
	writtenSlot atomic.Uint64        // Of the execution role's last batch.
	sendBacklog protocol.SendBacklog // As last reported to the execution role.

	logWriter     *workerPool[*state.LogWrite]
	prefetchers   *workerPool[[]string]
	storeWriter   *workerPool[*state.WriteBatch]
	readers       *workerPool[*state.ReadBatch]
	scanners      *workerPool[*state.ReadBatch]
	reportReaders *workerPool[*catchup.ReportQuery]
	recordServers *workerPool[recordRequest]

	durableSlot  state.Slot // As last reported to the Node.
	draining     bool
	isLowOnSpace bool
	baseCounters map[string]uint64 // Of the earlier Nodes of this process.

	contradictedRegions protocol.ContradictedRegions
}

// newReplica creates a Node from the log and the store.
func newReplica(s *Server, standing ordering.Standing) (_ *replica, err error) {
	store := s.storage.Store
	disk := node.Disk{AppliedSlot: store.GetAppliedSlot(), IsStoreDiscarded: store.IsDiscarded()}
	if disk.LogChunks, err = s.storage.Log.ReadChunks(); err != nil {
		return nil, s.describeStorageError(err)
	}
	if disk.PendingAttempts, err = store.ReadPendingAttempts(); err != nil {
		return nil, s.describeStorageError(err)
	}
	r := &replica{server: s, cuts: cutTable{bySlot: map[state.Slot]*cut{}}, durableSlot: disk.AppliedSlot, baseCounters: s.published.Load().Counters}
	_, runtimeBytes := splitMemoryBudget(s.cluster.Load().MemoryBudgetMiB)
	parameters := protocol.Parameters{
		Layout: s.layout, Self: s.self, RequestWindow: time.Duration(s.cluster.Load().RequestWindowSeconds) * time.Second,
		QueueBytes: int(runtimeBytes / 2), // The rest is for mailboxes, clients and garbage.
	}
	if r.node, err = node.New(node.Config{Parameters: parameters, Tuning: node.DefaultTuning, Seed: rand.Uint64(), Standing: standing}, disk, s.readClocks()); err != nil {
		return nil, s.describeStorageError(fmt.Errorf("recover from the vote log: %w", err))
	}
	if r.pacer.alarm, err = hrtimer.NewAlarm(); err != nil {
		return nil, err
	}
	r.pacer.clock = s.clock
	for role := range protocol.RoleDriver {
		r.runners[role] = &roleRunner{
			role: role, mailbox: mailbox{maxPeerBytes: int(runtimeBytes / 16)}, signal: make(chan struct{}, 1),
			stepSeconds: s.metrics.stepSeconds.WithLabelValues(role.String()),
		}
	}
	r.logWriter = newWorkerPool(1, r.appendLog)
	r.storeWriter = newWorkerPool(1, r.applyWrite)
	r.prefetchers = newWorkerPool(readWorkerCount, func(keys []string) {
		// While execution waits for the disk, a prefetch would delay it, and be evicted before its use.
		if r.diskReadCount.Load() < maxPrefetchBacklog {
			defer r.observeRead(hrtimer.Now())
			r.checkStorage(store.Prefetch(keys))
		}
	})
	readBatch := func(batch *state.ReadBatch) {
		err := store.Read(batch)
		s.waitForCollector(getReadBytes(batch))
		r.completeRequest(protocol.RoleExecution, batch, err)
	}
	r.readers = newWorkerPool(readWorkerCount, func(batch *state.ReadBatch) {
		defer r.observeRead(hrtimer.Now())
		defer r.diskReadCount.Add(-1)
		readBatch(batch)
	})
	r.scanners = newWorkerPool(protocol.MaxRangeReads, readBatch)
	r.reportReaders = newWorkerPool(recordWorkerCount, r.readReports)
	r.recordServers = newWorkerPool(recordWorkerCount, r.serveRecords)
	if store.GetSnapshotProgress().TotalBytes > 0 {
		r.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{})
	}
	return r, nil
}

// startUrgentWork performs an output for the driver if it is on the path of a vote.
func (r *replica) startUrgentWork(output *protocol.Envelope) {
	switch body := output.Body.(type) {
	case *protocol.Frame:
		r.server.transport.Send(output.Peer, body.Data, output.Route == protocol.RouteBulk)
	case *state.LogWrite:
		r.logWriter.submitItems(body)
	}
}

// startWork performs any other output for the driver, and reports whether it has completed it.
func (r *replica) startWork(output *protocol.Envelope) (isCompleted bool) {
	switch body := output.Body.(type) {
	case *protocol.Answers:
		r.deliverAnswers(body)
	case *protocol.View:
		r.isLagging.Store(body.Health[r.server.self] != wire.Healthy)
		r.commitLatency.Store(int64(max(body.Headroom+body.GetDecisionDelay(), 0)))
		r.server.storage.SetPulledRecordsBound(body.GetPulledRecordsBound(r.server.layout.GetGroup(r.server.self)))
		r.server.storage.Store.SetRedundantSlot(r.server.getRedundantSlot(body))
	case *protocol.Prefetch:
		for keys := range slices.Chunk(body.Keys, maxPrefetchKeys) {
			r.prefetchers.offerItem(keys)
		}
	case *state.ReadBatch:
		if isCompleted = r.server.storage.Store.ReadCached(body); isCompleted && r.server.needsHeapRelease(getReadBytes(body)) {
			go func() {
				debug.FreeOSMemory()
				r.postInput(protocol.RoleExecution, body)
			}()
			return false
		} else if isCompleted {
			r.pushEnvelopes(r.runners[protocol.RoleExecution], []protocol.Envelope{{To: protocol.RoleExecution, Route: protocol.RouteLazy, Body: body}})
		} else if len(body.Ranges) > 0 {
			r.scanners.submitItems(body)
		} else {
			r.diskReadCount.Add(1)
			r.readers.submitItems(body)
		}
	case *wire.RecordRequest:
		r.acceptRecordRequest(recordRequest{output.Peer, body})
	case *catchup.ReportQuery:
		r.reportReaders.submitItems(body)
	case *state.WriteBatch:
		r.writtenSlot.Store(uint64(body.AppliedSlot))
		r.storeWriter.submitItems(body)
	case protocol.CutAnswer:
		r.cuts.answerCut(body)
	case protocol.SnapshotRequest:
		r.server.startSnapshotFetch(r, body.Sources)
	}
	return isCompleted
}

func (r *replica) appendLog(write *state.LogWrite) {
	start := time.Now()
	r.diskStall.startWrite(hrtimer.Now())
	err := r.server.storage.Log.Append(write)
	r.diskStall.finishWrite(hrtimer.Now())
	duration := time.Since(start)
	if runner := r.runners[protocol.RoleOrdering]; r.checkStorage(err) { // The votes leave from this goroutine.
		r.pushEnvelopes(runner, []protocol.Envelope{{To: protocol.RoleOrdering, Peer: r.server.self, Body: write}})
		r.runInline(runner)
	}
	r.server.metrics.logSyncSeconds.Observe(duration.Seconds())
}

func (r *replica) applyWrite(batch *state.WriteBatch) {
	if r.waitsForFlush.Load() && !r.checkStorage(r.server.storage.Store.Flush()) {
		return
	}
	r.server.recordCopiedSlots(batch)
	view, err := r.server.storage.Store.Apply(batch)
	if view != nil {
		r.cuts.finishCut(view)
	}
	if r.server.needsHeapRelease(getRecordBytes(batch)) {
		debug.FreeOSMemory()
	}
	r.completeRequest(protocol.RoleExecution, batch, err)
}

// completeRequest returns a storage request to its role, or stops the server.
func (r *replica) completeRequest(role protocol.Role, request any, err error) {
	if r.checkStorage(err) {
		r.postInput(role, request)
	}
}

// checkStorage reports whether err is nil. A discarded store refuses requests, and reports a real failure through Storage.Failed.
func (r *replica) checkStorage(err error) bool {
	if err != nil && !r.server.storage.Store.IsDiscarded() {
		r.server.fail(r.server.describeStorageError(err))
	}
	return err == nil
}

// requestStop makes runLoop return. It may be called from any goroutine.
func (r *replica) requestStop() { r.stopping.Store(true) }

// runLoop runs the Node until ctx ends or requestStop is called.
func (r *replica) runLoop(ctx context.Context) error {
	r.reportServerState()
	var goroutines sync.WaitGroup
	goroutines.Go(r.runPacer)
	for _, runner := range r.runners[protocol.RoleNetwork+1:] {
		goroutines.Go(func() { r.runRole(runner) })
	}
	for !r.stopping.Load() && sleepContext(ctx, statusInterval) {
		r.reportServerState()
		r.publishStatus()
		r.server.transport.DialBulkConnections()
		r.runNetwork() // Its step may have found the mutex taken.
	}
	r.requestStop()
	r.pacer.alarm.Close()
	for _, runner := range r.runners {
		runner.mailbox.rejectInputs()
		runner.wakeRole()
	}
	goroutines.Wait()
	// The log writer and the transport may still be in a step, which submits to the workers.
	r.runners[protocol.RoleOrdering].waitForStep()
	r.runners[protocol.RoleNetwork].waitForStep()
	return nil
}

func (runner *roleRunner) waitForStep() {
	runner.stepMutex.Lock()
	defer runner.stepMutex.Unlock()
}

func (r *replica) reportServerState() {
	s := r.server
	if slot := state.Slot(s.durableSlot.Load()); slot > r.durableSlot {
		r.durableSlot = slot
		r.postInput(protocol.RoleExecution, protocol.DurableSlot(slot))
		s.storage.Log.Truncate(slot)
	}
	if isLow := s.storage.IsLowOnSpace(); isLow != r.isLowOnSpace {
		r.isLowOnSpace = isLow
		r.postInput(protocol.RoleNetwork, protocol.LowOnSpace(isLow))
	}
	if regions := s.getContradictedRegions(); regions != r.contradictedRegions {
		r.contradictedRegions = regions
		r.postInput(protocol.RoleExecution, regions)
	}
	if draining := s.draining.Load(); draining != r.draining {
		r.draining = draining
		r.postInput(protocol.RoleCoordinator, protocol.Draining(draining))
	}
}

// discardNode answers every call that the Node will no longer answer, and returns its final status.
func (r *replica) discardNode() node.Status {
	r.failCalls()
	status := r.publishStatus()
	r.server.publishStopped()
	return status
}

// stopWorkers waits for the outstanding storage requests, the log write included.
func (r *replica) stopWorkers() {
	r.logWriter.stopWorkers()
	r.prefetchers.stopWorkers()
	r.storeWriter.stopWorkers()
	r.readers.stopWorkers()
	r.scanners.stopWorkers()
	r.reportReaders.stopWorkers()
	r.recordServers.stopWorkers()
	r.cuts.failCuts()
}
