package server

import (
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Bounds of an inbox. Past them frames are dropped and calls are refused.
const (
	maxQueuedFrames     = 1 << 16
	maxQueuedFrameBytes = 64 << 20
	maxQueuedCalls      = 1 << 15
)

var (
	errInboxFull = &txn.Error{Code: txn.CodeOverloaded, RetryAfter: 50 * time.Millisecond,
		Message: "the node's input queue is full"}
	errNotRunning = &txn.Error{Code: txn.CodeUnavailable,
		Message: "the node is not serving: it awaits `forestamp init` or its peers, installs a snapshot, or is stopping"}
)

type receivedFrame struct {
	from       topology.NodeID
	frame      *wire.Frame
	receivedAt time.Duration
}

// event is a storage completion or a control request. One field is set, except
// that view accompanies write. Their producers bound the number of events.
type event struct {
	log        *state.LogWrite
	write      *state.WriteBatch
	view       *storage.View
	read       *state.ReadBatch
	recordRead *state.RecordRead
	cut        *cut
}

// inputs is a batch of everything that the event loop passes to the Node.
type inputs struct {
	frames     []receivedFrame
	frameBytes int
	calls      []txn.Call
	events     []event
}

func (i *inputs) countInputs() int { return len(i.frames) + len(i.calls) + len(i.events) }

// resetInputs empties the batch and keeps its capacity.
func (i *inputs) resetInputs() {
	clear(i.frames)
	clear(i.calls)
	clear(i.events)
	*i = inputs{frames: i.frames[:0], calls: i.calls[:0], events: i.events[:0]}
}

// inbox is the event loop's only queue. Producers append under a mutex and the
// loop swaps the whole batch for an empty one, so a busy loop costs its
// producers no channel operation and nothing is allocated in the steady state.
type inbox struct {
	// ready holds a value if the loop has a reason to run. It may be spurious.
	ready chan struct{}

	mutex   sync.Mutex
	pending inputs
	closed  bool
}

func newInbox() *inbox { return &inbox{ready: make(chan struct{}, 1)} }

func (b *inbox) wakeLoop() {
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

// pushFrame queues a frame of byteCount encoded bytes, or returns false.
func (b *inbox) pushFrame(frame receivedFrame, byteCount int) bool {
	b.mutex.Lock()
	accepted := !b.closed && len(b.pending.frames) < maxQueuedFrames && b.pending.frameBytes < maxQueuedFrameBytes
	if accepted {
		b.pending.frames = append(b.pending.frames, frame)
		b.pending.frameBytes += byteCount
	}
	b.mutex.Unlock()
	b.wakeLoop()
	return accepted
}

// pushCalls queues all calls or none.
func (b *inbox) pushCalls(calls []txn.Call) (err *txn.Error) {
	b.mutex.Lock()
	switch {
	case b.closed:
		err = errNotRunning
	case len(b.pending.calls) >= maxQueuedCalls:
		err = errInboxFull
	default:
		b.pending.calls = append(b.pending.calls, calls...)
	}
	b.mutex.Unlock()
	b.wakeLoop()
	return err
}

// pushEvent queues an event, or returns false if the inbox is closed.
func (b *inbox) pushEvent(e event) bool {
	b.mutex.Lock()
	accepted := !b.closed
	if accepted {
		b.pending.events = append(b.pending.events, e)
	}
	b.mutex.Unlock()
	b.wakeLoop()
	return accepted
}

// swapInputs exchanges the pending inputs with the empty batch.
func (b *inbox) swapInputs(batch *inputs) {
	b.mutex.Lock()
	*batch, b.pending = b.pending, *batch
	b.mutex.Unlock()
}

// rejectInputs makes all later pushes fail.
func (b *inbox) rejectInputs() {
	b.mutex.Lock()
	b.closed = true
	b.mutex.Unlock()
}
