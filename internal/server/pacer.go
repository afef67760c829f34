package server

import (
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

const (
	// tickInterval is the pace of a busy event loop, half a slot. An input waits
	// for at most this long. journal/wakeups.md compares other values.
	tickInterval = time.Millisecond
	// The loop is busy from busyInputCount inputs in loadWindow, one per tick,
	// until there are fewer than half as many.
	loadWindow     = 100 * time.Millisecond
	busyInputCount = int(loadWindow / tickInterval)
)

// pacer decides when the event loop runs. Waking a thread costs as much as
// handling several inputs, so a busy loop runs once per tick, polls the sockets
// itself and is woken by no producer. An idle loop is woken by each input.
type pacer struct {
	clock      Clock
	inputReady <-chan struct{}
	setPolling func(isManual bool)

	tickAlarm    *hrtimer.Alarm
	idleTimer    *hrtimer.Timer
	idleDeadline time.Duration // Of idleTimer; 0 after it has expired.

	isBusy      bool
	windowStart time.Duration
	inputCount  int // Since windowStart.
}

func newPacer(clock Clock, inputReady <-chan struct{}, setPolling func(bool)) (_ *pacer, err error) {
	p := &pacer{clock: clock, inputReady: inputReady, setPolling: setPolling}
	if p.tickAlarm, err = hrtimer.NewAlarm(); err != nil {
		return nil, err
	}
	if p.idleTimer, err = hrtimer.NewTimer(); err != nil {
		p.tickAlarm.Close()
		return nil, err
	}
	return p, nil
}

// waitForIteration blocks after an iteration that began at start and handled
// inputCount inputs, until wakeAt at the latest. Times are monotonic.
func (p *pacer) waitForIteration(start, wakeAt time.Duration, inputCount int) {
	p.recordLoad(start, inputCount)
	if p.isBusy {
		if delay := p.clock.GetSleepDuration(chooseNextTick(start, wakeAt)); delay > 0 {
			p.tickAlarm.Reset(delay)
			p.tickAlarm.Wait()
		}
		return
	}
	// Arming costs a system call, and most iterations leave the deadline unchanged.
	if wakeAt != p.idleDeadline {
		p.idleDeadline = wakeAt
		p.idleTimer.Reset(p.clock.GetSleepDuration(wakeAt))
	}
	select {
	case <-p.inputReady:
	case <-p.idleTimer.C:
		p.idleDeadline = 0
	}
}

// chooseNextTick moves a tick to a deadline that is earlier or slightly later,
// which aligns the ticks with the ends of slots.
func chooseNextTick(start, wakeAt time.Duration) time.Duration {
	if wakeAt < start+tickInterval*3/2 {
		return wakeAt
	}
	return start + tickInterval
}

func (p *pacer) recordLoad(now time.Duration, inputCount int) {
	p.inputCount += inputCount
	if now-p.windowStart >= loadWindow {
		p.setBusy(p.isBusy && p.inputCount >= busyInputCount/2)
		p.windowStart, p.inputCount = now, 0
	} else if p.inputCount >= busyInputCount {
		p.setBusy(true)
	}
}

func (p *pacer) setBusy(isBusy bool) {
	if isBusy != p.isBusy {
		p.isBusy = isBusy
		p.setPolling(isBusy)
	}
}

func (p *pacer) close() {
	p.setBusy(false)
	p.tickAlarm.Close()
	p.idleTimer.Close()
}
