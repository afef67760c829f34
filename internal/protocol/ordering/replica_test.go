package ordering_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	oneWayDelay = 20 * time.Millisecond
	// longTimeout exceeds every retry interval and recovery delay of a replica.
	longTimeout = 10 * time.Second
)

var startSlot = state.GetEndedSlot(protocoltest.StartTime)

// member is a replica with its log. A nil Replica is a stopped process.
type member struct {
	*ordering.Replica
	context      *protocol.Context
	chunks       [][]byte
	pendingWrite *state.LogWrite
	diskStalled  bool
	deliveries   map[state.Slot]ordering.Delivery // Those with attempts.
	deliveredTo  state.Slot
}

type delayedMessage struct {
	protocoltest.Envelope
	arrivalAt time.Duration
}

// group runs the replicas of one group in steps of a millisecond.
type group struct {
	t        testing.TB
	layout   topology.Layout
	random   *rand.Rand
	members  []*member
	inFlight []delayedMessage
	now      time.Duration
}

func startGroup(t testing.TB, regionCount int) *group {
	g := &group{t: t, layout: protocoltest.NewLayout(regionCount, 1), random: rand.New(rand.NewPCG(1, 1))}
	for region := range regionCount {
		g.members = append(g.members, &member{})
		g.startMember(region, true)
	}
	g.runUntil("the first votes", func() bool {
		return !slices.ContainsFunc(g.members, func(m *member) bool { return m.deliveredTo == startSlot })
	})
	return g
}

// startMember starts a process from the synced chunks of the member's log.
func (g *group) startMember(region int, trusted bool) {
	m := &member{context: protocoltest.NewContext(g.layout, topology.NodeID(region)), chunks: g.members[region].chunks, deliveredTo: startSlot}
	protocoltest.AdvanceTime(m.context, g.now)
	m.context.Peers.RoundTrips[(region+1)%len(g.members)] = 2 * oneWayDelay
	var err error
	m.Replica, err = ordering.NewReplica(m.context, g.random, m.chunks, startSlot, trusted)
	require.NoError(g.t, err)
	m.deliveries, g.members[region] = map[state.Slot]ordering.Delivery{}, m
}

func (g *group) stopMembers(regions ...int) {
	for _, region := range regions {
		g.members[region].Replica = nil
	}
}

func (m *member) handleMessage(envelope protocoltest.Envelope) {
	switch message := envelope.Message.(type) {
	case *wire.Attempt:
		m.HandleAttempt(message)
	case *wire.Consensus:
		m.HandleConsensus(int(envelope.From), message)
	case *wire.State:
		m.HandleState(int(envelope.From), message)
	case *wire.ResendRequest:
		m.HandleResendRequest(envelope.From, message)
	case *wire.BodyRequest:
		m.HandleBodyRequest(envelope.From, message)
	}
}

func (g *group) runTick() {
	g.now += time.Millisecond
	for ; len(g.inFlight) > 0 && g.inFlight[0].arrivalAt <= g.now; g.inFlight = g.inFlight[1:] {
		if m := g.members[g.inFlight[0].To]; m.Replica != nil {
			m.handleMessage(g.inFlight[0].Envelope)
		}
	}
	for _, m := range g.members {
		if m.Replica != nil {
			g.runMember(m)
		}
	}
}

func (g *group) runMember(m *member) {
	protocoltest.AdvanceTime(m.context, time.Millisecond)
	if m.pendingWrite != nil && !m.diskStalled {
		m.chunks, m.pendingWrite = append(m.chunks, m.pendingWrite.Data), nil
		m.CompleteLogWrite()
	}
	for delivery, ok := m.Deliver(); ok; delivery, ok = m.Deliver() {
		require.Greater(g.t, delivery.Slot, m.deliveredTo)
		if m.deliveredTo = delivery.Slot; len(delivery.Attempts) > 0 {
			m.deliveries[delivery.Slot] = delivery
		}
	}
	m.SetDurableSlot(m.deliveredTo)
	if write := m.Flush(true); write != nil {
		require.Nil(g.t, m.pendingWrite, "a second LogWrite is outstanding")
		m.pendingWrite = write
	}
	for _, envelope := range protocoltest.TakeMessages(g.t, m.context) {
		g.inFlight = append(g.inFlight, delayedMessage{envelope, g.now + oneWayDelay})
	}
}

func (g *group) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		g.runTick()
	}
}

func (g *group) runUntil(description string, condition func() bool) {
	g.t.Helper()
	for deadline := g.now + longTimeout; !condition(); g.runTick() {
		require.Less(g.t, g.now, deadline, "timeout while waiting for %s", description)
	}
}

func (g *group) newAttempt(lead time.Duration, sequence uint64) *wire.Attempt {
	ref := wire.Ref{Slot: state.GetEndedSlot(protocoltest.StartTime + g.now + lead), ID: wire.NewAttemptID(0, sequence)}
	return protocoltest.NewAttempt(g.layout, ref, &txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: "key", Delta: int64(sequence)}}})
}

// sendAttempt gives a new attempt to the first onTimeCount replicas, and runs
// until its slot has ended.
func (g *group) sendAttempt(onTimeCount int) *wire.Attempt {
	const lead = 10 * time.Millisecond
	attempt := g.newAttempt(lead, 1)
	for _, m := range g.members[:onTimeCount] {
		require.True(g.t, m.HandleAttempt(attempt))
	}
	g.runFor(lead)
	return attempt
}

// waitForDecision reports whether the running replicas, which must agree,
// deliver attempt.
func (g *group) waitForDecision(attempt *wire.Attempt) (included bool) {
	g.t.Helper()
	var outcomes []bool
	for _, m := range g.members {
		if m.Replica == nil {
			continue
		}
		g.runUntil("the delivery", func() bool { return m.deliveredTo >= attempt.Slot })
		outcomes = append(outcomes, slices.ContainsFunc(m.deliveries[attempt.Slot].Attempts, func(delivered *wire.Attempt) bool {
			return delivered.Ref == attempt.Ref && slices.Equal(delivered.Body, attempt.Body)
		}))
	}
	require.Len(g.t, slices.Compact(outcomes), 1, "replicas disagree")
	return outcomes[0]
}

func (g *group) requireUndecided(attempt *wire.Attempt) {
	g.t.Helper()
	g.runFor(longTimeout)
	for region, m := range g.members {
		require.True(g.t, m.Replica == nil || m.GetDecidedSlot() < attempt.Slot, "replica %d has decided", region)
	}
}

func TestAttemptsAreDeliveredInTimestampOrderAfterOneHop(t *testing.T) {
	const lead = 50 * time.Millisecond
	for _, regionCount := range []int{1, 3, 5} {
		g := startGroup(t, regionCount)
		attempts, slotEnd := []*wire.Attempt{g.newAttempt(lead, 1), g.newAttempt(lead, 2), g.newAttempt(lead, 3)}, g.now+lead
		for _, m := range g.members {
			for _, index := range g.random.Perm(len(attempts)) {
				require.True(t, m.HandleAttempt(attempts[index]))
				require.False(t, m.HandleAttempt(attempts[index]), "a duplicate is stored")
			}
		}
		require.True(t, g.waitForDecision(attempts[0]))
		require.True(t, g.now >= slotEnd-state.SlotWidth && g.now < slotEnd+2*oneWayDelay, "decided %v after the end of the slot", g.now-slotEnd)
		for _, m := range g.members {
			require.Equal(t, ordering.Delivery{Slot: attempts[0].Slot, Attempts: attempts, FastPath: true}, m.deliveries[attempts[0].Slot])
		}
	}
}

func TestAttemptIsIncludedExactlyIfAMajorityHadItInTime(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		for onTimeCount := range regionCount + 1 {
			for _, arrivesLate := range []bool{false, true} {
				g := startGroup(t, regionCount)
				attempt := g.sendAttempt(onTimeCount)
				// An idle replica closes its slots lazily, so another attempt forces the close.
				g.sendAttempt(regionCount)
				g.runFor(2 * state.SlotWidth)
				for i := onTimeCount; arrivesLate && i < regionCount; i++ {
					g.members[i].HandleAttempt(attempt)
				}
				require.Equal(t, onTimeCount > regionCount/2, g.waitForDecision(attempt), "%d of %d on time", onTimeCount, regionCount)
			}
		}
	}
}

func TestThreeReplicasDecideWhateverTheirVotes(t *testing.T) {
	for onTimeCount := range 4 {
		g := startGroup(t, 5)
		g.stopMembers(3, 4)
		attempt := g.sendAttempt(onTimeCount)
		g.sendAttempt(3)
		included := g.waitForDecision(attempt)
		require.True(t, onTimeCount != 0 || !included)
		require.True(t, onTimeCount != 3 || included)
	}
}

func TestBallotCountsOnlyAfterItsFsync(t *testing.T) {
	for _, regionCount := range []int{1, 3, 5} {
		g := startGroup(t, regionCount)
		for _, m := range g.members[regionCount/2:] {
			m.diskStalled = true
		}
		attempt := g.sendAttempt(regionCount)
		g.requireUndecided(attempt)
		g.members[regionCount/2].diskStalled = false
		require.True(t, g.waitForDecision(attempt), "replicas with a stalled disk still learn the decision")
	}
}

func TestDeliveredAttemptSurvivesPowerLossOfAllReplicas(t *testing.T) {
	for _, regionCount := range []int{1, 3, 5} {
		g := startGroup(t, regionCount)
		attempt := g.sendAttempt(regionCount/2 + 1)
		g.runUntil("one delivery", func() bool { return g.members[0].deliveredTo >= attempt.Slot })
		require.Contains(t, g.members[0].deliveries, attempt.Slot)
		g.inFlight = nil
		for region := range g.members {
			g.startMember(region, false)
		}
		require.True(t, g.waitForDecision(attempt))
		require.True(t, g.waitForDecision(g.sendAttemptOnceVoting()))
	}
}

func (g *group) sendAttemptOnceVoting() *wire.Attempt {
	g.runUntil("the end of every rebuild", func() bool {
		return !slices.ContainsFunc(g.members, func(m *member) bool { return !m.IsVoting() || m.IsRebuilding() })
	})
	return g.sendAttempt(len(g.members))
}

func TestReplicaWithLostWritesWaitsForAnInformedMajority(t *testing.T) {
	for _, keepsOldLog := range []bool{false, true} {
		g := startGroup(t, 5)
		var replacementLog [][]byte
		if keepsOldLog {
			replacementLog = slices.Clone(g.members[2].chunks)
		}
		g.stopMembers(3, 4)
		attempt := g.sendAttempt(3)
		require.True(t, g.waitForDecision(attempt))

		g.stopMembers(0, 1)
		g.members[2].chunks, g.inFlight = replacementLog, nil
		for region := 2; region < 5; region++ {
			g.startMember(region, region != 2)
		}
		g.requireUndecided(attempt)
		require.False(t, g.members[2].IsVoting())

		g.startMember(0, true)
		require.True(t, g.waitForDecision(attempt))
	}
}

func TestAttemptFarInTheFutureIsRefused(t *testing.T) {
	g := startGroup(t, 3)
	require.False(t, g.members[0].HandleAttempt(g.newAttempt(time.Hour, 1)))
}

func TestInvalidLogChunkIsNamed(t *testing.T) {
	g := startGroup(t, 1)
	var encoder wire.Encoder
	encoder.Append(&wire.ResendRequest{})
	for _, invalid := range [][]byte{nil, encoder.Finish(0), g.members[0].chunks[0][:10]} {
		_, err := ordering.NewReplica(g.members[0].context, g.random, [][]byte{g.members[0].chunks[0], invalid}, startSlot, false)
		require.ErrorContains(t, err, "vote log chunk 1")
	}
}

func FuzzReplayLog(f *testing.F) {
	g := startGroup(f, 3)
	g.waitForDecision(g.sendAttempt(2))
	g.waitForDecision(g.sendAttempt(3))
	g.runFor(200 * time.Millisecond)
	chunks := g.members[0].chunks
	for i := range chunks {
		f.Add(chunks[i], chunks[(i+1)%len(chunks)])
		f.Add(chunks[i], chunks[i])
	}
	f.Fuzz(func(_ *testing.T, first, second []byte) {
		replica, err := ordering.NewReplica(protocoltest.NewContext(g.layout, 0), rand.New(rand.NewPCG(1, 1)), [][]byte{first, second}, startSlot, false)
		for ok := err == nil; ok; {
			replica.Flush(true)
			_, ok = replica.Deliver()
		}
	})
}
