package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// FormatVersion covers Pebble's keys and values and the row files. A start migrates a store to it,
	// and only the cluster's active version raises it further. The frames of files have their own version.
	FormatVersion = wire.MinVersion
	// InventoryFormatVersion is the first whose releases list the log segments in the inventory and keep the erasure file.
	InventoryFormatVersion = 4
)

// Metadata is stored in Pebble, atomically with the entries that it describes.
type Metadata struct {
	Version             int             `json:"version"`
	ShardCount          int             `json:"shard_count"`
	AppliedSlot         state.Slot      `json:"applied_slot"`
	ResultsExpireBefore []byte          `json:"results_expire_before"`
	RecordsNeededAfter  state.Slot      `json:"records_needed_after"`
	CompactedSlot       state.Slot      `json:"compacted_slot"`
	RecordExtents       []RecordExtent  `json:"record_extents"`
	EffectSum           state.EffectSum `json:"effect_sum,omitzero"`
	// NextRowFileNumber keeps a start from reusing the number of a lost file, which would hide the loss.
	NextRowFileNumber uint64  `json:"next_row_file_number,omitzero"`
	RowMark           RowMark `json:"row_mark,omitzero"`
	// HasSkippedSlots is set if the rows are older than AppliedSlot. The store then counts as discarded.
	HasSkippedSlots bool `json:"has_skipped_slots,omitzero"`
	// OutageHold is stored from format version 6 on.
	OutageHold OutageHold `json:"outage_hold,omitzero"`
}

// OutageHold extends the retention of records during and after the outage of a group. The zero value extends nothing.
type OutageHold struct {
	// Slot is that from which the ages of records are measured.
	Slot state.Slot `json:"slot"`
	// OutageBytes is the largest size that the records above RecordsNeededAfter have had.
	OutageBytes int64 `json:"outage_bytes"`
}

// RowMark states that the row files from FirstFileNumber on begin with StoreID, so that a file of another store is noticed.
// The zero value marks no file.
type RowMark struct {
	StoreID         uint32 `json:"store_id"`
	FirstFileNumber uint64 `json:"first_file_number"`
}

// NewRowMark returns a random mark, which only format version 6 or later may use.
func NewRowMark(firstFileNumber uint64) RowMark {
	return RowMark{StoreID: 1 + rand.Uint32N(math.MaxUint32), FirstFileNumber: firstFileNumber}
}

func ReadMetadata(database *pebble.DB) (Metadata, error) {
	var stored Metadata
	value, closer, err := database.Get(MetadataKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return stored, nil
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(value, &stored), closer.Close())
	}
	if err == nil && (stored.Version < 1 || stored.Version > wire.MaxVersion) {
		err = fmt.Errorf("format version is %d, expected 1 to %d", stored.Version, wire.MaxVersion)
	}
	if err != nil {
		return stored, fmt.Errorf("read store metadata: %w", err)
	}
	return stored, nil
}

// GetDeletedDeferredSlot returns the slot up to which the DeferredSpace entries are deleted. A full
// disk also deletes the records of later slots, whose attempts may still be pending.
func (m *Metadata) GetDeletedDeferredSlot() state.Slot {
	return min(m.CompactedSlot, m.RecordsNeededAfter)
}

// RecordExtent is the valid prefix of a record file, which holds all records of
// the slots in (AfterSlot, LastSlot]. Bytes after it belong to batches that a
// crash discarded, or to an earlier use of the file.
type RecordExtent struct {
	AfterSlot state.Slot `json:"after_slot"`
	FirstSlot state.Slot `json:"first_slot"`
	LastSlot  state.Slot `json:"last_slot"`
	Bytes     int64      `json:"bytes"`
}

// GetSnapshotRecordsBound returns the slot above which a snapshot includes the records.
func (m *Metadata) GetSnapshotRecordsBound() state.Slot {
	return min(max(m.RecordsNeededAfter, m.CompactedSlot), m.AppliedSlot)
}
