package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// idleTimeout, plus two round trips, is how long a source with a request may send nothing.
	idleTimeout   = time.Second
	avoidanceTime = 2 * time.Second
	// unansweredTimeout is how long a peer that is heard may answer no request, as with a stalled disk, before it counts
	// as one without the records that another peer has deleted. It is long, because a snapshot may follow.
	unansweredTimeout = time.Minute
	// stalledStoreTimeout is how long such a peer keeps the vote logs of the others from being read.
	stalledStoreTimeout = 2 * time.Second
	// exclusionTimeout is how long a replica waits for a peer that is not contradicted. After a start, it may hear that one last.
	exclusionTimeout = 10 * time.Second
	// A source has at most maxSourceFetchCount requests, for maxSourceBytes. The answers then fit in
	// the queue of its connection.
	maxSourceFetchCount = 8
	maxSourceBytes      = 16 << 20
)

// source is what a Fetcher has learned of the peer in one region.
type source struct {
	// It may have 1 + answerCount requests. A cold or congested connection thus delays few slots.
	answerCount int
	// latency is the time that its last answer took, or 0.
	latency time.Duration
	// avoidedUntil follows a request that another source had to take over.
	avoidedUntil time.Duration
}

// isUseful reports whether a peer with progress has applied the next slot as far as needed.
func (f *fetch) isUseful(progress *wire.Progress) bool {
	return progress.Applied > f.after && (!f.isForDeferred || progress.Resolved > f.start)
}

// SetContradictedRegions accepts a protocol.ContradictedRegions.
func (f *Fetcher) SetContradictedRegions(regions protocol.ContradictedRegions) {
	f.contradictedRegions, f.excludedUntil = regions, f.context.Now+exclusionTimeout
}

// renewExclusion keeps the contradicted peers excluded while another peer is active.
func (f *Fetcher) renewExclusion() {
	c := f.context
	if f.contradictedRegions != 0 && slices.ContainsFunc(c.View.NearestRegions, func(region int) bool {
		return f.contradictedRegions>>region&1 == 0 && c.View.Health[c.GetGroupPeer(region)] < wire.Inactive
	}) {
		f.excludedUntil = c.Now + exclusionTimeout
	}
}

func (f *Fetcher) isExcluded(region int) bool {
	return f.contradictedRegions>>region&1 != 0 && f.context.Now < f.excludedUntil
}

// sendFetch asks the nearest of the peers with the fewest requests, if next is new or has timed out, or if
// that peer is idle and would have answered twice by now. It reports whether any peer may have the records.
func (f *Fetcher) sendFetch(next *fetch) (hasSource bool) {
	c, isOutstanding := f.context, f.context.Now < next.deadline
	best, bestRank := -1, 0
	isFromLog := f.needsVoteLog(next)
	for rank, region := range c.View.NearestRegions {
		peer := &c.View.Peers[region]
		f.abandonSource(region, next.after)
		if hasRecords := !isFromLog && next.isUseful(peer) || isFromLog && peer.Logged > next.after; !hasRecords || f.isCompacted(region, next.after) || f.isExcluded(region) {
			continue
		}
		hasSource = true
		candidate, fetchCount := &f.sources[region], f.countFetches(region)
		switch {
		case fetchCount > min(candidate.answerCount, maxSourceFetchCount-1) || next.sendCount == 0 && c.Now < candidate.avoidedUntil:
			continue
		case isOutstanding && (fetchCount > 0 || candidate.latency == 0 || c.Now-next.sentAt < 2*candidate.latency):
			continue
		case !isOutstanding && next.sendCount > 0: // Timeouts rotate through the peers.
			rank = (region - next.region + c.Layout.RegionCount - 1) % c.Layout.RegionCount
		default:
			rank += fetchCount * c.Layout.RegionCount
		}
		if best < 0 || rank < bestRank {
			best, bestRank = region, rank
		}
	}
	if best >= 0 {
		if next.deadline != 0 && best != next.region {
			f.sources[next.region] = source{avoidedUntil: c.Now + avoidanceTime}
		}
		c.Counters[protocol.RecordFetches]++
		c.Send(c.GetGroupPeer(best), protocol.RoutePaced, &wire.RecordRequest{
			After: next.after, AfterID: next.afterID, Through: next.through, MaxBytes: f.getAnswerBytes(), IsFromLog: isFromLog, IsForLog: f.isForLog,
		})
		next.region, next.sentAt, f.unansweredSince[best] = best, c.Now, cmp.Or(f.unansweredSince[best], c.Now)
		next.sendCount++
		f.renewDeadline(next)
	}
	return hasSource || isOutstanding
}

// needsVoteLog reports whether no store has the next slot of next, or only a vote log that has it answers.
func (f *Fetcher) needsVoteLog(next *fetch) bool {
	hasStalledStore, hasLog := false, false
	for region := range f.context.View.Peers {
		peer, isStalled := &f.context.View.Peers[region], f.isUnanswered(region, stalledStoreTimeout)
		if next.isForDeferred || next.isUseful(peer) && !isStalled {
			return false
		}
		hasStalledStore = hasStalledStore || next.isUseful(peer)
		hasLog = hasLog || peer.Logged > next.after && !isStalled && !f.isCompacted(region, next.after) && !f.isExcluded(region)
	}
	return hasLog || !hasStalledStore
}

// isUnanswered reports whether the peer in region has answered no request for timeout.
func (f *Fetcher) isUnanswered(region int, timeout time.Duration) bool {
	return f.unansweredSince[region] != 0 && f.context.Now-f.unansweredSince[region] > timeout
}

func (f *Fetcher) countFetches(region int) (count int) {
	for i := range f.fetches {
		if f.context.Now < f.fetches[i].deadline && f.fetches[i].region == region {
			count++
		}
	}
	return count
}

func (f *Fetcher) renewDeadline(sent *fetch) {
	sent.deadline = f.context.Now + (idleTimeout+2*f.context.View.GetMaxRoundTrip())<<min(sent.sendCount-1, 2)
}

// recordProgress follows a part from region, whose answers to later requests wait behind it.
func (f *Fetcher) recordProgress(region int, answered *fetch) {
	for i := range f.fetches {
		if sent := &f.fetches[i]; sent.deadline != 0 && sent.region == region && sent.sentAt >= answered.sentAt {
			f.renewDeadline(sent)
		}
	}
}

// forgetOldRequests restarts the unansweredTimeout of the peers that are not heard, and of all while no fetch exists.
func (f *Fetcher) forgetOldRequests() {
	for region := range f.unansweredSince {
		if f.context.View.Peers[region] == (wire.Progress{}) || len(f.fetches) == 0 {
			f.unansweredSince[region] = 0
		}
	}
}

// abandonSource keeps the peer in region from preventing a snapshot beyond unansweredTimeout.
func (f *Fetcher) abandonSource(region int, after state.Slot) {
	if f.isUnanswered(region, unansweredTimeout) && slices.ContainsFunc(f.context.View.NearestRegions, func(other int) bool { return f.isCompacted(other, after) }) {
		f.unansweredSince[region] = 0
		f.markCompacted(region, after)
	}
}
