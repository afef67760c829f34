package membership

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// incarnationRandomBits is the width of the random part below the counter.
const incarnationRandomBits = 36

// Machine is the membership state of one process. TestExhaustiveMembership explores its rules.
//
// A process cannot know whether its disk is current, nor whether an earlier process still runs.
// So each takes a new incarnation, and no two incarnations of a replica may cast ballots for the
// same slot and generation. A process starts as a learner, and has two ways to ensure that.
//
// Rejoin. A process casts ballots only up to its horizon: the slot that a majority has reserved
// without knowing of a later incarnation. Once a majority of voters knows the new incarnation, the
// highest of their reservations, the fence, thus bounds all earlier ones. The process waits until
// the others have decided the slots up to the fence, and then votes in the same generation.
//
// Exchange. If the others cannot do that, it starts a generation, which names its incarnation.
// All replicas stop casting ballots in older generations, and take their first votes from states
// that include a majority with no lost write.
//
// Reservations are not logged. A process that has forgotten its own gets them back with its fence,
// provided that no majority combines a message of an earlier incarnation with one whose sender
// knew the later. So what a peer has said is dropped as soon as its incarnation changes.
//
// Either way ends with a claim of ownership, which ownership.go describes.
type Machine struct {
	self       int
	quorums    quorums
	randomBits uint64

	promise
	isVoting  bool
	isTrusted bool // The process has every ballot that its replica cast in an undecided slot.
	// reserved is the highest slot that any replica is known to have reserved in this generation.
	reserved state.Slot

	fence                 state.Slot
	hasFence, hasRejoined bool
	// isOwnerConfirmed is set once a quorum has logged this incarnation as the owner.
	isOwnerConfirmed bool

	peers [topology.MaxRegionCount]peerRecord
}

// peerRecord is what the current incarnation of a peer has said in the current generation,
// while it knew the current owner of its replica.
type peerRecord struct {
	reserved, horizon, durable state.Slot
	// isVoting is set if it votes, and incarnations are then those that it has known meanwhile.
	isVoting     bool
	incarnations wire.Generation
	owners       wire.Generation
	status       wire.QuorumStatus // The highest that it has announced. It cannot fall while the record lasts.
	state        stateSummary
}

// stateSummary is a wire.State without its slots.
type stateSummary struct {
	status   wire.QuorumStatus // wire.StatusUnknown without a state.
	isVoting bool
}

// New returns a learner whose incarnation is above the one in logged.
func New(self, regionCount int, logged Promise, random uint64) Machine {
	m := Machine{self: self, quorums: newQuorums(regionCount), randomBits: random % (1 << incarnationRandomBits), promise: logged}
	m.startIncarnation()
	return m
}

func (m *Machine) startIncarnation() {
	counter := m.incarnations[m.self]>>incarnationRandomBits + 1
	m.incarnations[m.self] = counter<<incarnationRandomBits | m.randomBits
	m.isVoting, m.isTrusted, m.fence, m.hasFence, m.hasRejoined = false, false, 0, false, false
	m.isOwnerConfirmed = false
}

// GetPromise returns what the log must hold before a message of the process is sent.
func (m *Machine) GetPromise() Promise { return m.promise }

// IsVoting reports whether the process votes in its current generation.
func (m *Machine) IsVoting() bool { return m.isVoting }

// IsPeerVoting reports whether the current process of region has announced that it votes.
func (m *Machine) IsPeerVoting(region int) bool { return m.peers[region].isVoting }

// IsTrusted reports whether the process has every ballot that its replica cast in an undecided slot.
func (m *Machine) IsTrusted() bool { return m.isTrusted }

// GetFence returns the slot up to which a learner must know the decisions, or 0 if it has no fence.
func (m *Machine) GetFence() state.Slot { return m.fence }

// IsParticipant reports whether the process may reserve slots, exchange states and then vote.
func (m *Machine) IsParticipant() bool {
	return m.hasRejoined || m.generation[m.self] == m.incarnations[m.self]
}

// StartGeneration makes every known incarnation a participant, and stops the group's voting.
func (m *Machine) StartGeneration() { m.mergeVectors(m.incarnations, m.incarnations) }

// MergeGeneration adopts the generation of a peer's ballots.
func (m *Machine) MergeGeneration(generation wire.Generation) {
	m.mergeVectors(wire.Generation{}, generation)
}

// mergeVectors adopts the later incarnations and the later generation of a peer's message.
func (m *Machine) mergeVectors(incarnations, generation wire.Generation) {
	for region, incarnation := range incarnations.Merge(generation) {
		if incarnation <= m.incarnations[region] {
			continue
		}
		m.incarnations[region], m.peers[region] = incarnation, peerRecord{}
		if region == m.self {
			m.startIncarnation()
		}
	}
	if merged := m.generation.Merge(generation); merged != m.generation {
		m.generation, m.isVoting, m.reserved = merged, false, 0
		clear(m.peers[:])
	}
}

// isCurrent reports whether a merged message is from the current incarnation of region, in the
// current generation, and names the current owner of region.
func (m *Machine) isCurrent(region int, incarnations, generation, owners wire.Generation) bool {
	return incarnations[region] == m.incarnations[region] && generation == m.generation && owners[region] == m.owners[region]
}

// ReserveSlots reserves the slots up to through in the current generation.
func (m *Machine) ReserveSlots(through state.Slot) { m.reserved = max(m.reserved, through) }

// GetHorizon returns the highest slot for which a participant may cast a ballot.
func (m *Machine) GetHorizon() (horizon state.Slot) {
	var reserved [topology.MaxRegionCount]state.Slot
	for region := range m.peers {
		reserved[region], horizon = m.peers[region].reserved, max(horizon, m.peers[region].horizon)
	}
	reserved[m.self] = m.reserved
	return max(horizon, m.quorums.getMajoritySlot(reserved))
}

// isAcknowledged reports whether a majority of voters knows the current incarnation of region.
// m.reserved is then a fence for that incarnation.
func (m *Machine) isAcknowledged(region int) bool {
	voterCount := 0
	if m.isVoting {
		voterCount++
	}
	for i := range m.peers {
		if peer := &m.peers[i]; peer.isVoting && peer.incarnations[region] == m.incarnations[region] {
			voterCount++
		}
	}
	return voterCount >= m.quorums.majority
}

// BuildAnnouncement leaves the progress of the replica unset. A voter passes on its horizon and
// the acknowledgements, for peers that reach no majority themselves.
func (m *Machine) BuildAnnouncement() wire.Announcement {
	message := wire.Announcement{
		Incarnations: m.incarnations, Generation: m.generation, Owners: m.owners, Status: m.getStatus(),
		IsParticipant: m.IsParticipant(), IsVoting: m.isVoting, Reserved: m.reserved,
	}
	if m.isVoting {
		message.Horizon = m.GetHorizon()
		for region := range m.quorums.total {
			if m.isAcknowledged(region) {
				message.Acknowledged |= 1 << region
			}
			if m.isOwnerLogged(region) {
				message.LoggedOwners |= 1 << region
			}
		}
	}
	return message
}

// AddAnnouncement reports whether the announcement of the peer in region is current.
func (m *Machine) AddAnnouncement(region int, message *wire.Announcement) bool {
	m.mergeVectors(message.Incarnations, message.Generation)
	if m.mergeOwners(message.Owners); !m.isCurrent(region, message.Incarnations, message.Generation, message.Owners) {
		return false
	}
	m.recordPeerOwners(region, message)
	peer := &m.peers[region]
	if m.ReserveSlots(message.Reserved); message.IsParticipant {
		peer.reserved = max(peer.reserved, message.Reserved)
	}
	if peer.horizon, peer.durable = max(peer.horizon, message.Horizon), max(peer.durable, message.Durable); message.IsVoting {
		peer.isVoting, peer.incarnations = true, peer.incarnations.Merge(message.Incarnations)
	}
	isRelayed := message.Acknowledged>>m.self&1 != 0 && message.Incarnations[m.self] == m.incarnations[m.self]
	// A participant may catch up for hours before it can use any state, and no quorum may then be left for its claim.
	needsFence := !m.IsParticipant() || !m.isTrusted && !m.isVoting
	if needsFence && !m.hasFence && (isRelayed || m.isAcknowledged(m.self)) {
		m.fence, m.hasFence = m.reserved, true
	}
	return true
}

// ClaimWithFence makes the claim as soon as the process has a fence, so that its confirmation overlaps the catch-up.
func (m *Machine) ClaimWithFence() {
	if m.hasFence {
		m.ClaimOwnership()
	}
}

// CompleteRejoin makes the process a trusted participant if the slots up to its fence are decided
// and its ownership is confirmed, and reports whether it did.
func (m *Machine) CompleteRejoin(decided state.Slot) bool {
	if !m.hasFence || !m.ClaimOwnership() || decided < m.fence {
		return false
	}
	m.fence, m.hasFence, m.hasRejoined, m.isTrusted = 0, false, true, true
	return true
}

// BuildState returns the state of a participant, without its slots.
func (m *Machine) BuildState() wire.State {
	return wire.State{
		Incarnations: m.incarnations, Generation: m.generation, Owners: m.owners,
		Status: m.getStatus(), NeedsReply: !m.isVoting,
	}
}

// MergeState adopts the later incarnations, generation and owners of a peer's state.
func (m *Machine) MergeState(message *wire.State) {
	m.mergeVectors(message.Incarnations, message.Generation)
	m.mergeOwners(message.Owners)
}

// AddState reports whether the merged state of the peer in region is current.
func (m *Machine) AddState(region int, message *wire.State) bool {
	if !m.isCurrent(region, message.Incarnations, message.Generation, message.Owners) {
		return false
	}
	m.peers[region].state = stateSummary{message.Status, !message.NeedsReply}
	return true
}

// IsAdopting reports whether the process waits for the states from which its first votes follow.
func (m *Machine) IsAdopting() bool { return m.IsParticipant() && !m.isVoting }

// StartVoting follows the first votes of the generation, which need CheckQuorum and ClaimOwnership.
func (m *Machine) StartVoting() { m.isVoting = true }

// CompleteAdoption makes the process trusted, once those votes are durable.
func (m *Machine) CompleteAdoption() { m.isTrusted = true }

// GetMajorityDurable returns the highest slot that a majority has announced as durable, given that of this replica.
func (m *Machine) GetMajorityDurable(own state.Slot) state.Slot {
	var announced [topology.MaxRegionCount]state.Slot
	for region := range announced {
		announced[region] = m.peers[region].durable
	}
	announced[m.self] = own
	return m.quorums.getMajoritySlot(announced)
}
