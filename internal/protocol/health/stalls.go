package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
)

const (
	// A node is starved from a stall debt of starvedDebt, beyond three times that of its group. The debt is the
	// time for which its process did not run, less half of all time, and at most maxStallDebt.
	starvedDebt  = 12 * time.Millisecond
	maxStallDebt = 2 * starvedDebt
	// After a stall of minLongStall, another is likely for longStallHold.
	minLongStall  = 6 * time.Millisecond
	longStallHold = 50 * time.Millisecond
)

// stallMeter holds a stall debt. A starved node keeps up with a light load, so its progress shows it late
// and only at times, while each hop through it already costs a stall.
type stallMeter struct{ debt, updatedAt time.Duration }

func (s *stallMeter) getDebt(now time.Duration) time.Duration {
	return max(s.debt-(now-s.updatedAt)/2, 0)
}

// AddStall reports that the process has just not run for duration.
func (m *Monitor) AddStall(duration time.Duration) {
	now := m.context.Now
	m.stalls = stallMeter{min(m.stalls.getDebt(max(now-duration, m.stalls.updatedAt))+duration/2, maxStallDebt), now}
	if duration >= minLongStall {
		m.stalledUntil = now + longStallHold
	}
	if m.isStarved() {
		m.isStarvationNew = m.isStarvationNew || now >= m.starvedUntil
		m.starvedUntil = now + m.tuning.SlowHold
	}
}

// MayStall reports whether the process is likely to stall before the frames of this step have left.
func (m *Monitor) MayStall() bool { return m.context.Now < max(m.stalledUntil, m.starvedUntil) }

func (m *Monitor) isStarved() bool {
	debt := m.stalls.getDebt(m.context.Now)
	return debt > starvedDebt+3*m.getMedian(m.column, debt, func(heartbeat *wire.Heartbeat) time.Duration { return heartbeat.StallDebt })
}
