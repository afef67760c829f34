// Package state defines the storage requests that a node emits. A driver
// performs them, on Pebble in a server and in memory in the simulator.
package state

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// SlotWidth is the span of cluster time that one slot covers.
const SlotWidth = txn.SlotWidth

// Slot numbers the intervals of cluster time: slot s ends at s*SlotWidth after
// the Unix epoch. Slot 0 is empty and applied in every new cluster.
type Slot uint64

// GetEndedSlot returns the highest slot that has ended at clusterTime.
func GetEndedSlot(clusterTime time.Duration) Slot { return Slot(max(clusterTime, 0) / SlotWidth) }

// GetEndTime returns the cluster time at which the slot ends.
func (s Slot) GetEndTime() time.Duration { return time.Duration(s) * SlotWidth }

// Space is an independent key space of the store.
type Space uint8

const (
	// DataSpace holds the users' keys.
	DataSpace Space = iota
	// ResultSpace holds the stored results of write requests. A key begins with
	// the 16 bytes of a txn.RequestID, so keys sort by creation time. Each key is
	// written once, and nearly every read is of an absent key.
	ResultSpace
	// DeferredSpace holds the attempts that were unresolved when their slot was
	// applied. A key begins with that slot in 8 big-endian bytes, and the Version is
	// DeferredPending or DeferredResolved. The store deletes an entry together with
	// the records of its slot; checksums and backups ignore the space.
	DeferredSpace
)

// The versions of a DeferredSpace entry.
const (
	DeferredPending  = 1
	DeferredResolved = 2
)

// MaxOptionalBytes bounds the values in a completed ReadBatch that the driver could have omitted.
const MaxOptionalBytes = 1 << 20

// Entry is the state of one key. Version 0 means absent.
type Entry struct {
	Space Space
	// In a read, MayOmit lets the driver set OmittedBytes to the length of the
	// value instead of setting Value, to bound the memory of a batch.
	MayOmit      bool
	OmittedBytes int32

	Key     string
	Value   []byte
	Version uint64
}

// RangeRead reads the DataSpace keys with Prefix that are greater than After.
type RangeRead struct {
	Prefix, After string
	Before        string // If not empty, the keys are also less than it.
	Reverse       bool   // The rows descend from the end of the range.
	KeysOnly      bool   // The rows have neither values nor versions.
	// The driver appends rows in order until it has MaxRows of them or their
	// keys and values total at least MaxBytes, and sets More if a key remains. It may
	// stop sooner, after one row or more.
	MaxRows, MaxBytes int
	Rows              []txn.Row
	More              bool
}

// ReadBatch is a set of reads. The driver fills in Value and Version of each
// entry and the rows of each range, in memory that it never reuses. Reads must
// reflect every WriteBatch reported as applied before the batch was emitted and
// may reflect later ones. Batches may complete in any order. A batch with an entry of
// DeferredSpace has no other kind of read.
type ReadBatch struct {
	ID      uint64
	Entries []Entry
	Ranges  []RangeRead
}

// SlotRecord is the opaque record of one non-empty slot: its attempts with all
// their reports. Peers catch up from it and other groups pull reports from it.
type SlotRecord struct {
	Slot Slot
	Data []byte
}

// EffectSum is the running sum of the hashes of a store's write attempts, which package divergence
// maintains. The zero value is that of a store which has none yet.
type EffectSum struct {
	// Total covers the resolved attempts of the windows from Origin on.
	Origin uint64 `json:"origin"`
	Total  uint64 `json:"total"`
	// OpenWindow is the part of Total in the window of the slot after the applied one.
	OpenWindow uint64 `json:"open_window"`
}

// WriteBatch advances the store atomically to the state as of AppliedSlot.
// At most one is outstanding. It need not be durable when reported as applied,
// but after a crash the store must hold exactly the entries, the records, the EffectSum and
// the AppliedSlot of some prefix of the batches. Once it is reported as applied,
// the node reuses the batch, its slices and the Data of its records.
type WriteBatch struct {
	AppliedSlot Slot
	Entries     []Entry      // Distinct keys; Version 0 deletes.
	Records     []SlotRecord // Ascending, above the previous AppliedSlot.
	EffectSum   EffectSum
	// ResultsExpireBefore permits the deletion of ResultSpace keys that sort
	// before it. Checksums must ignore those keys.
	ResultsExpireBefore string
	// RecordsNeededAfter permits the deletion of the records up to this slot.
	// The store keeps more, within its budget, for cheap catch-up.
	RecordsNeededAfter Slot
	// Sync asks the store to make this batch durable soon.
	Sync bool
	// Cut is set if AppliedSlot was passed to Node.RequestCut.
	Cut bool
}

// Clone returns a copy that stays valid after the batch is reported as applied.
func (b *WriteBatch) Clone() *WriteBatch {
	clone := *b
	clone.Entries, clone.Records = slices.Clone(b.Entries), slices.Clone(b.Records)
	for i := range clone.Records {
		clone.Records[i].Data = slices.Clone(clone.Records[i].Data)
	}
	return &clone
}

// RecordRead reads the slot records in (After, Through]. Through never exceeds
// the AppliedSlot of the last visible batch.
type RecordRead struct {
	After, Through Slot
	MaxBytes       int
	// The driver sets Compacted if a record above After may have been deleted.
	// Otherwise it appends Records in order until they total at least MaxBytes,
	// and if it stops early lowers Through to the slot of the last one.
	Compacted bool
	Records   []SlotRecord
	// Deferred holds the DeferredSpace entries of the slots in (After, Through], in
	// key order, as of the last applied batch or a later one. Their values count
	// towards MaxBytes; the entries of one slot are never split.
	Deferred []Entry
	// A driver may omit the entries that are not among DeferredKeys, which is sorted, unless
	// that is empty. Once the values total MaxDeferredBytes, unless that is 0, it may omit all
	// further entries and set IsTruncated.
	DeferredKeys     []string
	MaxDeferredBytes int
	IsTruncated      bool
	// A driver that may set IsTruncated must omit the entries with keys up to DeferredAfter.
	DeferredAfter string
}

// LogWrite is one chunk of the vote log, to be appended atomically and synced.
// At most one is outstanding. A chunk may be deleted once MaxSlot is at most the
// store's durable slot, or at most both View.GetMajorityDurableSlot and the Floor of a later durable chunk, provided that
// all earlier chunks are deleted too and that a later chunk is durable. Data is overwritten after the write has completed.
type LogWrite struct {
	Data    []byte
	MaxSlot Slot
	Floor   Slot // The one that Data names, or 0.
}
