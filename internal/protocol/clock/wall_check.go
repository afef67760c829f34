package clock

import (
	"cmp"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// MaxWallDistance is the distance from cluster time up to which a wall clock confirms it.
const MaxWallDistance = maxSlewError

// wallCheck compares cluster time with the wall clocks. Cluster time must go on whatever those read, so it can be wrong.
type wallCheck struct {
	// low and high bound the offset of the group's median wall clock, if hasBounds.
	low, high              time.Duration
	hasBounds, hasMajority bool
	// isDisputedByGroups is set if the wall clocks of half of the groups contradict cluster time.
	isDisputedByGroups bool
	// regionVerdict is the part of that which this node hears in its region, of activeGroupCount groups.
	regionVerdict    wire.GroupsVerdict
	activeGroupCount int
	// isConfirmed is the last verdict of the own group, and confirmedLead is cluster time minus the own wall clock at that time.
	isConfirmed   bool
	confirmedLead time.Duration
	// After a suspension of all hosts, the samples until staleUntil may precede it.
	staleUntil time.Duration
}

// measureWalls follows a new measurement of the group, and the resulting target.
func (c *Clock) measureWalls(group *groupOffsets) {
	w := &c.wallCheck
	w.low, w.high, w.hasBounds = group.walls.getMedianBounds(group.majority)
	w.hasMajority = group.replicaCount >= group.majority
	heardCount, contradictingCount, peerVerdict := 1, 0, wire.GroupsUnknown
	for peer, l := range c.links {
		switch {
		case c.now-l.receivedAt >= sampleTimeout || l.isClockIgnored:
		case c.layout.GetGroup(peer) == c.layout.GetGroup(c.self):
			peerVerdict = max(peerVerdict, l.last.GroupsVerdict)
		default: // Its delay is that within a region.
			if heardCount++; l.last.Wall != 0 && (l.last.Wall-l.receivedAt-c.targetOffset).Abs() > MaxWallDistance {
				contradictingCount++
			}
		}
	}
	switch groupCount := max(w.activeGroupCount, heardCount); {
	case 2*contradictingCount >= heardCount:
		w.regionVerdict = wire.GroupsContradict
	case 2*(contradictingCount+groupCount-heardCount) < groupCount:
		w.regionVerdict = wire.GroupsAgree
	default:
		w.regionVerdict = wire.GroupsUnknown
	}
	// A missing node is no agreement. The other regions then speak for its group, and without them the last verdict holds.
	if verdict := cmp.Or(w.regionVerdict, peerVerdict); verdict != wire.GroupsUnknown {
		w.isDisputedByGroups = verdict == wire.GroupsContradict
	}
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
	return c.synchronized && w.isConfirmed && !w.isDisputedByGroups && c.now >= w.staleUntil
}
