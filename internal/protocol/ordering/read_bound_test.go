package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// Each replica has cast nothing in slot 1, a YES, or a YES and an IN. The bound of any majority covers the slot if those
// ballots include the batch, and does not if only one of them is a ballot of that majority.
func TestReadBoundCoversEveryInclusion(t *testing.T) {
	const id = wire.AttemptID(1)
	for _, regionCount := range []int{1, 3, 5} {
		q, stateCount := newQuorums(regionCount), 1<<(2*regionCount)
		for ballots := range stateCount {
			in, bounds := new(instance), make([]*wire.ReadBound, regionCount)
			for region := range bounds {
				cast := state.Slot(ballots >> (2 * region) & 3)
				bounds[region] = &wire.ReadBound{Voted: min(cast, 1), Confirmed: cast / 2}
				for _, kind := range []wire.BallotKind{wire.Vote, wire.Confirm}[:min(cast, 2)] {
					in.addBallot(&wire.Ballot{Kind: kind, Replica: region, Phase: 1, First: 1, Last: 1, IDs: []wire.AttemptID{id}})
				}
			}
			isIncluded, _ := in.findIDDecision(q, id)
			for answerCount := q.majority; answerCount <= regionCount; answerCount++ { // The regions are symmetric.
				bound, ballotCount := FindReadBound(bounds[:answerCount], regionCount), state.Slot(0)
				for _, answer := range bounds[:answerCount] {
					ballotCount += answer.Voted + answer.Confirmed
				}
				require.True(t, bound == 1 || !isIncluded, "ballots %b of %d regions", ballots, regionCount)
				require.True(t, bound == 0 || ballotCount > 1 || regionCount == 1, "ballots %b of %d regions", ballots, regionCount)
			}
		}
	}
}
