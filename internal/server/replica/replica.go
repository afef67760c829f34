package replica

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
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/server/parallel"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// readWorkerCount is the I/O depth of reads that miss the cache, and of prefetches.
	readWorkerCount = 32
	// maxPrefetchKeys splits a prefetch, so that its disk reads overlap.
	maxPrefetchKeys = 256
	// maxPrefetchBacklog is the number of uncached read batches from which prefetches are dropped.
	maxPrefetchBacklog = 12
)

// replica drives one node.Node until the process stops or a snapshot replaces the store. No
// step of a role waits for a disk, a peer or a client.
type replica struct {
	driver        *Driver
	node          *node.Node
	runners       [protocol.RoleCount]*roleRunner
	pacer         pacer
	stopping      atomic.Bool
	waitsForFlush atomic.Bool // No batch is applied until the earlier ones are durable; see monitorBlockedStore.
	isLagging     atomic.Bool
	commitLatency atomic.Int64   // A time.Duration.
	diskReadCount atomic.Int32   // Of the batches that the readers have not completed.
	slowReads     slownessFilter // See observeRead.
	diskStall     diskStallDetector

	discardMutex sync.Mutex // Held during discardStore. It guards hasDiscarded.
	hasDiscarded bool

	calls        callTable    // Of the coordinator role.
	prefetchGate prefetchGate // Of the ordering role.
	cuts         cutTable
	emittedReads []*state.ReadBatch   // By the current step of the execution role.
	writtenSlot  atomic.Uint64        // Of the execution role's last batch.
	sendBacklog  protocol.SendBacklog // As last reported to the execution role.

	logWriter     *workerPool[*state.LogWrite]
	prefetchers   *workerPool[[]string]
	storeWriter   *workerPool[*state.WriteBatch]
	cacheReaders  *workerPool[[]*state.ReadBatch]
	readers       *workerPool[*state.ReadBatch]
	scanners      *workerPool[*state.ReadBatch]
	reportReaders *workerPool[*catchup.ReportQuery]
	recordServers *workerPool[recordRequest]

	durableSlot  state.Slot // As last reported to the Node.
	draining     bool
	isLowOnSpace bool
	deletionRate int64
	baseCounters map[string]uint64 // Of the earlier Nodes of this process.

	contradictedRegions protocol.ContradictedRegions
	maxIndependence     divergence.MaxIndependence
}

// newReplica creates a Node from the log and the store, with the trust that previous states.
func newReplica(d *Driver, previous *node.Status) (_ *replica, err error) {
	store := d.Storage.Store
	disk := node.Disk{AppliedSlot: store.GetAppliedSlot(), IsStoreDiscarded: store.IsDiscarded(), ClusterState: d.clusterStore.GetCachedState()}
	if disk.LogChunks, err = d.readNeededChunks(); err != nil {
		return nil, d.DescribeStorageError(err)
	}
	if disk.EffectSum, err = store.GetEffectSum(); err != nil {
		return nil, d.DescribeStorageError(err)
	}
	if disk.PendingAttempts, err = store.ReadPendingAttempts(); err != nil {
		return nil, d.DescribeStorageError(err)
	}
	r := &replica{driver: d, cuts: cutTable{bySlot: map[state.Slot]*cut{}}, durableSlot: disk.AppliedSlot, baseCounters: d.published.Load().Counters}
	memory := budget.NewTable(d.GetCluster().MemoryBudgetMiB)
	parameters := protocol.Parameters{
		Layout: d.GetLayout(), Self: d.Self, RequestWindow: time.Duration(d.GetCluster().RequestWindowSeconds) * time.Second,
		QueueBytes: memory.QueueBytes,
	}
	config := node.Config{Parameters: parameters, Tuning: node.DefaultTuning, Seed: rand.Uint64(), Trusted: previous.Trusted, Rebuild: previous.Rebuild, RunParts: parallel.RunParts}
	if r.node, err = node.New(config, disk, d.ReadClocks()); err != nil {
		return nil, d.DescribeStorageError(fmt.Errorf("recover from the vote log: %w", err))
	}
	if r.pacer.alarm, err = hrtimer.NewAlarm(); err != nil {
		return nil, err
	}
	r.pacer.clock = d.Clock
	for role := range protocol.RoleDriver {
		r.runners[role] = &roleRunner{
			role: role, mailbox: mailbox{maxPeerBytes: memory.MailboxBytes}, signal: make(chan struct{}, 1),
			stepSeconds: d.Metrics.StepSeconds.WithLabelValues(role.String()),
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
		budget.WaitForCollector(d.GetCluster().MemoryBudgetMiB, getReadBytes(batch))
		r.completeRequest(protocol.RoleExecution, batch, err)
	}
	r.readers = newWorkerPool(readWorkerCount, func(batch *state.ReadBatch) {
		defer r.observeRead(hrtimer.Now())
		defer r.diskReadCount.Add(-1)
		readBatch(batch)
	})
	r.cacheReaders = newWorkerPool(cacheReaderCount, func(batches []*state.ReadBatch) {
		if r.readFromMemory(batches) {
			r.runners[protocol.RoleExecution].wakeRole()
		}
	})
	r.scanners = newWorkerPool(protocol.MaxRangeReads, readBatch)
	r.reportReaders = newWorkerPool(recordWorkerCount, r.readReports)
	r.recordServers = newWorkerPool(recordWorkerCount, r.serveRecords)
	if store.GetSnapshotProgress().TotalBytes > 0 {
		r.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{})
	}
	return r, nil
}

// readNeededChunks omits the chunks below the floor of the vote log, which may hold hours of records.
func (d *Driver) readNeededChunks() ([][]byte, error) {
	lastChunk, err := d.Storage.Log.ReadLastChunk()
	if err != nil {
		return nil, err
	}
	floor, err := catchup.GetLogFloor(lastChunk, d.Layout.GetInitial(), d.Layout.GetGroup(d.Self))
	if err != nil {
		return nil, fmt.Errorf("recover from the vote log: %w", err)
	}
	return d.Storage.Log.ReadChunksFrom(floor)
}

// startUrgentWork performs an output for the driver if it is on the path of a vote.
func (r *replica) startUrgentWork(output *protocol.Envelope) {
	switch body := output.Body.(type) {
	case *protocol.Frame:
		r.driver.Transport.Send(output.Peer, body.Data, output.Route == protocol.RouteBulk)
	case *state.LogWrite:
		r.logWriter.submitItems(body)
	}
}

// startWork performs any other output for the driver. startReads must follow a read.
func (r *replica) startWork(output *protocol.Envelope) {
	switch body := output.Body.(type) {
	case *protocol.Answers:
		r.deliverAnswers(body)
	case *protocol.View:
		r.driver.adoptView(body)
		r.isLagging.Store(body.Health[r.driver.Self] != wire.Healthy)
		r.commitLatency.Store(int64(max(body.Headroom+body.GetDecisionDelay(), 0)))
		r.driver.Storage.SetPulledRecordsBound(body.GetPulledRecordsBound(r.driver.Layout.GetGroup(r.driver.Self)))
		r.driver.Storage.Log.SetMajorityDurableSlot(body.GetMajorityDurableSlot(r.driver.Layout.GetGroup(r.driver.Self)))
		r.driver.Storage.Store.SetRedundantSlot(r.driver.getRedundantSlot(body))
	case *protocol.Prefetch:
		if !r.prefetchGate.admitKeys(len(body.Keys), r.driver.Storage.Store.GetUncachedReadCount()) {
			break
		}
		for keys := range slices.Chunk(body.Keys, maxPrefetchKeys) {
			r.prefetchers.offerItem(keys)
		}
	case *state.ReadBatch:
		r.emittedReads = append(r.emittedReads, body)
	case *wire.RecordRequest:
		r.acceptRecordRequest(recordRequest{output.Peer, body})
	case *catchup.ReportQuery:
		r.reportReaders.submitItems(body)
	case *state.WriteBatch:
		r.writtenSlot.Store(uint64(body.AppliedSlot))
		r.storeWriter.submitItems(body)
	case divergence.Contradiction:
		r.driver.Scrubber.HandleContradiction(body)
	case divergence.Dispute:
		r.driver.Scrubber.HandleDispute(body)
	case protocol.CutAnswer:
		r.cuts.answerCut(body)
	case protocol.SnapshotRequest:
		r.driver.startSnapshotFetch(r, body.Sources)
	}
}

func (r *replica) appendLog(write *state.LogWrite) {
	start := time.Now()
	r.diskStall.startWrite(hrtimer.Now())
	err := r.driver.Storage.Log.Append(write)
	r.diskStall.finishWrite(hrtimer.Now())
	duration := time.Since(start)
	if runner := r.runners[protocol.RoleOrdering]; r.checkStorage(err) { // The votes leave from this goroutine.
		r.pushEnvelopes(runner, []protocol.Envelope{{To: protocol.RoleOrdering, Peer: r.driver.Self, Body: write}})
		r.runInline(runner)
	}
	r.driver.Metrics.LogSyncSeconds.Observe(duration.Seconds())
}

func (r *replica) applyWrite(batch *state.WriteBatch) {
	if r.waitsForFlush.Load() && !r.checkStorage(r.driver.Storage.Store.Flush()) {
		return
	}
	view, err := r.driver.Storage.Store.Apply(batch)
	if view != nil {
		r.cuts.finishCut(view)
	}
	if budget.NeedsHeapRelease(r.driver.GetCluster().MemoryBudgetMiB, getRecordBytes(batch)) {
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
	if err != nil && !r.driver.Storage.Store.IsDiscarded() {
		r.driver.Fail(r.driver.DescribeStorageError(err))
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
	for !r.stopping.Load() && host.SleepContext(ctx, host.PollInterval) {
		r.reportServerState()
		r.publishStatus()
		r.driver.Transport.DialBulkConnections()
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
	d := r.driver
	if slot := state.Slot(d.durableSlot.Load()); slot > r.durableSlot {
		r.durableSlot = slot
		r.postInput(protocol.RoleExecution, protocol.DurableSlot(slot))
		d.Storage.Log.Truncate(slot)
	}
	if isLow := d.Storage.IsLowOnSpace(); isLow != r.isLowOnSpace {
		r.isLowOnSpace = isLow
		r.postInput(protocol.RoleNetwork, protocol.LowOnSpace(isLow))
	}
	if rate := d.Storage.GetDeletionRate(time.Duration(d.GetCluster().RequestWindowSeconds) * time.Second); rate != r.deletionRate {
		r.deletionRate = rate
		r.postInput(protocol.RoleNetwork, protocol.DeletionRate(rate))
	}
	if limit := d.Scrubber.GetMaxIndependence(); limit != r.maxIndependence {
		r.maxIndependence = limit
		r.postInput(protocol.RoleExecution, limit)
	}
	if regions := d.Scrubber.GetContradictedRegions(); regions != r.contradictedRegions {
		r.contradictedRegions = regions
		r.postInput(protocol.RoleExecution, regions)
	}
	if draining := d.draining.Load(); draining != r.draining {
		r.draining = draining
		r.postInput(protocol.RoleCoordinator, protocol.Draining(draining))
	}
}

// discardNode answers every call that the Node will no longer answer, and returns its final status.
func (r *replica) discardNode() node.Status {
	r.failCalls()
	status := r.publishStatus()
	r.driver.publishStopped()
	return status
}

// stopWorkers waits for the outstanding storage requests, the log write included.
func (r *replica) stopWorkers() {
	r.logWriter.stopWorkers()
	r.prefetchers.stopWorkers()
	r.storeWriter.stopWorkers()
	r.cacheReaders.stopWorkers()
	r.readers.stopWorkers()
	r.scanners.stopWorkers()
	r.reportReaders.stopWorkers()
	r.recordServers.stopWorkers()
	r.cuts.failCuts()
}
