package feed

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
)

// The undecided slots are 3 to 8.
const disputedSlot, lastSlot state.Slot = 5, 12

// disputedBackend has one write in each slot, with disputedValue in disputedSlot. It has none there if that is empty.
type disputedBackend struct {
	mockBackend
	disputedValue string
	pageSlotCount state.Slot
	activeVersion int
}

func (b *disputedBackend) GetActiveVersion() int                     { return b.activeVersion }
func (*disputedBackend) GetUndecidedSlots() (first, last state.Slot) { return 3, 8 }

func (b *disputedBackend) ReadChanges(request feed.Request) (*feed.Page, error) {
	if request.After < b.compactedSlot {
		return b.mockBackend.ReadChanges(request)
	}
	page := &feed.Page{After: request.After, Through: min(request.After+b.pageSlotCount, lastSlot), AppliedSlot: lastSlot, IsFull: true}
	for slot := page.After + 1; slot <= page.Through; slot++ {
		value := "equal"
		if slot == disputedSlot {
			value = b.disputedValue
		}
		if value != "" {
			entry := wire.RecordEntry{Groups: []uint16{0}, Writes: []wire.Write{{Key: "key", Value: []byte(value)}}}
			page.Slots = append(page.Slots, feed.SlotEntries{Slot: slot, Entries: []wire.RecordEntry{entry}})
		}
	}
	return page, nil
}

// readDisputedSlots returns the slots that a reader in region 0 gets, and those that it must skip after each CompactedError.
// The replica of a nil backend is down.
func readDisputedSlots(ctx context.Context, t *testing.T, backends ...*disputedBackend) (delivered, skipped []state.Slot, _ error) {
	hosts, services := newHosts(3, 1), make([]*Service, 3)
	for region, backend := range backends {
		if backend != nil {
			backend.pageSlotCount = state.Slot(2 + region)
			services[region] = NewService(hosts[region], backend, 1)
		}
	}
	connectHosts(t, hosts, func(index int, stream net.Conn) {
		if services[index] != nil {
			_ = services[index].ServeStream(stream) // The other end fails too.
		}
		_ = stream.Close()
	})
	reader := services[0].NewGroupReader(0)
	defer reader.Close()
	for after := state.Slot(0); after < lastSlot; {
		page, err := reader.ReadChanges(ctx, feed.Request{After: after})
		if compacted, isCompacted := errors.AsType[*CompactedError](err); isCompacted {
			for ; after < compacted.CompactedSlot; after++ {
				skipped = append(skipped, after+1)
			}
			continue
		} else if err != nil {
			return delivered, skipped, err
		}
		for _, slot := range page.Slots {
			delivered = append(delivered, slot.Slot)
		}
		after = page.Through
	}
	return delivered, skipped, nil
}

func newDisputedBackend(value string) *disputedBackend {
	return &disputedBackend{disputedValue: value, activeVersion: wire.Version6}
}

func TestFeedRefusesOnlyTheSlotInWhichReplicasDiffer(t *testing.T) {
	for _, values := range [][]string{{"x", "y", "z"}, {"x", "x", "y"}, {"", "x", "x"}, {"x", "", "x"}, {"x", "x", "x"}} {
		expected, expectedSkipped := []state.Slot{1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12}, []state.Slot{disputedSlot}
		if slices.Min(values) == slices.Max(values) {
			expected, expectedSkipped = slices.Insert(expected, 4, disputedSlot), nil
		}
		delivered, skipped, err := readDisputedSlots(t.Context(), t, newDisputedBackend(values[0]), newDisputedBackend(values[1]), newDisputedBackend(values[2]))
		require.NoError(t, err)
		require.Equal(t, expected, delivered, values)
		require.Equal(t, expectedSkipped, skipped, values)
	}
}

func TestFeedDeliversNoUndecidedSlotThatItCannotCompare(t *testing.T) {
	t.Run("a replica is down", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		delivered, skipped, err := readDisputedSlots(ctx, t, newDisputedBackend("x"), newDisputedBackend("x"), nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Subset(t, []state.Slot{1, 2}, delivered)
		require.Empty(t, skipped)
	})
	t.Run("a replica lacks the records", func(t *testing.T) {
		rebuilt := newDisputedBackend("x")
		rebuilt.compactedSlot = 6
		_, skipped, err := readDisputedSlots(t.Context(), t, newDisputedBackend("x"), newDisputedBackend("x"), rebuilt)
		require.NoError(t, err)
		require.Equal(t, []state.Slot{3, 4, 5, 6}, skipped)
	})
	t.Run("version 5", func(t *testing.T) {
		newBackend := func() *disputedBackend { return &disputedBackend{disputedValue: "x", activeVersion: wire.MinVersion} }
		_, skipped, err := readDisputedSlots(t.Context(), t, newBackend(), newBackend(), newBackend())
		require.NoError(t, err)
		require.Equal(t, []state.Slot{3, 4, 5, 6, 7, 8}, skipped)
	})
}
