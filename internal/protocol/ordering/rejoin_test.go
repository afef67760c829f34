package ordering_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

func (g *group) waitUntilVoting() {
	g.t.Helper()
	g.runUntil("every running replica to vote", func() bool {
		return !slices.ContainsFunc(g.members, func(m *member) bool { return m.Replica != nil && !m.IsVoting() })
	})
}

// restartAsLearner returns a new process of region, which has not caught up and has its fence.
func (g *group) restartAsLearner(region int) *member {
	g.startMember(region, false)
	g.members[region].context.View.Stage = wire.CatchingUp
	g.runFor(2 * time.Second)
	return g.members[region]
}

func TestReplicaOnlyLearnsUntilItHasCaughtUp(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		g := startGroup(t, regionCount)
		counters := &g.members[1].context.Counters
		changeCount, learner := counters[protocol.GenerationChanges], g.restartAsLearner(0)
		late := g.newAttempt(0)
		require.True(t, g.waitForDecision(g.sendAttempt(regionCount)))
		learner.receiveBatch(late)
		g.runFor(longTimeout)
		require.False(t, learner.IsVoting())
		require.Empty(t, learner.notices, "no batch is late at a replica that does not vote")

		learner.context.View.Stage = wire.Active
		g.waitUntilVoting()
		for region := regionCount/2 + 1; region < regionCount; region++ {
			g.stopMembers(region)
		}
		require.True(t, g.waitForDecision(g.sendAttempt(regionCount/2+1)))
		require.Equal(t, changeCount, counters[protocol.GenerationChanges])
	}
}

func TestNoReplicaWaitsForTheVoteOfALearner(t *testing.T) {
	g := startGroup(t, 5)
	g.restartAsLearner(4)
	context := g.members[0].context
	for _, member := range g.members { // No vote is overdue, so none names the learner as absent.
		member.context.View.RoundTrips[4] = time.Minute
	}
	g.sendAttempt(2)
	g.sendAttempt(5)
	g.runFor(2 * oneWayDelay)
	require.Positive(t, context.Counters[protocol.UnsureConfirms])
}

// Its fence makes it trusted, although only two trusted peers remain.
func TestLearnerVotesBeforeItHasCaughtUpIfTheGroupStalls(t *testing.T) {
	g := startGroup(t, 5)
	g.restartAsLearner(0)
	g.stopMembers(3, 4)
	g.waitUntilVoting()
	require.True(t, g.waitForDecision(g.sendAttempt(3)))
}

// They need three round trips: for the incarnations, the states and the claims.
func TestLearnersThatHearNoMajorityOfVotersStartAGenerationAtOnce(t *testing.T) {
	for _, regionCount := range []int{1, 3, 5} {
		g := startGroup(t, regionCount)
		g.leaveVotesUndecided()
		for region := range regionCount/2 + 1 {
			g.startMember(region, false)
		}
		start := g.now
		g.waitUntilVoting()
		require.Less(t, g.now-start, 7*oneWayDelay, "%d regions", regionCount)
	}
}

func TestIsolatedLearnerStartsNoGeneration(t *testing.T) {
	g := startGroup(t, 5)
	changeCount := g.members[1].context.Counters[protocol.GenerationChanges]
	g.isDropped = func(from, to topology.NodeID, _ wire.Message) bool { return from == 0 || to == 0 }
	g.startMember(0, false)
	g.runFor(longTimeout)
	g.isDropped = nil
	g.waitUntilVoting()
	require.Equal(t, changeCount, g.members[1].context.Counters[protocol.GenerationChanges])
}

func TestReplicaRejoinsAndVotesThroughOnePeer(t *testing.T) {
	g := startGroup(t, 5)
	changeCount := g.members[1].context.Counters[protocol.GenerationChanges]
	g.isDropped = func(from, to topology.NodeID, _ wire.Message) bool { return min(from, to) == 0 && max(from, to) > 1 }
	g.startMember(0, false)
	g.waitUntilVoting()
	g.stopMembers(3, 4)
	g.runFor(longTimeout)
	require.True(t, g.waitForDecision(g.sendAttempt(3)))
	require.Equal(t, changeCount, g.members[1].context.Counters[protocol.GenerationChanges])
}

func TestLearnerDoesNotWaitForAFenceFromAClockThatWasBrieflyAhead(t *testing.T) {
	g := startGroup(t, 3)
	g.isDropped = func(_, _ topology.NodeID, message wire.Message) bool {
		if announcement, ok := message.(*wire.Announcement); ok {
			announcement.Reserved, g.isDropped = announcement.Reserved+state.Slot(time.Hour/state.SlotWidth), nil
		}
		return false
	}
	g.runFor(time.Second)
	g.startMember(0, false)
	g.waitUntilVoting()
}

func TestIsolatedReplicaVotesOnlyUpToItsHorizon(t *testing.T) {
	g := startGroup(t, 3)
	var lastVoted state.Slot
	g.isDropped = func(from, to topology.NodeID, message wire.Message) bool {
		if sent, ok := message.(*wire.Consensus); ok && from == 0 {
			lastVoted = max(lastVoted, sent.Ballots[len(sent.Ballots)-1].Last)
		}
		return from == 0 || to == 0
	}
	isolatedAt := g.members[0].context.ClusterTime
	g.runFor(longTimeout)
	require.InDelta(t, time.Second, lastVoted.GetEndTime()-isolatedAt, float64(250*time.Millisecond))
}

// leaveVotesUndecided makes every replica log a vote that no other receives.
func (g *group) leaveVotesUndecided() *wire.Batch {
	g.isDropped = isMessage[*wire.Consensus]
	attempt := g.sendAttempt(len(g.members))
	g.runFor(oneWayDelay)
	g.isDropped, g.inFlight = nil, nil
	return attempt
}

func TestFirstVotesOfAGenerationWaitForTheirReservation(t *testing.T) {
	g := startGroup(t, 3)
	attempt := g.leaveVotesUndecided()
	g.isDropped = func(_, _ topology.NodeID, message wire.Message) bool {
		announcement, ok := message.(*wire.Announcement)
		return ok && announcement.IsParticipant
	}
	for region := range g.members {
		g.startMember(region, false)
	}
	g.requireUndecided(attempt)
	g.isDropped = nil
	require.True(t, g.waitForDecision(attempt))
}

func TestReplicaAcknowledgesAnIncarnationOnlyAfterItsFsync(t *testing.T) {
	g := startGroup(t, 3)
	g.members[1].diskStalled = true
	incarnations := map[uint64]bool{}
	g.isDropped = func(from, _ topology.NodeID, message wire.Message) bool {
		if announcement, ok := message.(*wire.Announcement); ok && from == 1 {
			incarnations[announcement.Incarnations[0]] = true
		}
		return false
	}
	g.runFor(time.Second)
	g.startMember(0, false)
	g.runFor(time.Second)
	require.Len(t, incarnations, 1)
	g.members[1].diskStalled = false
	g.runFor(time.Second)
	require.Len(t, incarnations, 2)
}
