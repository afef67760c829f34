package membership

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// This part of the membership checker replaces processes while they keep running, with incarnations
// in any order. It searches all sequences of these steps, on the real Machine:
//
//   - A phase: some processes exchange messages for any number of rounds, in the current generation or a new one.
//   - One commit, by any majority of voters.
//   - Each fault of the search once, if the fault model permits it.
//
// Durability: after the commit, every majority that votes together includes a process that has it.
// So does every majority that gives the bound of a read.

var extraPhaseCount = flag.Int("membership.extra-phases", 0, "phases that TestExhaustiveReplacement adds to its default bounds")

// The random bits of a replacement are below or above these.
const initialRandomBits = 100

// replacementBounds describes a search.
type replacementBounds struct {
	name                    string
	regionCount, phaseCount int
	// faults has a letter and a region for each fault:
	//
	//	E, O  A replacement starts on an empty disk, or on a copy from the time of init.
	//	e, o  The first process restarts on such a disk.
	//	r     The first process restarts on its own disk, or installs a snapshot.
	//	a     An operator attests either process, after destroying the other.
	//
	// A fault with several letters is any one of them.
	faults string
	// initialFaultCount is the number of the first faults that precede all phases.
	initialFaultCount int
	// isOrdered defers the other faults until the commit, and the replaced processes until the last phase.
	isOrdered bool
	// isUnheard is set if the process of init in region 0 has reached no peer.
	isUnheard bool
}

var defaultReplacementBounds = []replacementBounds{
	{name: "voter", regionCount: 3, phaseCount: 3, faults: "EO0 r0 eo1"},
	{name: "voter", regionCount: 5, phaseCount: 2, faults: "EO0 r0 eo1"},
	{name: "old disk", regionCount: 3, phaseCount: 3, faults: "EO0 o1", initialFaultCount: 1},
	{name: "unheard", regionCount: 3, phaseCount: 3, faults: "EO0 eo1", isUnheard: true},
	{name: "unheard", regionCount: 5, phaseCount: 2, faults: "EO0 eo1", isUnheard: true},
	{name: "two replacements", regionCount: 3, phaseCount: 3, faults: "EO0 EO1 eo2"},
	{name: "two replacements", regionCount: 5, phaseCount: 3, faults: "E0 E1 o2", initialFaultCount: 2, isOrdered: true},
	{name: "attested disks", regionCount: 3, phaseCount: 3, faults: "eEO0 a0 eo1 a1"},
	{name: "attested disks", regionCount: 5, phaseCount: 1, faults: "e0 a0 eo1 a1 eo2 a2"},
	{name: "replaced attested disk", regionCount: 3, phaseCount: 3, faults: "e0 a0 E0 o1", initialFaultCount: 3},
}

type replacementSearch struct {
	replacementBounds
	t       *testing.T
	quorums quorums
	initial replacementState
	seed    maphash.Seed
	// visited holds, by the hash of a state, the most phases with which it has been explored.
	visited map[uint64]int
	steps   []func() string
	// recoveryCount counts the phases after which processes vote together despite a fault.
	recoveryCount int
}

// exploreState checks every continuation of s with up to phaseCount phases. format describes the last step.
func (c *replacementSearch) exploreState(s *replacementState, phaseCount int, format string, arguments ...any) {
	if set := s.findStaleReadQuorum(c.quorums); set != 0 && !c.t.Failed() { // The search goes on, because a lost commit may follow.
		c.logSteps()
		c.t.Errorf("after %s, the bound of a read is violated by the processes %07b", fmt.Sprintf(format, arguments...), set)
	}
	if phaseCount == 0 {
		return
	}
	hash := maphash.Comparable(c.seed, *s)
	if c.visited[hash] >= phaseCount {
		return
	}
	c.visited[hash] = phaseCount
	c.steps = append(c.steps, func() string { return fmt.Sprintf(format, arguments...) })
	isInitial, available := bits.OnesCount(s.faults) < c.initialFaultCount, s.started
	if c.isOrdered && phaseCount > 1 {
		available &^= s.started >> firstReplacement
	}
	for set := available; set != 0 && !isInitial; set = (set - 1) & available {
		if bits.OnesCount(set) > 1 && set&(set>>firstReplacement) == 0 {
			c.exploreCommit(s, phaseCount, set)
			c.explorePhases(s, phaseCount, set)
		}
	}
	if isInitial || !c.isOrdered || s.hasCommit {
		c.exploreFaults(s, phaseCount)
	}
	c.steps = c.steps[:len(c.steps)-1]
}

func (c *replacementSearch) logSteps() {
	for _, describeStep := range c.steps {
		c.t.Log(describeStep())
	}
}

func (c *replacementSearch) exploreCommit(s *replacementState, phaseCount int, set uint) {
	if s.hasCommit || bits.OnesCount(set) != c.quorums.majority || !canCommit(s.listProcesses(set)) {
		return
	}
	next := *s
	next.hasCommit = true
	for _, p := range next.listProcesses(set) {
		p.ReserveSlots(modelSlot)
		p.decided = modelSlot
	}
	c.exploreState(&next, phaseCount, "commit by %07b", set)
}

func (c *replacementSearch) explorePhases(s *replacementState, phaseCount int, set uint) {
	if phaseCount == 1 && (!s.lacksCommit(set) || bits.OnesCount(set) < c.quorums.majority) { // No violation can follow.
		return
	}
	for _, startsGeneration := range [...]bool{false, true} {
		next := *s
		if next.runPhase(set, startsGeneration, func(roundCount int) {
			c.exploreState(&next, phaseCount-1, "%d rounds of %07b, startsGeneration %v", roundCount, set, startsGeneration)
		}) {
			c.logSteps()
			c.t.Fatalf("durability is violated by the processes %07b", set)
		}
		if processes := next.listProcesses(set); canCommit(processes) && !canCommit(s.listProcesses(set)) {
			c.recoveryCount++
		}
	}
}

func (c *replacementSearch) exploreFaults(s *replacementState, phaseCount int) {
	for index, fault := range strings.Fields(c.faults) {
		if occurredCount := bits.OnesCount(s.faults); s.faults>>index&1 != 0 || occurredCount < c.initialFaultCount && index != occurredCount {
			continue
		}
		region := int(fault[len(fault)-1] - '0')
		for _, letter := range fault[:len(fault)-1] {
			for variant := range 2 {
				next := *s
				if next.faults |= 1 << index; c.injectFault(&next, letter, region, variant) && next.isWithinFaultModel(c.quorums) {
					c.exploreState(&next, phaseCount, "fault %c%d, variant %d", letter, region, variant)
				}
			}
		}
	}
}

// injectFault reports whether the variant, 0 or 1, of a fault is possible.
func (c *replacementSearch) injectFault(s *replacementState, letter rune, region, variant int) bool {
	index := region
	if letter == 'E' || letter == 'O' || letter == 'a' && variant == 1 {
		index += firstReplacement
	}
	if index >= len(s.processes) {
		return false
	}
	switch p := &s.processes[index]; letter {
	case 'r':
		if variant == 1 && p.isTrusted { // A snapshot.
			p.Machine = NewTrusted(region, c.regionCount, p.promise, initialRandomBits)
		} else {
			p.Machine = New(region, c.regionCount, p.promise, initialRandomBits)
		}
	case 'a':
		if s.started>>index&1 == 0 || p.isComplete {
			return false
		}
		if s.started, p.isAttested = s.started&^s.selectRegion(region)|1<<index, true; !p.isRetired {
			p.loss |= attestedEmpty
		} else if p.isOutdated {
			p.loss |= attestedRetired
		}
		s.losses[region] |= p.loss
	default:
		// The random bits decide only against a process that has restarted, or that no peer has heard.
		if variant == 1 && (index == region || !c.isUnheard && !strings.Contains(c.faults, fmt.Sprint("r", region))) {
			return false
		}
		*p = replacementProcess{isOutdated: true}
		if letter == 'O' || letter == 'o' {
			p.promise, p.loss = c.initial.processes[region].promise, oldCopy
		}
		p.Machine = New(region, c.regionCount, p.promise, uint64(2*initialRandomBits*(1-variant)+index))
		s.started, s.losses[region] = s.started|1<<index, s.losses[region]|p.loss
	}
	return true
}

// checkReplacement starts from a group after init.
func checkReplacement(t *testing.T, bounds replacementBounds) {
	c := &replacementSearch{replacementBounds: bounds, t: t, quorums: newQuorums(bounds.regionCount), seed: maphash.MakeSeed(), visited: map[uint64]int{}}
	c.initial.started = 1<<c.regionCount - 1
	for region, p := range c.initial.listProcesses(c.initial.started) {
		p.Machine = NewTrusted(region, c.regionCount, Promise{}, initialRandomBits)
	}
	founders := c.initial.started
	if c.isUnheard {
		founders &^= 1
	}
	c.initial.runPhase(founders, true, func(int) {})
	c.exploreState(&c.initial, c.phaseCount+*extraPhaseCount, "init of %07b", founders)
	t.Logf("%d states, %d recoveries", len(c.visited), c.recoveryCount)
	require.True(t, c.recoveryCount > 0 || c.phaseCount == 1, "no process is ever admitted")
}

func TestExhaustiveReplacement(t *testing.T) {
	for _, bounds := range defaultReplacementBounds {
		t.Run(fmt.Sprintf("%d regions/%s", bounds.regionCount, bounds.name), func(t *testing.T) {
			t.Parallel()
			checkReplacement(t, bounds)
		})
	}
}
