package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
)

// Replicas that all underestimate their delays would otherwise stay unsure in every phase.
func TestWaitForVotesGrowsWithThePhase(t *testing.T) {
	r := &Replica{context: protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0), quorums: newQuorums(3)}
	r.membership.peers[1].isVoting = true
	protocoltest.AdvanceTime(r.context, 2*unsureWaitMargin)
	for number, expected := range map[int]bool{1: true, 3: false} {
		require.Equal(t, expected, r.hasVoteWaitEnded(&instance{ownPhase: number, phases: []phase{{number: number}}}))
	}
}
