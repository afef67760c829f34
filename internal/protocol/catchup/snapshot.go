package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// compactedLifetime is how long after a "compacted" answer that peer is asked again. It may
	// have returned with an older disk.
	compactedLifetime = 10 * time.Second
	// snapshotInterval is the least time between the starts of two transfers.
	snapshotInterval = 3 * time.Second
	// spaceRetryInterval follows a copy that did not fit. Each attempt costs the sources a cut.
	spaceRetryInterval = 10 * time.Second
	// sourceWaitTimeout is how long a request waits for the peers that are not yet sources. After a start or a
	// partition the nearest is heard first, but another may have the records, and no source joins a running transfer.
	sourceWaitTimeout = 2 * time.Second
	// sourceWaitInterval is the least time between two such waits without records in between, so that repeated outages cannot prevent a request.
	sourceWaitInterval = 30 * time.Second
	maxSourceLag       = state.Slot(2 * time.Second / state.SlotWidth)
)

// snapshotState tracks the need for a snapshot. No timeout ends a transfer or the hold on
// execution, because a copy can take hours.
type snapshotState struct {
	// A peer has deleted the records above compactedAfter, as believed until compactedUntil.
	compactedAfter [topology.MaxRegionCount]state.Slot
	compactedUntil [topology.MaxRegionCount]time.Duration

	// isCopying is set from a protocol.SnapshotRequest until its protocol.SnapshotInterruption.
	isCopying bool
	// holdsExecution outlasts an interruption, until the peers show that no snapshot is needed.
	holdsExecution bool
	// isRequired is set if the store is discarded, so that no record can be applied.
	isRequired bool
	timer      protocol.Timer
	// No copy is requested until lacksSpaceUntil, unless the store has become redundant since the last request.
	lacksSpaceUntil time.Duration
	wasRedundant    bool
	// Until sourceWaitUntil, a copy is requested only if every peer is a source.
	sourceWaitUntil time.Duration
	sourceWaitTimer protocol.Timer
}

// IsWaitingForSnapshot reports whether execution must queue no slot. It would otherwise overtake
// the copy, by deferring the attempts that it cannot resolve, and make it useless.
func (f *Fetcher) IsWaitingForSnapshot() bool {
	return f.snapshot.holdsExecution || f.snapshot.isRequired
}

// RequireSnapshot makes the Fetcher request only snapshots, and hold execution for good.
func (f *Fetcher) RequireSnapshot() { f.snapshot.isRequired = true }

// HandleInterruption ends the wait for a transfer.
func (f *Fetcher) HandleInterruption(interruption protocol.SnapshotInterruption) {
	if f.snapshot.isCopying, f.snapshot.holdsExecution = false, true; interruption.LacksSpace {
		f.snapshot.lacksSpaceUntil = f.context.Now + spaceRetryInterval
	}
}

func (f *Fetcher) markCompacted(region int, after state.Slot) {
	f.snapshot.compactedAfter[region], f.snapshot.compactedUntil[region] = after, f.context.Now+compactedLifetime
}

func (f *Fetcher) isCompacted(region int, after state.Slot) bool {
	return f.context.Now < f.snapshot.compactedUntil[region] && after <= f.snapshot.compactedAfter[region]
}

// requestSnapshot follows a fetch that no peer can serve, and reports whether a snapshot is needed.
func (f *Fetcher) requestSnapshot(failed *fetch, position *Position) (isNeeded bool) {
	c, s := f.context, &f.snapshot
	isRedundant := position.Applied <= c.View.GetRedundantSlot(c.Layout, c.Self)
	lacksSpace := c.Now < s.lacksSpaceUntil && (s.wasRedundant || !isRedundant)
	// A store that no majority has passed must be kept, and perhaps none can pass it without this
	// replica. But then the logs still hold its next slots, and the other groups their reports.
	if lacksSpace && c.View.Groups[c.Group].MajorityDurable <= position.Resolved {
		return false
	}
	// If the quorum needs this replica's vote, no peer passes Delivered. A store installs only a copy above Applied.
	minSourceSlot := position.Delivered + 1
	if position.IsStalled && c.IsGroupBlocked(c.Group) && position.Delivered > position.Applied {
		minSourceSlot = position.Delivered
	}
	var sources []topology.NodeID
	for _, peer := range c.AppendNearestReplicas(nil, c.Group, wire.Inactive) {
		switch progress := &c.View.Peers[c.Layout.GetRegion(peer)]; {
		case !failed.isUseful(progress) || f.isExcluded(c.Layout.GetRegion(peer)):
		// A copy that is not ahead would only restart this replica, or turn effects that it has
		// reported as durable back into deferred attempts.
		case progress.Applied >= minSourceSlot && progress.Resolved >= position.Resolved:
			sources, isNeeded = append(sources, peer), true
		// Execution queues slots beyond one that it cannot resolve, so no peer gets ahead unless it is held.
		case failed.isForDeferred, position.IsStalled && progress.Resolved >= position.Resolved:
			isNeeded = true
		}
	}
	if s.sourceWaitTimer.Fire(c, sourceWaitInterval) {
		s.sourceWaitUntil = c.Now + sourceWaitTimeout
	}
	hasSources := len(sources) > 0 && (len(sources) == c.Layout.RegionCount-1 || c.Now >= s.sourceWaitUntil)
	if s.holdsExecution = s.holdsExecution || isNeeded; hasSources && !lacksSpace && s.timer.Fire(c, snapshotInterval) {
		s.isCopying, s.wasRedundant = true, isRedundant
		c.Counters[protocol.SnapshotRequests]++
		c.Post(protocol.RoleDriver, protocol.SnapshotRequest{Sources: f.sortSources(sources)})
	}
	return isNeeded
}

// sortSources moves the peers that trail another by over maxSourceLag to the end. Without a common cut the first source
// serves the whole copy. Such a peer may replace its store meanwhile, and the records that follow its state may be deleted.
func (f *Fetcher) sortSources(sources []topology.NodeID) []topology.NodeID {
	getApplied := func(peer topology.NodeID) state.Slot {
		return f.context.View.Peers[f.context.Layout.GetRegion(peer)].Applied
	}
	var highest state.Slot
	for _, peer := range sources {
		highest = max(highest, getApplied(peer))
	}
	getLag := func(peer topology.NodeID) state.Slot { return max(highest-getApplied(peer), maxSourceLag) }
	slices.SortStableFunc(sources, func(a, b topology.NodeID) int { return cmp.Compare(getLag(a), getLag(b)) })
	return sources
}
