package clock

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// MaxWallDistance is the distance from cluster time up to which a wall clock confirms it.
const MaxWallDistance = maxSlewError

// recentSampleAge excludes a silent peer from a majority that needs none. Its offset advances with this node's oscillator, and so would confirm that.
const recentSampleAge = 400 * time.Millisecond

// maxHeldShift is how far cluster time may move against the monotonic clock until the agreement of groups that are missing ends.
const maxHeldShift = MaxWallDistance / 2

// wallCheck compares cluster time with the wall clocks. Cluster time must go on whatever those read, so it can be wrong.
type wallCheck struct {
	// low and high bound the offset of the group's median wall clock, if hasBounds.
	low, high              time.Duration
	hasBounds, hasMajority bool
	// correctedLow and correctedHigh are the bounds if the links' recent changes come from the clocks' rates. A node cannot tell that, so both pairs must agree.
	correctedLow, correctedHigh time.Duration
	// heldVerdict is the last that this region or another has reached on all groups. An agreement is for the cluster offset agreedOffset.
	heldVerdict  wire.GroupsVerdict
	agreedOffset time.Duration
	// isDisputedByGroups also counts the single clocks of groups without a verdict, while those are heard.
	isDisputedByGroups bool
	// regionVerdict is what this node hears in its region, of activeGroupCount groups.
	regionVerdict    wire.GroupsVerdict
	activeGroupCount int
	// isConfirmed is the last verdict of the own group, and confirmedLead is cluster time minus the own wall clock at that time.
	isConfirmed   bool
	confirmedLead time.Duration
	// After a suspension of all hosts, the samples until staleUntil may precede it.
	staleUntil time.Duration
}

// listSteadyWalls returns the offsets of the group's wall clocks that may confirm cluster time, the same without their drift errors,
// and the count of replicas whose samples are under maxAge old.
func (c *Clock) listSteadyWalls(maxAge time.Duration) (walls, correctedWalls offsetSet, replicaCount int) {
	if isValidWall(c.wall) {
		walls.insertOffset(c.wall - c.now)
	}
	correctedWalls = walls
	for region := range c.layout.RegionCount {
		if l := c.getMeasuredLink(c.layout.GetNode(region, c.layout.GetGroup(c.self))); l != nil && c.now-l.receivedAt < maxAge {
			if replicaCount++; l.hasSteadyOffset() && l.last.Wall != 0 {
				walls.insertReading(l, l.last.Wall)
				correctedWalls.insertReading(l, l.last.Wall-l.getDriftError())
			}
		}
	}
	return walls, correctedWalls, replicaCount + 1
}

// measureWalls follows a new measurement of the group, and the resulting target.
func (c *Clock) measureWalls(group *groupOffsets) {
	w := &c.wallCheck
	walls, correctedWalls, replicaCount := c.listSteadyWalls(recentSampleAge)
	if replicaCount < group.majority {
		walls, correctedWalls, _ = c.listSteadyWalls(sampleTimeout)
	}
	w.low, w.high, w.hasBounds = walls.getMedianBounds(group.majority)
	w.correctedLow, w.correctedHigh, _ = correctedWalls.getMedianBounds(group.majority)
	w.hasMajority = group.replicaCount >= group.majority
	c.measureGroups(walls.selectNear(c.targetOffset, MaxWallDistance).count, group.majority)
}

// measureGroups combines the verdicts of the other groups with the agreeingClockCount wall clocks of this one. A group that agrees counts as majority clocks.
func (c *Clock) measureGroups(agreeingClockCount, majority int) {
	w := &c.wallCheck
	heardCount, agreeingCount, contradictingCount, suspectingCount := 1, 1, 0, 0
	peerVerdict, mayHideContradiction := wire.GroupsUnknown, false
	for peer, l := range c.links {
		if c.now-l.receivedAt >= sampleTimeout || l.isClockIgnored {
			continue
		}
		verdict := l.last.GroupsVerdict
		if c.layout.GetGroup(peer) == c.layout.GetGroup(c.self) {
			peerVerdict = max(peerVerdict, verdict)
			continue
		}
		heardCount++
		switch isDistant := l.last.Wall != 0 && (l.last.Wall-l.receivedAt-c.targetOffset).Abs() > MaxWallDistance; { // The delay is that within a region.
		case isDistant && verdict == wire.GroupsContradict:
			contradictingCount++
		case isDistant: // Before version 6, this may be one clock or a majority.
			suspectingCount, mayHideContradiction = suspectingCount+1, mayHideContradiction || verdict == 0
		case verdict == wire.GroupsAgree || verdict == 0:
			agreeingCount, agreeingClockCount = agreeingCount+1, agreeingClockCount+majority
		}
	}
	clockCount := max(w.activeGroupCount, heardCount) * c.layout.RegionCount
	mayMostContradict := 2*agreeingClockCount < clockCount
	switch {
	case contradictingCount >= agreeingCount || contradictingCount > 0 && mayMostContradict:
		w.regionVerdict = wire.GroupsContradict
	case 2*agreeingClockCount > clockCount:
		w.regionVerdict = wire.GroupsAgree
	default:
		w.regionVerdict = wire.GroupsUnknown
	}
	// A missing node is no agreement. The other regions then speak for its group, and without them the last verdict holds.
	switch {
	case w.regionVerdict != wire.GroupsUnknown:
		w.heldVerdict, w.agreedOffset = w.regionVerdict, c.targetOffset
	case peerVerdict != wire.GroupsUnknown:
		w.heldVerdict, w.agreedOffset = peerVerdict, c.targetOffset
	case w.heldVerdict == wire.GroupsAgree && mayHideContradiction:
		w.heldVerdict = wire.GroupsUnknown
	}
	isAgreementHeld := w.heldVerdict == wire.GroupsAgree && (c.targetOffset-w.agreedOffset).Abs() <= maxHeldShift
	w.isDisputedByGroups = w.heldVerdict == wire.GroupsContradict || mayMostContradict && !isAgreementHeld || contradictingCount+suspectingCount >= agreeingCount
}

// getGroupVerdict returns what a majority of the wall clocks of this node's group says, whatever the missing ones read.
func (c *Clock) getGroupVerdict() wire.GroupsVerdict {
	switch w := &c.wallCheck; {
	case !c.synchronized || !w.hasBounds:
	case w.isConfirmed:
		return wire.GroupsAgree
	case c.findContradictingWall() != 0:
		return wire.GroupsContradict
	}
	return wire.GroupsUnknown
}

// SetActiveGroupCount follows a change of the groups.
func (c *Clock) SetActiveGroupCount(count int) { c.wallCheck.activeGroupCount = count }

// checkWalls follows a change of cluster time. Without a majority, the last confirmation holds while the own wall clock keeps its distance.
func (c *Clock) checkWalls() {
	w, lead := &c.wallCheck, c.GetClusterTime()-c.wall
	if !w.hasMajority {
		w.isConfirmed = w.isConfirmed && (lead-w.confirmedLead).Abs() <= MaxWallDistance
		return
	}
	low, high := min(w.low, w.correctedLow), max(w.high, w.correctedHigh)
	w.isConfirmed, w.confirmedLead = w.hasBounds && high-MaxWallDistance <= c.clusterOffset && c.clusterOffset <= low+MaxWallDistance, lead
}

// findContradictingWall returns the bound of the group's median wall clock that is nearest to cluster time, or 0 if that is known to agree with it.
// The own wall clock stands in for an unknown one, as during a start in which group 0 is ready first.
func (c *Clock) findContradictingWall() time.Duration {
	w := &c.wallCheck
	if !w.isConfirmed && !w.hasBounds && isValidWall(c.wall) {
		return c.wall
	}
	if nearest := max(w.low, min(w.high, c.clusterOffset)); w.hasBounds && (!c.synchronized || (nearest-c.clusterOffset).Abs() > MaxWallDistance) {
		return c.now + nearest
	}
	return 0
}

// IsConfirmedByWalls reports whether cluster time is within MaxWallDistance of the median wall clock of the node's group, whatever
// the missing clocks read, and half of all wall clocks agree. Nothing that depends on real time may be decided otherwise.
func (c *Clock) IsConfirmedByWalls() bool {
	w := &c.wallCheck
	return c.synchronized && w.isConfirmed && !w.isDisputedByGroups && c.now >= w.staleUntil
}
