package pacing

import (
	"cmp"
	"math"
	"time"
)

// Signal is a kind of foreground operation whose latency the background work must not raise.
type Signal int

// The signals of a disk.
const (
	LogSync Signal = iota
	RowRead
	signalCount
)

const (
	// controlInterval is the period over which latencies are averaged, and after which the rate changes.
	controlInterval = 100 * time.Millisecond
	// An interval is congested if a signal's latency exceeds twice its baseline plus allowedLatency.
	// The baseline is the least latency of the last one or two baselineWindows, so a slow disk is not taken for a busy one.
	allowedLatency = 4 * time.Millisecond
	baselineWindow = 30 * time.Second

	// A congested interval multiplies the rate by the ratio of that limit to the latency, within these bounds.
	minDecreaseFactor, maxDecreaseFactor = 0.5, 0.9
	// Any other multiplies it by increaseFactor, up to twice the rate in use or initialBytesPerSecond.
	increaseFactor        = 1.06
	initialBytesPerSecond = 64 << 20
	minBytesPerSecond     = 2 << 20
	// The rate in use is a moving average, in which an interval has this weight.
	usageWeight = 0.25
)

// latencyTracker holds the samples of one Signal.
type latencyTracker struct {
	sum, squareSum float64
	// The least latency of an interval in the current and the previous window, or 0.
	windowMinimum, previousMinimum time.Duration
}

// finishInterval returns the limit on the latency divided by the interval's latency, or 1 without a sample.
func (t *latencyTracker) finishInterval() (limitRatio float64) {
	if t.sum == 0 {
		return 1
	}
	// The mean is weighted by duration, because a long operation delays more transactions.
	latency := time.Duration(t.squareSum / t.sum)
	t.sum, t.squareSum = 0, 0
	t.windowMinimum = min(cmp.Or(t.windowMinimum, latency), latency)
	baseline := min(cmp.Or(t.previousMinimum, t.windowMinimum), t.windowMinimum)
	return float64(2*baseline+allowedLatency) / float64(latency)
}

// controller computes the rate that all background work shares. It has no I/O, goroutine or clock: times are inputs, and never decrease.
type controller struct {
	bytesPerSecond, usedBytesPerSecond float64
	intervalStart, windowStart         time.Duration
	usedBytes                          int64
	signals                            [signalCount]latencyTracker
}

func newController() controller { return controller{bytesPerSecond: initialBytesPerSecond} }

// addLatency records an operation that has ended at now.
func (c *controller) addLatency(now time.Duration, signal Signal, latency time.Duration) {
	t := &c.signals[signal]
	t.sum, t.squareSum = t.sum+float64(latency), t.squareSum+float64(latency)*float64(latency)
	c.advanceTime(now)
}

// addBytes records background work that has ended at now.
func (c *controller) addBytes(now time.Duration, byteCount int) {
	c.usedBytes += int64(byteCount)
	c.advanceTime(now)
}

// advanceTime updates the rate if the interval has ended.
func (c *controller) advanceTime(now time.Duration) {
	elapsed := now - c.intervalStart
	if elapsed < controlInterval {
		return
	}
	weight := min(usageWeight*float64(elapsed)/float64(controlInterval), 1)
	c.usedBytesPerSecond += weight * (float64(c.usedBytes)/elapsed.Seconds() - c.usedBytesPerSecond)
	c.intervalStart, c.usedBytes = now, 0
	limitRatio, isWindowOver := 1.0, now-c.windowStart >= baselineWindow
	for index := range c.signals {
		t := &c.signals[index]
		if limitRatio = min(limitRatio, t.finishInterval()); isWindowOver {
			t.previousMinimum, t.windowMinimum, c.windowStart = t.windowMinimum, 0, now
		}
	}
	if limitRatio < 1 {
		c.bytesPerSecond *= min(max(limitRatio, minDecreaseFactor), maxDecreaseFactor)
	} else {
		c.bytesPerSecond *= math.Pow(increaseFactor, float64(elapsed)/float64(controlInterval))
	}
	c.bytesPerSecond = min(max(c.bytesPerSecond, minBytesPerSecond), max(2*c.usedBytesPerSecond, initialBytesPerSecond))
}
