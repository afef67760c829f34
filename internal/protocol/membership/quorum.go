package membership

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// quorums holds the sizes of a group and of its majority.
type quorums struct{ total, majority int }

func newQuorums(regionCount int) quorums { return quorums{regionCount, regionCount/2 + 1} }

// statusVector holds a status for each region. That of a region that does not take part is wire.StatusUnknown.
type statusVector [topology.MaxRegionCount]wire.QuorumStatus

func (v statusVector) countAtLeast(minStatus wire.QuorumStatus) (regionCount int) {
	for _, status := range v {
		if status >= minStatus {
			regionCount++
		}
	}
	return regionCount
}

// isQuorum is the predicate of both rounds of a start. Two quorums without an attestation share a trusted
// process, or two complete disks of which at most one is an old copy. So each learns every confirmed claim.
//
// A replica with an incomplete disk counts only on an operator's word. No message tells a process that starts on
// an empty disk from one that was replaced behind a partition, and whose replacement has committed writes since.
func (q quorums) isQuorum(statuses statusVector) bool {
	return q.isTrustedQuorum(statuses) ||
		statuses.countAtLeast(wire.StatusComplete) > q.majority ||
		statuses.countAtLeast(wire.StatusAttestedEmpty) == q.total && statuses.countAtLeast(wire.StatusAttestedRetired) >= q.majority
}

func (q quorums) isTrustedQuorum(statuses statusVector) bool {
	return statuses.countAtLeast(wire.StatusTrustedIncomplete) >= q.majority
}

// getMajoritySlot returns the highest slot that a majority of slots, by region, has reached.
func (q quorums) getMajoritySlot(slots [topology.MaxRegionCount]state.Slot) state.Slot {
	slices.Sort(slots[:])
	return slots[len(slots)-q.majority]
}

func (m *Machine) getStatus() wire.QuorumStatus {
	switch {
	case m.isTrusted && m.isComplete:
		return wire.StatusTrusted
	case m.isTrusted:
		return wire.StatusTrustedIncomplete
	case m.isComplete:
		return wire.StatusComplete
	case m.isAttested && m.isRetired:
		return wire.StatusAttestedRetired
	case m.isAttested:
		return wire.StatusAttestedEmpty
	case m.isRetired:
		return wire.StatusRetired
	}
	return wire.StatusEmpty
}

// listStatuses returns the own status, and those that the peers have announced.
func (m *Machine) listStatuses() (statuses statusVector) {
	for region := range m.quorums.total {
		statuses[region] = m.peers[region].status
	}
	statuses[m.self] = m.getStatus()
	return statuses
}

// CheckQuorum reports whether the first votes may follow from the states of the regions in the bit set
// members, and whether that depends on no disk of an untrusted process.
func (m *Machine) CheckQuorum(members uint) (isTrusted, ok bool) {
	if members>>m.self&1 == 0 {
		return false, false
	}
	var statuses statusVector
	hasVoter := false // Its votes already follow from a quorum.
	for region := range m.quorums.total {
		if summary := m.peers[region].state; region != m.self && members>>region&1 != 0 {
			if summary.status == wire.StatusUnknown {
				return false, false
			}
			statuses[region], hasVoter = summary.status, hasVoter || summary.isVoting
		}
	}
	statuses[m.self] = m.getStatus()
	return hasVoter || m.quorums.isTrustedQuorum(statuses), hasVoter || m.quorums.isQuorum(statuses)
}
