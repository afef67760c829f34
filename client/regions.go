package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// journal/fallback.md names the test that each constant serves.
const (
	// startTimeout is how long a new Client's calls wait for Endpoints before they use a fallback.
	startTimeout = 250 * time.Millisecond
	// fallbackStartTimeout is how long the first call waits for the fallbacks to name their cluster, which takes four round trips.
	fallbackStartTimeout = 1500 * time.Millisecond
	// A node is late, and cannot meet the contract, while it delays a call by another commit
	// latency and at least minLateDelay. If that is its mean, it stays late for latePenalty.
	minLateDelay = 100 * time.Millisecond
	latePenalty  = 2 * time.Second
	// An idle TCP connection sends at most initialWindowBytes in its first round trip. Each remote
	// node gets up to maxStreamCount connections, so that its region can take the whole load at once.
	initialWindowBytes = 14 << 10
	maxStreamCount     = 8
	rateInterval       = time.Second
)

// region holds what is common to the endpoints whose nodes name the same region.
type region struct {
	name       string
	isFallback bool // Its endpoints are from Options.FallbackEndpoints.
	rank       int  // Its index in Client.regions.
	// These are the minimums over its nodes, or the last known ones.
	roundTrip, commitLatency time.Duration
	references               [stepCount]time.Duration
	connectedCount           int
}

func (r *region) isRemote() bool { return r.rank > 0 || r.isFallback }

// getTotalLatency returns the expected latency of a commit through r.
func (r *region) getTotalLatency() time.Duration {
	if r.roundTrip == 0 {
		return math.MaxInt64
	}
	return r.roundTrip + r.commitLatency
}

// getDistance returns the part of the wait for step that no node of a remote region can avoid.
// It leaves an eighth of the round trip for jitter.
func (r *region) getDistance(step step) time.Duration {
	if step == stepResult || !r.isRemote() {
		return 0
	}
	return min(r.roundTrip*7/8, r.references[step])
}

// getAllowedWait returns the wait for step from which a node lags.
func (r *region) getAllowedWait(step step) time.Duration {
	return 2*r.references[step] - r.getDistance(step)
}

// assignRegion follows the first message of e.
func (c *Client) assignRegion(e *endpoint) {
	index := slices.IndexFunc(c.regions, func(r *region) bool { return r.name == e.node.Region && r.isFallback == e.isFallback })
	if index < 0 {
		index, c.regions = len(c.regions), append(c.regions, &region{name: e.node.Region, isFallback: e.isFallback})
	}
	e.region = c.regions[index]
	c.updateRegions()
}

// updateRegions measures the regions and orders them by preference.
func (c *Client) updateRegions() {
	for _, r := range c.regions {
		var buffer [32]*endpoint
		members := buffer[:0]
		var roundTrip, commitLatency time.Duration
		for _, e := range c.endpoints {
			if e.region == r && e.isConnected {
				members, roundTrip = append(members, e), getKnownMinimum(roundTrip, e.roundTrip)
				if !e.isUnavailable {
					commitLatency = getKnownMinimum(commitLatency, e.commitLatency)
				}
			}
		}
		r.roundTrip, r.commitLatency, r.connectedCount = cmp.Or(roundTrip, r.roundTrip), cmp.Or(commitLatency, r.commitLatency), len(members)
		r.updateReferences(members)
	}
	slices.SortStableFunc(c.regions, func(a, b *region) int {
		return cmp.Or(convertToBit(a.isFallback)-convertToBit(b.isFallback), cmp.Compare(a.getTotalLatency(), b.getTotalLatency()))
	})
	for rank, r := range c.regions {
		r.rank = rank
	}
}

// getKnownMinimum returns the smaller of two durations, where 0 means unknown.
func getKnownMinimum(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func convertToBit(flag bool) int {
	if flag {
		return 1
	}
	return 0
}

// isStarting reports whether the first connection to one of Endpoints may be imminent, or to a fallback while none of those is available.
func (c *Client) isStarting(now time.Duration) bool {
	if now >= startTimeout && (c.cluster.hasRoutedCall.Load() || now >= min(fallbackStartTimeout, c.options.AttemptTimeout/4*3)) {
		return false
	}
	hasLocal := slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return !e.isFallback && e.isConnected && !e.isUnavailable })
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool {
		return (!e.isFallback && now < startTimeout || e.isFallback && !hasLocal) && !e.isConnected && e.connectionErr == nil
	})
}

// isUsable reports whether e is expected to meet the contract. Calls go to the
// first region that has such an endpoint.
func (e *endpoint) isUsable(now time.Duration) bool {
	return e.isConnected && !e.isUnavailable && !e.isLate && now >= e.lateUntil
}

func (c *Client) isLateDelay(e *endpoint, step step, delay time.Duration) bool {
	// Unless the node knows that it is behind its peers, its results would be as late anywhere.
	return len(c.regions) > 1 && (step != stepResult || e.isLagging) && delay-e.region.getDistance(step) > max(e.commitLatency, minLateDelay)
}

// addStreams requests the nodes and connections that the remote regions would need for the recent load.
func (c *Client) addStreams(now time.Duration) {
	elapsed := now - c.rateMeasuredAt
	if elapsed < rateInterval {
		return
	}
	for _, e := range c.endpoints {
		if e.isConnected && e.region.isRemote() {
			bytesPerRoundTrip := int(float64(c.recentRequestBytes) * e.region.roundTrip.Seconds() / elapsed.Seconds())
			for e.extraStreamCount < min(bytesPerRoundTrip/e.region.connectedCount/initialWindowBytes, maxStreamCount-1) {
				e.extraStreamCount++
				e.session.addStream()
			}
		}
	}
	c.discoverMoreReplicas(int(float64(c.requestCount-c.requestCountAtRate)/elapsed.Seconds()), now)
	c.rateMeasuredAt, c.recentRequestBytes, c.requestCountAtRate = now, 0, c.requestCount
}
