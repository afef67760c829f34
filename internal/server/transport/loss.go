package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A stall is a rise in one-way delay, from one frame to the next, of three
	// quarters of the round trip, limited to this range.
	minStallDuration = 20 * time.Millisecond
	maxStallDuration = 60 * time.Millisecond
	// A gap of minSilenceDuration on all links means that this process was paused.
	minSilenceDuration = 15 * time.Millisecond
	// activationStallCount stalls within activationWindow make the node request
	// redundancy for the next requestDuration.
	activationStallCount = 5
	activationWindow     = 10 * time.Second
	requestDuration      = 30 * time.Second
	// redundancyLease is how long a peer follows one request.
	redundancyLease = 5 * time.Second
)

// delayHistory is the lossDetector's state for one peer.
type delayHistory struct {
	lastDelay time.Duration // Includes the offset between the two hosts' clocks.
	hasDelay  bool
	stalledAt time.Duration
}

// lossDetector infers packet loss from the arrival times of frames. It pools all
// of a node's links, so a link is usually protected before its own first loss.
type lossDetector struct {
	activeUntil atomic.Int64

	mutex          sync.Mutex
	lastArrival    time.Duration
	lastSilenceEnd time.Duration
	stallTimes     [activationStallCount]time.Duration // A ring, indexed by stallCount.
	stallCount     uint64
}

// isActive reports whether the node requests redundant copies.
func (d *lossDetector) isActive(now time.Duration) bool {
	return now < time.Duration(d.activeUntil.Load())
}

// observeFrame records the arrival of a frame that is not bulk data. If
// confirmLoss is not nil, a stall counts only if it returns true.
func (d *lossDetector) observeFrame(from *peer, sentAt, now time.Duration, confirmLoss func() bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now-d.lastArrival >= minSilenceDuration {
		d.lastSilenceEnd = now
	}
	d.lastArrival = max(d.lastArrival, now)

	history := &from.delays
	increase, hasDelay := now-sentAt-history.lastDelay, history.hasDelay
	history.lastDelay, history.hasDelay = now-sentAt, true
	threshold := min(max(time.Duration(from.roundTrip.Load())*3/4, minStallDuration), maxStallDuration)
	if !from.isRemote || !hasDelay || increase < threshold ||
		d.lastSilenceEnd > now-increase || now-history.stalledAt < threshold || confirmLoss != nil && !confirmLoss() {
		return
	}
	history.stalledAt = now
	d.stallTimes[d.stallCount%activationStallCount] = now
	d.stallCount++
	oldest := d.stallTimes[d.stallCount%activationStallCount]
	if d.stallCount >= activationStallCount && now-oldest <= activationWindow {
		d.activeUntil.Store(int64(now + requestDuration))
	}
}

func (d *lossDetector) getStallCount() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.stallCount
}
