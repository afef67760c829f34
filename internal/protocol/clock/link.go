package clock

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
)

const (
	// transitWindow is the period of the minimum filter. Two clocks that drift
	// apart at 100 ppm move the estimate by under 0.5 ms in two such periods.
	transitWindow = 2 * time.Second
	// initialWindow outlasts the samples that have waited for a connection or during a pause.
	initialWindow = 500 * time.Millisecond
	// maxRoundTrip bounds the error of an offset estimate to half its value.
	maxRoundTrip = 2 * time.Second
	// minSteadyRoundTrip allows for the drift of correct clocks, and for a small step of one.
	minSteadyRoundTrip = -50 * time.Millisecond
)

// link holds the measurements of the path to and from one peer.
type link struct {
	last           wire.ClockSample // The peer's latest sample.
	receivedAt     time.Duration
	isClockIgnored bool // last has no readings.
	// minTransit holds the minimum of receive minus send time in the current and
	// the previous window.
	minTransit  [2]time.Duration
	windowStart time.Duration
	// earlierTransits holds the minima of the last finished windows, or of the first initialWindow after startedAt.
	earlierTransits [3]time.Duration
	startedAt       time.Duration
}

func (l *link) addSample(sample wire.ClockSample, receivedAt time.Duration) {
	transit := receivedAt - sample.Monotonic
	switch {
	case sample.Boot != l.last.Boot:
		l.minTransit, l.windowStart, l.startedAt = [2]time.Duration{transit, transit}, receivedAt, receivedAt
	case sample.Monotonic <= l.last.Monotonic:
		return // Reordered or duplicated.
	case receivedAt-l.windowStart >= transitWindow:
		l.earlierTransits = [3]time.Duration{l.minTransit[0], l.earlierTransits[0], l.earlierTransits[1]}
		l.minTransit, l.windowStart = [2]time.Duration{transit, l.minTransit[0]}, receivedAt
	default:
		l.minTransit[0] = min(l.minTransit[0], transit)
	}
	if initial := l.minTransit[0]; receivedAt-l.startedAt < initialWindow {
		l.earlierTransits = [3]time.Duration{initial, initial, initial}
	}
	l.last, l.receivedAt = sample, receivedAt
}

func (l *link) getMinTransit() time.Duration { return min(l.minTransit[0], l.minTransit[1]) }

// getRoundTrip returns the minimum round trip, if the peer has heard from boot.
func (l *link) getRoundTrip(boot uint64) (time.Duration, bool) {
	roundTrip := l.getMinTransit() + l.last.MinTransit
	return max(roundTrip, 0), l.last.PeerBoot == boot && roundTrip.Abs() < maxRoundTrip
}

// hasSteadyOffset reports whether getOffset is accurate. If the two monotonic clocks diverge, the
// minimum of one direction is outdated, which lowers the round trip by twice the error of the offset.
func (l *link) hasSteadyOffset() bool {
	return l.getMinTransit()+l.last.MinTransit >= minSteadyRoundTrip
}

// getDriftError returns what getOffset is too high by, if each recent change of the transit time comes from the rates of the monotonic
// clocks. A rise outdates this node's minimum, and a fall the peer's. Either causes an error of half its size; the rest allows for the sample's age.
func (l *link) getDriftError() time.Duration {
	transit := l.receivedAt - l.last.Monotonic
	rise, fall := transit-l.getMinTransit(), slices.Max(l.earlierTransits[:])-transit
	if rise > fall {
		return rise * 3 / 4
	}
	return -fall * 3 / 4
}

// getOffset returns a clock reading of the peer's latest sample minus the local
// monotonic clock, assuming equal minimum delays in both directions.
func (l *link) getOffset(reading time.Duration) time.Duration {
	return reading - l.last.Monotonic + (l.last.MinTransit-l.getMinTransit())/2
}
