package health

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// In units of the longest round trip: the largest close delay, and the time
	// that a commit spends on anything but message delays.
	maxCloseDelayRatio = 0.08
	overheadRatio      = 0.15
	// A close delay changes only if it lowers the worst ratio by minRatioGain. It
	// counts closeDelayPenalty of itself against that, so a useless one returns to 0.
	minRatioGain      = 0.01
	closeDelayPenalty = 0.25
)

// regionTiming is what a reference replica knows of one region's delays.
type regionTiming struct {
	roundTrips [topology.MaxRegionCount]time.Duration
	closeDelay time.Duration
}

// updateCloseDelay chooses how long after their end this region closes slots.
//
// A region that is the farthest from some clients, but whose votes are not the
// last to arrive when those clients need them, can close late: their stamps then
// need less headroom. Each reference replica chooses for its region, given the
// others' choices, and the other nodes of the region copy it.
func (m *Monitor) updateCloseDelay(view *protocol.View) {
	c := m.context
	if c.Group != clock.ReferenceGroup {
		if reference := m.row[clock.ReferenceGroup].heartbeat; reference != nil && reference.Stage == wire.Active {
			view.CloseDelay = reference.CloseDelay
		}
		return
	}
	var timings [topology.MaxRegionCount]regionTiming
	own := &timings[c.Region]
	own.roundTrips = view.RoundTrips
	var longest float64
	for region := range timings {
		if region < len(m.column) && m.isResponsive(&m.column[region]) && m.isActive(&m.column[region]) {
			timings[region] = regionTiming{m.column[region].heartbeat.RoundTrips, m.column[region].heartbeat.CloseDelay}
		}
		if slices.Max(timings[region].roundTrips[:]) == 0 {
			return
		}
		longest = max(longest, float64(slices.Max(timings[region].roundTrips[:])))
	}
	getCost := func(closeDelay time.Duration) float64 {
		own.closeDelay = closeDelay
		return getWorstPausedRatio(&timings, time.Duration(overheadRatio*longest)) + closeDelayPenalty*float64(closeDelay)/longest
	}
	bestCost := getCost(view.CloseDelay) - minRatioGain
	for closeDelay := time.Duration(0); float64(closeDelay) <= maxCloseDelayRatio*longest; closeDelay += state.SlotWidth {
		if cost := getCost(closeDelay); cost < bestCost {
			bestCost, view.CloseDelay = cost, closeDelay
		}
	}
}

// getWorstPausedRatio returns the highest commit latency, relative to the
// client's longest round trip, while the client's local replica is paused. That
// is the slowest case of a single fault: another region must decide and answer.
func getWorstPausedRatio(timings *[topology.MaxRegionCount]regionTiming, overhead time.Duration) (worst float64) {
	for client := range timings {
		var headroom time.Duration
		answeredAt := time.Duration(math.MaxInt64)
		for replica := range timings {
			delay := timings[client].roundTrips[replica] / 2
			headroom = max(headroom, delay-timings[replica].closeDelay)
			var decidedAt time.Duration
			for voter := range timings {
				if voter != client {
					decidedAt = max(decidedAt, timings[voter].closeDelay+timings[voter].roundTrips[replica]/2)
				}
			}
			if replica != client {
				answeredAt = min(answeredAt, decidedAt+delay)
			}
		}
		worst = max(worst, float64(headroom+answeredAt+overhead)/float64(slices.Max(timings[client].roundTrips[:])))
	}
	return worst
}
