package divergence

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Every replica judges every replica of its group, window by window. Only the first difference can show
// which replica is wrong: while that is undecided, any later majority may consist of copies of the error.

const (
	// disputeDelay is how long a difference may await a majority before it is reported as a Dispute.
	disputeDelay = 2 * time.Second
	// ReportTimeout is how long after a slot is applied a Dispute about it is expected, if its replicas exchange digests.
	ReportTimeout = disputeDelay + time.Second
	// A contradicted replica may keep differing for stopWindowCount windows after the verdict, until it has stopped.
	stopWindowCount = 32
)

// Contradiction, for the driver, states that a majority of the group contradicts the effects of
// the replica in Region in the window that ends with Slot. If that is this replica, the driver stops it.
type Contradiction struct {
	Region int
	Slot   state.Slot
}

// Dispute, for the driver, states that replicas differ in the window from FirstSlot on, and that no majority shows
// which is correct. The driver must answer with MaxIndependence. A Contradiction may follow.
type Dispute struct {
	FirstSlot state.Slot
	Effects   map[int]uint64 // By region.
	// IsEarlier is set if they already differed at an unknown slot before FirstSlot. Effects then covers that too.
	IsEarlier bool
	// IsProvisional is set for the first disputeDelay, in which a Contradiction usually follows. The driver only stores
	// such a Dispute. It takes effect if the Detector, which alone knows the digests, ends before it is decided.
	IsProvisional bool
}

// judgement is the state of the windows in which replicas differ.
type judgement struct {
	differences []difference // Ascending.
	// contradicted holds, by region, the windows in which its differences are explained.
	contradicted [topology.MaxRegionCount][]windowRange
}

// windowRange is the window numbers in [first, end).
type windowRange struct{ first, end uint64 }

type difference struct {
	*window
	seenAt time.Duration
	// reportedRegions is the bit set of the replicas in its last Dispute, and wasProvisional is from that too.
	reportedRegions uint8
	wasProvisional  bool
}

// listDigests yields the digests of the bit set regions, by region.
func (w *window) listDigests(regions uint8) iter.Seq2[int, *wire.EffectDigest] {
	return func(yield func(int, *wire.EffectDigest) bool) {
		for region := range w.digests {
			if regions>>region&1 != 0 && !yield(region, &w.digests[region]) {
				return
			}
		}
	}
}

func (w *window) hasDifference(regions uint8) bool {
	var first *wire.EffectDigest
	for _, digest := range w.listDigests(regions) {
		if first = cmp.Or(first, digest); digest.Effects != first.Effects {
			return true
		}
	}
	return false
}

// isContradicted reports whether a majority had the same effects as suspect before w and has others in it, without having shared an error.
func (w *window) isContradicted(suspect *wire.EffectDigest, regionCount int) bool {
	counts := map[uint64]int{}
	for _, witness := range w.listDigests(w.regions) {
		// With equal reports, only the stores or the processors of the two replicas can differ.
		hasEqualReports := !suspect.HasCopies && witness.UsedReports == suspect.UsedReports
		isIndependent := witness.Independence >= wire.IndependentOfRegions || witness.Independence == wire.IndependentOfGroup && hasEqualReports
		if isIndependent && witness.EarlierEffects == suspect.EarlierEffects && witness.Effects != suspect.Effects {
			if counts[witness.Effects]++; counts[witness.Effects] > regionCount/2 {
				return true
			}
		}
	}
	return false
}

// addEvidence follows a change of the digest of region in w.
func (d *Detector) addEvidence(w *window, region int) {
	w.regions |= 1 << region
	d.adoptLaterSum(w)
	d.confirmWindows(w)
	// An undecided difference accounts for the sums of all later windows.
	if !w.hasDifference(w.regions) && (!w.hasEarlierDifference(w.regions) || d.hasUndecidedDifferenceBefore(w)) {
		return
	}
	index, found := slices.BinarySearchFunc(d.differences, w.number, func(known difference, number uint64) int { return cmp.Compare(known.number, number) })
	if !found {
		d.differences = slices.Insert(d.differences, index, difference{window: w, seenAt: d.context.Now})
	}
}

// getUnexplainedRegions returns the bit set of the regions with a digest of w that were not contradicted in it or shortly before.
func (d *Detector) getUnexplainedRegions(w *window) uint8 {
	regions := w.regions
	for region := range w.listDigests(w.regions) {
		if slices.ContainsFunc(d.contradicted[region], func(explained windowRange) bool { return explained.first <= w.number && w.number < explained.end }) {
			regions &^= 1 << region
		}
	}
	return regions
}

func (d *Detector) isUndecided(known difference) bool {
	regions := d.getUnexplainedRegions(known.window)
	return known.hasDifference(regions) || known.hasEarlierDifference(regions)
}

func (d *Detector) hasUndecidedDifferenceBefore(w *window) bool {
	index := slices.IndexFunc(d.differences, d.isUndecided)
	return index >= 0 && d.differences[index].number < w.number
}

func (d *Detector) judgeDifferences() {
	c := d.context
	for index := range d.differences {
		known := &d.differences[index]
		for region, suspect := range known.listDigests(d.getUnexplainedRegions(known.window)) {
			if suspect.Independence > wire.Disputed && known.isContradicted(suspect, c.Layout.RegionCount) {
				const retainedCount = maxWindowCount / stopWindowCount
				earlier := d.contradicted[region]
				d.contradicted[region] = append(earlier[max(len(earlier)-retainedCount, 0):], windowRange{known.number, max(known.number, d.nextWindow) + stopWindowCount})
				c.Post(protocol.RoleDriver, Contradiction{region, known.getFirstSlot() + WindowSlots - 1})
			}
		}
		if d.isUndecided(*known) {
			d.reportDispute(known)
			return
		}
	}
}

func (d *Detector) reportDispute(known *difference) {
	regions, isProvisional := d.getUnexplainedRegions(known.window), d.context.Now-known.seenAt < disputeDelay
	if regions&^known.reportedRegions == 0 && isProvisional == known.wasProvisional {
		return
	}
	dispute := Dispute{FirstSlot: known.getFirstSlot(), Effects: map[int]uint64{}, IsProvisional: isProvisional}
	hasEarlierDifference := known.hasEarlierDifference(regions)
	// A Dispute that lasts has its own first slot.
	dispute.IsEarlier = hasEarlierDifference && d.maxIndependence > wire.Disputed
	for region, digest := range known.listDigests(regions) {
		if dispute.Effects[region] = digest.Effects; hasEarlierDifference {
			dispute.Effects[region] += digest.EarlierEffects
		}
	}
	known.reportedRegions, known.wasProvisional = regions, isProvisional
	d.context.Post(protocol.RoleDriver, dispute)
}
