package catchup

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// Buffer holds the fetched records that execution has not taken.
type Buffer struct {
	// The first part is taken through its After, and all slots through recorded have been.
	parts             []wire.Records
	fetched, recorded state.Slot
	size              int
}

// HasRecords reports whether TakeRecords may be called.
func (b *Buffer) HasRecords() bool { return len(b.parts) > 0 }

// HasRecordsThrough reports whether TakeRecords would begin at or before slot.
func (b *Buffer) HasRecordsThrough(slot state.Slot) bool {
	return len(b.parts) > 0 && b.parts[0].After < slot
}

// GetRecordedSlot returns the highest slot that TakeRecords has covered.
func (b *Buffer) GetRecordedSlot() state.Slot { return b.recorded }

// TakeRecords removes the next slots, (after, through], up to at most limit. Only the last has
// attempts on record: those in records.
func (b *Buffer) TakeRecords(limit state.Slot) (after, through state.Slot, records []state.SlotRecord) {
	part := &b.parts[0]
	if after, through = part.After, min(part.Through, limit); len(part.Records) > 0 {
		through = min(through, part.Records[0].Slot)
	}
	count := 0
	for count < len(part.Records) && part.Records[count].Slot == through {
		count++
	}
	records, part.Records = part.Records[:count], part.Records[count:]
	b.size -= getRecordsSize(records)
	if part.After, b.recorded = through, max(b.recorded, through); through >= part.Through {
		b.parts[0], b.parts = wire.Records{}, b.parts[1:]
	}
	return after, through, records
}

func (b *Buffer) addPart(part *wire.Records) {
	b.parts, b.size, b.fetched = append(b.parts, *part), b.size+getRecordsSize(part.Records), max(b.fetched, part.Through)
}

func (b *Buffer) discardParts() { b.parts, b.size, b.fetched = nil, 0, b.recorded }

func getRecordsSize(records []state.SlotRecord) (size int) {
	for _, record := range records {
		size += len(record.Data) + 16
	}
	return size
}
