package node

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// The margin of a stamp over the one-way delay is twice the link's jitter plus
	// minMargin. Peers.MaxJitter is three times the sum of the two, and at least a
	// quarter of the longest delay.
	// Neither exceeds a third of the longest delay or maxLocalMargin, whichever is more.
	minMargin      = 2 * time.Millisecond
	maxLocalMargin = 10 * time.Millisecond
	// A region that is outlierFactor times as far as a fast quorum, plus
	// outlierMargin, does not delay the stamps; it is outvoted instead.
	outlierFactor = 2
	outlierMargin = 100 * time.Millisecond

	// In units of the longest round trip: the largest close delay, and the time
	// that a commit spends on anything but message delays.
	maxCloseDelayRatio = 0.08
	overheadRatio      = 0.15
	// A close delay changes only if it lowers the worst ratio by minRatioGain. It
	// counts closeDelayPenalty of itself against that, so a useless one returns to 0.
	minRatioGain      = 0.01
	closeDelayPenalty = 0.25
)

// updateDelays derives the round trips and the headroom. The link to the group
// peer stands for its region, so the cost does not grow with the cluster.
func (n *Node) updateDelays() {
	context, peers := n.context, &n.context.Peers
	var jitters [topology.MaxRegionCount]time.Duration
	for region := range context.Layout.RegionCount {
		peer := context.GetGroupPeer(region)
		if region == context.Region {
			peer = context.Layout.GetStandby(context.Self)
		}
		if roundTrip, known := n.clock.GetRoundTrip(peer); known {
			peers.RoundTrips[region] = roundTrip
		}
		var known bool
		if peers.Delays[region], jitters[region], known = n.clock.GetDelay(peer); !known {
			peers.Delays[region], jitters[region] = peers.RoundTrips[region]/2, 0
		}
	}
	// The last estimate from a silent region is never corrected, and it may date
	// from a moment at which the two clocks were seconds apart.
	regions, longest := peers.AppendNearestRegions(nil), time.Duration(0)
	for _, region := range regions {
		longest = max(longest, peers.Delays[region])
	}
	for region := range context.Layout.RegionCount {
		peer := context.GetGroupPeer(region)
		if region == context.Region {
			peer = context.Layout.GetStandby(context.Self)
		}
		if !peers.IsResponsive(peer) && peers.Delays[region] > outlierFactor*longest+outlierMargin {
			peers.Delays[region], jitters[region] = 0, 0
		}
	}
	delays := slices.Sorted(slices.Values(peers.Delays[:context.Layout.RegionCount]))
	if last := len(delays) - 1; last > 0 && delays[last] > outlierFactor*max(delays[last-1], 0)+outlierMargin {
		delays = delays[:last]
	}
	peers.Delay = max(delays[len(delays)-1], 0)
	maxMargin := max(peers.Delay/3, maxLocalMargin)
	// A sender also stalls on a link with no jitter, so the wait for it has a floor.
	peers.Headroom, peers.MaxJitter = minMargin, peers.Delay/4
	for region, delay := range peers.Delays[:context.Layout.RegionCount] {
		if delay <= peers.Delay {
			peers.Headroom = max(peers.Headroom, delay+min(2*jitters[region]+minMargin, maxMargin))
			peers.MaxJitter = max(peers.MaxJitter, min(3*(jitters[region]+minMargin), maxMargin))
		}
	}
	// With a replica down, one late attempt costs its whole group a further hop.
	if len(regions) < context.Layout.RegionCount-1 {
		peers.Headroom = max(peers.Headroom, peers.Delay+peers.MaxJitter)
	}
}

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
func (n *Node) updateCloseDelay() {
	context, timings := n.context, &n.monitor.timings
	if context.Group != clock.ReferenceGroup || len(context.Peers.AppendNearestRegions(nil)) < topology.MaxRegionCount-1 {
		return
	}
	own := &timings[context.Region]
	own.roundTrips = context.Peers.RoundTrips
	var longest float64
	for _, timing := range timings {
		if slices.Max(timing.roundTrips[:]) == 0 {
			return
		}
		longest = max(longest, float64(slices.Max(timing.roundTrips[:])))
	}
	getCost := func(closeDelay time.Duration) float64 {
		own.closeDelay = closeDelay
		return getWorstPausedRatio(timings, time.Duration(overheadRatio*longest)) + closeDelayPenalty*float64(closeDelay)/longest
	}
	bestCost := getCost(context.Peers.CloseDelay) - minRatioGain
	for closeDelay := time.Duration(0); float64(closeDelay) <= maxCloseDelayRatio*longest; closeDelay += state.SlotWidth {
		if cost := getCost(closeDelay); cost < bestCost {
			bestCost, context.Peers.CloseDelay = cost, closeDelay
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
