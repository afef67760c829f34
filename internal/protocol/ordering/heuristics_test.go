package ordering_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

func isMessage[T wire.Message](_, _ topology.NodeID, message wire.Message) bool {
	_, ok := message.(T)
	return ok
}

// sendAttempts gives all replicas an attempt after each interval.
func (g *group) sendAttempts(attemptCount int, interval time.Duration) {
	for range attemptCount {
		attempt := g.newAttempt(10 * time.Millisecond)
		for _, m := range g.members {
			m.receiveBatch(attempt)
		}
		g.runFor(interval)
	}
}

// sendSlot gives all replicas but the first batchCount batches of one slot, and returns the last.
func (g *group) sendSlot(batchCount int) (attempt *wire.Batch) {
	for range batchCount {
		attempt = g.newAttempt(10 * time.Millisecond)
		for _, m := range g.members[1:] {
			m.receiveBatch(attempt)
		}
	}
	g.sendAttempt(len(g.members))
	return attempt
}

func TestConfirmsShareTheFsyncOfVotesUnderLoad(t *testing.T) {
	const attemptCount = 200
	g := startGroup(t, 5)
	g.jitter = oneWayDelay
	chunkCount := len(g.members[0].chunks)
	g.sendAttempts(attemptCount, 2*state.SlotWidth)
	require.LessOrEqual(t, len(g.members[0].chunks)-chunkCount, attemptCount*11/10)
}

func TestReplicaWhoseClockIsBehindVotesWithTheMajority(t *testing.T) {
	g := startGroup(t, 5)
	g.stopMembers(4)
	g.members[0].context.View.ClockOffset -= time.Second
	g.isDropped = func(_, _ topology.NodeID, message wire.Message) bool {
		sent, ok := message.(*wire.Consensus)
		return ok && sent.Ballots[0].Kind == wire.Confirm
	}
	attempt := g.sendAttempt(4)
	g.runFor(3 * oneWayDelay)
	require.True(t, g.members[1].hasDecided(attempt) && g.members[1].deliveries[attempt.Slot].FastPath)
}

// The replica would otherwise vote NO on every batch for an hour.
func TestGroupFollowsAReplicaThatHasClosedSlotsFarAhead(t *testing.T) {
	g := startGroup(t, 3)
	view := g.members[0].context.View
	view.ClockOffset += time.Hour
	g.runFor(time.Second)
	view.ClockOffset -= time.Hour
	g.runUntil("the decision of those slots", func() bool { return g.members[1].GetDecidedSlot() > startSlot+state.GetEndedSlot(time.Hour) })
}

func TestReplicaStopsClosingSlotsWhileNoneIsDecided(t *testing.T) {
	g := startGroup(t, 3)
	g.isDropped = isMessage[*wire.Consensus]
	g.sendAttempts(2100, state.SlotWidth)
	chunkCount := len(g.members[0].chunks)
	g.sendAttempts(100, state.SlotWidth)
	require.Empty(t, g.members[0].chunks[chunkCount:])
	g.isDropped = nil
	g.runFor(time.Second)
	require.True(t, g.waitForDecision(g.sendAttempt(3)))
}

func TestLostBatchIsPushedInAnswerToTheVoteWithoutIt(t *testing.T) {
	g := startGroup(t, 5)
	g.isDropped = isMessage[*wire.BodyRequest]
	require.True(t, g.waitForDecision(g.sendSlot(1)))
}

func TestPushedBatchesHaveABudget(t *testing.T) {
	const batchCount = 10_000
	g := startGroup(t, 5)
	g.isDropped = isMessage[*wire.Batch]
	g.sendSlot(batchCount)
	g.runFor(2 * oneWayDelay)
	require.InDelta(t, batchCount/2, g.members[1].context.Counters[protocol.BodiesPushed], batchCount/4)
}

func TestFewMissingBatchesAreRequestedFromAllPeersAndManyFromOne(t *testing.T) {
	for batchCount, expectedCount := range map[int]int{1: 4, 20: 1} {
		g, requestCount := startGroup(t, 5), 0
		g.isDropped = func(from, to topology.NodeID, message wire.Message) bool {
			if isMessage[*wire.BodyRequest](from, to, message) {
				requestCount++
			}
			return false
		}
		require.True(t, g.waitForDecision(g.sendSlot(batchCount)))
		require.Equal(t, expectedCount, requestCount)
	}
}

func TestReplicaThatHearsOnePeerLearnsDecisionsUnasked(t *testing.T) {
	g := startGroup(t, 5)
	g.isDropped = func(from, to topology.NodeID, _ wire.Message) bool { return from == 0 || to == 0 && from > 1 }
	require.True(t, g.waitForDecision(g.sendAttempt(5)))
}

func TestRecoveryWaitsBrieflyForATrustedMajority(t *testing.T) {
	for absence, isTrusted := range map[time.Duration]bool{2 * time.Second: true, 4 * time.Second: false} {
		g := startGroup(t, 5)
		g.isDropped = func(from, to topology.NodeID, _ wire.Message) bool { return from == 4 || to == 4 }
		g.startMember(0, false)
		g.startMember(1, false)
		g.runFor(absence)
		g.isDropped = nil
		g.waitUntilVoting()
		var untrustedCount uint64
		for _, m := range g.members {
			untrustedCount += m.context.Counters[protocol.RecoveriesUntrusted]
		}
		require.Equal(t, isTrusted, untrustedCount == 0)
	}
}
