package feed

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// A dispute about effects that no majority decides ends when the stores are equal again, but the replicas' records of its
// slots still differ, and none is known to be correct. The feed therefore takes only those that every replica has.

// markDisputedPage follows the read of page, because the end of a dispute precedes the confirmation of its slots.
func (s *Service) markDisputedPage(page *feed.Page) {
	switch first, last := s.backend.GetUndecidedSlots(); {
	case page.IsCompacted || page.After >= last || page.Through < max(first, page.After+1):
	case s.backend.GetActiveVersion() >= wire.Version6:
		page.IsDisputed = true
	default: // The reader may not know that field.
		*page = feed.Page{After: page.After, Through: page.After, AppliedSlot: page.AppliedSlot, IsCompacted: true, CompactedSlot: last}
	}
}

// compareReplicas ends page, which is from r.region, before the first slot whose writes differ on another replica.
// It returns a *CompactedError if no slot precedes that, or if a replica lacks the records, and waits for one that is down.
func (r *GroupReader) compareReplicas(ctx context.Context, page *feed.Page) error {
	equalSlots := slices.Repeat([]state.Slot{page.Through}, r.service.host.Layout.RegionCount)
	expected := hashSlots(nil, page)
	readers, ctx := errgroup.WithContext(ctx)
	for region := range equalSlots {
		if region != r.region {
			readers.Go(func() (err error) {
				equalSlots[region], err = r.findEqualSlot(ctx, region, page, expected)
				return err
			})
		}
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	switch through := slices.Min(equalSlots); {
	case through == page.After:
		return &CompactedError{Group: r.group, After: page.After, CompactedSlot: page.After + 1, IsDisputed: true}
	case through < page.Through:
		page.Through, page.IsFull, page.IsNextSlotLarge = through, true, false
		page.Slots = slices.DeleteFunc(page.Slots, func(slot feed.SlotEntries) bool { return slot.Slot > through })
	}
	return nil
}

// findEqualSlot returns the last slot of page through which the replica in region has the writes expected.
func (r *GroupReader) findEqualSlot(ctx context.Context, region int, page *feed.Page, expected []slotHash) (state.Slot, error) {
	reader := &GroupReader{service: r.service, group: r.group, region: region, transferCount: r.transferCount}
	defer reader.Close()
	var actual []slotHash
	for after := page.After; after < page.Through; {
		other, err := reader.readPage(ctx, feed.Request{After: after, MaxBytes: maxPageBytes}, host.StreamIdleTimeout)
		switch {
		case err == nil && other.IsCompacted:
			return 0, &CompactedError{Group: r.group, After: page.After, CompactedSlot: other.CompactedSlot, IsDisputed: true}
		case err == nil && other.Through > after:
			actual, after = hashSlots(actual, other), other.Through
		default:
			if reader.Close(); !host.SleepContext(ctx, 4*pollInterval) {
				return 0, context.Cause(ctx)
			}
		}
	}
	end := slotHash{slot: page.Through + 1}
	actual, expected = append(actual, end), append(slices.Clip(expected), end)
	index := 0
	for expected[index] != end && expected[index] == actual[index] {
		index++
	}
	return min(expected[index].slot, actual[index].slot) - 1, nil
}

// slotHash covers the users' writes of one slot.
type slotHash struct {
	slot state.Slot
	hash uint64
}

// hashSlots appends a slotHash for each slot of page that has a user's write.
func hashSlots(hashes []slotHash, page *feed.Page) []slotHash {
	for _, slot := range page.Slots {
		digest, hasWrite := xxhash.New(), false
		for _, entry := range slot.Entries {
			for _, write := range entry.Writes {
				if !write.IsInstalled() && !topology.IsSystemKey(write.Key) {
					// A Digest does not fail.
					_, _ = fmt.Fprintf(digest, "%d %d %q %d,", entry.ID, entry.GetWriteVersion(slot.Slot, &write), write.Key, xxhash.Sum64(write.Value))
					hasWrite = true
				}
			}
		}
		if hasWrite {
			hashes = append(hashes, slotHash{slot.Slot, digest.Sum64()})
		}
	}
	return hashes
}
