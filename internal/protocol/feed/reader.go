// Package feed derives the change feed from the slot records. ReadChanges reads one group on any of
// its replicas, and a Merger joins the groups into whole transactions in the serial order.
// Neither performs I/O of its own or keeps anything on a replica. journal/change-feed.md has the alternatives.
package feed

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// MaxPageBytes bounds Request.MaxBytes.
const MaxPageBytes = 1 << 20

// ProbeSlot, as Request.After, asks only for Page.AppliedSlot and Page.GroupCount.
const ProbeSlot state.Slot = math.MaxInt64

// Store is the part of a replica's store that ReadChanges uses.
type Store interface {
	catchup.RecordReader
	Read(batch *state.ReadBatch) error
	// GetCompactedSlot returns the highest slot whose record may have been deleted.
	GetCompactedSlot() state.Slot
}

// Request asks a replica for the changes of its group in the slots above After.
type Request struct {
	After state.Slot
	// MaxBytes is the size of the records at which the Page accepts no further slot. A slot is never split.
	MaxBytes int
	// MaxSlotBytes, unless it is 0, ends the Page before a slot whose records are larger.
	MaxSlotBytes int
	// IsStreaming makes a replica send the following pages without further requests, so that a distant reader gets
	// more than one in a round trip. It needs wire.Version6.
	IsStreaming bool
}

// GetContinuation returns the request that the replica answers by itself after page, which answers r.
func (r Request) GetContinuation(page *Page) (_ Request, hasContinuation bool) {
	r.After = page.Through
	return r, r.IsStreaming && page.IsFull && !page.IsNextSlotLarge
}

// Page answers a Request. Its entries are equal on all replicas that have resolved their slots.
type Page struct {
	// Slots holds all selected entries in (After, Through], which are final. Through is at least After.
	After, Through state.Slot
	Slots          []SlotEntries
	// IsFull is set if the Request's sizes have limited Through, and IsNextSlotLarge if MaxSlotBytes has.
	IsFull, IsNextSlotLarge bool
	// AppliedSlot is the replica's, or for ProbeSlot perhaps its decided slot. No attempt that is submitted later has a slot up to it in this group.
	AppliedSlot state.Slot
	// GroupCount is set by group 0, which stores the cluster state. No further group has a user's entry up to Through.
	GroupCount int
	// IsCompacted is set if the replica lacks a record above After, or has one from before format 5, which
	// names no participants. In the first case it has the records above CompactedSlot; otherwise that is 0.
	IsCompacted   bool
	CompactedSlot state.Slot
	// IsRebuilt is set if the replica lacks those records because it has copied a snapshot, so that another may well retain them.
	IsRebuilt bool
	// IsDisputed is set if replicas may have other entries in some of the slots, and no majority has decided between them. It needs wire.Version6.
	IsDisputed bool
}

// SlotEntries holds the entries of one slot, by ascending ID and without reports. They include
// failed conditions, duplicates, installs and system rows.
type SlotEntries struct {
	Slot    state.Slot
	Entries []wire.RecordEntry
}

// ReadChanges answers request from the store of a replica of group.
//
// An attempt that the replica has deferred is not in its slot's record, even after it resolves, and replicas
// differ in what they defer. The Page therefore merges both, and ends before the first attempt that is pending.
func ReadChanges(store Store, request Request, layout topology.Layout, group int) (*Page, error) {
	page := &Page{After: request.After, Through: request.After, AppliedSlot: store.GetAppliedSlot()}
	var err error
	if page.AppliedSlot > request.After {
		err = page.readSlots(store, request, layout, group)
	}
	if err == nil && group == 0 { // After the records, so that the state is at least as recent.
		page.GroupCount, err = readGroupCount(store, layout)
	}
	return page, err
}

func (p *Page) readSlots(store Store, request Request, layout topology.Layout, group int) error {
	read := state.RecordRead{After: p.After, Through: p.AppliedSlot, MaxBytes: min(max(request.MaxBytes, 1), MaxPageBytes)}
	if err := store.ReadRecords(&read); err != nil {
		return err
	}
	if read.Compacted {
		p.IsCompacted, p.CompactedSlot = true, store.GetCompactedSlot()
		return nil
	}
	p.Through, p.IsFull = read.Through, read.Through < p.AppliedSlot
	if index := slices.IndexFunc(read.Deferred, func(entry state.Entry) bool { return entry.Version == state.DeferredPending }); index >= 0 {
		p.Through, p.IsFull = wire.ListDeferredRecords(read.Deferred[index:][:1])[0].Slot-1, false
	}
	for records := catchup.ListRecords(&read); len(records) > 0 && records[0].Slot <= p.Through; {
		slot := records[0].Slot
		count := sort.Search(len(records), func(i int) bool { return records[i].Slot > slot })
		byteCount := 0
		for _, record := range records[:count] {
			byteCount += len(record.Data)
		}
		if request.MaxSlotBytes > 0 && byteCount > request.MaxSlotBytes {
			p.Through, p.IsFull, p.IsNextSlotLarge = slot-1, true, true
			return nil
		}
		entries, err := catchup.DecodeRecords(records[:count], layout, group)
		if err != nil {
			return err
		}
		for i := range entries {
			if len(entries[i].Groups) == 0 {
				p.Through, p.Slots, p.IsFull, p.IsCompacted = p.After, nil, false, true
				return nil
			}
			entries[i].Reports = nil
		}
		if records = records[count:]; len(entries) > 0 {
			p.Slots = append(p.Slots, SlotEntries{slot, entries})
		}
	}
	return nil
}

func readGroupCount(store Store, layout topology.Layout) (int, error) {
	read := state.ReadBatch{Entries: []state.Entry{{Key: cluster.StateKey}}}
	if err := store.Read(&read); err != nil || read.Entries[0].Version == 0 {
		return layout.GetInitialGroupCount(), err
	}
	stored, err := cluster.DecodeState(read.Entries[0].Value)
	if err != nil {
		return 0, fmt.Errorf("group count: %w", err)
	}
	// The nodes of a joining group may not run. Groups are activated in order, so those are the last.
	return len(stored.Groups) - len(cluster.ListGroupsInPhase(stored, clusterv1.Group_JOINING)), nil
}

// finalSlot ends the last page of a removed group.
const finalSlot state.Slot = math.MaxInt64

// GetFinalPage returns the empty page of all slots above after if known, which may be outdated, shows that group
// is removed and has no user's entry in them. Otherwise it returns nil, and the page must come from a replica.
func GetFinalPage(known *cluster.State, group int, after state.Slot) *Page {
	if group >= len(known.Groups) || known.Groups[group].Phase != clusterv1.Group_REMOVED || after < state.Slot(known.Groups[group].LastSlot) {
		return nil
	}
	return &Page{After: after, Through: finalSlot, AppliedSlot: finalSlot}
}
