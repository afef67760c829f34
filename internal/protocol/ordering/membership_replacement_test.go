package ordering

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// This part of the membership checker replaces the process of region 0 while it keeps running, with
// incarnations in any order. It searches all sequences of these steps, on the real membership type:
//
//   - A phase: some processes exchange messages for any number of rounds, in the current generation or a new one.
//   - One commit, by any majority of voters.
//   - The start of the replacement, on an empty disk or a copy.
//   - One restart or snapshot of the earlier process.
//   - One disk loss in region 1, if the fault model permits it.
//
// Durability: after the commit, every majority that votes together includes a process that has it.

var extraPhaseCount = flag.Int("membership.extra-phases", 0, "phases that TestExhaustiveReplacement adds to its default bounds")

// replacementIndex is the index of the replacement. That of any other process is its region.
const replacementIndex = topology.MaxRegionCount

// The random bits of the replacement are below or above these.
const initialRandomBits = 100

type writeLoss uint8

const (
	noLoss writeLoss = iota
	emptyDisk
	oldDisk
)

type replacementProcess struct {
	membership
	decided state.Slot // modelSlot if the process has the commit.
	loss    writeLoss
}

// replacementState is the state of a group. Sets of its processes are bit sets of indexes.
type replacementState struct {
	processes                            [replacementIndex + 1]replacementProcess
	started                              uint
	hasCommit, hasRestarted, hasLostDisk bool
}

func (s *replacementState) listProcesses(set uint) []*replacementProcess {
	processes := make([]*replacementProcess, 0, len(s.processes))
	for ; set != 0; set &= set - 1 {
		processes = append(processes, &s.processes[bits.TrailingZeros(set)])
	}
	return processes
}

// exchangeMessages runs one round, in which every process sends before any receives.
func exchangeMessages(processes []*replacementProcess) {
	var announcements [topology.MaxRegionCount]wire.Announcement
	var states [topology.MaxRegionCount]wire.State
	var decided state.Slot
	for _, p := range processes {
		announcements[p.self], states[p.self], decided = p.buildAnnouncement(), p.buildState(), max(decided, p.decided)
	}
	for _, p := range processes {
		for _, sender := range processes {
			if sender == p {
				continue
			}
			p.addAnnouncement(sender.self, &announcements[sender.self])
			if announcements[sender.self].IsParticipant && p.isAdopting() && p.addState(sender.self, &states[sender.self]) {
				p.decided = max(p.decided, sender.decided)
			}
		}
		p.advanceMembership(decided)
	}
}

// advanceMembership mirrors Replica.pollMembership, Replica.adoptVotes and Replica.trackRebuild.
func (p *replacementProcess) advanceMembership(peerDecided state.Slot) {
	if fence := p.fence; p.completeRejoin(peerDecided) {
		p.decided = max(p.decided, fence)
	}
	for members := uint(1); members < 1<<p.quorums.total && p.isAdopting(); members++ {
		if _, ok := p.checkQuorum(members); ok && p.claimOwnership() {
			p.isVoting, p.isTrusted = true, true
		}
	}
	if p.isTrusted && p.completeRebuild() {
		p.loss = noLoss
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
		before := *s
		for _, p := range processes {
			if startsGeneration && !p.isParticipant() {
				p.startGeneration()
			}
		}
		if exchangeMessages(processes); *s == before {
			break
		}
		visit(roundCount)
	}
	return s.lacksCommit(set) && canCommit(processes)
}

// lacksCommit reports whether there is a commit that no process of set has.
func (s *replacementState) lacksCommit(set uint) bool {
	return s.hasCommit && !slices.ContainsFunc(s.listProcesses(set), func(p *replacementProcess) bool { return p.decided == modelSlot })
}

type replacementSearch struct {
	t       *testing.T
	quorums quorums
	initial replacementState
	seed    maphash.Seed
	// visited holds, by the hash of a state, the most phases with which it has been explored.
	visited map[uint64]int
	steps   []func() string
	// replacementCommitCount counts the commits in which the replacement has voted.
	replacementCommitCount int
}

// exploreState checks every continuation of s with up to phaseCount phases. format describes the last step.
func (c *replacementSearch) exploreState(s *replacementState, phaseCount int, format string, arguments ...any) {
	if phaseCount == 0 {
		return
	}
	hash := maphash.Comparable(c.seed, *s)
	if c.visited[hash] >= phaseCount {
		return
	}
	c.visited[hash] = phaseCount
	c.steps = append(c.steps, func() string { return fmt.Sprintf(format, arguments...) })
	const bothProcesses = 1 | 1<<replacementIndex
	for set := s.started; set != 0; set = (set - 1) & s.started {
		if bits.OnesCount(set) > 1 && set&bothProcesses != bothProcesses {
			c.exploreCommit(s, phaseCount, set)
			c.explorePhases(s, phaseCount, set)
		}
	}
	c.exploreFaults(s, phaseCount)
	c.steps = c.steps[:len(c.steps)-1]
}

func (c *replacementSearch) exploreCommit(s *replacementState, phaseCount int, set uint) {
	if s.hasCommit || bits.OnesCount(set) != c.quorums.majority || !canCommit(s.listProcesses(set)) {
		return
	}
	next := *s
	next.hasCommit = true
	for _, p := range next.listProcesses(set) {
		p.reserveSlots(modelSlot)
		p.decided = modelSlot
	}
	c.replacementCommitCount += int(set >> replacementIndex)
	c.exploreState(&next, phaseCount, "commit by %06b", set)
}

func (c *replacementSearch) explorePhases(s *replacementState, phaseCount int, set uint) {
	if phaseCount == 1 && (!s.lacksCommit(set) || bits.OnesCount(set) < c.quorums.majority) { // No violation can follow.
		return
	}
	// A process that has not ended a rebuild since its restart equals one that started later, with an old disk.
	// Only admission_order.go tells them apart, by a clock.
	if set&1 != 0 && !s.processes[0].wasRebuilt && s.processes[replacementIndex].wasRebuilt && s.processes[1].loss == oldDisk &&
		!c.isWithinFaultModel(emptyDisk, oldDisk) {
		return
	}
	for _, startsGeneration := range [...]bool{false, true} {
		next := *s
		if next.runPhase(set, startsGeneration, func(roundCount int) {
			c.exploreState(&next, phaseCount-1, "%d rounds of %06b, startsGeneration %v", roundCount, set, startsGeneration)
		}) {
			for _, describeStep := range c.steps {
				c.t.Log(describeStep())
			}
			c.t.Fatalf("durability is violated by the processes %06b", set)
		}
	}
}

func (c *replacementSearch) exploreFaults(s *replacementState, phaseCount int) {
	if earlier := &s.processes[0]; !s.hasRestarted {
		for _, isSnapshot := range [...]bool{false, true} {
			next := *s
			next.hasRestarted, next.processes[0].membership = true, newMembership(0, c.quorums, earlier.promise, initialRandomBits)
			if next.processes[0].wasRebuilt = isSnapshot; isSnapshot && earlier.isTrusted {
				next.processes[0].membership = newTrustedMembership(0, c.quorums, earlier.promise, initialRandomBits)
			}
			c.exploreState(&next, phaseCount, "restart of the earlier process, isSnapshot %v", isSnapshot)
		}
	}
	for _, loss := range [...]writeLoss{emptyDisk, oldDisk} {
		if s.started>>replacementIndex == 0 && c.isWithinFaultModel(loss, s.processes[1].loss) {
			for _, random := range [...]uint64{0, 2 * initialRandomBits} {
				next := *s
				next.started, next.processes[replacementIndex] = s.started|1<<replacementIndex, c.newProcess(0, loss, random)
				c.exploreState(&next, phaseCount, "replacement with loss %d and random bits %d", loss, random)
			}
		}
		if !s.hasLostDisk && c.isWithinFaultModel(loss, s.processes[replacementIndex].loss) {
			next := *s
			next.hasLostDisk, next.processes[1] = true, c.newProcess(1, loss, 2*initialRandomBits)
			c.exploreState(&next, phaseCount, "loss %d in region 1", loss)
		}
	}
}

func (c *replacementSearch) isWithinFaultModel(added, existing writeLoss) bool {
	return existing == noLoss || c.quorums.total/2 > 1 && min(added, existing) == emptyDisk
}

// newProcess returns a process of region. An old disk is a copy from the initial state.
func (c *replacementSearch) newProcess(region int, loss writeLoss, random uint64) replacementProcess {
	var logged promise
	if loss == oldDisk {
		logged = c.initial.processes[region].promise
	}
	return replacementProcess{membership: newMembership(region, c.quorums, logged, random), loss: loss}
}

// checkReplacement starts from a group after init. If isUnheard, the process of region 0 has reached no peer, and never restarts.
func checkReplacement(t *testing.T, regionCount, phaseCount int, isUnheard bool) {
	c := &replacementSearch{t: t, quorums: newQuorums(regionCount), seed: maphash.MakeSeed(), visited: map[uint64]int{}}
	c.initial.started, c.initial.hasRestarted = 1<<regionCount-1, isUnheard
	for region, p := range c.initial.listProcesses(c.initial.started) {
		p.membership = newTrustedMembership(region, c.quorums, promise{}, initialRandomBits)
	}
	founders := c.initial.started
	if isUnheard {
		founders &^= 1
	}
	c.initial.runPhase(founders, true, func(int) {})
	c.exploreState(&c.initial, phaseCount, "init of %06b", founders)
	t.Logf("%d states, %d commits of the replacement", len(c.visited), c.replacementCommitCount)
	require.Positive(t, c.replacementCommitCount)
}

func TestExhaustiveReplacement(t *testing.T) {
	for regionCount, phaseCount := range map[int]int{3: 3, 5: 2} {
		for name, isUnheard := range map[string]bool{"voter": false, "unheard": true} {
			t.Run(fmt.Sprintf("%d regions/%s", regionCount, name), func(t *testing.T) {
				t.Parallel()
				checkReplacement(t, regionCount, phaseCount+*extraPhaseCount, isUnheard)
			})
		}
	}
}
