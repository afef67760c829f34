package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
)

const (
	// stallThreshold is how long a frame stays unread before it counts as protocol.Frame.Delayed.
	stallThreshold = 2 * millisecond
	// maxIdleStepCount bounds the consecutive steps without input or output that ask for
	// another at once. A server would spin on them.
	maxIdleStepCount = 100
)

// roleRunner stands for the goroutine of one role.
type roleRunner struct {
	role protocol.Role
	// inputs is the mailbox. peerBytes is the size of those from other nodes.
	inputs, spareInputs []protocol.Envelope
	peerBytes           int
	isUrgent            bool // An input is not lazy.

	// handoverDelay is the longest time that the role takes to wake up.
	handoverDelay time.Duration
	starvedUntil  time.Duration
	stepTime      time.Duration // True time of the next step.
	onStepTime    func()
	// isStepping is set from the start of a step until its outputs have left.
	isStepping    bool
	idleStepCount int
}

// startRoles gives every role its first step.
func (p *process) startRoles() {
	if p.profile.ServerCosts != nil {
		p.threads = startServerThreads(p)
	}
	for role := range protocol.RoleDriver {
		runner := &p.runners[role]
		*runner = roleRunner{role: role, stepTime: never, handoverDelay: p.drawLogUniform(10*microsecond, p.profile.HandoverDelay)}
		runner.onStepTime = func() {
			if runner.stepTime != p.now || p.stopped {
				return
			}
			if runner.stepTime = never; p.canStep(runner) {
				p.stepRole(runner)
			} else {
				p.scheduleHandover(runner)
			}
		}
		p.scheduleHandover(runner)
	}
}

// pushInput queues input. It may drop one from another node if the mailbox is full.
func (p *process) pushInput(input protocol.Envelope) {
	runner := &p.runners[input.To]
	// The ratio is that of a server. A small queue is full after one large message, so to
	// drop every later one would lose the same periodic message forever.
	if input.Size > 0 && runner.peerBytes >= p.queueBytes/8 && p.drawBool(0.5) {
		p.countEvent("mailbox_full")
		return
	}
	runner.inputs, runner.peerBytes = append(runner.inputs, input), runner.peerBytes+int(input.Size)
	runner.isUrgent = runner.isUrgent || input.Route != protocol.RouteLazy || input.To == protocol.RoleNetwork
}

// getResumeTime returns the first true time from earliest at which the thread of runner runs.
func (p *process) getResumeTime(runner *roleRunner, earliest time.Duration) time.Duration {
	return p.processor.getStartTime(max(earliest, p.pausedUntil, runner.starvedUntil))
}

func (p *process) canStep(runner *roleRunner) bool {
	return !runner.isStepping && p.getResumeTime(runner, p.now) == p.now
}

// scheduleTick ensures a step at the first tick after delay. The roles of a process share
// its ticks, which batch frames, calls, completions and timers.
func (p *process) scheduleTick(runner *roleRunner, delay time.Duration) {
	if p.threads != nil { // Its ticks check the timers.
		if delay == 0 {
			p.scheduleHandover(runner)
		}
		return
	}
	earliest := p.now + delay
	if runner.stepTime <= earliest+p.profile.FlushDelay {
		return
	}
	tickTime := p.tickTime
	if tickTime < earliest || tickTime > earliest+p.profile.FlushDelay {
		if tickTime = earliest + p.drawUniform(p.profile.FlushDelay/2, p.profile.FlushDelay); delay <= p.profile.FlushDelay {
			p.tickTime = tickTime
		}
	}
	if runner.role != protocol.RoleNetwork {
		tickTime += runner.handoverDelay / 2
	}
	p.scheduleStep(runner, tickTime)
}

// scheduleHandover ensures a step as soon as the role can wake up.
func (p *process) scheduleHandover(runner *roleRunner) {
	if runner.stepTime > p.now+runner.handoverDelay && (p.threads == nil || hasOwnThread(runner.role)) {
		p.scheduleStep(runner, p.now+p.drawUniform(runner.handoverDelay/2, runner.handoverDelay))
	}
}

func (p *process) scheduleStep(runner *roleRunner, earliest time.Duration) {
	if stepTime := p.getResumeTime(runner, earliest); stepTime < runner.stepTime && !runner.isStepping {
		runner.stepTime = stepTime
		p.scheduleEvent(stepTime-p.now, runner.onStepTime)
	}
}

// resumeRoles ends every pause, starvation and throttling of the process.
func (p *process) resumeRoles() {
	p.pausedUntil, p.processor.throttledUntil = 0, 0
	for role := range p.runners {
		p.runners[role].starvedUntil = 0
		p.scheduleHandover(&p.runners[role])
	}
}

// stepRole runs one step. Its outputs leave when its CPU time has passed.
func (p *process) stepRole(runner *roleRunner) {
	if p.threads != nil {
		p.threads.startStep(runner)
		return
	}
	// A server reads its sockets before it lets ordering close a slot.
	network := &p.runners[protocol.RoleNetwork]
	if runner.role == protocol.RoleOrdering && network.peerBytes > 0 && p.canStep(network) {
		if p.stepRole(network); p.stopped {
			return
		}
	}
	now := p.clock.getTime(p.now)
	if runner == network {
		runner.inputs = appendStall(runner.inputs, now.Monotonic)
	}
	inputs, crashes := p.takeInputs(runner), false
	for i := 0; runner == network && i < len(inputs); i++ {
		if frame, ok := inputs[i].Body.(*protocol.Frame); ok && frame.Delayed {
			frame.ReceivedAt = now.Monotonic
		}
		crashes = crashes || p.crashOnBroadcast != nil && inputs[i].Route == protocol.RouteBroadcast
	}
	outputs, wakeAt := p.node.Step(runner.role, now, inputs)
	if runner.idleStepCount++; len(inputs)+len(outputs) > 0 || wakeAt > now.Monotonic {
		runner.idleStepCount = 0
	} else if runner.idleStepCount > maxIdleStepCount {
		p.failf("the %v role of node %d spins: it asks for a step %v ago and does nothing", runner.role, p.id, now.Monotonic-wakeAt)
	}
	cost := p.processor.measureStep(runner.role, inputs, outputs)
	clear(inputs)
	if crashes {
		outputs = slices.DeleteFunc(outputs, func(protocol.Envelope) bool { return p.drawBool(0.5) })
		p.finishStep(runner, outputs, wakeAt)
		p.crashOnBroadcast()
	} else if cost == 0 {
		p.finishStep(runner, outputs, wakeAt)
	} else {
		p.scheduleFinish(runner, p.processor.getFinishTime(p.now, cost), outputs, wakeAt)
	}
}

func (p *process) hasUrgentInput(runner *roleRunner) bool {
	return runner.isUrgent || runner.role == protocol.RoleCoordinator && len(p.calls) > 0
}

// takeInputs empties the mailbox of runner and starts its step.
func (p *process) takeInputs(runner *roleRunner) []protocol.Envelope {
	if runner.role == protocol.RoleCoordinator && len(p.calls) > 0 {
		runner.inputs = append(runner.inputs, p.takeCalls())
	}
	runner.inputs, runner.spareInputs = runner.spareInputs[:0], runner.inputs
	runner.peerBytes, runner.isUrgent, runner.stepTime, runner.isStepping = 0, false, never, true
	return runner.spareInputs
}

// appendStall adds a protocol.Stall for the time that the first delayed frame of inputs has waited.
func appendStall(inputs []protocol.Envelope, now time.Duration) []protocol.Envelope {
	for i := range inputs {
		if frame, ok := inputs[i].Body.(*protocol.Frame); ok && frame.Delayed {
			return append(inputs, protocol.Envelope{To: protocol.RoleNetwork, Body: protocol.Stall(now - frame.ReceivedAt)})
		}
	}
	return inputs
}

func (p *process) scheduleFinish(runner *roleRunner, finishTime time.Duration, outputs []protocol.Envelope, wakeAt time.Duration) {
	const pollInterval = 100 * millisecond // A pause may end early.
	p.scheduleEvent(finishTime-p.now, func() {
		switch {
		case p.stopped:
		case p.now < p.pausedUntil:
			p.scheduleFinish(runner, min(p.pausedUntil, p.now+pollInterval), outputs, wakeAt)
		default:
			p.finishStep(runner, outputs, wakeAt)
		}
	})
}

// finishStep routes the outputs of a step and schedules the next one.
func (p *process) finishStep(runner *roleRunner, outputs []protocol.Envelope, wakeAt time.Duration) {
	var receivers [protocol.RoleCount]bool
	for i := range outputs {
		output := &outputs[i]
		if p.observeOutput(runner.role, output); output.To == protocol.RoleDriver {
			p.performOutput(output)
		} else {
			p.moves.withholdShardMap(p, output)
			p.pushInput(*output)
			receivers[output.To] = true
		}
	}
	if runner.isStepping = false; p.threads != nil && !hasOwnThread(runner.role) { // The end of the tick wakes the receivers.
		return
	}
	for role, isReceiver := range receivers {
		if receiver := &p.runners[role]; isReceiver && receiver.isUrgent {
			p.scheduleHandover(receiver)
		}
	}
	switch {
	case p.hasUrgentInput(runner) || wakeAt <= p.clock.getMonotonic(p.now):
		p.scheduleHandover(runner)
	case wakeAt != protocol.Never:
		p.scheduleTick(runner, p.clock.getDelayUntil(p.now, wakeAt))
	}
}

// observeOutput logs the messages that reach a role, and checks those that one produces.
func (p *process) observeOutput(from protocol.Role, output *protocol.Envelope) {
	if from != protocol.RoleNetwork && p.alteration == nil && !p.skipsChecks {
		p.messages.checkMessage(p, output.Body)
	}
	if p.observeEnvelope != nil {
		p.observeEnvelope(p, output)
	}
	if p.options.LogFrames {
		switch output.Body.(type) {
		case *protocol.Frame, *protocol.Answers, *protocol.Prefetch, *protocol.View:
		default:
			p.logf("node %d %v>%v, peer %d: %T%+v", p.id, from, output.To, output.Peer, output.Body, output.Body)
		}
	}
}
