package simulation

import (
	"slices"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// FirstDiscardSeed is the first of the seeds that set LacksSnapshotSpace and QuarantineRate.
	FirstDiscardSeed          = 1_000_000_000
	discardSeedQuarantineRate = 0.3
)

func (p *process) requireStore() {
	if p.disk.visible.isDiscarded {
		p.failf("node %d uses its discarded store", p.id)
	}
}

func (p *process) isStoreRedundant() bool {
	return p.disk.visible.appliedSlot <= p.view.GetRedundantSlot(p.layout, p.id)
}

// lacksSnapshotSpace reports whether a snapshot fits only in place of the store. A group with faulty
// links or deferred attempts may never make that redundant, and an operator then adds space.
func (p *process) lacksSnapshotSpace() bool {
	if !p.profile.LacksSnapshotSpace || p.disk.visible.appliedSlot == 0 || p.disk.visible.isDiscarded {
		return false
	}
	hasPending := slices.ContainsFunc(p.getReplicas(p.layout.GetGroup(p.id)), func(h *host) bool { return h.id != p.id && len(h.disk.visible.pending) > 0 })
	return p.isStoreRedundant() || len(p.network.linkFaults) == 0 && !hasPending
}

// drawErasureSlot returns 0, or a slot as storage.Store.GetErasureDiscardSlot does, which happens as often as a quarantine.
func (p *process) drawErasureSlot() state.Slot {
	applied, redundant := p.disk.visible.appliedSlot, p.view.GetRedundantSlot(p.layout, p.id)
	if p.profile.QuarantineRate == 0 || applied == 0 || redundant <= applied || !p.drawBool(p.profile.QuarantineRate) {
		return 0
	}
	p.countEvent("store_discarded_for_erasure")
	return redundant
}

// discardStore also verifies that a majority still holds slot. A lost disk counts until its rebuild ends.
func (c *cluster) discardStore(h *host, slot state.Slot) {
	h.disk.replaceStore(&store{appliedSlot: slot, compactedSlot: slot, isDiscarded: true})
	holders := slices.DeleteFunc(slices.Clone(c.getReplicas(c.layout.GetGroup(h.id))), func(other *host) bool {
		return other.resolvedSlot < slot || other.disk.durable.isDiscarded && other.loss == noLoss
	})
	if len(holders) <= c.layout.RegionCount/2 {
		c.failf("lost effects: node %d discards its store at slot %d, which only %d replicas hold", h.id, slot, len(holders))
	}
}

// skipSlots changes the disk of a stopped host as a quarantine does; see storage.Store.SkipSlots.
func (c *cluster) skipSlots(h *host) {
	if slot := max(c.deletableSlots[c.layout.GetGroup(h.id)], 1) - 1; slot > h.disk.durable.appliedSlot {
		c.discardStore(h, slot)
		h.disk.truncateLog()
		c.countEvent("slots_skipped")
	}
}
