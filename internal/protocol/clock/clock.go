package clock

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// ReferenceGroup is the group whose replicas are the reference clocks.
const ReferenceGroup = 0

const (
	// Cluster time slews by 1 part in clusterSlewDivisor. It steps if it is off by
	// more than maxSlewError, and for settlingTime after it is synchronized.
	clusterSlewDivisor = 50
	maxSlewError       = 250 * time.Millisecond
	settlingTime       = 1500 * time.Millisecond

	// maxReadingGap is the longest time between two readings after which the measurements still count.
	maxReadingGap = maxRoundTrip
	// sampleTimeout is the age at which a peer's sample no longer counts.
	sampleTimeout = 4 * time.Second
	// fallbackDelay is how long a starting node waits for the reference time before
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
	base           baseClock
	// referenceOffset is this node's own measurement of the reference time.
	referenceOffset time.Duration
	hasReference    bool
	clusterOffset   time.Duration
	targetOffset    time.Duration
	targetAt        time.Duration

	synchronized   bool
	synchronizedAt time.Duration
	wallCheck      wallCheck
}

// New returns a clock that, until it is synchronized, runs from the later of floor
// and a plausible wall. floor is the end of the last decided slot, or 0. boot must
// be nonzero and unique.
func New(layout topology.Layout, self topology.NodeID, boot uint64, monotonic, wall, floor time.Duration) *Clock {
	c := &Clock{
		layout: layout, self: self, boot: boot, links: map[topology.NodeID]*link{},
		now: monotonic, startedAt: monotonic, targetAt: monotonic - targetInterval, wall: wall,
		base: newBaseClock(monotonic, floor), wallCheck: wallCheck{staleUntil: monotonic, activeGroupCount: layout.CountActiveGroups()},
	}
	c.clusterOffset = c.base.offset
	if isValidWall(wall) && c.base.isPlausibleStart(wall) {
		c.clusterOffset = max(c.clusterOffset, wall-monotonic)
	}
	c.targetOffset = c.clusterOffset
	return c
}

// Advance moves to a new reading of the local clocks.
func (c *Clock) Advance(monotonic, wall time.Duration) {
	elapsed := monotonic - c.now
	// A pause advances the wall clock too, and a step of the wall clock does not advance the monotonic one.
	hasStepped := elapsed-max(wall-c.wall, 0) > maxSlewError
	if wall-c.wall-elapsed > MaxWallDistance {
		c.wallCheck.staleUntil = monotonic + settlingTime
	}
	if c.now, c.wall = monotonic, wall; elapsed > maxReadingGap || hasStepped {
		c.discardMeasurements()
	}
	if monotonic-c.targetAt >= targetInterval {
		c.updateTarget()
	}
	isSettling := !c.synchronized || monotonic-c.synchronizedAt < settlingTime
	if isSettling || (c.targetOffset-c.clusterOffset).Abs() > maxSlewError {
		c.clusterOffset = c.targetOffset
	} else {
		c.clusterOffset = slewOffset(c.clusterOffset, c.targetOffset, elapsed/clusterSlewDivisor)
	}
	c.checkWalls()
}

// discardMeasurements follows a step of the monotonic clock, or a gap between two readings that may
// be one. Only new measurements can tell, and until then no peer may use this node's offsets.
func (c *Clock) discardMeasurements() {
	c.boot = (c.boot + 2) | 1
	clear(c.links)
	c.base.stopClock(c.now)
	if !c.synchronized { // The gap does not count toward fallbackDelay.
		c.startedAt = c.now
	}
}

// ExtendSettling lets a starting clock step for another settlingTime. Heartbeats that wait for slow start
// make offsets wrong by up to maxSlewError, which slewing would take many seconds to correct.
func (c *Clock) ExtendSettling() {
	if c.synchronizedAt = c.now; c.base.started && !c.base.settled {
		c.base.startedAt = c.now
	}
}

// slewOffset moves offset toward target by at most maxSlew.
func slewOffset(offset, target, maxSlew time.Duration) time.Duration {
	return max(offset-maxSlew, min(offset+maxSlew, target))
}

func (c *Clock) updateTarget() {
	elapsed, group := c.now-c.targetAt, c.measureGroup()
	c.targetAt = c.now
	var offset time.Duration
	var ok bool
	if c.layout.GetGroup(c.self) == ReferenceGroup {
		offset, ok = c.base.deriveGroupOffset(c.now, elapsed, &group)
		c.referenceOffset, c.hasReference = offset, ok
	} else if offset, ok = c.measureReference(group.references); ok {
		c.base.setOffset(c.now, offset)
	} else if c.now-c.startedAt >= fallbackDelay {
		offset, ok = c.base.deriveGroupOffset(c.now, elapsed, &group)
	}
	if ok {
		c.targetOffset = offset
	}
	if ok && !c.synchronized {
		c.synchronized, c.synchronizedAt = true, c.now
	}
	c.measureWalls(&group)
}

// getMeasuredLink returns the link to peer if it has a recent offset, or else nil.
func (c *Clock) getMeasuredLink(peer topology.NodeID) *link {
	if _, ok := c.GetRoundTrip(peer); !ok || c.now-c.links[peer].receivedAt >= sampleTimeout {
		return nil
	}
	return c.links[peer]
}

// measureGroup converts the samples of the group peers, and the own wall clock, to offsets.
func (c *Clock) measureGroup() groupOffsets {
	group := groupOffsets{majority: c.layout.RegionCount/2 + 1, replicaCount: 1}
	if isValidWall(c.wall) {
		group.walls.insertOffset(c.wall - c.now)
	}
	for region := range c.layout.RegionCount {
		if l := c.getMeasuredLink(c.layout.GetNode(region, c.layout.GetGroup(c.self))); l != nil {
			group.replicaCount++
			roundTrip, _ := l.getRoundTrip(c.boot)
			group.longestRoundTrip = max(group.longestRoundTrip, roundTrip)
			group.walls.insertReading(l, l.last.Wall)
			group.bases.insertReading(l, l.last.Base)
			group.references.insertReading(l, l.last.Reference)
			if l.last.Settled {
				group.settledBases.insertReading(l, l.last.Base)
			}
			if l.last.Settled && isValidWall(l.last.Wall) && isValidWall(c.wall) {
				group.wallRelativeBases.insertOffset(c.wall - c.now + l.last.Base - l.last.Wall)
			}
		}
	}
	group.isComplete = group.replicaCount == c.layout.RegionCount
	return group
}

// measureReference measures the reference time in this node's region, and returns
// the median of that and the measurements of the group peers, if there is any.
func (c *Clock) measureReference(references offsetSet) (time.Duration, bool) {
	l := c.getMeasuredLink(c.layout.GetNode(c.layout.GetRegion(c.self), ReferenceGroup))
	if c.hasReference = l != nil && l.last.Reference != 0; c.hasReference {
		c.referenceOffset = l.getOffset(l.last.Reference)
		references.insertOffset(c.referenceOffset)
	}
	return references.getMedian()
}

// GetClusterTime returns the cluster time at the last Advance.
func (c *Clock) GetClusterTime() time.Duration { return c.now + c.clusterOffset }

// GetWallOffset returns cluster time minus the wall clock. A wall clock before the
// Unix epoch counts as the epoch, so that the difference cannot overflow.
func (c *Clock) GetWallOffset() time.Duration { return c.GetClusterTime() - max(c.wall, 0) }

// IsSynchronized reports whether cluster time has ever followed a majority.
func (c *Clock) IsSynchronized() bool { return c.synchronized }

// RaiseFloor reports that a slot ending at decidedTime is decided in some group.
// Base clocks stay within maxEstimationError of it, so time continues from the decided slots even if
// every wall clock is set back. The caller reports the slots of its own group and
// those in every heartbeat, before the next Advance.
func (c *Clock) RaiseFloor(decidedTime time.Duration) { c.base.floor = max(c.base.floor, decidedTime) }

// NewSample returns the clock part of a heartbeat to peer.
func (c *Clock) NewSample(peer topology.NodeID) wire.ClockSample {
	sample, group := wire.ClockSample{Boot: c.boot, Monotonic: c.now, GroupsVerdict: c.wallCheck.regionVerdict}, c.layout.GetGroup(c.self)
	isGroupPeer := c.layout.GetGroup(peer) == group
	if isGroupPeer && isValidWall(c.wall) {
		sample.Wall = c.wall
	} else if !isGroupPeer {
		sample.Wall, sample.GroupsVerdict = c.findContradictingWall(), c.getGroupVerdict()
	}
	if isGroupPeer && c.base.started {
		sample.Base, sample.Settled = c.now+c.base.offset, c.base.settled
	}
	// Group 0 sends the reference time to its region, and other nodes to their group.
	if c.hasReference && isGroupPeer != (group == ReferenceGroup) {
		sample.Reference = c.now + c.referenceOffset
	}
	if l := c.links[peer]; l != nil {
		sample.PeerBoot, sample.MinTransit = l.last.Boot, l.getMinTransit()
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
	l.isClockIgnored = false
}

// AddLinkSample is AddSample for a peer whose clocks do not count. It only measures the link.
func (c *Clock) AddLinkSample(peer topology.NodeID, sample wire.ClockSample, receivedAt time.Duration) {
	sample.Wall, sample.Base, sample.Reference = 0, 0, 0
	c.AddSample(peer, sample, receivedAt)
	c.links[peer].isClockIgnored = true
}

// GetRoundTrip returns the minimum round trip to peer, if it is known.
func (c *Clock) GetRoundTrip(peer topology.NodeID) (time.Duration, bool) {
	if l := c.links[peer]; l != nil {
		return l.getRoundTrip(c.boot)
	}
	return 0, false
}
