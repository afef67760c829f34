package clock

import (
	"math"
	"time"
)

const (
	// A wall clock outside the years 2020 to 2199 is ignored. The last slot ends in
	// 2248, so no wall clock can exhaust the slots.
	minWall = 1_577_836_800 * time.Second
	maxWall = 7_258_118_400 * time.Second

	// A base clock slews by 1 part in baseSlewDivisor, which is more than an
	// oscillator drifts and slow enough that all nodes track it together.
	baseSlewDivisor = 1000
	// A step forward cannot be undone. A running group therefore steps only after a
	// majority of its wall clocks has been over maxWallLead ahead for stepDelay.
	maxWallLead = 2 * time.Second
	stepDelay   = time.Hour
	// startDelay is how long a starting majority waits for its other replicas, which
	// may still be running or may outvote a wrong wall clock.
	startDelay = 500 * time.Millisecond
	// maxDowntime is how far past the last decided slot a starting group steps
	// without stepDelay.
	maxDowntime = 366 * 24 * time.Hour
	// maxEstimationError bounds the lead of a node's cluster time over the base clocks of
	// group 0. Time crosses up to three links, each with an error of half its round trip.
	maxEstimationError = 3 * maxRoundTrip / 2
)

func isValidWall(wall time.Duration) bool { return minWall <= wall && wall < maxWall }

// baseClock is one replica's vote on the time of its group. It tracks the median
// of the group's wall clocks, and runs freely within the bounds of that median
// while replicas are missing. The base clocks of a group are thus nearly equal,
// and neither a lost replica nor a minority of wall clocks moves them.
type baseClock struct {
	offset time.Duration
	floor  time.Duration // The end of the highest decided slot.
	// maxOffset limits the steps of the start-up. After a reading gap it is the previous offset.
	maxOffset time.Duration
	// started is set once offset comes from a majority. startedAt is when that was
	// first measured, or the time of a later large step of the start-up.
	started   bool
	startedAt time.Duration
	// settled is set once the start-up, in which the clock steps freely, has ended.
	settled bool
	// wallLeadDuration is how long the wall clocks have been over maxWallLead ahead.
	wallLeadDuration time.Duration
}

func newBaseClock(now, floor time.Duration) baseClock {
	return baseClock{offset: max(floor, minWall) - now, floor: floor, maxOffset: math.MaxInt64, startedAt: now}
}

// restartClock repeats the start-up from the decided slots, with steps up to maxOffset.
func (b *baseClock) restartClock(now, maxOffset time.Duration) {
	*b = newBaseClock(now, b.floor)
	b.maxOffset = maxOffset
}

// stopClock withholds the clock after a possible step of the monotonic clock. One that has not
// settled restarts from the decided slots, since settleOffset may leave its offset unchanged.
func (b *baseClock) stopClock(now time.Duration) {
	if b.started, b.startedAt = false, now; !b.settled {
		b.restartClock(now, b.maxOffset)
	}
}

// applyFloor returns offset, or that of the decided slots if they lead it by over maxEstimationError.
// A smaller lead may be an erroneous estimate of this clock, and following it would accumulate the error.
func (b *baseClock) applyFloor(now, offset time.Duration) time.Duration {
	if now+offset < b.floor-maxEstimationError {
		return b.floor - now
	}
	return offset
}

// isPlausibleStart reports whether a starting group may step to wall at once. A
// floor that is not well after minWall did not come from a valid wall clock.
func (b *baseClock) isPlausibleStart(wall time.Duration) bool {
	return b.floor < minWall+maxDowntime || wall-b.floor <= maxDowntime
}

// setOffset makes the clock follow the reference time, from which the group
// continues without a step if it loses group 0.
func (b *baseClock) setOffset(now, offset time.Duration) {
	b.offset, b.started, b.settled, b.wallLeadDuration = b.applyFloor(now, offset), true, true, 0
}

// deriveGroupOffset steers the clock for the elapsed time, and returns the offset
// that a majority of the group's base clocks has reached, if it is known.
func (b *baseClock) deriveGroupOffset(now, elapsed time.Duration, group *groupOffsets) (time.Duration, bool) {
	if !b.started {
		if group.replicaCount < group.majority {
			b.startedAt = now
		}
		b.started = group.replicaCount >= group.majority && (group.isComplete || group.settledBases.count > 0 || now-b.startedAt >= startDelay)
		if !b.started {
			return 0, false
		}
		if offset, ok := group.settledBases.getMedian(); ok && b.settled { // Its monotonic clock may have stepped.
			b.offset = min(b.offset, group.correctPeerOffset(offset))
		} else if b.settled { // No peer has a running base clock, so it restarts this one.
			// A pause leaves the offset correct and a monotonic step makes it too high, so it must not rise.
			b.restartClock(now, b.offset)
			b.started = true
		} else {
			b.offset = max(b.offset, b.floor-now)
		}
	}
	if group.replicaCount >= group.majority {
		if b.settled {
			b.trackWalls(elapsed, group)
		} else {
			b.settleOffset(now, group)
		}
		b.stepAfterDelay(elapsed, group)
	}
	b.offset = b.applyFloor(now, b.offset)
	low, _, ok := b.getBaseBounds(group)
	return low, ok
}

// getBaseBounds returns the bounds of the median of the group's base clocks.
func (b *baseClock) getBaseBounds(group *groupOffsets) (low, high time.Duration, ok bool) {
	bases := group.bases
	bases.insertOffset(b.offset)
	return bases.getMedianBounds(group.majority)
}

// settleOffset steps a starting clock to the running base clocks of the group, or
// without any to the time that a majority of the wall clocks has reached.
func (b *baseClock) settleOffset(now time.Duration, group *groupOffsets) {
	if offset, ok := group.settledBases.getMedian(); ok && !b.isSingleBaseAhead(now, offset, group) {
		b.offset, b.settled = min(group.correctPeerOffset(offset), b.maxOffset), now-b.startedAt >= settlingTime
	} else if low, high, ok := group.walls.getMedianBounds(group.majority); ok {
		low, high = min(low, b.maxOffset), min(high, b.maxOffset)
		if b.applyFloor(now, low) == low && b.isPlausibleStart(now+low) {
			// A settled clock would step back to peers that have not stepped yet.
			if low-b.offset > maxWallLead {
				b.startedAt = now
			}
			b.offset = low
		}
		// Otherwise a replica that is still missing may complete a majority that is ahead.
		b.settled = now-b.startedAt >= settlingTime && high-b.offset <= maxSlewError
	}
}

// isSingleBaseAhead reports whether offset is that of the only running base clock, and ahead of both the decided
// slots and the wall clocks. Its monotonic clock may have stepped while no majority could outvote it.
func (b *baseClock) isSingleBaseAhead(now, offset time.Duration, group *groupOffsets) bool {
	_, high, ok := group.walls.getMedianBounds(group.majority)
	return group.settledBases.count == 1 && ok && offset > b.applyFloor(now, high)+2*maxSlewError
}

// trackWalls slews the clock into the bounds of the median wall clock. A clock that
// has left a majority of its peers, as after a suspension, first steps back to them.
func (b *baseClock) trackWalls(elapsed time.Duration, group *groupOffsets) {
	tolerance := max(maxSlewError, group.longestRoundTrip) // Asymmetric delay can explain a smaller distance.
	if low, high, ok := b.getBaseBounds(group); ok && (b.offset < low-tolerance || b.offset > high+tolerance) {
		b.offset = group.correctPeerOffset(max(low, min(high, b.offset)))
	}
	// A wall clock that is far off counts as missing, or it would shift the median
	// to another correct one.
	walls := group.walls.selectNear(b.offset, maxWallLead)
	if walls.count < group.majority {
		walls = group.walls
	}
	if low, high, ok := walls.getMedianBounds(group.majority); ok {
		b.offset = slewOffset(b.offset, max(low, min(high, b.offset)), elapsed/baseSlewDivisor)
	}
}

// stepAfterDelay steps the clock to wall clocks that have been ahead for stepDelay.
// It compares them with the group's time, so that the replica that steps first keeps
// its vote until a majority has stepped.
func (b *baseClock) stepAfterDelay(elapsed time.Duration, group *groupOffsets) {
	wallOffset, _, hasWalls := group.walls.getMedianBounds(group.majority)
	groupOffset, _, hasBases := b.getBaseBounds(group)
	if !hasWalls || !hasBases || wallOffset-groupOffset <= maxWallLead {
		b.wallLeadDuration = 0
	} else if b.wallLeadDuration += min(elapsed, sampleTimeout); b.wallLeadDuration >= stepDelay {
		b.offset = wallOffset
	}
}
