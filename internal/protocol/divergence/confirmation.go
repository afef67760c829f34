package divergence

import (
	"math"
	"math/bits"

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

// confirmWindows follows a change of the digests of w, or of the time.
func (d *Detector) confirmWindows(w *window) {
	// Equal running sums confirm the windows without digests too. During a Dispute, a later origin may hide the difference.
	if own := &w.digests[d.context.Region]; w.number > d.firstUnconfirmedWindow && own.Origin != 0 &&
		(own.Origin <= d.firstUnconfirmedWindow || d.maxIndependence > wire.Disputed) && !d.hasUndecidedDifferenceBefore(w) &&
		!w.hasEarlierDifference(d.getUnexplainedRegions(w)) &&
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
		effects := next.digests[d.context.Region].Effects
		// Equal digests may repeat one error, so only a Contradiction outvotes a replica that differs.
		if next.hasDifference(d.getUnexplainedRegions(next)) || !d.hasMajority(next, func(peer *wire.EffectDigest) bool { return peer.Effects == effects }) {
			return
		}
	}
}

// hasMajority reports whether this replica's digest of w is complete, and a majority's digests satisfy isEqual. Unless
// those are independent, the other replicas have disputeDelay to differ. One that is down must not stop the feed.
func (d *Detector) hasMajority(w *window, isEqual func(*wire.EffectDigest) bool) bool {
	c, equalCount, independentCount := d.context, 0, 0
	for _, digest := range w.listDigests(w.regions) {
		if !isEqual(digest) {
			continue
		}
		if equalCount++; digest.Independence >= wire.IndependentOfRegions {
			independentCount++
		}
	}
	regionCount := c.Layout.RegionCount
	return w.regions>>c.Region&1 != 0 && equalCount > regionCount/2 &&
		(independentCount > regionCount/2 || bits.OnesCount8(w.regions) == regionCount || c.Now-w.createdAt >= disputeDelay)
}
