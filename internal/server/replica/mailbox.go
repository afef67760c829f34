package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// A mailbox holds one call per peerBytesPerCall of its maxPeerBytes, and at least minCallCapacity. Further ones are refused.
	minCallCapacity  = 1 << 15
	peerBytesPerCall = 1024
	// callBytes is the size of the messages that take as long to handle as a call.
	callBytes = 256
)

var (
	errMailboxFull = &txn.Error{Code: txn.CodeOverloaded, RetryAfter: 50 * time.Millisecond,
		Message: "the node's input queue is full"}
	ErrNotRunning = &txn.Error{Code: txn.CodeUnavailable,
		Message: "the node is not serving: it awaits `forestamp init` or its peers, installs a snapshot, or is stopping"}
)

// inputs is everything that one step passes to a role.
type inputs struct {
	envelopes []protocol.Envelope
	peerBytes int // The sum of the envelopes' sizes.
	calls     []txn.Call
	frames    []protocol.Frame // The bodies of some envelopes.
}

// resetInputs empties the batch and keeps its capacity.
func (i *inputs) resetInputs() {
	clear(i.envelopes)
	clear(i.calls)
	clear(i.frames)
	*i = inputs{envelopes: i.envelopes[:0], calls: i.calls[:0], frames: i.frames[:0]}
}

// mailbox is a role's only queue. Producers append under a mutex and the role swaps the
// whole batch for an empty one, so nothing is allocated in the steady state. Input from other
// nodes is dropped beyond maxPeerBytes; the rest is bounded by its producers.
type mailbox struct {
	maxPeerBytes int

	// hasUrgent is set while an input is not lazy. It changes under mutex.
	hasUrgent atomic.Bool

	mutex    sync.Mutex
	pending  inputs
	isClosed bool
}

// pushEnvelopes queues those of envelopes that are for role. It returns how many it dropped,
// and whether the mailbox has become urgent.
func (m *mailbox) pushEnvelopes(role protocol.Role, envelopes []protocol.Envelope) (droppedCount int, isNewlyUrgent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isUrgent := false
	for i := range envelopes {
		switch envelope := &envelopes[i]; {
		case envelope.To != role || m.isClosed:
		case envelope.Size > 0 && m.pending.peerBytes >= m.maxPeerBytes:
			droppedCount++
		default:
			m.pending.envelopes = append(m.pending.envelopes, *envelope)
			m.pending.peerBytes += int(envelope.Size)
			// The network role must see a lazy message at once, to know when it is due.
			isUrgent = isUrgent || envelope.Route != protocol.RouteLazy || role == protocol.RoleNetwork
		}
	}
	return droppedCount, isUrgent && !m.hasUrgent.Swap(true)
}

// pushFrame queues a frame for the network role, and reports whether there was room.
func (m *mailbox) pushFrame(from topology.NodeID, frame protocol.Frame) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pending := &m.pending
	if m.isClosed || pending.peerBytes >= m.maxPeerBytes {
		return m.isClosed
	}
	pending.frames, pending.peerBytes = append(pending.frames, frame), pending.peerBytes+len(frame.Data)
	pending.envelopes = append(pending.envelopes,
		protocol.Envelope{To: protocol.RoleNetwork, Peer: from, Size: int32(len(frame.Data)), Body: &pending.frames[len(pending.frames)-1]})
	m.hasUrgent.Store(true)
	return true
}

// pushCalls queues all calls or none.
func (m *mailbox) pushCalls(calls []txn.Call) *txn.Error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isClosed:
		return ErrNotRunning
	case len(m.pending.calls) >= max(minCallCapacity, m.maxPeerBytes/peerBytesPerCall):
		return errMailboxFull
	}
	m.pending.calls = append(m.pending.calls, calls...)
	m.hasUrgent.Store(true)
	return nil
}

func (m *mailbox) isUrgent() bool { return m.hasUrgent.Load() }

// getInputBytes estimates the work in the pending inputs.
func (m *mailbox) getInputBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.pending.peerBytes + callBytes*len(m.pending.calls)
}

// swapInputs exchanges the pending inputs with the empty batch.
func (m *mailbox) swapInputs(batch *inputs) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*batch, m.pending = m.pending, *batch
	m.hasUrgent.Store(false)
}

// rejectInputs makes all later pushes fail.
func (m *mailbox) rejectInputs() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
}
