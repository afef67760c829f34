package server

import (
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxQueuedCalls bounds the calls in a mailbox. Further ones are refused.
const maxQueuedCalls = 1 << 15

var (
	errMailboxFull = &txn.Error{Code: txn.CodeOverloaded, RetryAfter: 50 * time.Millisecond,
		Message: "the node's input queue is full"}
	errNotRunning = &txn.Error{Code: txn.CodeUnavailable,
		Message: "the node is not serving: it awaits `forestamp init` or its peers, installs a snapshot, or is stopping"}
)

// inputs is everything that one step passes to a role.
type inputs struct {
	envelopes []protocol.Envelope
	peerBytes int // The sum of the envelopes' sizes.
	calls     []txn.Call
	isUrgent  bool // An input is not lazy.
}

// resetInputs empties the batch and keeps its capacity.
func (i *inputs) resetInputs() {
	clear(i.envelopes)
	clear(i.calls)
	*i = inputs{envelopes: i.envelopes[:0], calls: i.calls[:0]}
}

// mailbox is a role's only queue. Producers append under a mutex and the role swaps the
// whole batch for an empty one, so nothing is allocated in the steady state. Input from other
// nodes is dropped beyond maxPeerBytes; the rest is bounded by its producers.
type mailbox struct {
	maxPeerBytes int

	mutex    sync.Mutex
	pending  inputs
	isClosed bool
}

// pushEnvelopes queues those of envelopes that are for role. It returns how many it dropped,
// and whether the mailbox has become urgent.
func (m *mailbox) pushEnvelopes(role protocol.Role, envelopes []protocol.Envelope) (droppedCount int, isNewlyUrgent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasUrgent := m.pending.isUrgent
	for i := range envelopes {
		switch envelope := &envelopes[i]; {
		case envelope.To != role || m.isClosed:
		case envelope.Size > 0 && m.pending.peerBytes >= m.maxPeerBytes:
			droppedCount++
		default:
			m.pending.envelopes = append(m.pending.envelopes, *envelope)
			m.pending.peerBytes += int(envelope.Size)
			// The network role must see a lazy message at once, to know when it is due.
			m.pending.isUrgent = m.pending.isUrgent || envelope.Route != protocol.RouteLazy || role == protocol.RoleNetwork
		}
	}
	return droppedCount, m.pending.isUrgent && !wasUrgent
}

// pushCalls queues all calls or none.
func (m *mailbox) pushCalls(calls []txn.Call) *txn.Error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isClosed:
		return errNotRunning
	case len(m.pending.calls) >= maxQueuedCalls:
		return errMailboxFull
	}
	m.pending.calls = append(m.pending.calls, calls...)
	return nil
}

func (m *mailbox) isUrgent() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.pending.isUrgent
}

// swapInputs exchanges the pending inputs with the empty batch.
func (m *mailbox) swapInputs(batch *inputs) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*batch, m.pending = m.pending, *batch
}

// rejectInputs makes all later pushes fail.
func (m *mailbox) rejectInputs() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
}
