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
	// maxRoundTrip bounds the error of an offset estimate to half its value.
	maxRoundTrip = 2 * time.Second

	bucketWidth       = 100 * time.Millisecond
	bucketCount       = 64
	recentBucketCount = 15
)

// link holds the measurements of the path to and from one peer.
type link struct {
	last       wire.ClockSample // The peer's latest sample.
	receivedAt time.Duration
	// minTransit holds the minimum of receive minus send time in the current and
	// the previous window.
	minTransit  [2]time.Duration
	windowStart time.Duration
	inbound     delayWindow
}

func (l *link) addSample(sample wire.ClockSample, receivedAt time.Duration) {
	transit := receivedAt - sample.Monotonic
	switch {
	case sample.Boot != l.last.Boot:
		l.minTransit, l.windowStart = [2]time.Duration{transit, transit}, receivedAt
	case sample.Monotonic <= l.last.Monotonic:
		return // Reordered or duplicated.
	case receivedAt-l.windowStart >= transitWindow:
		l.minTransit, l.windowStart = [2]time.Duration{transit, l.minTransit[0]}, receivedAt
	default:
		l.minTransit[0] = min(l.minTransit[0], transit)
	}
	l.last, l.receivedAt = sample, receivedAt
}

func (l *link) getMinTransit() time.Duration { return min(l.minTransit[0], l.minTransit[1]) }

// getRoundTrip returns the minimum round trip, if the peer has heard from boot.
func (l *link) getRoundTrip(boot uint64) (time.Duration, bool) {
	roundTrip := l.getMinTransit() + l.last.MinTransit
	return max(roundTrip, 0), l.last.PeerBoot == boot && roundTrip.Abs() < maxRoundTrip
}

// getOffset returns a clock reading of the peer's latest sample minus the local
// monotonic clock, assuming equal minimum delays in both directions.
func (l *link) getOffset(reading time.Duration) time.Duration {
	return reading - l.last.Monotonic + (l.last.MinTransit-l.getMinTransit())/2
}

// delayWindow summarizes signed one-way delays as the minimum and maximum of
// each of the last buckets, so that a pause, which delays hundreds of frames at
// once, spoils one bucket and not a quantile of all samples.
type delayWindow struct {
	minimums, maximums [bucketCount]time.Duration
	count              int // Buckets started so far.
	bucketStart        time.Duration
}

func (w *delayWindow) addDelay(delay, receivedAt time.Duration) {
	if w.count == 0 || receivedAt-w.bucketStart >= bucketWidth {
		w.minimums[w.count%bucketCount], w.maximums[w.count%bucketCount] = delay, delay
		w.count++
		w.bucketStart = receivedAt
		return
	}
	index := (w.count - 1) % bucketCount
	w.minimums[index], w.maximums[index] = min(w.minimums[index], delay), max(w.maximums[index], delay)
}

// estimateDelay returns the median of the recent minimums, and the distance from it
// to the 90th percentile of the maximums. The window must not be empty.
func (w *delayWindow) estimateDelay() (delay, jitter time.Duration) {
	var buffer [bucketCount]time.Duration
	sorted := buffer[:0]
	for i := max(0, w.count-recentBucketCount); i < w.count; i++ {
		sorted = append(sorted, w.minimums[i%bucketCount])
	}
	slices.Sort(sorted)
	delay = sorted[len(sorted)/2]
	sorted = append(buffer[:0], w.maximums[:min(w.count, bucketCount)]...)
	slices.Sort(sorted)
	return delay, max(sorted[(len(sorted)-1)*9/10]-delay, 0)
}
