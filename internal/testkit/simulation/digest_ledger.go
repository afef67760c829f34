package simulation

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
)

// digestLedger verifies what package divergence relies on, whether or not the digests arrive: the replicas
// of a group have equal sums, and the nodes of a region use exactly the reports that they send.
type digestLedger map[uint64]*windowDigests

// windowDigests holds the first sums of each group, and replaces those with copies by the first without.
type windowDigests struct {
	byGroup    map[int]wire.DigestSums
	difference uint64
	// earlierEffects is by group and origin.
	earlierEffects map[[2]uint64]uint64
}

// isComplete reports whether w has sums without copies from every group that can have sent a report in window.
func (w *windowDigests) isComplete(c *cluster, window uint64) bool {
	for group := range c.layout.GroupCount {
		sums, found := w.byGroup[group]
		isPastLastSlot := c.topology.isRemoved(group) && c.topology.latest.Groups[group].LastSlot < window*divergence.WindowSlots
		if (!found || sums.HasCopies) && !isPastLastSlot {
			return false
		}
	}
	return true
}

func (l digestLedger) checkDigests(sender *process, message *wire.EffectDigests) {
	group := sender.layout.GetGroup(sender.id)
	for _, digest := range message.Digests {
		if l[digest.Window] == nil {
			l[digest.Window] = &windowDigests{byGroup: map[int]wire.DigestSums{}, earlierEffects: map[[2]uint64]uint64{}}
		}
		w := l[digest.Window]
		key := [2]uint64{uint64(group), digest.Origin}
		if expected, found := w.earlierEffects[key]; found && digest.Origin != 0 && digest.EarlierEffects != expected {
			sender.failf("false mismatch: node %d has the digest %+v, expected the earlier effects %d", sender.id, digest, expected)
		}
		w.earlierEffects[key] = digest.EarlierEffects
		known, found := w.byGroup[group]
		if found && (known.Effects != digest.Effects || !known.HasCopies && !digest.HasCopies && known != digest.DigestSums) {
			sender.failf("false mismatch: node %d has the digest %+v, expected %+v", sender.id, digest, known)
		}
		if found && !known.HasCopies {
			continue
		}
		if w.byGroup[group] = digest.DigestSums; !digest.HasCopies {
			w.difference += digest.SentReports - digest.UsedReports
		}
		if w.difference != 0 && w.isComplete(sender.cluster, digest.Window) {
			sender.failf("false mismatch: the reports of window %d do not balance: %+v", digest.Window, w.byGroup)
		}
	}
}
