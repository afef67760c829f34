package ordering

import (
	"errors"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"

	"github.com/forestamp/forestamp/internal/topology"
)

var (
	exhaustivePhaseCount = flag.Int("exhaustive.phases", 3, fmt.Sprintf("phases that the exhaustive checker explores, at most %d", maxModelPhaseCount))
	exhaustiveProperty   = flag.String("exhaustive.property", "", "check only this property: agreement, durability, recovery, delivery or progress")
)

func isChecked(property string) bool {
	return *exhaustiveProperty == "" || *exhaustiveProperty == property
}

// explorer searches all states breadth first; see exhaustive_model_test.go.
type explorer struct {
	quorums    quorums
	phaseCount int
	majorities []uint // Bit sets.
	firstVotes []step

	findStep     func(stepInput) step
	listSteps    func(stepSource) []step
	findDecision func(history) symbol
	// listDecisions returns the decisions that follow from subsets of one phase.
	listDecisions func(ballotCounts) [symbolCount]bool
	// listDeliveries is the same for findModelDelivery.
	listDeliveries func(ballotCounts) [symbolCount]bool
	findAdoption   func([topology.MaxRegionCount]modelReplica) symbol
	isDeadlocked   func(survivors) bool

	// Coverage: the numbers of states that allow each decision, and of steps by symbol.
	decisionCounts, stepCounts [symbolCount]int
	// undecidedDeliveryCount counts the sets of ballots that bound the slot but leave the attempt undecided.
	undecidedDeliveryCount int
}

// stepSource determines the steps of a replica.
type stepSource struct {
	replica modelReplica
	sent    history
}

// newStepSource keeps, of the other phases, one ballot of each kind that matters.
func newStepSource(r modelReplica, sent history) stepSource {
	for number := range sent {
		for s := range symbolCount {
			if number > int(r.phase) && s >= symbolIn {
				sent[number][s] = 0
			} else if number != int(r.phase) {
				sent[number][s] = min(sent[number][s], 1)
			}
		}
	}
	return stepSource{r, sent}
}

// survivors is a set of running replicas, and the ballots sent in the highest of
// their phases, and one vote of each kind sent in the next.
type survivors struct {
	replicas      [topology.MaxRegionCount]modelReplica // Ascending by phase; then zero.
	count         int
	current, next ballotCounts
}

func newExplorer(replicaCount, phaseCount int) *explorer {
	q := newQuorums(replicaCount)
	e := &explorer{quorums: q, phaseCount: phaseCount, findAdoption: protocoltest.MemoizeFunction(findModelAdoption)}
	e.firstVotes = []step{{1, symbolYes, true}, {1, symbolNo, false}}
	for set := range uint(1) << q.total {
		if bits.OnesCount(set) > q.total/2 {
			e.majorities = append(e.majorities, set)
		}
	}
	e.findStep = protocoltest.MemoizeFunction(func(input stepInput) step { return findStep(q, input) })
	e.findDecision = protocoltest.MemoizeFunction(func(heard history) symbol { return findModelDecision(q, heard) })
	e.listSteps, e.isDeadlocked = protocoltest.MemoizeFunction(e.computeSteps), protocoltest.MemoizeFunction(e.computeDeadlock)
	e.listDecisions = protocoltest.MemoizeFunction(func(sent ballotCounts) (decisions [symbolCount]bool) {
		for _, heard := range sent.listSubsets(ballotCounts{}) {
			decisions[e.findDecision(history{1: heard})] = true
		}
		return decisions
	})
	e.listDeliveries = protocoltest.MemoizeFunction(e.computeDeliveries)
	return e
}

// computeDeliveries combines each subset of one phase with each way in which another phase
// can matter without deciding the attempt: not at all, by a vote that lists it or does not,
// and by confirms that bound the slot.
func (e *explorer) computeDeliveries(sent ballotCounts) (deliveries [symbolCount]bool) {
	for _, heard := range sent.listSubsets(ballotCounts{}) {
		for _, other := range []ballotCounts{{}, {symbolYes: 1}, {symbolNo: 1}, {symbolUnsure: uint8(e.quorums.majority)}} {
			deliveries[findModelDelivery(e.quorums, history{1: other, 2: heard})] = true
			deliveries[findModelDelivery(e.quorums, history{1: heard, 2: other})] = true
		}
		if _, isBounded, isDecided := buildInstance(modelReplica{}, history{1: heard}).findCandidates(e.quorums); isBounded && !isDecided {
			e.undecidedDeliveryCount++
		}
	}
	return deliveries
}

// checkDelivery checks the gate, which tells execution of single batches before their slot
// is decided. Ballots are never withdrawn, so whatever a replica may be told in s, it may
// also have been told in every later state. No replica may then be told, or decide, the
// opposite, and every new generation must begin with unanimous votes for it.
func (e *explorer) checkDelivery(s *modelState, canDecide [symbolCount]bool) error {
	var canDeliver [symbolCount]bool
	for _, sent := range s.sent {
		for delivery, isPossible := range e.listDeliveries(sent) {
			canDeliver[delivery] = canDeliver[delivery] || isPossible
		}
	}
	for _, outcome := range [...]struct{ delivery, opposite, vote symbol }{{symbolIn, symbolOut, symbolYes}, {symbolOut, symbolIn, symbolNo}} {
		if !canDeliver[outcome.delivery] {
			continue
		}
		if canDeliver[outcome.opposite] || canDecide[outcome.opposite] {
			return fmt.Errorf("delivery is violated: the attempt can be delivered as %v and decided as %v", outcome.delivery, outcome.opposite)
		}
		for _, set := range e.majorities {
			group := selectReplicas(s, set)
			if vote := e.findAdoption(group.replicas); vote != outcome.vote {
				return fmt.Errorf("delivery is violated: the attempt can be delivered as %v, but the states %v yield vote %v", outcome.delivery, slices.Clone(group.replicas[:group.count]), vote)
			}
		}
	}
	return nil
}

// selectReplicas returns the replicas in the bit set.
func selectReplicas(s *modelState, set uint) (group survivors) {
	for index, r := range s.replicas {
		if set>>index&1 != 0 {
			group.replicas[group.count] = r
			group.count++
		}
	}
	return group
}

func (e *explorer) computeSteps(source stepSource) (steps []step) {
	r := source.replica
	if r.phase == 0 {
		return e.firstVotes
	}
	contexts := []history{{}, {}}
	copy(contexts[1][:r.phase], source.sent[:])
	for number := int(r.phase) + 1; number <= e.phaseCount; number++ {
		for _, vote := range []symbol{symbolYes, symbolNo} {
			for _, context := range contexts[:2] {
				if context[number][vote] = 1; source.sent[number][vote] > 0 {
					contexts = append(contexts, context)
				}
			}
		}
	}
	var own ballotCounts
	own.addSymbols(r.vote, r.confirm)
	subsets := source.sent[r.phase].listSubsets(own)
	for _, heard := range contexts {
		for _, heard[r.phase] = range subsets {
			for choices := range 4 {
				next := e.findStep(stepInput{r, heard, r.hasLoggedBody || choices&1 != 0, choices&2 != 0})
				next.hasBody = next.hasBody && next.symbol == symbolYes
				if next.symbol != symbolNone && int(next.phase) <= e.phaseCount && !slices.Contains(steps, next) {
					steps = append(steps, next)
				}
			}
		}
	}
	return steps
}

// computeDeadlock reports whether the survivors can all be waiting, undecided,
// after they have exchanged their ballots and bodies and every timer has expired.
// They may have heard any of the stopped replicas' ballots.
func (e *explorer) computeDeadlock(s survivors) bool {
	running := s.replicas[:s.count]
	highest := running[s.count-1].phase
	var exchanged ballotCounts
	hasBody := false
	for _, r := range running {
		if hasBody = hasBody || r.hasLoggedBody; r.phase == highest {
			exchanged.addSymbols(r.vote, r.confirm)
		}
	}
	for _, next := range s.next.listSubsets(ballotCounts{}) {
		for _, current := range s.current.listSubsets(exchanged) {
			var heard history
			copy(heard[highest:], []ballotCounts{current, next})
			canProceed := func(r modelReplica) bool {
				ownHeard := heard
				if r.phase < highest {
					ownHeard[r.phase].addSymbols(r.vote, r.confirm)
				}
				return e.findStep(stepInput{r, ownHeard, hasBody, true}).symbol != symbolNone
			}
			if e.findDecision(heard) == symbolNone && !slices.ContainsFunc(running, canProceed) {
				return true
			}
		}
	}
	return false
}

func (e *explorer) checkState(s *modelState) error {
	q := e.quorums
	var canDecide [symbolCount]bool
	canDecide[e.findDecision(s.sent)] = true
	for _, sent := range s.sent {
		for decision, isPossible := range e.listDecisions(sent) {
			canDecide[decision] = canDecide[decision] || isPossible
		}
	}
	if canDecide[symbolIn] && canDecide[symbolOut] && isChecked("agreement") {
		return errors.New("agreement is violated: both IN and OUT can be decided")
	}
	bodyCount, expectedVote := 0, symbolNone
	for _, r := range s.replicas {
		if r.hasLoggedBody {
			bodyCount++
		}
	}
	if canDecide[symbolIn] {
		if bodyCount <= q.total/2 && isChecked("durability") {
			return fmt.Errorf("durability is violated: IN can be decided with the body in %d logs", bodyCount)
		}
		expectedVote = symbolYes
		e.decisionCounts[symbolIn]++
	} else if canDecide[symbolOut] {
		expectedVote = symbolNo
		e.decisionCounts[symbolOut]++
	}
	for _, set := range e.majorities {
		if err := e.checkMajority(s, set, expectedVote); err != nil {
			return err
		}
	}
	if !isChecked("delivery") {
		return nil
	}
	return e.checkDelivery(s, canDecide)
}

// checkMajority checks that the replicas in the bit set make progress on their
// own, and that their states carry a decision into a new generation.
func (e *explorer) checkMajority(s *modelState, set uint, expectedVote symbol) error {
	group := selectReplicas(s, set)
	members := group.replicas[:group.count]
	if expectedVote != symbolNone && isChecked("recovery") {
		if vote := e.findAdoption(group.replicas); vote != expectedVote {
			return fmt.Errorf("recovery is violated: the states %v yield vote %v, expected %v", slices.Clone(members), vote, expectedVote)
		}
	}
	// A replica without a vote will close the slot.
	if members[0].phase == 0 || !isChecked("progress") {
		return nil
	}
	highest := int(members[group.count-1].phase)
	if group.current = s.sent[highest]; highest < e.phaseCount {
		group.next[symbolYes], group.next[symbolNo] = min(s.sent[highest+1][symbolYes], 1), min(s.sent[highest+1][symbolNo], 1)
	}
	if e.isDeadlocked(group) {
		return fmt.Errorf("progress is violated: deadlock if only %v run", slices.Clone(members))
	}
	return nil
}

// exploreStates returns the number of states, or a violation with a shortest trace.
func (e *explorer) exploreStates() (int, error) {
	type visit struct {
		state   modelState
		parent  int32
		replica modelReplica
		step    step
	}
	visits := []visit{{}}
	seen := map[modelState]struct{}{}
	for i := 0; i < len(visits); i++ {
		s := visits[i].state
		if err := e.checkState(&s); err != nil {
			var trace []string
			for v := visits[i]; v.step.symbol != symbolNone; v = visits[v.parent] {
				trace = append(trace, fmt.Sprintf("a replica at %v casts %v in phase %d", v.replica, v.step.symbol, v.step.phase))
			}
			slices.Reverse(trace)
			return i, fmt.Errorf("%w, after:\n%s", err, strings.Join(trace, "\n"))
		}
		for index, r := range s.replicas[:e.quorums.total] {
			if index > 0 && r == s.replicas[index-1] {
				continue
			}
			for _, next := range e.listSteps(newStepSource(r, s.sent)) {
				isVote := next.symbol < symbolIn
				if isVote && next.phase <= r.phase || !isVote && (next.phase != r.phase || r.confirm != symbolNone) {
					return i, fmt.Errorf("a replica at %v casts %v in phase %d, out of order", r, next.symbol, next.phase)
				}
				e.stepCounts[next.symbol]++
				successor := s.applyStep(e.quorums.total, index, next)
				if _, ok := seen[successor]; !ok {
					seen[successor] = struct{}{}
					visits = append(visits, visit{successor, int32(i), r, next})
				}
			}
		}
	}
	return len(visits), nil
}

func TestExhaustiveConsensus(t *testing.T) { checkConsensus(t, *exhaustivePhaseCount, false) }

// Names triple the states, so this search ends one phase earlier.
func TestExhaustiveConsensusWithAbsentRegions(t *testing.T) {
	checkConsensus(t, *exhaustivePhaseCount-1, true)
}

func checkConsensus(t *testing.T, phaseCount int, namesAbsentRegions bool) {
	require.True(t, 1 <= phaseCount && phaseCount <= maxModelPhaseCount, "-exhaustive.phases is out of range")
	require.Contains(t, []string{"", "agreement", "durability", "recovery", "delivery", "progress"}, *exhaustiveProperty)
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			e := newExplorer(replicaCount, phaseCount)
			if namesAbsentRegions {
				e.firstVotes = append(e.firstVotes, step{1, symbolLoneYes, true})
			}
			stateCount, err := e.exploreStates()
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states; IN can be decided in %d, OUT in %d", stateCount, e.decisionCounts[symbolIn], e.decisionCounts[symbolOut])
			for s := symbolYes; s < symbolCount; s++ {
				require.Equal(t, s != symbolLoneYes || namesAbsentRegions, e.stepCounts[s] > 0, "whether %v is ever cast", s)
			}
			require.NotContains(t, e.decisionCounts[symbolIn:symbolUnsure], 0, "a decision is never reached")
			require.True(t, e.undecidedDeliveryCount > 0 || !isChecked("delivery"), "no slot is delivered before its decision")
		})
	}
}
