package records

import (
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// While any group is down, RecordsNeededAfter stops on all of them, and so does the change feed. That time must not count
// against a consumer, so ages are then measured from a slot that stops too, and afterwards advances at holdSpeedPercent
// of real time until it has caught up. No reader influences it. journal/bugs/outage_expires_feed_token.md has the reasons.

const (
	// A lag of RecordsNeededAfter is an outage if it exceeds minOutageLag, or half of the retention.
	minOutageLag = 15 * time.Second
	// holdSpeedPercent is also the speed that a consumer needs after an outage, relative to the writes.
	holdSpeedPercent = 125
)

// outageHold is the schema.OutageHold as of the last seal, which had neededAfter.
type outageHold struct {
	schema.OutageHold
	neededAfter state.Slot
	updatedAt   time.Time
}

// updateHold follows the seal of sealed. The caller holds the mutex.
func (r *Store) updateHold(sealed *schema.Metadata) {
	hold, neededAfter, now := &r.hold, sealed.RecordsNeededAfter, r.getTime()
	isOutage := neededAfter > 0 && GetSlotAge(neededAfter, sealed.AppliedSlot) > min(minOutageLag, r.retention.maxAge/2)
	switch {
	case hold.Slot == 0 && isOutage:
		hold.Slot = neededAfter
	case hold.Slot != 0 && (!isOutage || neededAfter > hold.neededAfter):
		hold.Slot += state.GetEndedSlot(now.Sub(hold.updatedAt) / 100 * holdSpeedPercent)
	}
	if hold.Slot != 0 { // No record outlasts its share of the erasure bound.
		hold.Slot = min(max(hold.Slot, state.GetEndedSlot(sealed.AppliedSlot.GetEndTime()-r.retention.maxResidueAge)), neededAfter)
	}
	if isOutage {
		hold.OutageBytes = max(hold.OutageBytes, r.countBytesAfter(neededAfter))
	} else if hold.Slot == neededAfter {
		hold.OutageHold = schema.OutageHold{}
	}
	hold.neededAfter, hold.updatedAt = neededAfter, now
}

// countBytesAfter returns the size of the segments with a slot above slot. The caller holds the mutex.
func (r *Store) countBytesAfter(slot state.Slot) (byteCount int64) {
	for index := len(r.segments) - 1; index >= 0 && r.segments[index].LastSlot > slot; index-- {
		byteCount += r.segments[index].Bytes
	}
	return byteCount
}

// getLimits returns the last slot whose records are too old at durableSlot, and the budget. The caller holds the mutex.
func (r *Store) getLimits(durableSlot state.Slot) (expiredSlot state.Slot, budgetBytes int64) {
	if r.hold.Slot == 0 {
		return state.GetEndedSlot(durableSlot.GetEndTime() - r.retention.maxAge), r.retention.budgetBytes
	}
	expiredAt := max(min(r.hold.Slot, durableSlot).GetEndTime()-r.retention.maxAge, durableSlot.GetEndTime()-r.retention.maxResidueAge)
	// The second budget is for the writes that follow the outage, of which a group that was down has no bytes.
	return state.GetEndedSlot(expiredAt), 2*r.retention.budgetBytes + r.hold.OutageBytes
}
