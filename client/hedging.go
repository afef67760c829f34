package client

import (
	"math"
	"slices"
	"time"
)

const (
	// minSilence is two missed heartbeats and some scheduling delay.
	minSilence = 8 * time.Millisecond
	// Among many nodes some are always briefly silent, and each has too few such
	// silences to learn a margin. Each endpoint beyond smallEndpointCount raises the
	// threshold; see journal/real-machines.md.
	smallEndpointCount = 4
	silencePerEndpoint = 2 * time.Millisecond
	maxEndpointSilence = 40 * time.Millisecond
	// transferTimePerByte, 100 MB/s, allows for a request that is still in transit.
	transferTimePerByte = 10 * time.Nanosecond

	// A silence that ends within maxShortSilence makes its hedges useless. A node
	// short of CPU has many, and their hedges would add to the load. So each raises
	// that node's threshold by marginStep, and the margin halves every marginHalfLife.
	maxShortSilence = 50 * time.Millisecond
	marginStep      = 4 * time.Millisecond
	maxMargin       = 24 * time.Millisecond
	marginHalfLife  = 3 * time.Second
	// maxResumePenalty bounds how long new requests avoid a node after a longer silence.
	maxResumePenalty = 500 * time.Millisecond

	// One of three nodes that pauses every 2 s needs hedges for 3% of the requests.
	// The burst covers the outstanding requests of several very busy nodes.
	hedgeTokensPerRequest = 0.2
	maxHedgeTokens        = 30000
)

// liveness tells whether the node of a stream is running. A node sends
// heartbeats while it has calls, so silence means that it is paused or
// unreachable, or else that this process does not run or receive. Two rules
// exclude the latter: time in which the monitor missed its ticks is not counted,
// and another node must be heard during the second half of the silence, at least
// one tick before the decision.
type liveness struct {
	lastHeardAt time.Duration
	// isAwaited is set while the node has calls that were flushed.
	isAwaited           bool
	awaitedAt           time.Duration // When isAwaited was set.
	silence             time.Duration
	unacknowledgedBytes int           // Of the requests since lastHeardAt.
	suspectedAt         time.Duration // When silence reached half the threshold, or 0.
	isOtherHeard        bool          // Since suspectedAt.
	isSilent            bool
	margin              time.Duration // As of marginAt.
	marginAt            time.Duration
	// nextHedgeTag is the lowest tag that has not been considered for a hedge.
	nextHedgeTag uint64

	isPingUnsent, isPongAwaited bool
	lastPingAt                  time.Duration
	roundTrips                  [8]time.Duration // The latest samples.
	roundTripCount              int
}

func (l *liveness) recordMessage(hasPong bool, now time.Duration) {
	if l.isSilent && now-l.suspectedAt < maxShortSilence {
		l.margin, l.marginAt = min(l.getMargin(now)+marginStep, maxMargin), now
	}
	l.lastHeardAt, l.isSilent = now, false
	l.resetSilence()
	if hasPong && l.isPongAwaited {
		l.isPongAwaited = false
		l.roundTrips[l.roundTripCount%len(l.roundTrips)] = now - l.lastPingAt
		l.roundTripCount++
	}
}

func (l *liveness) resetSilence() {
	l.silence, l.unacknowledgedBytes, l.suspectedAt, l.isOtherHeard = 0, 0, 0, false
}

// getRoundTrip returns the lowest recent sample, which a pause does not raise.
func (l *liveness) getRoundTrip() time.Duration {
	if l.roundTripCount == 0 {
		return 0
	}
	return slices.Min(l.roundTrips[:min(l.roundTripCount, len(l.roundTrips))])
}

func (l *liveness) getMargin(now time.Duration) time.Duration {
	return time.Duration(float64(l.margin) * math.Exp2(-float64(now-l.marginAt)/float64(marginHalfLife)))
}

func (l *liveness) getSilenceThreshold(now time.Duration) time.Duration {
	return minSilence + l.getRoundTrip() + l.getMargin(now) + time.Duration(l.unacknowledgedBytes)*transferTimePerByte
}

func (e *endpoint) sendPing(now time.Duration) {
	if e.isConnected && !e.isPongAwaited {
		e.isPingUnsent, e.isPongAwaited, e.lastPingAt = true, true, now
		sendSignal(e.senderSignal)
	}
}

// detectSilence adds elapsed to the silence of e and sets isSilent when it suffices.
func (c *Client) detectSilence(e *endpoint, elapsed, now time.Duration) {
	if e.outstandingCount == 0 {
		e.isAwaited = false
		e.resetSilence()
	}
	if e.isSilent || !e.isAwaited || e.isReceiving.Load() {
		return
	}
	e.silence += min(elapsed, now-max(e.lastHeardAt, e.awaitedAt))
	threshold := e.getSilenceThreshold(now) + min(time.Duration(max(len(c.endpoints)-smallEndpointCount, 0))*silencePerEndpoint, maxEndpointSilence)
	switch {
	case e.silence < threshold/2:
	case e.suspectedAt == 0:
		e.suspectedAt = now
		for _, other := range c.endpoints {
			if !other.isAwaited {
				other.sendPing(now)
			}
		}
	case !e.isOtherHeard:
		e.isOtherHeard = slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return other.lastHeardAt >= e.suspectedAt })
	default:
		e.isSilent = e.silence >= threshold
	}
}

// hedgeAttempts sends each unfinished call of e to a second node, once. The
// standby of e and its own standby receive the results of e's attempts, so they
// answer as soon as e would have. Any other node starts over, and the ID prevents a second effect.
func (c *Client) hedgeAttempts(e *endpoint, now time.Duration) {
	standby := c.findStandby(e)
	if standby != nil && standby.isSilent {
		standby = c.findStandby(standby)
	}
	e.nextHedgeTag = max(e.nextHedgeTag, e.firstTag)
	for ; e.nextHedgeTag < e.firstTag+uint64(len(e.attempts)); e.nextHedgeTag++ {
		call := e.attempts[e.nextHedgeTag-e.firstTag].call
		if call == nil || call.isFinished || !slices.Contains(call.outstanding[:], nil) {
			continue
		}
		target := standby
		if target == nil || target.isSilent || slices.Contains(call.outstanding[:], target) {
			target = c.selectEndpoint(call, now)
		}
		if target == nil || target.isSilent {
			continue
		}
		if !c.hedgeBudget.takeToken() {
			return
		}
		if call.HedgeDelay == 0 {
			call.HedgeDelay = now - call.submittedAt
		}
		c.enqueueCall(target, call, target == standby, now)
	}
}

// findStandby returns the connected endpoint of the standby of e, or nil.
func (c *Client) findStandby(e *endpoint) *endpoint {
	for _, other := range c.endpoints {
		if other.isConnected && other.node.Name == e.node.StandbyName && other.node.Name != e.node.Name {
			return other
		}
	}
	return nil
}

// discoverStandby connects to the standby of a listed endpoint if no endpoint has
// its address. New requests go there only when no listed endpoint takes them.
func (c *Client) discoverStandby(e *endpoint) {
	address := e.node.StandbyAddress
	if c.options.DisableHedging || c.isClosed || e.isDiscovered || address == "" || e.node.StandbyName == e.node.Name ||
		c.findStandby(e) != nil || slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return other.address == address }) {
		return
	}
	standby := newEndpoint(address)
	standby.isDiscovered = true
	c.endpoints = append(c.endpoints, standby)
	c.goroutines.Go(func() { c.maintainConnection(standby) })
}
