package ordering

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// Only first votes name absent regions, so this checker covers phase 1: every vote of every replica with every set of
// absent regions, and every subset of those votes that a replica may have heard. The replicas that vote YES come first,
// and a NO names every other region or none. What it establishes is all that TestExhaustiveConsensus needs of a first phase:
// the confirms hold at most one of IN and OUT, and none that contradicts a fast decision or unanimous votes. Next votes
// and new generations read no absent regions, and TestExhaustiveConsensusWithAbsentRegions explores them after such a phase.

// absenceChecker holds one assignment of first votes.
type absenceChecker struct {
	quorums  quorums
	votes    []wire.Ballot
	yesCount int

	assignmentCount, resolvedSplitCount int
}

// checkAssignments tries every set of absent regions for the votes from index on.
func (c *absenceChecker) checkAssignments(index int) error {
	if index == len(c.votes) {
		c.assignmentCount++
		return c.checkVotes()
	}
	otherRegions := uint8(1<<len(c.votes)-1) &^ (1 << index)
	for regions := otherRegions; ; regions = (regions - 1) & otherRegions {
		if c.votes[index].AbsentRegions = regions; index < c.yesCount || regions == otherRegions || regions == 0 {
			if err := c.checkAssignments(index + 1); err != nil {
				return fmt.Errorf("%w; replica %d names %05b", err, index, regions)
			}
		}
		if regions == 0 {
			return nil
		}
	}
}

func (c *absenceChecker) checkVotes() error {
	q, allRegions := c.quorums, uint8(1<<len(c.votes)-1)
	var canConfirm, canDecide [symbolCount]bool
	in := instance{first: 1, last: 1, phases: make([]phase, 1)}
	for heard := range allRegions + 1 {
		if bits.OnesCount8(heard) < q.majority {
			continue
		}
		p, areAbsentRegionsExact := &in.phases[0], true
		*p = phase{number: 1}
		for region := range c.votes {
			if vote := &c.votes[region]; heard>>region&1 != 0 {
				p.addBallot(vote)
				areAbsentRegionsExact = areAbsentRegionsExact && (region >= c.yesCount || vote.AbsentRegions == allRegions&^heard)
			}
		}
		ballot := p.buildConfirm(q)
		confirm := getSymbol(&ballot)
		canConfirm[confirm] = true
		if included, ok := in.findIDDecision(q, modelAttemptID); ok {
			canDecide[map[bool]symbol{true: symbolIn, false: symbolOut}[included]] = true
		}
		t := p.countBallots(modelAttemptID)
		switch {
		case confirm == symbolIn && t.yes < q.majority:
			return fmt.Errorf("durability is violated: the votes of %05b yield IN with %d YES", heard, t.yes)
		case areAbsentRegionsExact && (confirm == symbolUnsure || confirm == symbolOut && t.yes >= q.majority):
			return fmt.Errorf("progress is violated: the votes of %05b name all other replicas, and yield %v", heard, confirm)
		case confirm == symbolOut && t.no < q.majority:
			c.resolvedSplitCount++
		}
	}
	switch {
	case (canConfirm[symbolIn] || canDecide[symbolIn]) && (canConfirm[symbolOut] || canDecide[symbolOut]):
		return fmt.Errorf("agreement is violated: %d YES yield both IN and OUT", c.yesCount)
	case c.yesCount == q.total && canConfirm[symbolOut]:
		return fmt.Errorf("recovery is violated: %d YES, which may repeat a decision, yield OUT", c.yesCount)
	}
	return nil
}

func TestExhaustiveAbsentRegions(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			t.Parallel()
			c := absenceChecker{quorums: newQuorums(replicaCount), votes: make([]wire.Ballot, replicaCount)}
			for ; c.yesCount <= replicaCount; c.yesCount++ {
				for region := range c.votes {
					if c.votes[region] = *symbolNo.buildBallot(region, 1); region < c.yesCount {
						c.votes[region] = *symbolYes.buildBallot(region, 1)
					}
				}
				require.NoError(t, c.checkAssignments(0))
			}
			t.Logf("%d assignments; %d sets of votes yield OUT without a majority of NO", c.assignmentCount, c.resolvedSplitCount)
			require.Positive(t, c.resolvedSplitCount)
		})
	}
}
