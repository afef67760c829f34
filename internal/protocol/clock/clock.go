// Package clock derives a cluster clock and link delays from heartbeats. Both
// affect only latency; no safety decision reads them.
//
// Every node keeps a base clock, a smoothed copy of its wall clock that is never
// behind a decided slot. Cluster time follows the median of the base clocks of
// the references, which are the replicas of group 0. Base clocks do not follow
// one another, so estimation errors cannot feed back and accumulate.
package clock

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// ReferenceGroup is the group whose replicas are the reference clocks.
const ReferenceGroup = 0

const (
	// A base clock slews by 1 part in baseSlewDivisor, slowly enough that all
	// nodes track it together, and steps if it is off by more than baseStepError.
	baseSlewDivisor = 500
	baseStepError   = 2 * time.Second
	// The same for cluster time, which also steps while it is settling.
	clusterSlewDivisor = 50
	clusterStepError   = 250 * time.Millisecond
	settlingTime       = 1500 * time.Millisecond
	// floorDecayDivisor makes the floor run slower than any plausible drift.
	floorDecayDivisor = 1000

	referenceTimeout = 4 * time.Second
	// fallbackDelay is how long a starting node waits for the references before
	// it follows its own group.
	fallbackDelay  = 3 * time.Second
	targetInterval = 20 * time.Millisecond
)

// Clock is the time state of one node. Offsets are relative to the node's
// monotonic clock.
type Clock struct {
	layout topology.Layout
	self   topology.NodeID
	boot   uint64
	links  map[topology.NodeID]*link

	now, startedAt time.Duration
	wall           time.Duration
	baseOffset     time.Duration
	floorOffset    time.Duration // Lower bound on baseOffset, from decided slots.
	clusterOffset  time.Duration
	targetOffset   time.Duration
	targetAt       time.Duration

	synchronized   bool
	synchronizedAt time.Duration
}

// New returns a clock that starts at the later of wall and floor. boot must be
// nonzero and unique.
func New(layout topology.Layout, self topology.NodeID, boot uint64, monotonic, wall, floor time.Duration) *Clock {
	offset := max(wall, floor) - monotonic
	return &Clock{
		layout: layout, self: self, boot: boot, links: map[topology.NodeID]*link{},
		now: monotonic, startedAt: monotonic, targetAt: monotonic - targetInterval,
		baseOffset: offset, floorOffset: floor - monotonic, clusterOffset: offset, targetOffset: offset,
	}
}

// Advance moves to a new reading of the local clocks.
func (c *Clock) Advance(monotonic, wall time.Duration) {
	elapsed := monotonic - c.now
	c.now, c.wall = monotonic, wall
	c.floorOffset -= elapsed / floorDecayDivisor
	c.baseOffset = approachTarget(c.baseOffset, max(wall-monotonic, c.floorOffset), elapsed/baseSlewDivisor, baseStepError)
	if monotonic-c.targetAt >= targetInterval {
		c.updateTarget()
	}
	stepError := clusterStepError
	if !c.synchronized || monotonic-c.synchronizedAt < settlingTime {
		stepError = 0
	}
	c.clusterOffset = approachTarget(c.clusterOffset, c.targetOffset, elapsed/clusterSlewDivisor, stepError)
}

// approachTarget moves value toward target by at most maxSlew, or all the way if they
// differ by more than stepError.
func approachTarget(value, target, maxSlew, stepError time.Duration) time.Duration {
	if (target - value).Abs() > stepError {
		return target
	}
	return value + max(-maxSlew, min(maxSlew, target-value))
}

func (c *Clock) updateTarget() {
	c.targetAt = c.now
	offset, ok := c.getMedianOffset(ReferenceGroup)
	if !ok && c.now-c.startedAt >= fallbackDelay {
		offset, ok = c.getMedianOffset(c.layout.GetGroup(c.self))
	}
	if !ok {
		return
	}
	c.targetOffset = offset
	if !c.synchronized {
		c.synchronized, c.synchronizedAt = true, c.now
	}
}

// getMedianOffset returns the median base clock of group, if a majority of its
// replicas is measured. Of an even number it takes the lower middle one.
func (c *Clock) getMedianOffset(group int) (time.Duration, bool) {
	var buffer [topology.MaxRegionCount]time.Duration
	offsets := buffer[:0]
	for region := range c.layout.RegionCount {
		node := c.layout.GetNode(region, group)
		if node == c.self {
			offsets = append(offsets, c.baseOffset)
		} else if _, ok := c.GetRoundTrip(node); ok && c.now-c.links[node].receivedAt < referenceTimeout {
			offsets = append(offsets, c.links[node].getBaseOffset())
		}
	}
	if len(offsets) <= c.layout.RegionCount/2 {
		return 0, false
	}
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2], true
}

// GetClusterTime returns the cluster time at the last Advance.
func (c *Clock) GetClusterTime() time.Duration { return c.now + c.clusterOffset }

// GetWallOffset returns cluster time minus the wall clock.
func (c *Clock) GetWallOffset() time.Duration { return c.GetClusterTime() - c.wall }

// IsSynchronized reports whether cluster time has ever followed a majority.
func (c *Clock) IsSynchronized() bool { return c.synchronized }

// RaiseFloor reports that a slot ending at decidedTime is decided in some group.
// Base clocks stay above it, so time continues from the decided slots even if
// every wall clock is set back.
func (c *Clock) RaiseFloor(decidedTime time.Duration) {
	c.floorOffset = max(c.floorOffset, decidedTime-c.now)
}

// NewSample returns the clock part of a heartbeat to peer.
func (c *Clock) NewSample(peer topology.NodeID) wire.ClockSample {
	sample := wire.ClockSample{Boot: c.boot, Monotonic: c.now, Base: c.now + c.baseOffset}
	if l := c.links[peer]; l != nil {
		sample.PeerBoot, sample.MinTransit = l.last.Boot, l.getMinTransit()
		if sample.HasDelay = l.inbound.count > 0; sample.HasDelay {
			sample.Delay, sample.Jitter = l.inbound.estimateDelay()
		}
	}
	return sample
}

// AddSample records the clock part of a heartbeat from peer.
func (c *Clock) AddSample(peer topology.NodeID, sample wire.ClockSample, receivedAt time.Duration) {
	l := c.links[peer]
	if l == nil {
		l = new(link)
		c.links[peer] = l
	}
	l.addSample(sample, receivedAt)
}

// AddFrame records the delay of a frame that peer sent at cluster time sendTime.
func (c *Clock) AddFrame(peer topology.NodeID, sendTime, receivedAt time.Duration) {
	if l := c.links[peer]; l != nil && c.synchronized && sendTime != 0 {
		l.inbound.addDelay(receivedAt+c.clusterOffset-sendTime, receivedAt)
	}
}

// GetRoundTrip returns the minimum round trip to peer, if it is known.
func (c *Clock) GetRoundTrip(peer topology.NodeID) (time.Duration, bool) {
	if l := c.links[peer]; l != nil {
		return l.getRoundTrip(c.boot)
	}
	return 0, false
}

// GetDelay returns the one-way delay to peer and its jitter, in the peer's
// cluster time and therefore possibly negative, if they are known.
func (c *Clock) GetDelay(peer topology.NodeID) (delay, jitter time.Duration, ok bool) {
	if l := c.links[peer]; l != nil && l.last.HasDelay {
		return l.last.Delay, l.last.Jitter, true
	}
	roundTrip, ok := c.GetRoundTrip(peer)
	return roundTrip / 2, roundTrip / 32, ok
}
