package ordering

import (
	"math/bits"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// incarnationRandomBits is the width of the random part below the counter.
const incarnationRandomBits = 36

// membership holds the rules by which a process may cast the ballots of its replica. They
// read no clock, and TestExhaustiveMembership explores them.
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
type membership struct {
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
	// isOwnerConfirmed is set once a majority of other replicas has logged this incarnation as the owner.
	isOwnerConfirmed bool
	wasRebuilt       bool // The process has been both trusted and complete since its start.
	precedesOwner    bool // Another process may have been admitted after this one started; see admission_order.go.

	peers [topology.MaxRegionCount]peerRecord
}

// promise is the part of a membership that the log holds. Peers learn of it only once it is durable.
type promise struct {
	incarnations, generation wire.Generation
	owners                   wire.Generation // See wire.LogHeader.
	isComplete               bool            // See wire.LogHeader.
}

// peerRecord is what the current incarnation of a peer has said in the current generation,
// while it knew the current owner of its replica.
type peerRecord struct {
	reserved, horizon, durable state.Slot
	// isVoting is set if it votes, and incarnations are then those that it has known meanwhile.
	isVoting     bool
	incarnations wire.Generation
	owners       wire.Generation
	state        stateSummary
}

// stateSummary is a wire.State without its slots.
type stateSummary struct{ isPresent, isTrusted, isComplete, isReplaced, isVoting bool }

// newMembership returns a learner whose incarnation is above the one in logged.
func newMembership(self int, q quorums, logged promise, random uint64) membership {
	m := membership{self: self, quorums: q, randomBits: random % (1 << incarnationRandomBits), promise: logged}
	m.startIncarnation()
	return m
}

func (m *membership) startIncarnation() {
	counter := m.incarnations[m.self]>>incarnationRandomBits + 1
	m.incarnations[m.self] = counter<<incarnationRandomBits | m.randomBits
	m.isVoting, m.isTrusted, m.fence, m.hasFence, m.hasRejoined = false, false, 0, false, false
	m.isOwnerConfirmed = false
}

// isParticipant reports whether the process may reserve slots, exchange states and then vote.
func (m *membership) isParticipant() bool {
	return m.hasRejoined || m.generation[m.self] == m.incarnations[m.self]
}

// startGeneration makes every known incarnation a participant, and stops the group's voting.
func (m *membership) startGeneration() { m.mergeVectors(m.incarnations, m.incarnations) }

// mergeVectors adopts the later incarnations and the later generation of a peer's message.
func (m *membership) mergeVectors(incarnations, generation wire.Generation) {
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
func (m *membership) isCurrent(region int, incarnations, generation, owners wire.Generation) bool {
	return incarnations[region] == m.incarnations[region] && generation == m.generation && owners[region] == m.owners[region]
}

func (m *membership) reserveSlots(through state.Slot) { m.reserved = max(m.reserved, through) }

// getHorizon returns the highest slot for which a participant may cast a ballot.
func (m *membership) getHorizon() (horizon state.Slot) {
	var reserved [topology.MaxRegionCount]state.Slot
	for region := range m.peers {
		reserved[region], horizon = m.peers[region].reserved, max(horizon, m.peers[region].horizon)
	}
	reserved[m.self] = m.reserved
	return max(horizon, m.quorums.getMajoritySlot(reserved))
}

// isAcknowledged reports whether a majority of voters knows the current incarnation of region.
// m.reserved is then a fence for that incarnation.
func (m *membership) isAcknowledged(region int) bool {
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

// buildAnnouncement leaves the progress of the replica unset. A voter passes on its horizon and
// the acknowledgements, for peers that reach no majority themselves.
func (m *membership) buildAnnouncement() wire.Announcement {
	message := wire.Announcement{
		Incarnations: m.incarnations, Generation: m.generation, Owners: m.owners,
		IsParticipant: m.isParticipant(), IsVoting: m.isVoting, Reserved: m.reserved,
	}
	if m.isVoting {
		message.Horizon = m.getHorizon()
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

// addAnnouncement reports whether the announcement of the peer in region is current.
func (m *membership) addAnnouncement(region int, message *wire.Announcement) bool {
	m.mergeVectors(message.Incarnations, message.Generation)
	if m.mergeOwners(message.Owners); !m.isCurrent(region, message.Incarnations, message.Generation, message.Owners) {
		return false
	}
	m.recordPeerOwners(region, message)
	peer := &m.peers[region]
	if m.reserveSlots(message.Reserved); message.IsParticipant {
		peer.reserved = max(peer.reserved, message.Reserved)
	}
	if peer.horizon, peer.durable = max(peer.horizon, message.Horizon), max(peer.durable, message.Durable); message.IsVoting {
		peer.isVoting, peer.incarnations = true, peer.incarnations.Merge(message.Incarnations)
	}
	isRelayed := message.Acknowledged>>m.self&1 != 0 && message.Incarnations[m.self] == m.incarnations[m.self]
	if !m.hasFence && !m.isParticipant() && (isRelayed || m.isAcknowledged(m.self)) {
		m.fence, m.hasFence = m.reserved, true
	}
	return true
}

// completeRejoin makes the process a trusted participant if the slots up to its fence are decided
// and its ownership is confirmed, and reports whether it did.
func (m *membership) completeRejoin(decided state.Slot) bool {
	if !m.hasFence || !m.claimOwnership() || decided < m.fence {
		return false
	}
	m.fence, m.hasFence, m.hasRejoined, m.isTrusted = 0, false, true, true
	return true
}

// buildState returns the state of a participant, without its slots.
func (m *membership) buildState() wire.State {
	return wire.State{
		Incarnations: m.incarnations, Generation: m.generation, Owners: m.owners,
		Trusted: m.isTrusted, Complete: m.isComplete, Replaced: m.isReplaced(), NeedsReply: !m.isVoting,
	}
}

// addState reports whether the merged state of the peer in region is current.
func (m *membership) addState(region int, message *wire.State) bool {
	if !m.isCurrent(region, message.Incarnations, message.Generation, message.Owners) {
		return false
	}
	m.peers[region].state = stateSummary{true, message.Trusted, message.Complete, message.Replaced, !message.NeedsReply}
	return true
}

// isAdopting reports whether the process waits for the states from which its first votes follow.
func (m *membership) isAdopting() bool { return m.isParticipant() && !m.isVoting }

// checkQuorum reports whether the states of the regions in the bit set members
// include a majority with no lost write, given that at most a minority has lost
// writes and at most one of those has a disk that claims to be complete.
func (m *membership) checkQuorum(members uint) (isTrusted, ok bool) {
	trustedCount, completeCount, hasReplaced := 0, 0, false
	for region := range m.quorums.total {
		summary := m.peers[region].state
		if region == m.self {
			summary = stateSummary{true, m.isTrusted, m.isComplete, m.isReplaced(), false}
		}
		if members>>region&1 == 0 {
			continue
		}
		if !summary.isPresent {
			return false, false
		}
		if summary.isVoting { // The peer's votes already follow from such a quorum.
			trustedCount = m.quorums.total
		}
		if summary.isTrusted {
			trustedCount++
		}
		if summary.isTrusted || summary.isComplete {
			completeCount++
		}
		hasReplaced = hasReplaced || summary.isReplaced
	}
	switch {
	case members>>m.self&1 == 0:
		return false, false
	case trustedCount >= m.quorums.majority:
		return true, true
	case bits.OnesCount(members) == m.quorums.total && !hasReplaced:
		return false, completeCount >= m.quorums.majority
	}
	return false, completeCount > m.quorums.majority
}
