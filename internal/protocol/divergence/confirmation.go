package divergence

import (
	"math"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// GetConfirmedSlot returns the slot through which a majority of the group has had this replica's effects, so that no
// majority can contradict them. It is 0 until the first such comparison after a start.
func (d *Detector) GetConfirmedSlot() state.Slot {
	if d.context.Layout.RegionCount == 1 {
		return math.MaxInt64
	}
	return max(state.Slot(d.firstUnconfirmedWindow)*WindowSlots, 1) - 1
}

// confirmWindows follows a change of the digests of w.
func (d *Detector) confirmWindows(w *window) {
	// Equal running sums confirm the windows without digests too. During a Dispute, a later origin may hide the difference.
	if own := &w.digests[d.context.Region]; w.number > d.firstUnconfirmedWindow && own.Origin != 0 &&
		(own.Origin <= d.firstUnconfirmedWindow || d.maxIndependence > wire.Disputed) && !d.hasUndecidedDifferenceBefore(w) &&
		d.hasMajority(w, func(peer *wire.EffectDigest) bool {
			return peer.Origin == own.Origin && peer.EarlierEffects == own.EarlierEffects
		}) {
		d.firstUnconfirmedWindow = w.number
	}
	for ; ; d.firstUnconfirmedWindow++ {
		index, found := findWindow(d.windows, d.firstUnconfirmedWindow)
		if !found {
			return
		}
		next := d.windows[index]
		// A copy repeats its source, and so outvotes no replica that differs.
		effects, hasDifference := next.digests[d.context.Region].Effects, next.hasDifference(d.getUnexplainedRegions(next))
		if !d.hasMajority(next, func(peer *wire.EffectDigest) bool {
			return peer.Effects == effects && (!hasDifference || !peer.HasCopies)
		}) {
			return
		}
	}
}

// hasMajority reports whether this replica's digest of w is complete, and a majority's digests satisfy isEqual.
func (d *Detector) hasMajority(w *window, isEqual func(*wire.EffectDigest) bool) bool {
	equalCount := 0
	for _, digest := range w.listDigests(w.regions) {
		if isEqual(digest) {
			equalCount++
		}
	}
	return w.regions>>d.context.Region&1 != 0 && equalCount > d.context.Layout.RegionCount/2
}
