package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
)

// roleRunner steps one role. Each role has a goroutine of its own, so a saturated one delays no
// other. The network role's goroutine is the pacer's; and since that role never waits, another
// that has a message for it steps it directly, which saves a wake-up on every hop.
type roleRunner struct {
	role    protocol.Role
	mailbox mailbox
	// signal holds a value if the role has a reason to run. It may be spurious.
	signal chan struct{}
	wakeAt atomic.Int64 // Requested by the last step.

	stepMutex   sync.Mutex // Guards the role's state machine and the fields below.
	batch       inputs
	steppedAt   time.Duration
	stepSeconds prometheus.Observer
}

func (runner *roleRunner) wakeRole() {
	select {
	case runner.signal <- struct{}{}:
	default:
	}
}

// runRole steps a role other than the network until the replica stops.
func (r *replica) runRole(runner *roleRunner) {
	for range runner.signal {
		for isDue := true; isDue; {
			if r.stopping.Load() {
				return
			}
			runner.stepMutex.Lock()
			isDue = r.stepRole(runner)
			runner.stepMutex.Unlock()
		}
	}
}

// runNetwork steps the network role while it has input, unless another goroutine does.
func (r *replica) runNetwork() {
	for runner := r.runners[protocol.RoleNetwork]; runner.mailbox.isUrgent() && runner.stepMutex.TryLock(); {
		r.stepRole(runner)
		runner.stepMutex.Unlock()
	}
}

// stepRole passes the pending inputs to a role and dispatches its outputs. It reports whether the
// role should step again at once. The caller holds runner.stepMutex.
func (r *replica) stepRole(runner *roleRunner) (isDue bool) {
	clock, batch := r.server.clock, &runner.batch
	polledAt, isPolled := r.pacer.getPollTime()
	runner.mailbox.swapInputs(batch)
	start := clock.GetMonotonic()
	now := node.Time{Monotonic: start}
	switch runner.role {
	case protocol.RoleNetwork:
		now.Wall = clock.GetWall()
	case protocol.RoleCoordinator:
		r.addCalls(batch, start)
	case protocol.RoleExecution:
		if backlog := protocol.SendBacklog(r.server.transport.GetSendBacklog()); backlog != r.sendBacklog {
			r.sendBacklog, batch.envelopes = backlog, append(batch.envelopes, protocol.Envelope{To: runner.role, Body: backlog})
		}
	case protocol.RoleOrdering:
		if isPolled { // After a stall, batches that were on time are still in the sockets.
			now.Monotonic = polledAt
		}
	}
	outputs, wakeAt := r.node.Step(runner.role, now, batch.envelopes)
	batch.resetInputs()
	runner.steppedAt = start
	runner.wakeAt.Store(int64(wakeAt))
	isDue = r.dispatchOutputs(runner, outputs) || wakeAt <= now.Monotonic
	clear(outputs)
	r.pacer.requestTick(wakeAt)
	runner.stepSeconds.Observe((clock.GetMonotonic() - start).Seconds())
	return isDue
}

// dispatchOutputs routes outputs in order of urgency: the sync is the longest local step of a
// commit, and batches carry timestamps that are already running. It reports whether it has
// completed a request of the role.
func (r *replica) dispatchOutputs(runner *roleRunner, outputs []protocol.Envelope) (hasCompletion bool) {
	var receivers [protocol.RoleCount + 1]bool
	for i := range outputs {
		if receivers[outputs[i].To] = true; outputs[i].To == protocol.RoleDriver {
			r.startUrgentWork(&outputs[i])
		}
	}
	for _, receiver := range r.runners {
		if !receivers[receiver.role] {
			continue
		}
		if isNewlyUrgent := r.pushEnvelopes(receiver, outputs); receiver.role == protocol.RoleNetwork {
			r.runNetwork()
		} else if isNewlyUrgent {
			receiver.wakeRole()
		}
	}
	for i := 0; receivers[protocol.RoleDriver] && i < len(outputs); i++ {
		hasCompletion = outputs[i].To == protocol.RoleDriver && r.startWork(outputs[i].Body) || hasCompletion
	}
	if runner.role == protocol.RoleExecution { // A completion has made room for the backlog.
		r.readers.submitItems()
		r.recordReader.submitItems()
	}
	return hasCompletion
}

func (r *replica) pushEnvelopes(receiver *roleRunner, envelopes []protocol.Envelope) (isNewlyUrgent bool) {
	droppedCount, isNewlyUrgent := receiver.mailbox.pushEnvelopes(receiver.role, envelopes)
	if droppedCount > 0 {
		r.server.metrics.droppedFrames.Add(float64(droppedCount))
	}
	return isNewlyUrgent
}

// postInput passes body to a role other than the network, from any goroutine.
func (r *replica) postInput(role protocol.Role, body any) {
	if runner := r.runners[role]; r.pushEnvelopes(runner, []protocol.Envelope{{To: role, Peer: r.server.self, Body: body}}) {
		runner.wakeRole()
	}
}
