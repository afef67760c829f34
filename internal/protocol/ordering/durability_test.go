package ordering_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

func (g *group) requireMajorityDurable(expected state.Slot) {
	g.t.Helper()
	g.runFor(time.Second)
	for region, m := range g.members {
		require.Equal(g.t, expected, m.majorityDurable, "replica %d", region)
	}
}

func TestDurableSlotOfAGroupIsThatOfItsMajority(t *testing.T) {
	g := startGroup(t, 5)
	for region, durable := range []state.Slot{50, 10, 40, 20, 30} {
		g.members[region].durable = durable
	}
	g.requireMajorityDurable(30)
}

func TestRebuildLastsUntilTheStoreHasResolvedWhatAPeerHad(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		g := startGroup(t, regionCount)
		g.members[1].durable = 20
		g.runFor(time.Second)
		g.members[0].chunks = nil
		g.startMember(0, false)
		rebuilt := g.members[0]
		rebuilt.durable = 19
		g.runFor(longTimeout)
		require.True(t, rebuilt.IsVoting() && rebuilt.IsRebuilding())
		rebuilt.durable = 20
		g.runUntil("the end of the rebuild", func() bool { return !rebuilt.IsRebuilding() })
	}
}

func TestDelayedAnnouncementOfALostDiskCompletesNoMajority(t *testing.T) {
	g := startGroup(t, 3)
	g.members[0].durable = 20
	var delayed []delayedMessage
	g.runUntil("an announcement of the slot", func() bool {
		g.inFlight = slices.DeleteFunc(g.inFlight, func(sent delayedMessage) bool {
			announcement, ok := sent.message.(*wire.Announcement)
			if ok = ok && announcement.Durable == 20; ok {
				delayed = append(delayed, sent)
			}
			return ok
		})
		return len(delayed) > 0
	})
	g.members[0].chunks = nil
	g.startMember(0, false)
	g.runUntil("the end of the rebuild", func() bool { return !g.members[0].IsRebuilding() })

	g.members[1].durable, g.inFlight = 20, append(g.inFlight, delayed...)
	g.requireMajorityDurable(0)
}

func TestRebuildLastsUntilTheAdoptedSlotsAreApplied(t *testing.T) {
	g := startGroup(t, 3)
	attempt := g.leaveVotesUndecided()
	g.isDropped, g.members[0].chunks = isMessage[*wire.Consensus], nil
	g.startMember(0, false)
	rebuilt := g.members[0]
	g.requireUndecided(attempt)
	require.True(t, rebuilt.IsVoting() && rebuilt.IsRebuilding())
	g.isDropped = nil
	g.runUntil("the end of the rebuild", func() bool { return !rebuilt.IsRebuilding() })
	require.True(t, rebuilt.included[attempt.Ref])
}

func TestRebuildTargetSurvivesARestartOfAllReplicas(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		g := startGroup(t, regionCount)
		g.members[0].chunks = nil
		for region := range g.members {
			g.startMember(region, false)
		}
		rebuilt := g.members[0]
		rebuilt.durable, g.members[1].durable = 19, 20
		g.isDropped = func(from, _ topology.NodeID, message wire.Message) bool { // Only its messages as an untrusted replica carry the slot.
			switch message := message.(type) {
			case *wire.Announcement:
				if from == 1 && message.IsVoting {
					message.HighestDurable = 0
				}
			case *wire.State:
				return from == 1 && message.Status >= wire.StatusTrustedIncomplete
			}
			return false
		}
		if regionCount == 3 {
			g.attestMember(rebuilt)
		}
		g.runFor(longTimeout)
		require.True(t, rebuilt.IsVoting() && rebuilt.IsRebuilding())
		rebuilt.durable = 20
		g.runUntil("the end of the rebuild", func() bool { return !rebuilt.IsRebuilding() })
	}
}

func TestRebuildDoesNotWaitForAFutureVoteThatNoStateHolds(t *testing.T) {
	g := startGroup(t, 3)
	futureSlot := startSlot + state.Slot(time.Hour/state.SlotWidth)
	relayed := &wire.Consensus{Ballots: []wire.Ballot{{Kind: wire.Vote, Phase: 1, Replica: 1, First: futureSlot, Last: futureSlot}}}
	g.isDropped = func(_, _ topology.NodeID, message wire.Message) bool {
		if announcement, ok := message.(*wire.Announcement); ok {
			relayed.Generation = announcement.Generation
		}
		return false
	}
	g.runFor(time.Second)
	g.members[1].chunks = nil
	g.startMember(0, false)
	g.startMember(1, false)
	g.members[0].handleInput(2, relayed)
	g.attestMember(g.members[1])
	require.True(t, g.waitForDecision(g.sendAttemptOnceVoting()))
}

// A decision replaces the ballots of its slot, so no vote is adopted for it.
func TestRebuildLastsUntilADecidedSlotAboveTheAdoptedOnesIsApplied(t *testing.T) {
	g := startGroup(t, 3)
	decidedSlot := startSlot + state.Slot(5*time.Second/state.SlotWidth)
	g.members[1].chunks = nil
	g.startMember(0, false)
	g.startMember(1, false)
	rebuilt := g.members[1]
	rebuilt.handleInput(2, &wire.Consensus{Ballots: []wire.Ballot{{Kind: wire.Decision, First: decidedSlot, Last: decidedSlot}}})
	g.attestMember(rebuilt)
	g.runUntil("the end of the rebuild", func() bool { return !rebuilt.IsRebuilding() })
	require.GreaterOrEqual(t, rebuilt.deliveredTo, decidedSlot)
}
