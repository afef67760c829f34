package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// readWorkerCount is the I/O depth of reads that miss the cache.
	readWorkerCount = 32
	// recordWorkerCount workers serve peers' catch-up apart from those reads.
	recordWorkerCount = 2
	statusInterval    = 100 * time.Millisecond
)

var errDiscarded = &txn.Error{Code: txn.CodeUnknown,
	Message: "the coordinator stopped before the outcome was known; retry with the same request ID"}

// replica drives one node.Node until the process stops or a snapshot replaces
// the store. One goroutine runs the event loop, which never waits for a disk, a
// peer or a client. Other goroutines use only inbox and stopping.
type replica struct {
	server   *Server
	inbox    *inbox
	stopping atomic.Bool

	node    *node.Node
	network *loopNetwork
	batch   inputs
	calls   callTable
	cuts    map[state.Slot]*cut

	logWriter    *workerPool[*state.LogWrite]
	storeWriter  *workerPool[*state.WriteBatch]
	readers      *workerPool[*state.ReadBatch]
	recordReader *workerPool[*state.RecordRead]

	appliedSlot, durableSlot state.Slot // As last reported to the Node.
	draining                 bool
	nextStatusAt             time.Duration
	baseCounters             map[string]uint64 // Of the earlier Nodes of this process.
}

// newReplica creates a Node from the log and the store.
func newReplica(s *Server, trusted bool) (*replica, error) {
	chunks, err := s.storage.Log.ReadChunks()
	if err != nil {
		return nil, s.describeStorageError(err)
	}
	slot := s.storage.Store.GetAppliedSlot()
	r := &replica{
		server: s, inbox: newInbox(), cuts: map[state.Slot]*cut{},
		appliedSlot: slot, durableSlot: slot, baseCounters: s.published.Load().Counters,
	}
	_, runtimeBytes := splitMemoryBudget(s.cluster.Load().MemoryBudgetMiB)
	r.node, err = node.New(node.Config{
		Layout:        s.layout,
		Self:          s.self,
		RequestWindow: time.Duration(s.cluster.Load().RequestWindowSeconds) * time.Second,
		QueueBytes:    int(runtimeBytes * 2 / 3), // The rest is for connections, buffers and garbage.
		Seed:          rand.Uint64(),
		Trusted:       trusted,
	}, node.Disk{LogChunks: chunks, AppliedSlot: slot}, s.readClocks())
	if err != nil {
		return nil, s.describeStorageError(fmt.Errorf("recover from the vote log: %w", err))
	}
	r.logWriter = newWorkerPool(1, r.appendLog)
	r.storeWriter = newWorkerPool(1, r.applyWrite)
	r.readers = newWorkerPool(readWorkerCount, func(batch *state.ReadBatch) {
		r.reportCompletion(event{read: batch}, s.storage.Store.Read(batch))
	})
	r.recordReader = newWorkerPool(recordWorkerCount, func(read *state.RecordRead) {
		r.reportCompletion(event{recordRead: read}, s.storage.Store.ReadRecords(read))
	})
	return r, nil
}

func (r *replica) appendLog(write *state.LogWrite) {
	start := time.Now()
	err := r.server.storage.Log.Append(write)
	r.reportCompletion(event{log: write}, err)
	r.server.metrics.logSyncSeconds.Observe(time.Since(start).Seconds())
}

func (r *replica) applyWrite(batch *state.WriteBatch) {
	view, err := r.server.storage.Store.Apply(batch)
	r.reportCompletion(event{write: batch, view: view}, err)
}

// reportCompletion passes a finished storage request to the loop, or stops the server.
func (r *replica) reportCompletion(completion event, err error) {
	if err != nil {
		r.server.fail(r.server.describeStorageError(err))
	} else if !r.inbox.pushEvent(completion) && completion.view != nil {
		completion.view.Close()
	}
}

// requestStop makes runLoop return. It may be called from any goroutine.
func (r *replica) requestStop() {
	r.stopping.Store(true)
	r.inbox.wakeLoop()
}

// runLoop runs the Node until ctx ends or requestStop is called.
func (r *replica) runLoop(ctx context.Context) error {
	r.network = newLoopNetwork(r.server.transport, r.server.layout.NodeCount())
	defer r.network.close()
	pacer, err := newPacer(r.server.clock, r.inbox.ready, r.network.setManualPolling)
	if err != nil {
		return err
	}
	defer pacer.close()
	defer context.AfterFunc(ctx, r.requestStop)()
	for !r.stopping.Load() {
		start := r.server.clock.GetMonotonic()
		wakeAt, inputCount := r.runIteration(start)
		pacer.waitForIteration(start, wakeAt, inputCount)
	}
	return nil
}

// runIteration passes all pending inputs to the Node and starts its output. It
// returns the monotonic time by which it must run again, and the number of inputs.
func (r *replica) runIteration(start time.Duration) (wakeAt time.Duration, inputCount int) {
	s := r.server
	// Flush closes slots, so it must follow every frame that has arrived.
	r.network.pollSockets(start)
	r.inbox.swapInputs(&r.batch)
	inputCount = r.batch.countInputs()
	r.deliverInputs(start)
	if slot := min(state.Slot(s.durableSlot.Load()), r.appliedSlot); slot > r.durableSlot {
		r.durableSlot = slot
		r.node.SetDurableSlot(slot)
		s.storage.Log.Truncate(slot)
	}
	if draining := s.draining.Load(); draining != r.draining {
		r.draining = draining
		r.node.SetDraining(draining)
	}
	now := s.readClocks()
	output := r.node.Flush(now)
	r.dispatchOutput(output, now.Monotonic)
	wakeAt = output.WakeAt
	if now.Monotonic >= r.nextStatusAt {
		r.nextStatusAt = now.Monotonic + statusInterval
		r.publishStatus(now.Monotonic)
	}
	s.metrics.iterationSeconds.Observe((s.clock.GetMonotonic() - start).Seconds())
	return min(wakeAt, r.nextStatusAt), inputCount
}

func (r *replica) deliverInputs(now time.Duration) {
	for _, e := range r.batch.events {
		switch {
		case e.log != nil:
			r.node.CompleteLogWrite()
		case e.write != nil:
			r.appliedSlot = e.write.AppliedSlot
			r.node.CompleteWrite()
			if e.view != nil {
				r.finishCut(e.view)
			}
		case e.read != nil:
			r.node.CompleteRead(e.read)
		case e.recordRead != nil:
			r.node.CompleteRecordRead(e.recordRead)
		case e.cut != nil:
			r.startCut(e.cut)
		}
	}
	for _, received := range r.batch.frames {
		r.node.Receive(received.from, received.frame, received.receivedAt)
	}
	for _, call := range r.batch.calls {
		r.node.Submit(r.calls.addCall(call, now))
	}
	r.batch.resetInputs()
}

// dispatchOutput starts the work in order of urgency: the sync is the longest
// local step of a commit, and frames carry timestamps that are already running.
func (r *replica) dispatchOutput(output *node.Output, now time.Duration) {
	s := r.server
	if output.Log != nil {
		r.logWriter.submitItems(output.Log)
	}
	r.network.sendFrames(output.Frames)
	for i := range output.Stamps {
		output.Stamps[i].Token = output.Stamps[i].Token.(*pendingCall).token
	}
	api.Acknowledge(output.Stamps)
	for _, reply := range output.Replies {
		submittedAt := r.calls.removeCall(&reply)
		s.metrics.recordReply(&reply, now-submittedAt)
		api.Complete(reply)
	}
	r.readers.submitItems(output.Reads...)
	r.recordReader.submitItems(output.RecordReads...)
	if output.Write != nil {
		r.storeWriter.submitItems(output.Write)
	}
	if len(output.SnapshotSources) > 0 {
		s.startSnapshotFetch(r, output.SnapshotSources)
	}
}

// discardNode answers every call and cut that the Node will no longer answer,
// and returns its final status.
func (r *replica) discardNode() node.Status {
	r.inbox.rejectInputs()
	r.inbox.swapInputs(&r.batch)
	for _, call := range r.batch.calls {
		api.Complete(txn.Reply{Token: call.Token, Err: errNotRunning})
	}
	for _, token := range r.calls.listTokens() {
		api.Complete(txn.Reply{Token: token, Err: errDiscarded})
	}
	for _, e := range r.batch.events {
		if e.view != nil {
			e.view.Close()
		} else if e.cut != nil {
			e.cut.accepted <- errNotRunning
		}
	}
	for _, c := range r.cuts {
		close(c.views)
	}
	r.publishStatus(r.server.clock.GetMonotonic())
	r.server.publishStopped()
	return r.node.GetStatus()
}

// stopWorkers waits for the outstanding storage requests, the log write included.
func (r *replica) stopWorkers() {
	r.logWriter.stopWorkers()
	r.storeWriter.stopWorkers()
	r.readers.stopWorkers()
	r.recordReader.stopWorkers()
}
