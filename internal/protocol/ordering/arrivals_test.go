package ordering_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// countHeldBatches returns how many of batches the member of region sends in response to a wire.BodyRequest.
func (g *group) countHeldBatches(region int, batches []*wire.Batch) (heldCount int) {
	m, isDropped := g.members[region], g.isDropped
	g.isDropped = func(from, to topology.NodeID, message wire.Message) bool {
		if from == m.context.Self && isMessage[*wire.Batch](from, to, message) {
			heldCount++
		}
		return isDropped(from, to, message)
	}
	for _, batch := range batches {
		m.handleInput(0, &wire.BodyRequest{Slot: batch.Slot, IDs: []wire.AttemptID{batch.ID}})
	}
	g.runTick()
	g.isDropped = isDropped
	return heldCount
}

func TestLaggingParticipantBoundsTheBatchesOfDecidedSlots(t *testing.T) {
	const laggingRegion = 2
	g := startGroup(t, 3)
	g.stopMembers(laggingRegion)
	g.runFor(time.Second)
	// A replica below the floor of its peers' timelines gets no resent ballots, and ignores their states.
	g.isDropped = func(from, to topology.NodeID, message wire.Message) bool {
		return from == laggingRegion && isMessage[*wire.ResendRequest](from, to, message) || to == laggingRegion && isMessage[*wire.State](from, to, message)
	}
	for region := range g.members {
		g.startMember(region, false)
	}
	lagging := g.members[laggingRegion]
	lagging.context.QueueBytes = g.newAttempt(0).GetMemorySize() // One batch exceeds the limit.
	g.runUntil("a majority to vote", func() bool { return g.members[0].IsVoting() && g.members[1].IsVoting() })
	g.runFor(2 * time.Second) // The instances that execution needs next are exempt from the limit, and stay empty.

	var batches []*wire.Batch
	for range 100 {
		batches = append(batches, g.sendAttempt(3))
	}
	g.runFor(time.Second)
	require.False(t, lagging.IsVoting())
	require.Equal(t, 1, g.countHeldBatches(laggingRegion, batches))

	g.isDropped = nil
	g.waitUntilVoting()
	for _, batch := range batches {
		require.True(t, g.waitForDecision(batch))
	}
}

func TestAdoptionFetchesTheBatchesOfUndecidedSlotsBeyondTheMemoryLimit(t *testing.T) {
	g := startGroup(t, 3)
	g.isDropped = isMessage[*wire.Consensus]
	var batches []*wire.Batch
	for range 50 {
		batches = append(batches, g.sendAttempt(2))
	}
	g.runFor(oneWayDelay)
	for region := range g.members {
		g.startMember(region, false)
	}
	g.members[2].context.QueueBytes = batches[0].GetMemorySize()
	g.waitUntilVoting()
	require.Equal(t, len(batches), g.countHeldBatches(2, batches))
}

func TestOneSlotHoldsFewerAttemptsThanAVersionCanNumberWhateverTheMemory(t *testing.T) {
	g := startGroup(t, 3)
	g.members[1].context.QueueBytes, g.isDropped = 2<<30, isMessage[*wire.Batch]
	plan := protocoltest.NewPlan(g.layout, &txn.Request{Operations: []txn.Operation{{Kind: txn.Delete, Key: protocoltest.FindGroupKey(g.layout, 0)}}})
	full := protocoltest.NewBatch(g.layout, 0, g.newAttempt(0).Ref, slices.Repeat([]*txn.Plan{plan}, wire.MaxBatchLength)...)
	var last wire.Batch
	for index := range 1 << txn.VersionIndexBits / wire.MaxBatchLength {
		batch := *full
		batch.Ref = g.newAttempt(time.Second).Ref
		if g.members[1].receiveBatch(&batch); index == 0 {
			full = &batch
		}
		last = batch
	}
	require.Equal(t, 1, g.countHeldBatches(1, []*wire.Batch{full}))
	require.Zero(t, g.countHeldBatches(1, []*wire.Batch{&last}))
}
