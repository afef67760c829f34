package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
)

// hashPriorState precedes the write of an evaluated task. A value that the task does not need has no effect on it.
func (k *localKey) hashPriorState() {
	if prior := k.getCurrent(); !k.isInstalled {
		k.priorHash = divergence.HashPriorState(prior.KeyState, k.needsValue && prior.omittedBytes == 0)
	}
}

func hasPriorHash(entry *wire.RecordEntry) bool {
	return slices.ContainsFunc(entry.Writes, func(write wire.Write) bool { return write.PriorHash != 0 })
}

// skipEarlierFormats exempts from the comparison what a peer has executed before the last upgrade with a full stop.
// Other replicas may have executed the same slots afterwards, and encode their results differently.
func (e *Executor) skipEarlierFormats(records []state.SlotRecord) {
	const firstComparedFormat = 5
	for _, record := range records {
		if len(record.Data) > 0 && record.Data[0] < firstComparedFormat {
			e.detector.SkipSlot(record.Slot)
		}
	}
}

func (e *Executor) hasDeferredAttempt(after, through state.Slot) bool {
	return len(e.deferred.getRange(after, through)) > 0
}

// GetConfirmedSlot returns the slot through which a majority of the group has had this replica's effects.
func (e *Executor) GetConfirmedSlot() state.Slot { return e.detector.GetConfirmedSlot() }
