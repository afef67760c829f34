package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// A margin is at most a third of the longest delay or maxLocalMargin, whichever is more.
	maxLocalMargin = 10 * time.Millisecond
	// A region that is outlierFactor times as far as a fast quorum, plus outlierMargin,
	// does not delay the stamps; it is outvoted instead, if a majority remains without it.
	outlierFactor = 2
	outlierMargin = 100 * time.Millisecond

	bucketWidth       = 100 * time.Millisecond
	bucketCount       = 64
	recentBucketCount = 15
	// An estimate is reported from minBucketCount buckets on, when one outlier no longer moves it.
	minBucketCount = 3
)

// updateDelays derives the round trips and the headroom. The link to the group peer
// stands for its region, so the cost does not grow with the cluster.
func (m *Monitor) updateDelays(view *protocol.View) {
	c := m.context
	var delays, jitters [topology.MaxRegionCount]time.Duration
	nearest, unreachableCount := make([]int, 0, len(m.column)), 0
	for region := range m.column {
		if view.Stage != wire.Active || view.Health[c.GetGroupPeer(region)] == wire.Inactive { // The last samples may show why.
			m.delays[region].count = 0
		}
		m.delays[region].updateEstimate()
		view.RoundTrips[region] = cmp.Or(m.findRoundTrip(region), view.RoundTrips[region])
		if region != c.Region {
			nearest = append(nearest, region)
		}
		switch peer := &m.column[region]; {
		case m.isResponsive(peer) && m.isActive(peer) && peer.heartbeat.HasDelay:
			delays[region], jitters[region] = peer.heartbeat.Delay, peer.heartbeat.Jitter
		case m.isRegionReachable(view, region):
			delays[region], jitters[region] = view.RoundTrips[region]/2, view.RoundTrips[region]/32
		default:
			unreachableCount++
		}
	}
	m.limitStaleRoundTrips(view)
	slices.SortStableFunc(nearest, func(a, b int) int { return cmp.Compare(view.RoundTrips[a], view.RoundTrips[b]) })
	if len(nearest) > 0 { // A queue on the link to the standby must not lengthen every timeout.
		view.RoundTrips[c.Region] = min(view.RoundTrips[c.Region], view.RoundTrips[nearest[len(nearest)-1]])
	}
	sorted := slices.Sorted(slices.Values(delays[:len(m.column)]))
	if last := len(sorted) - 1; last-unreachableCount > len(sorted)/2 && sorted[last] > outlierFactor*max(sorted[last-1], 0)+outlierMargin {
		sorted = sorted[:last]
	}
	longest := max(sorted[len(sorted)-1], 0)
	m.longestDelay = longest
	view.NearestRegions, view.Headroom, view.MaxMargin = nearest, 0, max(longest/3, maxLocalMargin)
	for region, delay := range delays[:len(m.column)] {
		margin := time.Duration(m.tuning.JitterFactor * float64(jitters[region]))
		if m.headrooms[region] = delay + margin + m.tuning.MinMargin + m.localInterval; delay <= longest {
			view.Headroom = max(view.Headroom, delay+min(margin, view.MaxMargin))
		}
	}
	view.Headroom += m.tuning.MinMargin + m.localInterval // For the relay's hop.
	view.Headroom += m.getRelayDelay(view)
	m.updateCloseDelay(view)
}

// GetHeadroom returns the time from sending a batch towards region until the end of a slot
// for which it nearly always arrives in time.
func (m *Monitor) GetHeadroom(region int) time.Duration { return m.headrooms[region] }

// GetLongestDelay returns the headroom below which a batch is late at the farthest replica.
func (m *Monitor) GetLongestDelay() time.Duration { return m.longestDelay }

// findRoundTrip returns the round trip to region, or 0 if it is unknown.
func (m *Monitor) findRoundTrip(region int) time.Duration {
	c := m.context
	peer := c.GetGroupPeer(region)
	if region == c.Region {
		peer = c.Layout.GetStandby(c.Self)
	}
	if roundTrip, known := m.clock.GetRoundTrip(peer); known && m.findNeighbor(peer).heartbeat.Stage == wire.Active {
		return roundTrip
	}
	for group := range m.row {
		if local := &m.row[group]; m.isActive(local) && local.heartbeat.RoundTrips[region] != 0 {
			return local.heartbeat.RoundTrips[region]
		}
	}
	return 0
}

func (m *Monitor) isRegionReachable(view *protocol.View, region int) bool {
	for group := range m.row {
		if view.Health[m.context.Layout.GetNode(region, group)] < wire.Inactive {
			return true
		}
	}
	return false
}

// delayWindow summarizes signed one-way delays as the minimum and maximum of each of the
// last buckets, so that a pause, which delays hundreds of frames at once, spoils one
// bucket and not a quantile of all samples.
type delayWindow struct {
	minimums, maximums [bucketCount]time.Duration
	count              int // Buckets started so far.
	bucketStart        time.Duration
	// delay is the median of the recent minimums, and jitter the distance from it to the
	// 90th percentile of the maximums.
	delay, jitter time.Duration
}

func (w *delayWindow) addDelay(delay, receivedAt time.Duration) {
	if w.count == 0 || receivedAt-w.bucketStart >= bucketWidth {
		w.minimums[w.count%bucketCount], w.maximums[w.count%bucketCount] = delay, delay
		if w.count, w.bucketStart = w.count+1, receivedAt; w.count == 1 {
			w.delay = delay
		}
		return
	}
	index := (w.count - 1) % bucketCount
	w.minimums[index], w.maximums[index] = min(w.minimums[index], delay), max(w.maximums[index], delay)
}

func (w *delayWindow) updateEstimate() {
	if w.count == 0 {
		return
	}
	var buffer [bucketCount]time.Duration
	sorted := buffer[:0]
	for i := max(0, w.count-recentBucketCount); i < w.count; i++ {
		sorted = append(sorted, w.minimums[i%bucketCount])
	}
	w.delay = getLowerMedian(sorted)
	sorted = append(buffer[:0], w.maximums[:min(w.count, bucketCount)]...)
	slices.Sort(sorted)
	w.jitter = max(sorted[(len(sorted)-1)*9/10]-w.delay, 0)
}

// limitStaleRoundTrips keeps the round trip to a peer that is not heard from being an outlier. It may have
// been measured through a queue, and would lengthen every timeout until the peer returns.
func (m *Monitor) limitStaleRoundTrips(view *protocol.View) {
	var longest time.Duration
	for region := range m.column {
		if m.isHeard(&m.column[region]) {
			longest = max(longest, view.RoundTrips[region])
		}
	}
	for region := range m.column {
		if longest > 0 && region != m.context.Region {
			view.RoundTrips[region] = min(view.RoundTrips[region], outlierFactor*longest+2*outlierMargin)
		}
	}
}
