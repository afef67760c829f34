package divergence

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// Digests are in memory, so crashes can lose every trace of a first difference while its copies remain. The store therefore
// keeps the sum of all effects, and each digest carries that sum as of the start of its window. Replicas whose sums differ
// there are no witnesses against each other, and report a Dispute.
//
// Two sums are comparable if they have the same origin. A replica starts one at a later origin after an upgrade from a store
// format without it, and once a Dispute is durable. Its peers then continue from its sum.

// runningSum holds the fields of the same names in state.EffectSum.
type runningSum struct{ origin, total uint64 }

// GetEffectSum returns the sum of a store that holds all attempts added so far, none of which is above applied.
func (d *Detector) GetEffectSum(applied state.Slot) state.EffectSum {
	sum := state.EffectSum{Origin: d.sum.origin, Total: d.sum.total}
	if index, found := findWindow(d.windows, getWindowNumber(applied+1)); found && d.windows[index].number >= sum.Origin {
		sum.OpenWindow = d.windows[index].digests[d.context.Region].Effects
	}
	return sum
}

// sumEffectsFrom returns this replica's effects in the windows from d.windows[index] on.
func (d *Detector) sumEffectsFrom(index int) (sum uint64) {
	for _, w := range d.windows[index:] {
		sum += w.digests[d.context.Region].Effects + w.droppedEffects
	}
	return sum
}

// updateEarlierEffects sets EarlierEffects and Origin in this replica's digest of w, and reports whether it has an Origin.
func (d *Detector) updateEarlierEffects(w *window) bool {
	index, found := findWindow(d.windows, w.number)
	if !found || d.windows[index] != w || w.number < d.sum.origin {
		return false
	}
	own := &w.digests[d.context.Region]
	if own.EarlierEffects = d.sum.total - d.sumEffectsFrom(index); !d.hasDeferred(state.Slot(d.sum.origin)*WindowSlots-1, w.getFirstSlot()-1) {
		own.Origin = d.sum.origin
	}
	return own.Origin != 0
}

// restartSum takes an origin from nextWindow on.
func (d *Detector) restartSum(origin uint64) {
	index, _ := findWindow(d.windows, origin)
	d.sum = runningSum{origin, d.sumEffectsFrom(index)}
}

// restartDisputedSum leaves a difference to the driver's durable Dispute. The sums would otherwise differ even after the stores agree again.
func (d *Detector) restartDisputedSum() {
	isInSum := func(known difference) bool {
		return known.number >= d.sum.origin && d.context.Now-known.seenAt >= disputeDelay && d.isUndecided(known)
	}
	if d.maxIndependence == wire.Disputed && d.nextWindow > d.sum.origin && slices.ContainsFunc(d.differences, isInSum) {
		d.restartSum(d.nextWindow)
	}
}

// adoptLaterSum continues the sum of the peer whose digest of w has the latest origin, if that follows this replica's.
func (d *Detector) adoptLaterSum(w *window) {
	own := &w.digests[d.context.Region]
	if own.Origin != d.sum.origin {
		return
	}
	latest := own
	for _, digest := range w.listDigests(w.regions) {
		if digest.Origin > latest.Origin {
			latest = digest
		}
	}
	d.sum = runningSum{latest.Origin, d.sum.total + latest.EarlierEffects - own.EarlierEffects}
}

// hasEarlierDifference reports whether two replicas of the bit set regions have comparable sums that differ before w.
func (w *window) hasEarlierDifference(regions uint8) bool {
	for region, digest := range w.listDigests(regions) {
		for _, other := range w.listDigests(regions & (1<<region - 1)) {
			if digest.Origin != 0 && digest.Origin == other.Origin && digest.EarlierEffects != other.EarlierEffects {
				return true
			}
		}
	}
	return false
}
