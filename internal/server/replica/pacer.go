package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// tickInterval is the pace of a busy node. A frame waits for at most this long.
	// journal/wakeups.md compares other values.
	tickInterval = time.Millisecond
	// The node is busy from busyFrameCount frames in loadWindow, one per tick, until there
	// are fewer than half as many.
	loadWindow     = 100 * time.Millisecond
	busyFrameCount = int64(loadWindow / tickInterval)
	// stallThreshold is how late a tick is when the process counts as having been stalled.
	stallThreshold = 2 * time.Millisecond
)

// pacer reads the sockets and wakes the roles at their deadlines. Waking a thread costs as much
// as handling several frames, so a busy node does both once per tick, and no arriving frame wakes
// anything. On an idle node each frame is handled at once, and the alarm follows the deadlines.
type pacer struct {
	clock host.Clock
	alarm *hrtimer.Alarm

	isBusy     atomic.Bool
	isTicking  atomic.Bool  // The end of the tick will wake the roles that have input.
	polledAt   atomic.Int64 // Every frame that had arrived by then is with its role.
	frameCount atomic.Int64 // Since windowStart.
	// tickAt is the deadline of the alarm, or of the tick in progress. mutex orders its changes.
	tickAt      atomic.Int64
	mutex       sync.Mutex
	windowStart time.Duration
}

// getPollTime returns polledAt, unless frames are handled as they arrive.
func (p *pacer) getPollTime() (time.Duration, bool) {
	return time.Duration(p.polledAt.Load()), p.isBusy.Load()
}

// requestTick makes an idle node tick by deadline.
func (p *pacer) requestTick(deadline time.Duration) {
	if p.isBusy.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if deadline < time.Duration(p.tickAt.Load()) {
		p.setAlarm(deadline)
	}
}

func (p *pacer) setAlarm(deadline time.Duration) {
	p.tickAt.Store(int64(deadline))
	p.alarm.Reset(p.clock.GetSleepDuration(deadline))
}

// receiveFrame is called by the transport, during a tick or in the background.
func (r *replica) receiveFrame(from topology.NodeID, data []byte) {
	p := &r.pacer
	now := p.clock.GetMonotonic()
	frame := protocol.Frame{Data: data, ReceivedAt: now, Delayed: now-time.Duration(p.tickAt.Load()) > stallThreshold}
	if !r.runners[protocol.RoleNetwork].mailbox.pushFrame(from, frame) {
		r.driver.Metrics.DroppedFrames.Inc()
	}
	if p.frameCount.Add(1); !p.isBusy.Load() {
		r.runNetwork()
	}
}

// runPacer ticks until the replica stops.
func (r *replica) runPacer() {
	p, transport := &r.pacer, r.driver.Transport
	defer transport.SetManualPolling(false)
	for isRunning := true; isRunning && !r.stopping.Load(); isRunning = p.alarm.Wait() {
		start := p.clock.GetMonotonic()
		p.isTicking.Store(true)
		if stall := start - time.Duration(p.tickAt.Load()); stall > stallThreshold && p.isBusy.Load() {
			r.pushEnvelopes(r.runners[protocol.RoleNetwork], []protocol.Envelope{{To: protocol.RoleNetwork, Body: protocol.Stall(stall)}})
		}
		transport.Poll()
		r.stepDueRoles(start)
		if isBusy := p.measureLoad(start); isBusy != p.isBusy.Swap(isBusy) {
			transport.SetManualPolling(isBusy)
		}
		p.isTicking.Store(false)
		r.scheduleTick(start)
	}
}

// stepDueRoles runs the short steps of the tick that began at start.
func (r *replica) stepDueRoles(start time.Duration) {
	network, coordinator, ordering := r.runners[protocol.RoleNetwork], r.runners[protocol.RoleCoordinator], r.runners[protocol.RoleOrdering]
	if start >= time.Duration(coordinator.wakeAt.Load()) { // Its batches share frames with those that are relayed.
		r.runInline(coordinator)
	}
	network.stepMutex.Lock()
	if network.isDue(start) {
		r.stepRole(network)
	}
	network.stepMutex.Unlock()
	r.pacer.polledAt.Store(int64(start))
	if ordering.isDue(start) {
		r.runInline(ordering)
	}
	if coordinator.mailbox.isUrgent() {
		r.runInline(coordinator)
	}
	r.runNetwork()
}

// scheduleTick sets the alarm and wakes the roles that are due.
func (r *replica) scheduleTick(start time.Duration) {
	p := &r.pacer
	p.mutex.Lock()
	isBusy, next := p.isBusy.Load(), start+loadWindow
	if isBusy {
		next = start + tickInterval
	} else if r.runners[protocol.RoleNetwork].mailbox.isUrgent() { // It was requested during this tick.
		next = start
	}
	for _, runner := range r.runners {
		switch wakeAt := time.Duration(runner.wakeAt.Load()); {
		case wakeAt <= start && runner.role != protocol.RoleNetwork:
		case !isBusy:
			next = min(next, wakeAt)
		case runner.role == protocol.RoleOrdering && wakeAt < start+tickInterval*3/2: // Align the ticks with the ends of slots.
			next = wakeAt
		}
	}
	p.setAlarm(next)
	p.mutex.Unlock()
	for _, runner := range r.runners[protocol.RoleNetwork+1:] {
		if runner.isDue(start) {
			r.notifyRole(runner)
		}
	}
}

func (p *pacer) measureLoad(now time.Duration) (isBusy bool) {
	if now-p.windowStart < loadWindow {
		return p.isBusy.Load() || p.frameCount.Load() >= busyFrameCount
	}
	p.windowStart = now
	return p.frameCount.Swap(0) >= busyFrameCount/2 && p.isBusy.Load()
}
