package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// tickInterval is that of package replica.
	tickInterval = millisecond
	// minThreadLatency is the least time from the start of a step on a thread of its own until its outputs leave.
	minThreadLatency = 200 * microsecond
)

// serverThreads schedules the roles of a process as package replica does on a busy server, and charges them
// profile.ServerCosts. One thread reads the sockets once per tick, and then steps the network, the coordinator and
// ordering in turn. Execution and the evaluator have a thread each.
type serverThreads struct {
	*process
	tunnel     serverTunnel
	costFactor float64 // Multiplies profile.ServerCosts.
	// tickDeadline is when the current or the next tick is due, and polledAt when the latest began. Both are monotonic times.
	tickDeadline, polledAt time.Duration
	tickPhase              int // The index in tickPhases of the next step.
	onTickTime             func()
	roles                  [protocol.RoleCount]serverRole
}

type serverRole struct {
	wakeAt time.Duration // As the last step has requested.
	// stolenTime is the length of the stalls that have begun during the current step.
	stolenTime time.Duration
	usage      roleUsage
	counter    entryCounter
}

// roleUsage sums the finished steps of a role.
type roleUsage struct {
	cpuTime  time.Duration
	busyTime time.Duration // With the stalls within steps, as a server's metrics report it.
	counts   workCounts
}

// tickPhases lists the steps of a tick. Each runs only if the role has urgent input or a due timer, as selected.
var tickPhases = [...]struct {
	role                      protocol.Role
	runsForInput, runsForTime bool
}{
	{protocol.RoleCoordinator, false, true},
	{protocol.RoleNetwork, true, true},
	{protocol.RoleOrdering, true, true},
	{protocol.RoleNetwork, true, false},
	{protocol.RoleCoordinator, true, false},
	{protocol.RoleNetwork, true, false},
}

func hasOwnThread(role protocol.Role) bool { return role >= protocol.RoleExecution }

func startServerThreads(p *process) *serverThreads {
	t := &serverThreads{process: p, costFactor: 1, tickDeadline: p.clock.getMonotonic(p.now)}
	t.onTickTime, t.tunnel.lastArrivalTimes = t.startTick, map[topology.NodeID]time.Duration{}
	p.scheduleEvent(0, t.onTickTime)
	return t
}

// stallThread stops the thread of role for duration, which also extends its current step.
func (t *serverThreads) stallThread(role protocol.Role, duration time.Duration) {
	for other := range protocol.RoleDriver {
		if runner := &t.runners[other]; other == role || !hasOwnThread(role) && !hasOwnThread(other) {
			if runner.isStepping {
				t.roles[other].stolenTime += max(t.now+duration-max(runner.starvedUntil, t.now), 0)
			}
			runner.starvedUntil = max(runner.starvedUntil, t.now+duration)
		}
	}
}

func (t *serverThreads) startTick() {
	const pollInterval = 100 * millisecond // A pause may end early.
	if t.stopped {
		return
	}
	if delay := t.getResumeTime(&t.runners[protocol.RoleNetwork], t.now) - t.now; delay > 0 {
		t.scheduleEvent(min(delay, pollInterval), t.onTickTime)
		return
	}
	t.polledAt, t.tickPhase = t.clock.getMonotonic(t.now), 0
	stall := t.polledAt - t.tickDeadline
	if stall > stallThreshold {
		t.pushInput(protocol.Envelope{To: protocol.RoleNetwork, Body: protocol.Stall(stall)})
	}
	if t.now >= t.tunnel.stalledUntil {
		t.readSockets(stall > stallThreshold)
	}
	t.continueTick()
}

func (t *serverThreads) readSockets(isDelayed bool) {
	for _, input := range t.tunnel.unreadFrames {
		frame := input.Body.(*protocol.Frame)
		frame.ReceivedAt, frame.Delayed = t.polledAt, isDelayed
		t.pushInput(input)
	}
	clear(t.tunnel.unreadFrames)
	t.calls = append(t.calls, t.tunnel.unreadCalls...)
	t.tunnel.unreadFrames, t.tunnel.unreadCalls = t.tunnel.unreadFrames[:0], nil
}

func (t *serverThreads) receiveFrame(from topology.NodeID, data []byte) {
	t.tunnel.unreadFrames = append(t.tunnel.unreadFrames, protocol.Envelope{To: protocol.RoleNetwork, Peer: from, Size: int32(len(data)), Body: &protocol.Frame{Data: data}})
}

func (t *serverThreads) submitCall(submitted *call) {
	t.scheduleEvent(t.getClientDelay(), func() { t.tunnel.unreadCalls = append(t.tunnel.unreadCalls, submitted) })
}

// sendAnswers keeps their order, because the delay to a client is constant.
func (t *serverThreads) sendAnswers(answers *protocol.Answers) {
	sent := protocol.Answers{Stamps: slices.Clone(answers.Stamps), Replies: slices.Clone(answers.Replies)}
	t.scheduleEvent(t.tunnel.getSendDelay(t.now, t.getClientDelay()), func() { t.deliverAnswers(&sent) })
}

// continueTick starts the next step of the tick. After the last it wakes the other threads and schedules the next tick.
func (t *serverThreads) continueTick() {
	for t.tickPhase < len(tickPhases) {
		phase := tickPhases[t.tickPhase]
		t.tickPhase++
		if phase.runsForInput && t.hasUrgentInput(&t.runners[phase.role]) || phase.runsForTime && t.roles[phase.role].wakeAt <= t.polledAt {
			t.startStep(&t.runners[phase.role])
			return
		}
	}
	for role := range protocol.RoleDriver {
		if runner := &t.runners[role]; runner.isUrgent || t.roles[role].wakeAt <= t.polledAt {
			t.scheduleHandover(runner)
		}
	}
	t.tickDeadline = t.polledAt + tickInterval
	if slotEnd := t.roles[protocol.RoleOrdering].wakeAt; slotEnd > t.polledAt && slotEnd < t.polledAt+tickInterval*3/2 {
		t.tickDeadline = slotEnd
	}
	t.scheduleEvent(t.clock.getDelayUntil(t.now, t.tickDeadline)+t.drawUniform(0, t.profile.HandoverDelay), t.onTickTime)
}

// startStep is process.stepRole for these threads. The outputs are not needed before the step's fixed
// cost has passed, so the steps of a large cluster overlap in real time too.
func (t *serverThreads) startStep(runner *roleRunner) {
	role, costs, startTime := runner.role, t.profile.ServerCosts, t.now
	now := t.clock.getTime(t.now)
	if role == protocol.RoleOrdering {
		now = node.Time{Monotonic: t.polledAt, Wall: now.Wall - now.Monotonic + t.polledAt}
	}
	inputs := t.takeInputs(runner)
	var result struct {
		outputs []protocol.Envelope
		wakeAt  time.Duration
		counts  workCounts
	}
	costFactor := t.costFactor
	minDuration := scaleDuration(costs.getMinCost(role, inputs), costFactor)
	if hasOwnThread(role) {
		minDuration = max(minDuration, minThreadLatency)
	}
	step := startConcurrentStep(func() {
		result.outputs, result.wakeAt = t.node.Step(role, now, inputs)
		result.counts = t.processor.countWork(&t.roles[role].counter, role, inputs, result.outputs)
		clear(inputs)
	})
	t.node.steps[role] = step
	t.scheduleEvent(minDuration, func() {
		step.waitUntilDone()
		cost := scaleDuration(costs.getCost(role, &result.counts), costFactor)
		t.scheduleStepEnd(runner, t.processor.getFinishTime(startTime, cost)-t.now, func() {
			t.roles[role].wakeAt = result.wakeAt
			t.roles[role].usage.addStep(cost, t.now-startTime-max(minDuration-cost, 0), &result.counts)
			if t.finishStep(runner, result.outputs, result.wakeAt); !hasOwnThread(role) {
				t.continueTick()
			}
		})
	})
}

// scheduleStepEnd runs endStep after delay and the stalls and pauses that begin meanwhile.
func (t *serverThreads) scheduleStepEnd(runner *roleRunner, delay time.Duration, endStep func()) {
	const pollInterval = 100 * millisecond // A pause may end early.
	t.scheduleEvent(delay, func() {
		role := &t.roles[runner.role]
		if delay := max(role.stolenTime, min(t.pausedUntil-t.now, pollInterval)); delay > 0 {
			role.stolenTime = 0
			t.scheduleStepEnd(runner, delay, endStep)
		} else if !t.stopped {
			endStep()
		}
	})
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func (u *roleUsage) addStep(cpuTime, busyTime time.Duration, counts *workCounts) {
	u.cpuTime, u.busyTime = u.cpuTime+cpuTime, u.busyTime+busyTime
	for kind, count := range counts {
		u.counts[kind] += count
	}
}
