package ordering

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// The exhaustive checker explores one attempt ID in one generation. Every ballot
// and decision comes from the real instance type. Four reductions keep the state
// space small:
//
//   - Deliveries are not steps. A replica acts on its own ballots and any subset
//     of those sent, chosen anew each time, which includes every loss, delay,
//     duplication and relay.
//   - Replicas are interchangeable, so ballots are counted and replicas sorted.
//   - The attempt can reach a replica at any time, and the wait for votes can end
//     at any time, so both are choices of a step, not state.
//   - Of earlier phases a replica has heard one ballot of each kind or nothing,
//     and of later phases one vote or nothing.
//
// A replica keeps casting ballots after the ID is decided, as it does while
// another ID keeps the slot open. The ID stands for any batch, also one that the replica
// which delivers the slot has never heard of.
//
// A first YES names either no absent region or all others, which keeps replicas interchangeable. That yields each
// confirm that other names could yield from the same votes; TestExhaustiveAbsentRegions tries those in phase 1.

const modelAttemptID wire.AttemptID = 7

const maxModelPhaseCount = 5

// symbol is what a ballot says about the attempt.
type symbol uint8

const (
	symbolNone symbol = iota
	symbolYes
	symbolLoneYes // A first vote that names every other region as absent.
	symbolNo
	symbolIn
	symbolOut
	symbolUnsure
	symbolCount
)

func (s symbol) String() string {
	return [...]string{"-", "YES", "LONE YES", "NO", "IN", "OUT", "UNSURE"}[s]
}

func (s symbol) isYes() bool { return s == symbolYes || s == symbolLoneYes }

func (s symbol) buildBallot(replica, phaseNumber int) *wire.Ballot {
	ballot := &wire.Ballot{Kind: wire.Vote, Replica: replica, Phase: phaseNumber, First: 1, Last: 1}
	if s >= symbolIn {
		ballot.Kind = wire.Confirm
	}
	switch s {
	case symbolYes, symbolIn:
		ballot.IDs = []wire.AttemptID{modelAttemptID}
	case symbolLoneYes:
		ballot.IDs, ballot.AbsentRegions = []wire.AttemptID{modelAttemptID}, (1<<topology.MaxRegionCount-1)&^(1<<replica)
	case symbolUnsure:
		ballot.Unsure = []wire.AttemptID{modelAttemptID}
	}
	return ballot
}

func getSymbol(ballot *wire.Ballot) symbol {
	switch isListed := slices.Contains(ballot.IDs, modelAttemptID); {
	case ballot.Kind == wire.Vote && isListed:
		return symbolYes
	case ballot.Kind == wire.Vote:
		return symbolNo
	case isListed:
		return symbolIn
	case slices.Contains(ballot.Unsure, modelAttemptID):
		return symbolUnsure
	}
	return symbolOut
}

// ballotCounts is a multiset of the ballots of one phase. Element symbolNone is 0.
type ballotCounts [symbolCount]uint8

func (c *ballotCounts) addSymbols(symbols ...symbol) {
	for _, s := range symbols {
		if s != symbolNone {
			c[s]++
		}
	}
}

// listSubsets returns every multiset that includes required and is included in c.
func (c ballotCounts) listSubsets(required ballotCounts) []ballotCounts {
	subsets := []ballotCounts{required}
	for s := range c {
		for _, subset := range subsets {
			for subset[s]++; subset[s] <= c[s]; subset[s]++ {
				subsets = append(subsets, subset)
			}
		}
	}
	return subsets
}

// history holds a multiset of ballots for each phase; element 0 is unused.
type history [maxModelPhaseCount + 1]ballotCounts

// modelReplica holds a replica's ballots of its current phase.
type modelReplica struct {
	phase         uint8 // 0 before its first vote.
	vote, confirm symbol
	hasLoggedBody bool
}

func (r modelReplica) String() string {
	return fmt.Sprintf("phase %d %v/%v", r.phase, r.vote, r.confirm)
}

func (r modelReplica) getOrder() int {
	order := int(r.phase)<<8 | int(r.vote)<<5 | int(r.confirm)<<1
	if r.hasLoggedBody {
		order++
	}
	return order
}

// modelState is a state of a group, up to a permutation of its replicas.
type modelState struct {
	sent     history
	replicas [topology.MaxRegionCount]modelReplica
}

// step is a ballot that a replica may cast.
type step struct {
	phase   uint8
	symbol  symbol
	hasBody bool
}

func (s modelState) applyStep(replicaCount, index int, next step) modelState {
	r := &s.replicas[index]
	if next.symbol < symbolIn {
		*r = modelReplica{phase: next.phase, vote: next.symbol, hasLoggedBody: r.hasLoggedBody || next.symbol.isYes() && next.hasBody}
	} else {
		r.confirm = next.symbol
	}
	s.sent[next.phase].addSymbols(next.symbol)
	slices.SortFunc(s.replicas[:replicaCount], func(a, b modelReplica) int { return cmp.Compare(a.getOrder(), b.getOrder()) })
	return s
}

// buildInstance returns the instance of a replica that has heard the given ballots.
func buildInstance(r modelReplica, heard history) *instance {
	in := &instance{first: 1, last: 1}
	for number, counts := range heard {
		var nextReplicas [2]int // For votes and for confirms.
		for s := symbolYes; s < symbolCount; s++ {
			replica := &nextReplicas[s/symbolIn]
			for range counts[s] {
				in.addBallot(s.buildBallot(*replica, number))
				*replica++
			}
		}
	}
	for _, s := range []symbol{r.vote, r.confirm} {
		if s != symbolNone {
			ballot := s.buildBallot(0, int(r.phase))
			in.markCast(ballot)
			in.recordBallot(&pastBallot{Ballot: *ballot})
		}
	}
	return in
}

// stepInput is everything that findNextBallot can observe.
type stepInput struct {
	replica              modelReplica
	heard                history
	hasBody, mayBeUnsure bool
}

// findStep returns a step with symbolNone if the replica waits.
func findStep(q quorums, input stepInput) step {
	hasBodies := func(ids []wire.AttemptID) bool { return input.hasBody || len(ids) == 0 }
	ballot, ok := buildInstance(input.replica, input.heard).findNextBallot(q, hasBodies, func() bool { return input.mayBeUnsure })
	if !ok {
		return step{}
	}
	return step{phase: uint8(ballot.Phase), symbol: getSymbol(&ballot), hasBody: input.hasBody}
}

// findModelDecision returns symbolIn, symbolOut or symbolNone.
func findModelDecision(q quorums, heard history) symbol {
	decision, ok := buildInstance(modelReplica{}, heard).findDecision(q)
	if !ok {
		return symbolNone
	}
	return getSymbol(&wire.Ballot{Kind: wire.Confirm, IDs: decision})
}

// findModelDelivery returns what execution is told of the attempt: symbolOut if the slot
// is delivered without it, or else its own decision, or else symbolNone.
func findModelDelivery(q quorums, heard history) symbol {
	in := buildInstance(modelReplica{}, heard)
	candidates, isBounded, _ := in.findCandidates(q)
	switch included, isDecided := in.findIDDecision(q, modelAttemptID); {
	case isBounded && !slices.Contains(candidates, modelAttemptID) || isDecided && !included:
		return symbolOut
	case isDecided:
		return symbolIn
	}
	return symbolNone
}

// findModelAdoption returns the first vote of a new generation that follows from
// the states of members, or symbolNone if it is a vote by arrival.
func findModelAdoption(members [topology.MaxRegionCount]modelReplica) symbol {
	in := &instance{first: 1, last: 1}
	for index, r := range members {
		for _, s := range []symbol{r.vote, r.confirm} {
			if s != symbolNone {
				in.recordBallot(&pastBallot{Ballot: *s.buildBallot(index, int(r.phase))})
			}
		}
	}
	ids, ok := in.findAdoptedVote(1<<len(members) - 1)
	if !ok {
		return symbolNone
	}
	return getSymbol(&wire.Ballot{Kind: wire.Vote, IDs: ids})
}
