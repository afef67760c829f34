package membership

import "github.com/forestamp/forestamp/internal/format/wire"

// This file decides which process and disk count for a replica, given that a process can take an
// incarnation without any peer, and so outrank its replacement. TestExhaustiveReplacement explores it.
//
// Every start takes two rounds. A quorum logs the incarnation, which gives the process its fence or its
// states. The process then claims to be the owner of its replica, and votes once a quorum has logged the claim.
// A message counts only if it names the latest known owner of its replica, and every later quorum includes
// a replica that has kept the claim.
//
// Trust belongs to an incarnation that has passed both rounds, and ends with any higher one. Init and a
// snapshot give trust without a quorum, and so take the lowest unused incarnation.
//
// Completeness outlasts restarts. It begins with the end of a rebuild, and ends when the disk learns of
// another disk's later claim, which retires it.

// NewTrusted returns the learner that init or a snapshot starts. Every incarnation of another
// process that is above the one in logged is also above its own.
func NewTrusted(self, regionCount int, logged Promise, random uint64) Machine {
	m := NewRebuilding(self, regionCount, logged, random)
	m.isComplete = true
	return m
}

// NewRebuilding is NewTrusted for a snapshot during a rebuild, after which the disk is no more complete than before.
func NewRebuilding(self, regionCount int, logged Promise, random uint64) Machine {
	m := New(self, regionCount, logged, random)
	m.incarnations[self] = logged.incarnations[self] + 1
	m.isTrusted = true
	return m
}

// mergeOwners adopts the later owners of a peer's message, whose incarnations are merged.
func (m *Machine) mergeOwners(owners wire.Generation) {
	for region, owner := range owners {
		if owner <= m.owners[region] {
			continue
		}
		m.owners[region], m.peers[region] = owner, peerRecord{}
		if region == m.self { // A claim is logged before it is sent, so this one is from another disk.
			m.isRetired, m.isComplete = m.isRetired || m.isComplete, false
			m.isAttested = false
		}
	}
}

// ClaimOwnership makes a process with a fence or a quorum of states the owner, and reports whether it may go on to vote.
func (m *Machine) ClaimOwnership() bool {
	if !m.isTrusted {
		m.owners[m.self] = m.incarnations[m.self]
	}
	return m.isTrusted || m.isOwnerConfirmed || m.quorums.total == 1
}

// recordPeerOwners notes the owners that the peer in region has logged, from its current announcement.
func (m *Machine) recordPeerOwners(region int, message *wire.Announcement) {
	peer := &m.peers[region]
	peer.owners, peer.status = peer.owners.Merge(message.Owners), max(peer.status, message.Status)
	if message.Owners[m.self] == m.incarnations[m.self] && (message.LoggedOwners>>m.self&1 != 0 || m.isOwnerLogged(m.self)) {
		m.isOwnerConfirmed = true
	}
}

// isOwnerLogged reports whether a quorum has logged the current owner of region.
func (m *Machine) isOwnerLogged(region int) bool {
	statuses := m.listStatuses()
	for other := range m.quorums.total {
		if other != m.self && m.peers[other].owners[region] != m.owners[region] {
			statuses[other] = wire.StatusUnknown
		}
	}
	return m.quorums.isQuorum(statuses)
}

// CompleteRebuild records that the disk of a trusted process holds all that its replica has confirmed.
func (m *Machine) CompleteRebuild() { m.isComplete, m.isRetired, m.isAttested = true, false, false }
