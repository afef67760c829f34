package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
)

// Replicas that all underestimate their delays would otherwise stay unsure in every phase.
func TestWaitForVotesGrowsWithThePhase(t *testing.T) {
	r := &Replica{context: protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0), quorums: newQuorums(3)}
	r.membership = membership.New(0, 3, membership.Promise{}, 0)
	r.membership.AddAnnouncement(1, &wire.Announcement{IsVoting: true})
	protocoltest.AdvanceTime(r.context, 2*unsureWaitMargin)
	for number, expected := range map[int]bool{1: true, 3: false} {
		require.Equal(t, expected, r.hasVoteWaitEnded(&instance{ownPhase: number, phases: []phase{{number: number}}}))
	}
}
