package membership

import (
	"math/bits"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// This file has the states and the phases of the checker in replacement_test.go.

const (
	// The replacement of region r has the index firstReplacement+r. That of any other process is its region.
	firstReplacement    = topology.MaxRegionCount
	maxReplacementCount = 2
)

// writeLoss is a set of reasons for which a region counts against the fault model.
type writeLoss uint8

const (
	oldCopy writeLoss = 1 << iota
	attestedEmpty
	attestedRetired
)

type replacementProcess struct {
	Machine
	decided state.Slot // modelSlot if the process has the commit.
	// loss lasts until the directory is rebuilt, or learns of another disk's claim.
	loss writeLoss
	// isOutdated is set if another directory of the region has been trusted since this one was.
	isOutdated bool
}

// replacementState is the state of a group. Sets of its processes are bit sets of indexes.
type replacementState struct {
	processes [firstReplacement + maxReplacementCount]replacementProcess
	// losses holds, by region, those since its last rebuild.
	losses    [topology.MaxRegionCount]writeLoss
	started   uint
	faults    uint // The bit set of those that have occurred.
	hasCommit bool
}

func (s *replacementState) listProcesses(set uint) []*replacementProcess {
	processes := make([]*replacementProcess, 0, len(s.processes))
	for ; set != 0; set &= set - 1 {
		processes = append(processes, &s.processes[bits.TrailingZeros(set)])
	}
	return processes
}

func (s *replacementState) selectRegion(region int) uint {
	return s.started & (1<<region | 1<<(firstReplacement+region))
}

// isWithinFaultModel applies the limits of docs/guarantees.md: one old copy, and a minority of lost writes in all.
// Attested empty disks alone are safe in any number, since no quorum has a majority of them.
func (s *replacementState) isWithinFaultModel(q quorums) bool {
	var kinds writeLoss
	lostCount, oldCount := 0, 0
	for region, loss := range s.losses {
		for _, p := range s.listProcesses(s.selectRegion(region)) {
			loss |= p.loss
		}
		kinds, lostCount, oldCount = kinds|loss, lostCount+int(min(loss, 1)), oldCount+int(loss&oldCopy)
	}
	return oldCount <= 1 && (lostCount < q.majority || kinds == attestedEmpty)
}

// exchangeMessages runs one round, in which every process sends before any receives.
func (s *replacementState) exchangeMessages(processes []*replacementProcess) {
	var announcements [topology.MaxRegionCount]wire.Announcement
	var states [topology.MaxRegionCount]wire.State
	var decided state.Slot
	for _, p := range processes {
		announcements[p.self], states[p.self], decided = p.BuildAnnouncement(), p.BuildState(), max(decided, p.decided)
	}
	for _, p := range processes {
		owner := p.owners[p.self]
		for _, sender := range processes {
			if sender == p {
				continue
			}
			p.AddAnnouncement(sender.self, &announcements[sender.self])
			if announcements[sender.self].IsParticipant && p.IsAdopting() && p.AddState(sender.self, &states[sender.self]) {
				p.decided = max(p.decided, sender.decided)
			}
		}
		if p.owners[p.self] != owner {
			p.loss = 0
		}
		wasTrusted := p.isTrusted
		if p.advanceMembership(decided); p.isTrusted && !wasTrusted {
			s.completeRebuild(p)
		}
	}
}

// advanceMembership mirrors pollMembership and adoptVotes of ordering.Replica.
func (p *replacementProcess) advanceMembership(peerDecided state.Slot) {
	if fence := p.fence; p.CompleteRejoin(peerDecided) {
		p.decided = max(p.decided, fence)
	}
	// Further members remove no quorum, so the largest set stands for all.
	members := uint(1) << p.self
	for region := range p.peers {
		if p.peers[region].state.status != wire.StatusUnknown {
			members |= 1 << region
		}
	}
	if _, ok := p.CheckQuorum(members); ok && p.IsAdopting() && p.ClaimOwnership() {
		p.StartVoting()
		p.CompleteAdoption()
	}
}

// completeRebuild follows the trust of p at once. That of a process that is already superseded ends no loss of its region.
func (s *replacementState) completeRebuild(p *replacementProcess) {
	p.CompleteRebuild()
	for _, sibling := range s.listProcesses(s.selectRegion(p.self)) {
		sibling.isOutdated = true
	}
	p.loss, p.isOutdated = 0, false
	if !slices.ContainsFunc(s.listProcesses(s.started), func(other *replacementProcess) bool { return other.owners[p.self] > p.owners[p.self] }) {
		s.losses[p.self] = 0
	}
}

// canCommit reports whether processes are a majority of voters of one generation, each current for the others.
func canCommit(processes []*replacementProcess) bool {
	for _, p := range processes {
		for _, peer := range processes {
			if !p.isVoting || !p.isCurrent(peer.self, peer.incarnations, peer.generation, peer.owners) {
				return false
			}
		}
	}
	return len(processes) >= processes[0].quorums.majority
}

// runPhase calls visit after each round that changes the state. It returns whether the processes
// of set can then commit without knowing of the earlier commit.
func (s *replacementState) runPhase(set uint, startsGeneration bool, visit func(roundCount int)) (isCommitLost bool) {
	processes := s.listProcesses(set)
	for roundCount := 1; ; roundCount++ {
		before := s.processes
		for _, p := range processes {
			if startsGeneration && !p.IsParticipant() {
				p.StartGeneration()
			}
		}
		if s.exchangeMessages(processes); s.processes == before {
			break
		}
		visit(roundCount)
	}
	return s.lacksCommit(set) && canCommit(processes)
}

// lacksCommit reports whether there is a commit that no process of set has.
func (s *replacementState) lacksCommit(set uint) bool {
	for ; set != 0; set &= set - 1 {
		if s.processes[bits.TrailingZeros(set)].decided == modelSlot {
			return false
		}
	}
	return s.hasCommit
}
