package feed

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

const (
	// A Watch sends no heartbeat during a probe, so probeTimeout is below the time after which a client or an archiver leaves a silent node.
	probeTimeout = 2500 * time.Millisecond
	// probeDelay separates the requests to the replicas of one group.
	probeDelay = 100 * time.Millisecond
	// A default start is startMargin before the slot that all groups had decided at the arrival of the request. The clients rely on that value.
	startMargin = 250 * time.Millisecond
	// If a replica's decisions lag by more than maxRecentLag, the others are asked too.
	maxRecentLag = time.Second - startMargin
)

// probeGroup passes the page above after that probe returns for each replica of group to accept, until that returns true,
// every replica has answered or failed, or ctx ends. It begins in this node's region, and a silent replica delays the next one by only probeDelay.
func (s *Service) probeGroup(ctx context.Context, group int, after state.Slot, probe replicaProbe, accept func(*feed.Page) bool) {
	if page := s.getFinalPage(group, after); page != nil {
		accept(page)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	regionCount := s.host.Layout.RegionCount
	pages := make(chan *feed.Page, regionCount)
	for index := range regionCount {
		requests.Go(func() {
			var page *feed.Page
			if host.SleepContext(ctx, time.Duration(index)*probeDelay) {
				reader := &GroupReader{service: s, group: group, region: (s.getRegion() + index) % regionCount}
				defer reader.Close()
				page = probe(ctx, reader, after)
			}
			pages <- page
		})
	}
	for range regionCount {
		if page := <-pages; page != nil && accept(page) {
			return
		}
	}
}

// replicaProbe returns a page above after from the replica of reader, or nil after a failure.
type replicaProbe func(ctx context.Context, reader *GroupReader, after state.Slot) *feed.Page

// readSmallestPage is a replicaProbe.
func readSmallestPage(ctx context.Context, reader *GroupReader, after state.Slot) *feed.Page {
	page, err := reader.readPage(ctx, feed.Request{After: after, MaxSlotBytes: 1}, probeTimeout)
	if err != nil {
		return nil
	}
	return page
}

// probeDecisions returns a page whose AppliedSlot is the decided one minus the time since calledAt, or nil if the replica is not up to date.
// It waits out a lag above maxRecentLag while the decisions stand still or catch up, since a watch could deliver nothing meanwhile.
// A lasting lag is accepted, because the group's clocks may be behind by as much.
func (s *Service) probeDecisions(ctx context.Context, reader *GroupReader, calledAt time.Time) (result *feed.Page) {
	var firstSlot state.Slot
	for previousLag := time.Duration(math.MaxInt64); ; {
		page := readSmallestPage(ctx, reader, feed.ProbeSlot)
		if page == nil {
			return result
		} else if page.AppliedSlot == math.MaxInt64 {
			return page
		}
		// A replica that has just resumed from a pause does not know of its lag.
		lag := s.backend.GetClusterTime() - page.AppliedSlot.GetEndTime()
		if lag > admin.MaxLag {
			return nil
		} else if page.AppliedSlot <= firstSlot {
			result = nil // It stays so unless the decisions advance.
		} else {
			result = &feed.Page{AppliedSlot: state.GetEndedSlot(page.AppliedSlot.GetEndTime() - time.Since(calledAt)), GroupCount: page.GroupCount}
		}
		if result != nil && (lag <= maxRecentLag || lag >= previousLag) || !host.SleepContext(ctx, probeDelay) {
			return result
		}
		firstSlot, previousLag = cmp.Or(firstSlot, page.AppliedSlot), lag
	}
}

// findCurrentPosition returns a position from shortly before its call, which precedes every transaction that is submitted after its return,
// whatever the clocks. If those do not step meanwhile, it also precedes those that are submitted from startMargin before the call on.
func (s *Service) findCurrentPosition(ctx context.Context) (txn.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	calledAt, callTime := time.Now(), s.backend.GetClusterTime()
	probe := func(ctx context.Context, reader *GroupReader, _ state.Slot) *feed.Page {
		return s.probeDecisions(ctx, reader, calledAt)
	}
	findSlot := func(group int) (slot state.Slot, groupCount int, _ error) {
		s.probeGroup(ctx, group, feed.ProbeSlot, probe, func(page *feed.Page) bool {
			if page.AppliedSlot == math.MaxInt64 { // The group is removed.
				slot = page.AppliedSlot
				return true
			}
			slot, groupCount = max(slot, state.GetEndedSlot(page.AppliedSlot.GetEndTime()-startMargin)), max(groupCount, page.GroupCount)
			return callTime-page.AppliedSlot.GetEndTime() <= maxRecentLag
		})
		if slot == 0 {
			return 0, 0, fmt.Errorf(`no replica of group %d that answers is up to date; see "forestamp status"`, group)
		}
		return slot, groupCount, nil
	}
	// The groups that this node knows are probed beside group 0, so that a silent replica of that leaves them time.
	var probes errgroup.Group
	var mutex sync.Mutex
	minSlot, layout := state.Slot(math.MaxInt64), s.host.GetLayout()
	var probeSlot func(group int)
	probeSlot = func(group int) {
		probes.Go(func() error {
			slot, groupCount, err := findSlot(group)
			for other := range groupCount { // It is 0 except in group 0.
				if other >= layout.GroupCount || !layout.IsGroupActive(other) {
					probeSlot(other)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			minSlot = min(minSlot, slot)
			return err
		})
	}
	for group := range layout.ListActiveGroups() {
		probeSlot(group)
	}
	err := probes.Wait()
	return feed.GetSlotEnd(minSlot), err
}

// findOldestToken returns a token above which every group has its records on a replica that answers, or "" if that is unknown.
func (w *watch) findOldestToken(ctx context.Context, compacted *CompactedError) string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	const unknownSlot = state.Slot(math.MaxInt64)
	var probes sync.WaitGroup
	groups := w.backend.GetClusterStore().GetCachedState().Groups
	slots := make([]state.Slot, len(groups))
	for group, known := range groups {
		slot := &slots[group]
		switch {
		case group == compacted.Group:
			*slot = cmp.Or(compacted.CompactedSlot, unknownSlot)
		case known.Phase != clusterv1.Group_JOINING:
			*slot = cmp.Or(state.Slot(known.LastSlot), unknownSlot) // No later slot needs a removed group.
			probes.Go(func() {
				w.probeGroup(ctx, group, compacted.After, readSmallestPage, func(page *feed.Page) bool {
					if !page.IsCompacted && page.AppliedSlot > compacted.After {
						*slot = 0
					} else if page.CompactedSlot != 0 {
						*slot = min(*slot, page.CompactedSlot)
					}
					return *slot == 0
				})
			})
		}
	}
	probes.Wait()
	if slot := slices.Max(slots); slot != unknownSlot {
		return feed.FormatToken(w.clusterID, feed.GetSlotEnd(slot))
	}
	return ""
}
