package catchup

import (
	"cmp"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
)

// Records can come at over ten times the write rate. Where that exhausts a disk, a link or the cores that the active
// replicas need, their decisions become late. The replica then slows down, but still gains on them.
//
// Slow peers raise the group's lag too, and then the group needs this replica all the sooner. So only a lasting
// rise counts, and only if pacing reduces it.

const (
	// The group is disturbed if its least lag during a lagWindow is maxAddedLag above the baseline.
	lagWindow   = 400 * time.Millisecond
	maxAddedLag = 30 * time.Millisecond
	// Pacing then lasts for disturbanceHold. It ends after trialDuration if the lag has not fallen by maxAddedLag/2, which is then the baseline.
	trialDuration   = 2 * lagWindow
	disturbanceHold = 3 * time.Second
	// Records then come at pacedSpeed times real time, or at minPacedBytesPerSecond if that is more.
	pacedSpeed             = 1.75
	minPacedBytesPerSecond = 16 << 20
)

type pacer struct {
	baselineLag time.Duration
	// windowLag is the least lag of the window that ends at windowEnd.
	windowLag, windowEnd time.Duration
	// trialLag is the highest windowLag of the trial that ends at trialEnd, or 0.
	trialLag, trialEnd time.Duration
	disturbedUntil     time.Duration
	// plannedUntil is when the fetches so far are paid for.
	plannedUntil time.Duration
}

// observeLag runs at every poll.
func (p *pacer) observeLag(c *protocol.Context) {
	lag := c.View.Groups[c.Group].Lag
	if c.View.Stage == wire.Active {
		*p = pacer{}
	} else if lag > 0 {
		p.windowLag, p.windowEnd = min(cmp.Or(p.windowLag, lag), lag), cmp.Or(p.windowEnd, c.Now)
		if c.Now >= p.windowEnd {
			p.finishWindow(c.Now)
		}
	}
}

func (p *pacer) finishWindow(now time.Duration) {
	lag := p.windowLag
	p.baselineLag, p.windowLag, p.windowEnd = min(cmp.Or(p.baselineLag, lag), lag), 0, now+lagWindow
	switch {
	case p.trialLag != 0 && now < p.trialEnd:
		p.trialLag = max(p.trialLag, lag)
	case p.trialLag != 0:
		if lag > p.trialLag-maxAddedLag/2 {
			p.baselineLag, p.disturbedUntil = lag, now
		}
		p.trialLag = 0
	case lag > p.baselineLag+maxAddedLag && now >= p.disturbedUntil:
		p.trialLag, p.trialEnd, p.disturbedUntil = lag, now+trialDuration, now+disturbanceHold
	}
}

// limitFetchCount returns how many of count further fetches may start now. Each covers duration, and has about byteCount.
func (p *pacer) limitFetchCount(now time.Duration, count int, duration time.Duration, byteCount float64) int {
	if now >= p.disturbedUntil {
		return count
	}
	interval := time.Duration(min(float64(duration)/pacedSpeed, byteCount/minPacedBytesPerSecond*float64(time.Second)))
	allowedCount := 0
	for p.plannedUntil = max(p.plannedUntil, now-pollInterval); allowedCount < count && p.plannedUntil <= now; allowedCount++ {
		p.plannedUntil += interval
	}
	return allowedCount
}
