package divergence

import (
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Digests need two replicas that have executed a slot. If only one has, its wrong write would replace the correct
// value on all others without any difference. So a record holds a hash of each state that it replaces, and the second
// replica to apply a slot compares that with its own store.

const (
	// priorHasValue is the bit of a wire.Write.PriorHash that is set if it covers the value and not only the version.
	priorHasValue = 1
	// A replica has sent its digests of a slot by the time that it has applied digestLagSlots further ones.
	digestLagSlots = state.Slot(500 * time.Millisecond / state.SlotWidth)
)

// HashPriorState returns the wire.Write.PriorHash of a write that replaces prior, which is not 0.
func HashPriorState(prior txn.KeyState, hasValue bool) uint16 {
	hash, flag := uint64(0), uint16(0)
	if hasValue {
		hash, flag = xxhash.Sum64(prior.Value), priorHasValue
	}
	return max(uint16(mixHash(hash, prior.Version))&^priorHasValue, priorHasValue+1) | flag
}

// NeedsPriorStates reports whether this replica must pass the states that a peer's record of slot replaces to CheckPriorState.
// Of two peers that have applied the slot, both have executed it and compared their digests, or one has made that check.
func (d *Detector) NeedsPriorStates(slot state.Slot) bool {
	peerCount := 0
	for region := range d.context.Layout.RegionCount {
		if region != d.context.Region && d.context.View.Peers[region].Applied >= slot+digestLagSlots {
			peerCount++
		}
	}
	return peerCount < 2
}

// CheckPriorState reports a Dispute unless own, which a peer's write of slot is about to replace, has that write's PriorHash.
// hasValue tells whether the Value of own is known.
func (d *Detector) CheckPriorState(slot state.Slot, recordedHash uint16, own txn.KeyState, hasValue bool) {
	coversValue := recordedHash&priorHasValue != 0
	if recordedHash == 0 || coversValue && !hasValue {
		return
	}
	c, ownHash := d.context, HashPriorState(own, coversValue)
	if ownHash == recordedHash {
		return
	}
	// The digests then differ too, so that the source learns of it, and this copy does not confirm its write.
	if d.AddSums(slot, wire.DigestSums{Effects: mixHash(uint64(slot), uint64(ownHash)), HasCopies: true}); d.priorDispute != nil {
		return
	}
	dispute := Dispute{FirstSlot: slot - slot%WindowSlots, Effects: map[int]uint64{}}
	for region := range c.Layout.RegionCount { // Any peer may have the record by now.
		dispute.Effects[region] = uint64(recordedHash)
	}
	dispute.Effects[c.Region] = uint64(ownHash)
	d.priorDispute, d.priorDisputeAt = &dispute, c.Now
	c.Post(protocol.RoleDriver, Dispute{FirstSlot: dispute.FirstSlot, Effects: maps.Clone(dispute.Effects), IsProvisional: true})
}

// finishPriorDispute leaves disputeDelay for a majority's digests to contradict this replica's copy, which they no longer could afterwards.
func (d *Detector) finishPriorDispute() {
	if d.priorDispute != nil && d.context.Now-d.priorDisputeAt >= disputeDelay {
		d.context.Post(protocol.RoleDriver, *d.priorDispute)
		d.priorDispute = nil
	}
}
