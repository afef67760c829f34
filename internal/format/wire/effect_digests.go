package wire

import "github.com/forestamp/forestamp/internal/codec"

// Independence states what an EffectDigest cannot have inherited an error from.
type Independence uint8

// Each level includes the one before it.
const (
	// Disputed digests follow an undecided difference, after which any replica may be the only correct one.
	Disputed Independence = iota
	// Dependent digests follow none that the replica knows, but may repeat the error of another replica of the group.
	Dependent
	// IndependentOfGroup digests derive from the replica's own store, but perhaps from another region's reports.
	IndependentOfGroup
	// IndependentOfRegions digests derive only from the stores of the replica's region.
	IndependentOfRegions
)

// EffectDigest summarizes the write attempts of one window of slots on one replica.
type EffectDigest struct {
	Window uint64
	DigestSums
	// EarlierEffects is the running sum of Effects before Window, without the attempts that are deferred. If there
	// are none, Origin is the window at which that sum started, and otherwise 0.
	EarlierEffects, Origin uint64
	Independence           Independence
}

// DigestSums holds sums of hashes over attempts, so the order of the attempts does not matter.
type DigestSums struct {
	// Effects covers the replica's own reports, its writes and its stored results.
	Effects uint64
	// UsedReports covers the reports of the other participants, and SentReports the replica's own, once per receiver.
	UsedReports, SentReports uint64
	// HasCopies is set if an attempt came from a peer's record. Only Effects then covers that one.
	HasCopies bool
}

// AddSums makes s also cover the attempts of added.
func (s *DigestSums) AddSums(added DigestSums) {
	s.Effects += added.Effects
	s.UsedReports += added.UsedReports
	s.SentReports += added.SentReports
	s.HasCopies = s.HasCopies || added.HasCopies
}

// EffectDigests carries the sender's new or changed digests to its group and to its region.
type EffectDigests struct{ Digests []EffectDigest }

func (*EffectDigests) getKind() messageKind { return kindEffectDigests }

func (m *EffectDigests) code(c *coder) {
	codec.Length(&c.Coder, &m.Digests)
	for i := range m.Digests {
		digest := &m.Digests[i]
		codec.Uvarint(&c.Coder, &digest.Window)
		codec.Fixed64(&c.Coder, &digest.Effects)
		codec.Fixed64(&c.Coder, &digest.UsedReports)
		codec.Fixed64(&c.Coder, &digest.SentReports)
		codec.Bool(&c.Coder, &digest.HasCopies)
		codec.Fixed64(&c.Coder, &digest.EarlierEffects)
		codec.Uvarint(&c.Coder, &digest.Origin)
		codec.Uvarint(&c.Coder, &digest.Independence)
		c.Require(digest.Window < maxSlot && digest.Origin <= digest.Window, "window is out of range")
	}
}
