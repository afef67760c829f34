package clock

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// MaxWallDistance is the distance from cluster time up to which a wall clock confirms it.
const MaxWallDistance = maxSlewError

// recentSampleAge excludes a silent peer from a majority that needs none. Its offset advances with this node's oscillator, and so would confirm that.
const recentSampleAge = 400 * time.Millisecond

// wallCheck compares cluster time with the wall clocks. Cluster time must go on whatever those read, so it can be wrong.
type wallCheck struct {
	// low and high bound the offset of the group's median wall clock, if hasBounds.
	low, high              time.Duration
	hasBounds, hasMajority bool
	// isDisputedByGroups is set if the wall clocks of half of the groups contradict cluster time. It holds until they are known to agree.
	// isSuspectedByGroups also counts the single clocks of groups without a verdict, and holds only while those are heard.
	isDisputedByGroups, isSuspectedByGroups bool
	// regionVerdict is what this node hears in its region, of activeGroupCount groups.
	regionVerdict    wire.GroupsVerdict
	activeGroupCount int
	// isConfirmed is the last verdict of the own group, and confirmedLead is cluster time minus the own wall clock at that time.
	isConfirmed   bool
	confirmedLead time.Duration
	// After a suspension of all hosts, the samples until staleUntil may precede it.
	staleUntil time.Duration
}

// listSteadyWalls returns the offsets of the group's wall clocks that may confirm cluster time, and the count of replicas whose samples are under maxAge old.
func (c *Clock) listSteadyWalls(maxAge time.Duration) (walls offsetSet, replicaCount int) {
	if isValidWall(c.wall) {
		walls.insertOffset(c.wall - c.now)
	}
	for region := range c.layout.RegionCount {
		if l := c.getMeasuredLink(c.layout.GetNode(region, c.layout.GetGroup(c.self))); l != nil && c.now-l.receivedAt < maxAge {
			if replicaCount++; l.hasSteadyOffset() {
				walls.insertReading(l, l.last.Wall)
			}
		}
	}
	return walls, replicaCount + 1
}

// measureWalls follows a new measurement of the group, and the resulting target.
func (c *Clock) measureWalls(group *groupOffsets) {
	w := &c.wallCheck
	walls, replicaCount := c.listSteadyWalls(recentSampleAge)
	if replicaCount < group.majority {
		walls, _ = c.listSteadyWalls(sampleTimeout)
	}
	w.low, w.high, w.hasBounds = walls.getMedianBounds(group.majority)
	w.hasMajority = group.replicaCount >= group.majority
	agreeingCount, contradictingCount, suspectingCount, peerVerdict := 1, 0, 0, wire.GroupsUnknown
	for peer, l := range c.links {
		isDistant := l.last.Wall != 0 && (l.last.Wall-l.receivedAt-c.targetOffset).Abs() > MaxWallDistance // The delay is that within a region.
		switch verdict := l.last.GroupsVerdict; {
		case c.now-l.receivedAt >= sampleTimeout || l.isClockIgnored:
		case c.layout.GetGroup(peer) == c.layout.GetGroup(c.self):
			peerVerdict = max(peerVerdict, verdict)
		case isDistant && verdict == wire.GroupsContradict:
			contradictingCount++
		case isDistant:
			suspectingCount++
		case verdict == wire.GroupsAgree || verdict == 0:
			agreeingCount++
		}
	}
	switch {
	case contradictingCount >= agreeingCount:
		w.regionVerdict = wire.GroupsContradict
	case 2*agreeingCount > w.activeGroupCount:
		w.regionVerdict = wire.GroupsAgree
	default:
		w.regionVerdict = wire.GroupsUnknown
	}
	w.isSuspectedByGroups = contradictingCount+suspectingCount >= agreeingCount
	// A missing node is no agreement. The other regions then speak for its group, and without them the last verdict holds.
	if w.regionVerdict != wire.GroupsUnknown {
		w.isDisputedByGroups = w.regionVerdict == wire.GroupsContradict
	} else if peerVerdict != wire.GroupsUnknown {
		w.isDisputedByGroups = peerVerdict == wire.GroupsContradict
	}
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
	w.isConfirmed, w.confirmedLead = w.hasBounds && w.high-MaxWallDistance <= c.clusterOffset && c.clusterOffset <= w.low+MaxWallDistance, lead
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
// the missing clocks read, and most groups agree. Nothing that depends on real time may be decided otherwise.
func (c *Clock) IsConfirmedByWalls() bool {
	w := &c.wallCheck
	return c.synchronized && w.isConfirmed && !w.isDisputedByGroups && !w.isSuspectedByGroups && c.now >= w.staleUntil
}
