package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// This file decides which process and disk count for a replica, given that a process can take an
// incarnation without any peer, and so outrank its replacement. TestExhaustiveReplacement explores it.
//
// Trust belongs to an incarnation that has obtained a fence or a quorum of states, and ends with any
// higher one. Init and a snapshot give trust without a quorum, and so take the lowest unused incarnation.
//
// Completeness outlasts restarts, and belongs to the owner: the latest incarnation that has obtained
// a fence or a quorum. A message counts only if it names the latest known owner of its replica. No
// rebuild ends, and no incomplete disk votes, until a majority of replicas, not counting its own, has
// logged the new owner. Every later quorum includes one of those that has lost no write.

// newTrustedMembership returns the learner that init or a snapshot starts. Every incarnation of another
// process that is above the one in logged is also above its own.
func newTrustedMembership(self int, q quorums, logged promise, random uint64) membership {
	m := newMembership(self, q, logged, random)
	m.incarnations[self] = logged.incarnations[self] + 1
	m.isTrusted, m.isComplete, m.wasRebuilt = true, true, true
	return m
}

// mergeOwners adopts the later owners of a peer's message, whose incarnations are merged.
func (m *membership) mergeOwners(owners wire.Generation) {
	for region, owner := range owners {
		if owner <= m.owners[region] {
			continue
		}
		m.owners[region], m.peers[region] = owner, peerRecord{}
		if region == m.self { // A claim is logged before it is sent, so this one is from another disk.
			m.isComplete = false
		}
	}
}

func (m *membership) isOwner() bool { return m.owners[m.self] == m.incarnations[m.self] }

// isReplaced reports whether the process has lost the ownership while it ran. It lacks writes without
// counting against the fault model, so it cannot stand for its replica in a quorum of all replicas.
func (m *membership) isReplaced() bool {
	return (m.wasRebuilt || m.precedesOwner) && !m.isComplete && !m.isTrusted
}

// completeRebuild records that the disk of a trusted process holds all that its replica has confirmed.
// It reports false, and does nothing, until the ownership is confirmed.
func (m *membership) completeRebuild() bool {
	if !m.isOwnerConfirmed && m.quorums.total > 1 {
		return false
	}
	m.isComplete, m.wasRebuilt = true, true
	return true
}

// Standing is what a process knows about its log. It outlasts the installation of a snapshot, but no restart.
type Standing struct {
	// Trusted states that the log lacks no write of the incarnations up to the one that it names.
	// A new process knows that only if it took part in init.
	Trusted bool
	// WasRebuilt states that the process has been Trusted at some time.
	WasRebuilt bool
	// StartedAt is the monotonic time at which the process started, and StartWallTime its wall clock at that time.
	StartedAt, StartWallTime time.Duration
	// ClaimedIncarnation is the one with which the process last claimed the ownership, or 0.
	ClaimedIncarnation uint64
	// WasReplacedAtClaim states that another process had claimed the ownership between StartedAt and that claim.
	WasReplacedAtClaim bool
	// HasLearnedOwner states that a peer has named a later owner of this replica than the log held.
	HasLearnedOwner bool
}

// GetStanding returns the Standing for a Replica that succeeds r in the same process.
func (r *Replica) GetStanding() Standing {
	return Standing{
		Trusted: !r.IsRebuilding(), WasRebuilt: r.membership.wasRebuilt, HasLearnedOwner: r.admissions.hasLearnedOwner,
		StartedAt: r.admissions.startedAt, StartWallTime: r.admissions.startWallTime,
		ClaimedIncarnation: r.admissions.claimedIncarnation, WasReplacedAtClaim: r.admissions.wasReplacedAtClaim,
	}
}

// IsReplaced reports whether another process of this node has taken over while this one ran.
func (r *Replica) IsReplaced() bool { return r.membership.isReplaced() && r.context.View.Synchronized }

// claimOwnership makes a process with a fence or a quorum of states the owner, and reports whether it
// may go on to vote. A complete disk need not wait: if it is a copy, its replica counts as an old
// disk until the rebuild ends, which also covers the original.
func (m *membership) claimOwnership() bool {
	if !m.isTrusted {
		m.owners[m.self] = m.incarnations[m.self]
	}
	return m.isComplete || m.isOwnerConfirmed
}

// recordPeerOwners notes the owners that the peer in region has logged, from its current announcement.
func (m *membership) recordPeerOwners(region int, message *wire.Announcement) {
	m.peers[region].owners = m.peers[region].owners.Merge(message.Owners)
	if message.Owners[m.self] == m.incarnations[m.self] && (message.LoggedOwners>>m.self&1 != 0 || m.isOwnerLogged(m.self)) {
		m.isOwnerConfirmed = true
	}
}

// isOwnerLogged reports whether a majority of replicas, not counting region, has logged its current owner.
func (m *membership) isOwnerLogged(region int) bool {
	replicaCount := 0
	for other := range m.quorums.total {
		if other != region && (other == m.self || m.peers[other].owners[region] == m.owners[region]) {
			replicaCount++
		}
	}
	return replicaCount >= m.quorums.majority
}
