package clock

import (
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// groupOffsets holds the clocks of the replicas of a group that a node can measure.
type groupOffsets struct {
	majority     int       // Of all replicas, measured or not.
	replicaCount int       // The measured ones, including the node itself.
	isComplete   bool      // Every replica is measured.
	walls        offsetSet // Includes the node's own.
	// These hold only the peers' clocks.
	bases, settledBases, references offsetSet
	// wallRelativeBases holds the node's own wall clock plus each settled peer's distance between its base
	// clock and its wall clock. Its error is the difference of the two wall clocks, whatever the link's delays.
	wallRelativeBases offsetSet
	// longestRoundTrip is that of the measured peers, and twice the bound of each offset's error.
	longestRoundTrip time.Duration
}

// correctPeerOffset moves a measured offset of the peers' base clocks toward the wall clocks, by at most its
// possible error. Replicas that copy each other in turn would otherwise add up their errors. If most wall
// clocks are over maxWallLead away, it moves into the range of wallRelativeBases, which no copy widens.
func (g *groupOffsets) correctPeerOffset(offset time.Duration) time.Duration {
	walls := g.walls.selectNear(offset, maxWallLead)
	low, high, ok := walls.getMedianBounds(g.majority)
	if !ok {
		bases := g.wallRelativeBases.selectNear(offset, maxWallLead)
		if bases.count == 0 || g.walls.count-walls.count < g.majority {
			return offset
		}
		low, high = bases.offsets[0], bases.offsets[bases.count-1]
	}
	return slewOffset(offset, max(low, min(high, offset)), g.longestRoundTrip/2)
}

// offsetSet holds at most one clock offset per region, in ascending order.
type offsetSet struct {
	offsets [topology.MaxRegionCount]time.Duration
	count   int
}

func (s *offsetSet) insertOffset(offset time.Duration) {
	index := s.count
	for ; index > 0 && s.offsets[index-1] > offset; index-- {
		s.offsets[index] = s.offsets[index-1]
	}
	s.offsets[index] = offset
	s.count++
}

// insertReading adds a reading of the latest sample of l, unless it is 0.
func (s *offsetSet) insertReading(l *link, reading time.Duration) {
	if reading != 0 {
		s.insertOffset(l.getOffset(reading))
	}
}

// selectNear returns the offsets that are within maxDistance of center.
func (s *offsetSet) selectNear(center, maxDistance time.Duration) (near offsetSet) {
	for _, offset := range s.offsets[:s.count] {
		if (offset - center).Abs() <= maxDistance {
			near.insertOffset(offset)
		}
	}
	return near
}

// getMedian returns the middle offset, or the lower of two, if the set is not empty.
func (s *offsetSet) getMedian() (time.Duration, bool) {
	return s.offsets[max(s.count-1, 0)/2], s.count > 0
}

// getMedianBounds returns the range of the median of the whole group, whatever the
// missing clocks read: majority clocks are at or after low, and majority clocks
// are at or before high. The two are equal if no clock is missing.
func (s *offsetSet) getMedianBounds(majority int) (low, high time.Duration, ok bool) {
	if s.count < majority {
		return 0, 0, false
	}
	return s.offsets[s.count-majority], s.offsets[majority-1], true
}
