package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
)

// maxInlineBytes is, by role, the input up to which a step runs on the goroutine that has the
// input. It is 0 for the roles in which a small input can release a large backlog.
var maxInlineBytes = [protocol.RoleCount]int{protocol.RoleCoordinator: 48 << 10, protocol.RoleOrdering: 512 << 10}

// longStepDuration is the length of steps that, if frequent, keep a role on its own goroutine.
const longStepDuration = 500 * time.Microsecond

// roleRunner steps one role. Waking a thread costs more than a typical step, so the network role
// always runs on the goroutine that has input for it, and ordering and the coordinator do while
// their steps are short. All other steps run on the role's own goroutine, so a saturated role
// delays no other.
type roleRunner struct {
	role    protocol.Role
	mailbox mailbox
	// signal holds a value if the role has a reason to run. It may be spurious.
	signal    chan struct{}
	wakeAt    atomic.Int64 // Requested by the last step.
	longSteps slownessFilter

	stepMutex   sync.Mutex // Guards the role's state machine and the fields below.
	batch       inputs
	steppedAt   time.Duration
	stepSeconds prometheus.Observer
}

// isDue reports whether the role has urgent input, or has requested a step by now.
func (runner *roleRunner) isDue(now time.Duration) bool {
	return runner.mailbox.isUrgent() || now >= time.Duration(runner.wakeAt.Load())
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
			if runner.stepMutex.Lock(); r.stopping.Load() {
				runner.stepMutex.Unlock()
				return
			}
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

// runInline steps a role on the calling goroutine, or wakes its own if the step may be long.
func (r *replica) runInline(runner *roleRunner) {
	isDue := true
	if !runner.longSteps.isOftenSlow() && runner.mailbox.getInputBytes() <= maxInlineBytes[runner.role] && runner.stepMutex.TryLock() {
		if !r.stopping.Load() {
			isDue = r.stepRole(runner)
		}
		runner.stepMutex.Unlock()
	}
	if isDue {
		runner.wakeRole()
	}
}

// notifyRole makes a role with urgent input run, unless a tick will soon enough.
func (r *replica) notifyRole(runner *roleRunner) {
	if maxInlineBytes[runner.role] == 0 || !r.pacer.isBusy.Load() {
		runner.wakeRole()
	}
}

// stepRole passes the pending inputs to a role and dispatches its outputs. It reports whether the
// role should step again at once. The caller holds runner.stepMutex.
func (r *replica) stepRole(runner *roleRunner) (isDue bool) {
	clock, batch := r.driver.Clock, &runner.batch
	polledAt, isPolled := r.pacer.getPollTime()
	runner.mailbox.swapInputs(batch)
	start := clock.GetMonotonic()
	now := node.Time{Monotonic: start}
	switch runner.role {
	case protocol.RoleNetwork:
		now.Wall = clock.GetWall()
	case protocol.RoleCoordinator:
		r.addCalls(batch, start)
		now.Wall = clock.GetWall()
	case protocol.RoleExecution:
		if backlog := protocol.SendBacklog(r.driver.Transport.GetSendBacklog()); backlog != r.sendBacklog {
			r.sendBacklog, batch.envelopes = backlog, append(batch.envelopes, protocol.Envelope{To: runner.role, Body: backlog})
		}
	case protocol.RoleOrdering:
		if isPolled { // After a stall, batches that were on time are still in the sockets.
			now.Monotonic = polledAt
		}
	}
	outputs, wakeAt := r.node.Step(runner.role, now, batch.envelopes)
	runner.longSteps.observeOperation(clock.GetMonotonic()-start > longStepDuration)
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
	needsNetwork := false // On a busy node, the next tick is soon enough for lazy input.
	for i := range outputs {
		output := &outputs[i]
		switch receivers[output.To] = true; output.To {
		case protocol.RoleDriver:
			r.startUrgentWork(output)
		case protocol.RoleNetwork:
			needsNetwork = needsNetwork || output.Route != protocol.RouteLazy
		}
	}
	for _, receiver := range r.runners {
		if !receivers[receiver.role] {
			continue
		}
		switch isNewlyUrgent := r.pushEnvelopes(receiver, outputs); {
		case receiver.role == protocol.RoleNetwork && runner.role >= protocol.RoleExecution:
			// A tick waits for the network role, so a goroutine that may be preempted for its long steps never runs it.
			r.pacer.requestTick(r.driver.Clock.GetMonotonic())
		case receiver.role == protocol.RoleNetwork:
			if needsNetwork || !r.pacer.isBusy.Load() {
				r.runNetwork()
			}
		case isNewlyUrgent && (runner.role >= protocol.RoleExecution || !r.pacer.isTicking.Load()):
			r.notifyRole(receiver)
		}
	}
	for i := 0; receivers[protocol.RoleDriver] && i < len(outputs); i++ {
		if outputs[i].To == protocol.RoleDriver {
			r.startWork(&outputs[i])
		}
	}
	if runner.role == protocol.RoleExecution {
		hasCompletion = r.startReads()
		r.cacheReaders.submitItems() // A completion has made room for the backlog.
		r.readers.submitItems()
		r.reportReaders.submitItems()
	}
	return hasCompletion
}

func (r *replica) pushEnvelopes(receiver *roleRunner, envelopes []protocol.Envelope) (isNewlyUrgent bool) {
	droppedCount, isNewlyUrgent := receiver.mailbox.pushEnvelopes(receiver.role, envelopes)
	if droppedCount > 0 {
		r.driver.Metrics.DroppedFrames.Add(float64(droppedCount))
	}
	return isNewlyUrgent
}

// postInput passes body to a role other than the network, from any goroutine.
func (r *replica) postInput(role protocol.Role, body any) {
	if runner := r.runners[role]; r.pushEnvelopes(runner, []protocol.Envelope{{To: role, Peer: r.driver.Self, Body: body}}) {
		r.notifyRole(runner)
	}
}
