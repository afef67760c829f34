package wire

import (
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
)

// Ballot is one replica's statement about the slots First to Last. It lists the
// IDs of batches, and only if First equals Last. A Decision has no Replica or Phase.
type Ballot struct {
	Kind        BallotKind
	Replica     int
	Phase       int
	First, Last state.Slot
	IDs, Unsure []AttemptID
}

func (b *Ballot) code(c *coder) {
	codec.Uvarint(&c.Coder, &b.Kind)
	if b.Kind != Decision {
		codec.Uvarint(&c.Coder, &b.Replica)
		codec.Uvarint(&c.Coder, &b.Phase)
		c.Require(b.Kind < Decision && b.Replica < c.layout.RegionCount && b.Phase > 0, "ballot kind, replica or phase is out of range")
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

// Admissions dates the owner of each replica, by region.
type Admissions struct {
	// Slots holds the time at which it made or last renewed its claim.
	Slots Generation
	// Ages holds a lower bound on the time since another replica first heard that claim.
	Ages [topology.MaxRegionCount]time.Duration
}

func (a *Admissions) code(c *coder) {
	a.Slots.code(c)
	for i := range a.Ages {
		codec.Uvarint(&c.Coder, &a.Ages[i])
	}
}

// LogHeader begins every chunk of the vote log. Every chunk also has a Consensus, which names the
// generation. Until replicas could rejoin a generation, that was equal to Incarnations.
type LogHeader struct {
	Incarnations Generation // The latest that the replica knows.
	// Complete is set once the disk has held everything that the replica ever
	// confirmed; a disk without it counts as empty in recovery.
	Complete bool
	// Owners holds, by region, the latest incarnation that is known to have claimed the right to vote.
	Owners     Generation
	Admissions Admissions
	// WallTime is the replica's wall clock at the time of Admissions.Ages.
	WallTime time.Duration
}

// The flags of an encoded LogHeader. Logs up to version 3 of the data directory have no owners.
const (
	logFlagComplete uint8 = 1 << iota
	logFlagOwners
	logFlagAges
)

func (*LogHeader) getKind() messageKind { return kindLogHeader }

func (m *LogHeader) code(c *coder) {
	m.Incarnations.code(c)
	var flags uint8
	if m.Complete {
		flags |= logFlagComplete
	}
	if m.Owners != (Generation{}) || m.Admissions != (Admissions{}) || m.WallTime != 0 {
		flags |= logFlagOwners | logFlagAges
	}
	codec.Uvarint(&c.Coder, &flags)
	c.Require(flags <= logFlagComplete|logFlagOwners|logFlagAges, "log header has an unknown flag")
	if c.IsDecoding() {
		m.Complete = flags&logFlagComplete != 0
	}
	if flags&logFlagOwners == 0 {
		return
	}
	if m.Owners.code(c); flags&logFlagAges == 0 {
		m.Admissions.Slots.code(c)
		return
	}
	m.Admissions.code(c)
	codec.Uvarint(&c.Coder, &m.WallTime)
}

// State is a replica's promise to cast no ballot below Generation, with its last
// vote and confirm, or the decision, for every slot above Floor.
type State struct {
	Incarnations Generation // See Announcement.
	Generation   Generation
	Owners       Generation // See LogHeader.
	Admissions   Admissions
	Trusted      bool // The process knows that its log lost no write.
	Complete     bool // See LogHeader.
	Replaced     bool // Another disk has become the owner while the process ran.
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
	m.Admissions.code(c)
	codec.Bool(&c.Coder, &m.Trusted)
	codec.Bool(&c.Coder, &m.Complete)
	codec.Bool(&c.Coder, &m.Replaced)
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
	Admissions               Admissions
	// A process that is no participant only learns decisions.
	IsParticipant, IsVoting bool
	// Reserved is the highest slot that is known to be reserved in Generation, by a participant also
	// for itself. Horizon is the highest that a majority has reserved.
	Reserved, Horizon state.Slot
	// Acknowledged is the bit set of the regions whose element of Incarnations a majority of voters knows.
	Acknowledged uint8
	// LoggedOwners is the bit set of the regions whose element of Owners a majority of other replicas has logged.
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
	m.Admissions.code(c)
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
