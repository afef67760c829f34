// Package divergence compares the effects of a group's replicas while they execute, and names a replica
// that a majority contradicts. journal/effect-digests.md has the reasons for its rules.
package divergence

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// WindowSlots is the number of slots that one digest covers. It is part of the peer protocol.
	WindowSlots = 64

	sendInterval = 100 * time.Millisecond
	// sendCount is how often each state of a digest is sent. Nothing is acknowledged: a lost digest is one witness less.
	sendCount = 2
	// No verdict follows a send within departureTime, so that the peers of a replica that stops learn why.
	departureTime = 30 * time.Millisecond
	// For upgradePeriod after its end, the independence of a digest may rise.
	upgradePeriod = 5 * time.Second
	// retention is how long a window awaits the digests of replicas that are behind.
	retention = time.Minute
	// dropInterval is the period of the search for expired windows, which misses the cache at each of about 470.
	dropInterval = 2 * time.Second
	// maxWindowCount bounds the windows without deferred attempts, of which the oldest are dropped. It is above retention's.
	maxWindowCount = 1024
)

// MaxIndependence, from the driver to protocol.RoleExecution, bounds the independence of the replica's digests. It is
// wire.Disputed until the first one and while a Dispute lasts, across restarts, and wire.Dependent while the store may hold another replica's error.
type MaxIndependence wire.Independence

// Detector is a part of protocol.RoleExecution. Timers and lost messages affect only whether and
// when it reports a difference. Replicas with equal effects never cause any output to the driver.
type Detector struct {
	context     *protocol.Context
	hasDeferred func(after, through state.Slot) bool

	windows []*window // Ascending.
	// This replica has every attempt of the windows from firstWindow on. Those before nextWindow have ended.
	firstWindow, nextWindow uint64
	deferred                []*window // Those that have ended and hold a deferred attempt.
	recent                  []*window // Those whose own digest may still be sent.
	maxIndependence         wire.Independence
	timer                   protocol.Timer
	sentAt, droppedAt       time.Duration
	sum                     runningSum
	firstUnconfirmedWindow  uint64 // See GetConfirmedSlot.
	judgement
	// priorDispute is set from priorDisputeAt until it is final. See prior_states.go.
	priorDispute   *Dispute
	priorDisputeAt time.Duration
}

// window holds what a replica knows of WindowSlots slots.
type window struct {
	number    uint64
	createdAt time.Duration // Or when this replica's digest became complete.
	// digests is by region, and valid for the bit set regions. This replica's is a partial sum until then.
	digests            [topology.MaxRegionCount]wire.EffectDigest
	regions            uint8
	isSkipped          bool
	isDeferred         bool
	remainingSendCount int
	balance            regionBalance
	// droppedEffects sums this replica's Effects of the dropped windows between this one and the next.
	droppedEffects uint64
}

// New returns the Detector of a replica whose store has applied the slots through applied, with the sum
// stored. hasDeferred reports whether an attempt in (after, through] is deferred.
func New(context *protocol.Context, applied state.Slot, stored state.EffectSum, hasDeferred func(after, through state.Slot) bool) *Detector {
	origin := cmp.Or(stored.Origin, getWindowNumber(applied)+1)
	first := max(getWindowNumber(applied+1), origin)
	d := &Detector{context: context, hasDeferred: hasDeferred, firstWindow: first, nextWindow: first, sum: runningSum{origin, stored.Total}}
	// The store does not say how the earlier process got these effects.
	d.getOrCreateWindow(first).digests[context.Region].DigestSums = wire.DigestSums{Effects: stored.OpenWindow, HasCopies: stored.OpenWindow != 0}
	return d
}

func getWindowNumber(slot state.Slot) uint64 { return uint64(slot / WindowSlots) }

func (w *window) getFirstSlot() state.Slot { return state.Slot(w.number) * WindowSlots }

func findWindow(windows []*window, number uint64) (index int, found bool) {
	if last := len(windows) - 1; last >= 0 && windows[last].number == number {
		return last, true
	}
	return slices.BinarySearchFunc(windows, number, func(w *window, number uint64) int { return cmp.Compare(w.number, number) })
}

func (d *Detector) getOrCreateWindow(number uint64) *window {
	index, found := findWindow(d.windows, number)
	if !found {
		d.windows = slices.Insert(d.windows, index, &window{number: number, createdAt: d.context.Now})
	}
	return d.windows[index]
}

// AddSums adds the sums of any attempts of slot, in any order. It must precede the Flush that passes slot,
// or, for a deferred attempt, the first one at which it is no longer deferred.
func (d *Detector) AddSums(slot state.Slot, added wire.DigestSums) {
	number := getWindowNumber(slot)
	if number >= d.sum.origin {
		d.sum.total += added.Effects
	}
	if number >= d.firstWindow {
		d.getOrCreateWindow(number).digests[d.context.Region].AddSums(added)
	}
}

// SkipSlot keeps this replica out of the comparison of the window of slot, and that window out of the running sum.
func (d *Detector) SkipSlot(slot state.Slot) {
	number := getWindowNumber(slot)
	if d.getOrCreateWindow(number).isSkipped = true; number >= d.sum.origin {
		d.restartSum(max(number+1, d.nextWindow))
	}
}

// HandleInput accepts wire.EffectDigests and MaxIndependence.
func (d *Detector) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case MaxIndependence:
		d.maxIndependence = wire.Independence(body)
	case *wire.EffectDigests:
		for _, digest := range body.Digests {
			d.handleDigest(input.Peer, digest)
		}
	}
}

func (d *Detector) handleDigest(from topology.NodeID, digest wire.EffectDigest) {
	c := d.context
	region, group := c.Layout.GetRegion(from), c.Layout.GetGroup(from)
	_, found := findWindow(d.windows, digest.Window)
	// A replica that is far behind keeps room for its own windows.
	if !found && (digest.Window < d.nextWindow || len(d.windows) >= maxWindowCount) {
		return
	}
	switch w := d.getOrCreateWindow(digest.Window); {
	case region == c.Region && digest.Independence > wire.Dependent:
		w.balance.addDigest(group, &digest)
	case region != c.Region && group == c.Group:
		if known := &w.digests[region]; w.regions>>region&1 == 0 || known.Independence < digest.Independence || known.Origin < digest.Origin {
			*known = digest
			d.addEvidence(w, region)
		}
	}
}

// Flush follows the inputs of a step, after which every attempt through collected is added or deferred.
func (d *Detector) Flush(collected state.Slot) {
	if d.context.Layout.RegionCount == 1 {
		d.windows = nil
		return
	}
	d.endWindows(getWindowNumber(collected + 1))
	if judgeAt := d.sentAt + departureTime; d.context.Now >= judgeAt {
		d.judgeDifferences()
	} else if len(d.differences) > 0 {
		d.context.WakeAt(judgeAt)
	}
	if d.timer.Fire(d.context, sendInterval) {
		d.deferred = slices.DeleteFunc(d.deferred, d.completeWindow)
		d.finishPriorDispute()
		d.restartDisputedSum()
		d.sendDigests()
		for _, w := range d.recent {
			d.confirmWindows(w)
		}
		d.dropWindows()
	}
}

// endWindows ends the windows before next. After a long gap, it omits those that no peer retains.
func (d *Detector) endWindows(next uint64) {
	const retainedCount = uint64(retention / (WindowSlots * state.SlotWidth))
	if next > d.nextWindow+retainedCount {
		d.nextWindow = next - retainedCount
	}
	for ; d.nextWindow < next; d.nextWindow++ {
		if w := d.getOrCreateWindow(d.nextWindow); !d.completeWindow(w) {
			d.deferred = append(d.deferred, w)
		}
	}
}

// completeWindow reports whether w, which has ended, has no deferred attempt, and then publishes its digest.
func (d *Detector) completeWindow(w *window) bool {
	if w.isDeferred = d.hasDeferred(w.getFirstSlot()-1, w.getFirstSlot()+WindowSlots-1); !w.isDeferred && !w.isSkipped {
		w.digests[d.context.Region].Window, w.createdAt, w.remainingSendCount = w.number, d.context.Now, sendCount
		d.recent = append(d.recent, w)
		d.updateEarlierEffects(w)
		d.addEvidence(w, d.context.Region)
	}
	return !w.isDeferred
}

func (d *Detector) sendDigests() {
	c := d.context
	d.recent = slices.DeleteFunc(d.recent, func(w *window) bool { return w.remainingSendCount == 0 && c.Now-w.createdAt > upgradePeriod })
	var digests []wire.EffectDigest
	for _, w := range d.recent {
		if w.digests[c.Region].Origin == 0 && d.updateEarlierEffects(w) {
			w.remainingSendCount = sendCount
			d.addEvidence(w, c.Region)
		}
		if d.raiseIndependence(w) {
			w.remainingSendCount = sendCount
		}
		if w.remainingSendCount > 0 {
			w.remainingSendCount--
			digests = append(digests, w.digests[c.Region])
		}
	}
	if len(digests) == 0 {
		return
	}
	d.sentAt = c.Now
	message := &wire.EffectDigests{Digests: digests}
	c.SendToGroupPeers(protocol.RouteLazy, message)
	for group := range c.Layout.ListActiveGroups() {
		if group != c.Group {
			c.Send(c.GetLocalReplica(group), protocol.RouteLazy, message)
		}
	}
}

// dropWindows keeps every window to which this replica may still add an attempt.
func (d *Detector) dropWindows() {
	excessCount := len(d.windows) - len(d.deferred) - maxWindowCount
	if excessCount <= 0 && d.context.Now-d.droppedAt < dropInterval {
		return
	}
	d.droppedAt = d.context.Now
	isExpired := func(w *window) bool { return excessCount > 0 || d.context.Now-w.createdAt > retention }
	d.differences = slices.DeleteFunc(d.differences, func(known difference) bool { return d.context.Now-known.seenAt > retention })
	var previous *window
	d.windows = slices.DeleteFunc(d.windows, func(w *window) bool {
		if w.isDeferred || w.number >= d.nextWindow || !isExpired(w) {
			previous = w
			return false
		}
		if previous != nil {
			previous.droppedEffects += w.digests[d.context.Region].Effects + w.droppedEffects
		}
		excessCount--
		return true
	})
}
