package wire

import (
	"math/bits"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Generation is a vector of a group's incarnations, indexed by region. A generation is named
// by the incarnations that were known when it began. Quorums count ballots of one generation only.
type Generation [topology.MaxRegionCount]uint64

// Compare orders generations lexicographically.
func (g Generation) Compare(other Generation) int { return slices.Compare(g[:], other[:]) }

// Merge returns the element-wise maximum.
func (g Generation) Merge(other Generation) Generation {
	for i := range g {
		g[i] = max(g[i], other[i])
	}
	return g
}

func (g *Generation) code(c *coder) {
	for i := range g {
		codec.Uvarint(&c.Coder, &g[i])
	}
}

// BallotKind distinguishes the three statements about a slot.
type BallotKind uint8

// The ballot kinds.
const (
	Vote     BallotKind = iota // IDs are YES, all others NO.
	Confirm                    // IDs are IN, Unsure are UNSURE, all others OUT.
	Decision                   // IDs are in the slot, all others are not.

	// voteWithAbsentRegions is the encoded kind of a Vote whose AbsentRegions is not 0.
	voteWithAbsentRegions
)

// Ballot is one replica's statement about the slots First to Last. It lists the
// IDs of batches, and only if First equals Last. A Decision has no Replica or Phase.
type Ballot struct {
	Kind BallotKind
	// AbsentRegions is the bit set of the replicas whose YES forms no majority with a YES of this Vote.
	AbsentRegions uint8

	Replica     int
	Phase       int
	First, Last state.Slot
	IDs, Unsure []AttemptID
}

func (b *Ballot) code(c *coder) {
	kind := b.Kind
	if kind == Vote && b.AbsentRegions != 0 {
		kind = voteWithAbsentRegions
	}
	if codec.Uvarint(&c.Coder, &kind); kind == voteWithAbsentRegions {
		codec.Uvarint(&c.Coder, &b.AbsentRegions)
		c.Require(b.AbsentRegions != 0, "set of absent regions is empty")
		c.requireRegionCount(bits.Len8(b.AbsentRegions))
		kind = Vote
	}
	if c.IsDecoding() {
		b.Kind = kind
	}
	if b.Kind != Decision {
		codec.Uvarint(&c.Coder, &b.Replica)
		codec.Uvarint(&c.Coder, &b.Phase)
		c.Require(b.Kind < Decision && b.Phase > 0, "ballot kind or phase is out of range")
		c.requireRegionCount(b.Replica + 1)
	}
	c.codeSlot(&b.First)
	span := b.Last - b.First
	c.codeSlot(&span)
	if c.IsDecoding() {
		b.Last = b.First + span
	}
	if span == 0 {
		c.memory.ids.reserveSlice(c, &b.IDs)
		codec.SortedSet(&c.Coder, &b.IDs)
		if b.Kind == Confirm {
			codec.SortedSet(&c.Coder, &b.Unsure)
		}
	}
}

// Consensus carries ballots of one generation between the replicas of a group.
type Consensus struct {
	Generation Generation
	Ballots    []Ballot
}

func (*Consensus) getKind() messageKind { return kindConsensus }

func (m *Consensus) code(c *coder) {
	m.Generation.code(c)
	c.memory.ballots.reserveSlice(c, &m.Ballots)
	codec.Length(&c.Coder, &m.Ballots)
	for i := range m.Ballots {
		m.Ballots[i].code(c)
	}
}

// QuorumStatus says in which quorums a process counts. It counts wherever a lower status does.
type QuorumStatus uint8

// The statuses; see LogHeader. A trusted process knows that its log lost no write.
const (
	StatusUnknown QuorumStatus = iota // That of a process that was not heard. It is never sent.
	StatusEmpty
	StatusRetired
	StatusAttestedEmpty
	StatusAttestedRetired
	StatusComplete
	StatusTrustedIncomplete
	StatusTrusted // And complete.
)

func (s *QuorumStatus) code(c *coder) {
	codec.Uvarint(&c.Coder, s)
	c.Require(*s <= StatusTrusted, "quorum status is out of range")
}

// LogHeader begins every chunk of the vote log. Every chunk also has a Consensus, which names the
// generation. Until replicas could rejoin a generation, that was equal to Incarnations.
type LogHeader struct {
	Incarnations Generation // The latest that the replica knows.
	// Owners holds, by region, the latest incarnation that is known to have claimed the right to vote.
	Owners Generation
	// Complete is set once the disk has held everything that the replica ever confirmed. Retired takes its
	// place when the disk learns of another disk's later claim. A disk with neither counts as empty.
	Complete, Retired bool
	// Attested is set from an operator's statement that the node has no other data directory,
	// until the disk is complete or learns of another disk's claim.
	Attested bool
	// MajorityDurable is that of the group's GroupStatus. A chunk before Version6 omits it.
	MajorityDurable state.Slot
}

// The flags of an encoded LogHeader. Logs up to version 3 of the data directory have no owners,
// and those of version 4 follow them with times, which the decoder skips.
const (
	logFlagComplete uint8 = 1 << iota
	logFlagDatedOwners
	logFlagAges
	logFlagOwners
	logFlagRetired
	logFlagAttested
	logFlagLimit
)

func (*LogHeader) getKind() messageKind { return kindLogHeader }

func (m *LogHeader) code(c *coder) {
	m.Incarnations.code(c)
	var flags uint8
	if m.Complete {
		flags |= logFlagComplete
	}
	if m.Retired {
		flags |= logFlagRetired
	}
	if m.Attested {
		flags |= logFlagAttested
	}
	if m.Owners != (Generation{}) {
		flags |= logFlagOwners
	}
	codec.Uvarint(&c.Coder, &flags)
	c.Require(flags < logFlagLimit, "log header has an unknown flag")
	if c.IsDecoding() {
		m.Complete, m.Retired, m.Attested = flags&logFlagComplete != 0, flags&logFlagRetired != 0, flags&logFlagAttested != 0
	}
	if flags&(logFlagOwners|logFlagDatedOwners) != 0 {
		m.Owners.code(c)
	}
	if flags&logFlagDatedOwners != 0 {
		new(Generation).code(c) // The slots of the claims.
	}
	if flags&logFlagAges != 0 {
		for range topology.MaxRegionCount + 1 { // The ages of the claims, and the wall clock.
			codec.Uvarint(&c.Coder, new(time.Duration))
		}
	}
	if c.version >= Version6 {
		c.codeSlot(&m.MajorityDurable)
	}
}

// State is a replica's promise to cast no ballot below Generation, with its last
// vote and confirm, or the decision, for every slot above Floor.
type State struct {
	Incarnations Generation // See Announcement.
	Generation   Generation
	Owners       Generation // See LogHeader.
	Status       QuorumStatus
	NeedsReply   bool // The sender does not vote yet.
	// The sender has decided all slots up to Decided, and omits those up to Floor.
	Floor, Decided state.Slot
	HighestDurable state.Slot // See Announcement.
	History        []Consensus
}

func (*State) getKind() messageKind { return kindState }

func (m *State) code(c *coder) {
	m.Incarnations.code(c)
	m.Generation.code(c)
	m.Owners.code(c)
	m.Status.code(c)
	codec.Bool(&c.Coder, &m.NeedsReply)
	c.codeSlot(&m.Floor)
	c.codeSlot(&m.Decided)
	c.codeSlot(&m.HighestDurable)
	codec.Length(&c.Coder, &m.History)
	for i := range m.History {
		m.History[i].code(c)
	}
}

// Announcement is sent periodically between the replicas of a group.
type Announcement struct {
	// Incarnations are the latest that the sender knows.
	Incarnations, Generation Generation
	Owners                   Generation // See LogHeader.
	Status                   QuorumStatus
	// A process that is no participant only learns decisions.
	IsParticipant, IsVoting bool
	// Reserved is the highest slot that is known to be reserved in Generation, by a participant also
	// for itself. Horizon is the highest that a majority has reserved.
	Reserved, Horizon state.Slot
	// Acknowledged is the bit set of the regions whose element of Incarnations a majority of voters knows.
	Acknowledged uint8
	// LoggedOwners is the bit set of the regions whose element of Owners a quorum has logged.
	LoggedOwners uint8
	Decided      state.Slot
	// Durable is the sender's Progress.Durable, or 0 if it is not trusted. HighestDurable is the
	// highest that it has heard of.
	Durable, HighestDurable state.Slot
}

func (*Announcement) getKind() messageKind { return kindAnnouncement }

func (m *Announcement) code(c *coder) {
	m.Incarnations.code(c)
	m.Generation.code(c)
	m.Owners.code(c)
	m.Status.code(c)
	codec.Bool(&c.Coder, &m.IsParticipant)
	codec.Bool(&c.Coder, &m.IsVoting)
	codec.Uvarint(&c.Coder, &m.Acknowledged)
	codec.Uvarint(&c.Coder, &m.LoggedOwners)
	for _, slot := range [...]*state.Slot{&m.Reserved, &m.Horizon, &m.Decided, &m.Durable, &m.HighestDurable} {
		c.codeSlot(slot)
	}
}

// ResendRequest asks a peer for the ballots that it holds for slots above After.
type ResendRequest struct{ After state.Slot }

func (*ResendRequest) getKind() messageKind { return kindResendRequest }

func (m *ResendRequest) code(c *coder) { c.codeSlot(&m.After) }

// BodyRequest asks a peer for batches of one slot.
type BodyRequest struct {
	Slot state.Slot
	IDs  []AttemptID
}

func (*BodyRequest) getKind() messageKind { return kindBodyRequest }

func (m *BodyRequest) code(c *coder) {
	c.codeSlot(&m.Slot)
	codec.SortedSet(&c.Coder, &m.IDs)
}
