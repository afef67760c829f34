package divergence

import (
	"math/big"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// A replica takes a report from another region when its own region is slow, and would repeat an error in it.
// No report is tracked for that. If the nodes of a region have used exactly the reports that they have
// themselves produced, from whatever source, their sums of the used and of the sent reports are equal.

// balancedWindowCount consecutive windows must balance. That is longer than a node needs to see the
// difference that a wrong report or record has caused, after which it stops raising its independence.
const balancedWindowCount = 8

// regionBalance sums, for one window, the digests of the region's nodes that are independent of their groups.
type regionBalance struct {
	groups     big.Int // A bit set.
	difference uint64
}

func (b *regionBalance) addDigest(group int, digest *wire.EffectDigest) {
	if b.groups.Bit(group) == 0 {
		b.groups.SetBit(&b.groups, group, 1)
		b.difference += digest.SentReports - digest.UsedReports
	}
}

func (b *regionBalance) hasActiveGroups(layout topology.Layout) bool {
	for group := range layout.ListActiveGroups() {
		if b.groups.Bit(group) == 0 {
			return false
		}
	}
	return true
}

// raiseIndependence reports whether it has changed this replica's digest of w.
func (d *Detector) raiseIndependence(w *window) bool {
	own := &w.digests[d.context.Region]
	previous := own.Independence
	if previous >= d.maxIndependence || d.hasUndecidedDifferenceBefore(w) {
		return false
	}
	if own.Independence = wire.Dependent; !own.HasCopies && d.maxIndependence > wire.Dependent {
		own.Independence = wire.IndependentOfGroup
		if w.balance.addDigest(d.context.Group, own); d.isRegionBalanced(w) {
			own.Independence = wire.IndependentOfRegions
		}
	}
	return own.Independence > previous
}

func (d *Detector) isRegionBalanced(last *window) bool {
	index, found := findWindow(d.windows, last.number)
	first := index + 1 - balancedWindowCount
	if !found || first < 0 || d.windows[first].number+balancedWindowCount != last.number+1 {
		return false
	}
	for _, w := range d.windows[first : index+1] {
		if !w.balance.hasActiveGroups(d.context.Layout) || w.balance.difference != 0 {
			return false
		}
	}
	return true
}
