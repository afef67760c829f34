package ordering_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/membership"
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
	wakeAt       time.Duration                     // The replica steps only for an input or at this time.
	deliveries   map[state.Slot]*protocol.Delivery // Those with batches.
	deliveredTo  state.Slot
	stalledSlot  state.Slot // If not 0, execution queues no slot above it.
	// undecided holds the candidates without a Decision; included has the outcome of the others.
	undecided, included map[wire.Ref]bool
	unlisted            []wire.Ref
	prefetchedKeys      []string
	notices             []*wire.LateNotice
	// durable is the store's wire.Progress.Durable, and majorityDurable the last output.
	durable, majorityDurable state.Slot
}

type delayedMessage struct {
	from, to  topology.NodeID
	message   any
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
	sequence uint64
	// Each message is lost with probability lossRate, and delayed by up to jitter.
	lossRate float64
	jitter   time.Duration
	// isDropped, if set, selects further messages to lose.
	isDropped func(from, to topology.NodeID, message wire.Message) bool
}

func startGroup(t testing.TB, regionCount int) *group {
	g := &group{t: t, layout: protocoltest.NewLayout(regionCount, 2), random: rand.New(rand.NewPCG(1, 1))}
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
	m.context.View.RoundTrips[(region+1)%len(g.members)] = 2 * oneWayDelay
	var err error
	m.Replica, err = ordering.NewReplica(m.context, ordering.DefaultTuning, g.random, m.chunks, startSlot, trusted)
	require.NoError(g.t, err)
	m.deliveries, m.undecided, m.included, g.members[region] = map[state.Slot]*protocol.Delivery{}, map[wire.Ref]bool{}, map[wire.Ref]bool{}, m
}

// attestMember is needed once the other replicas are no quorum without the incomplete disk of m.
func (g *group) attestMember(m *member) {
	g.runUntil("the need for an attestation", func() bool { return m.GetMembership().NeedsAttestation })
	report := m.GetMembership()
	m.handleInput(m.context.Self, membership.Attestation{Incarnation: report.Incarnation, Owner: report.Owner})
}

func (g *group) stopMembers(regions ...int) {
	for _, region := range regions {
		g.members[region].Replica = nil
	}
}

func (m *member) handleInput(from topology.NodeID, body any) {
	m.HandleInput(&protocol.Envelope{Peer: from, Body: body})
	m.wakeAt = 0
}

func (m *member) receiveBatch(batch *wire.Batch) { m.handleInput(batch.ID.GetCoordinator(), batch) }

func (m *member) hasDecided(batch *wire.Batch) bool {
	return m.deliveredTo >= batch.Slot && !m.undecided[batch.Ref]
}

func (g *group) runTick() {
	g.now += time.Millisecond
	g.inFlight = slices.DeleteFunc(g.inFlight, func(sent delayedMessage) bool {
		if m := g.members[sent.to]; sent.arrivalAt <= g.now && m.Replica != nil {
			m.handleInput(sent.from, sent.message)
		}
		return sent.arrivalAt <= g.now
	})
	for _, m := range g.members {
		if m.Replica != nil {
			g.runMember(m)
		}
	}
}

func (g *group) runMember(m *member) {
	protocoltest.AdvanceTime(m.context, time.Millisecond)
	if m.pendingWrite != nil && !m.diskStalled {
		m.handleInput(m.context.Self, m.pendingWrite)
		m.chunks, m.pendingWrite = append(m.chunks, slices.Clone(m.pendingWrite.Data)), nil
	}
	if m.context.Now < m.wakeAt {
		return
	}
	m.handleInput(m.context.Self, &protocol.Progress{Progress: wire.Progress{Delivered: cmp.Or(m.stalledSlot, m.deliveredTo), Durable: m.durable}, Synced: m.deliveredTo})
	m.Flush()
	output, wakeAt := protocoltest.TakeOutput(g.t, m.context)
	require.Greater(g.t, wakeAt, m.context.Now, "the replica spins")
	m.wakeAt = wakeAt
	for _, envelope := range output {
		switch body := envelope.Body.(type) {
		case *state.LogWrite:
			require.Nil(g.t, m.pendingWrite, "a second LogWrite is outstanding")
			m.pendingWrite = body
		case *protocol.Delivery:
			g.recordDelivery(m, body)
		case protocol.Decision:
			require.True(g.t, m.undecided[body.Batch.Ref], "a Decision follows no undecided candidate")
			m.undecided[body.Batch.Ref], m.included[body.Batch.Ref] = false, body.Included
		case protocol.UnlistedBatch:
			require.LessOrEqual(g.t, body.Batch.Slot, m.deliveredTo)
			m.unlisted = append(m.unlisted, body.Batch.Ref)
		case *protocol.Prefetch:
			m.prefetchedKeys = append(m.prefetchedKeys, body.Keys...)
		case protocol.MajorityDurable:
			m.majorityDurable = state.Slot(body)
		case *wire.LateNotice:
			require.Equal(g.t, body.ID.GetCoordinator(), envelope.Peer)
			m.notices = append(m.notices, body)
		case wire.Message:
			g.sendMessage(m.context.Self, envelope.Peer, body)
		}
	}
}

func (g *group) sendMessage(from, to topology.NodeID, message wire.Message) {
	if g.random.Float64() >= g.lossRate && (g.isDropped == nil || !g.isDropped(from, to, message)) {
		g.inFlight = append(g.inFlight, delayedMessage{from, to, message, g.now + oneWayDelay + time.Duration(g.random.Int64N(int64(g.jitter)+1))})
	}
}

func (g *group) recordDelivery(m *member, delivery *protocol.Delivery) {
	require.Greater(g.t, delivery.Slot, m.deliveredTo)
	m.deliveredTo = delivery.Slot
	for _, candidate := range delivery.Batches {
		require.Equal(g.t, delivery.Slot, candidate.Batch.Slot)
		m.deliveries[delivery.Slot] = delivery
		m.undecided[candidate.Batch.Ref], m.included[candidate.Batch.Ref] = candidate.Undecided, !candidate.Undecided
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

// newAttempt returns a batch of one attempt, from a coordinator of another group.
func (g *group) newAttempt(lead time.Duration) *wire.Batch {
	g.sequence++
	ref := wire.Ref{Slot: state.GetEndedSlot(protocoltest.StartTime + g.now + lead), ID: wire.NewAttemptID(g.layout.GetNode(0, 1), g.sequence*wire.MaxBatchLength)}
	add := txn.Operation{Kind: txn.Add, Key: protocoltest.FindGroupKey(g.layout, 0), Delta: int64(g.sequence)}
	return protocoltest.NewBatch(g.layout, 0, ref, protocoltest.NewPlan(g.layout, &txn.Request{Operations: []txn.Operation{add}}))
}

// sendAttempt gives a new attempt to the first onTimeCount replicas, and runs
// until its slot has ended.
func (g *group) sendAttempt(onTimeCount int) *wire.Batch {
	const lead = 10 * time.Millisecond
	attempt := g.newAttempt(lead)
	for _, m := range g.members[:onTimeCount] {
		m.receiveBatch(attempt)
	}
	g.runFor(lead)
	return attempt
}

// waitForDecision reports whether the running replicas, which must agree,
// deliver attempt.
func (g *group) waitForDecision(attempt *wire.Batch) (included bool) {
	g.t.Helper()
	var outcomes []bool
	for _, m := range g.members {
		if m.Replica == nil {
			continue
		}
		g.runUntil("the decision", func() bool { return m.hasDecided(attempt) })
		if outcomes = append(outcomes, m.included[attempt.Ref]); m.included[attempt.Ref] {
			require.True(g.t, slices.ContainsFunc(m.deliveries[attempt.Slot].Batches, func(delivered protocol.Candidate) bool {
				return delivered.Batch.Ref == attempt.Ref && slices.Equal(delivered.Batch.Data, attempt.Data)
			}))
		}
	}
	require.Len(g.t, slices.Compact(outcomes), 1, "replicas disagree")
	return outcomes[0]
}

func (g *group) requireUndecided(attempt *wire.Batch) {
	g.t.Helper()
	g.runFor(longTimeout)
	for region, m := range g.members {
		require.True(g.t, m.Replica == nil || m.GetDecidedSlot() < attempt.Slot && !m.hasDecided(attempt), "replica %d has decided", region)
	}
}

func TestAttemptsAreDeliveredInTimestampOrderAfterOneHop(t *testing.T) {
	const lead = 50 * time.Millisecond
	for _, regionCount := range []int{1, 3, 5} {
		g := startGroup(t, regionCount)
		attempts, slotEnd := []*wire.Batch{g.newAttempt(lead), g.newAttempt(lead), g.newAttempt(lead)}, g.now+lead
		for _, m := range g.members {
			for _, index := range g.random.Perm(len(attempts)) {
				m.receiveBatch(attempts[index])
				m.receiveBatch(attempts[index]) // The copy from the second route.
			}
		}
		require.True(t, g.waitForDecision(attempts[0]))
		require.True(t, g.now >= slotEnd-state.SlotWidth && g.now < slotEnd+2*oneWayDelay, "decided %v after the end of the slot", g.now-slotEnd)
		for _, m := range g.members {
			delivery := m.deliveries[attempts[0].Slot]
			require.Equal(t, []protocol.Candidate{{Batch: attempts[0]}, {Batch: attempts[1]}, {Batch: attempts[2]}}, delivery.Batches)
			require.True(t, delivery.FastPath)
			require.Empty(t, m.notices)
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
					g.members[i].receiveBatch(attempt)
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
		g.runUntil("one delivery", func() bool { return g.members[0].hasDecided(attempt) })
		require.True(t, g.members[0].included[attempt.Ref])
		g.inFlight = nil
		for region := range g.members {
			g.startMember(region, false)
		}
		require.True(t, g.waitForDecision(attempt))
		require.True(t, g.waitForDecision(g.sendAttemptOnceVoting()))
	}
}

func (g *group) sendAttemptOnceVoting() *wire.Batch {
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
	for lead, expected := range map[time.Duration]bool{5 * time.Second: true, 15 * time.Second: false} {
		g := startGroup(t, 1)
		attempt := g.newAttempt(lead)
		g.members[0].receiveBatch(attempt)
		g.runFor(lead)
		require.Equal(t, expected, g.waitForDecision(attempt))
	}
}

func TestInvalidBatchGetsNoVote(t *testing.T) {
	g := startGroup(t, 1)
	attempt := g.newAttempt(10 * time.Millisecond)
	attempt.Data = attempt.Data[:len(attempt.Data)-1]
	g.members[0].receiveBatch(attempt)
	require.False(t, g.waitForDecision(attempt))
	require.EqualValues(t, 1, g.members[0].context.Counters[protocol.InvalidBatches])
}

func TestContestedBatchDoesNotDelayTheOthersOfItsSlot(t *testing.T) {
	for onTimeCount, expected := range map[int]bool{2: false, 3: true} {
		g := startGroup(t, 5)
		contested, unanimous := g.newAttempt(10*time.Millisecond), g.newAttempt(10*time.Millisecond)
		for region, m := range g.members {
			if m.receiveBatch(unanimous); region < onTimeCount {
				m.receiveBatch(contested)
			}
		}
		first := g.members[0]
		g.runUntil("the delivery", func() bool { return first.hasDecided(unanimous) })
		require.Equal(t, []protocol.Candidate{{Batch: contested, Undecided: true}, {Batch: unanimous}}, first.deliveries[contested.Slot].Batches)
		require.False(t, first.hasDecided(contested))
		require.Equal(t, expected, g.waitForDecision(contested))
		require.True(t, g.waitForDecision(unanimous))
	}
}

func TestLateBatchIsReportedToItsCoordinatorAndToExecution(t *testing.T) {
	const lateness = 6 * time.Millisecond
	g := startGroup(t, 5)
	late, afterDelivery := g.newAttempt(10*time.Millisecond), g.newAttempt(10*time.Millisecond)
	onTime := g.sendAttempt(5)
	g.runFor(lateness)
	m := g.members[0]
	m.receiveBatch(late)
	m.receiveBatch(late)
	g.members[1].handleInput(m.context.Self, late)
	g.runTick()
	require.Len(t, m.notices, 1, "the notice precedes the decision, and a second copy of the batch adds none")
	require.InDelta(t, lateness, m.notices[0].Lateness, float64(state.SlotWidth))
	require.Equal(t, late.Ref, m.notices[0].Ref)
	require.GreaterOrEqual(t, m.notices[0].Closed, late.Slot)
	require.Empty(t, g.members[1].notices, "a peer's copy says nothing of the coordinator's delay")

	require.True(t, g.waitForDecision(onTime))
	require.False(t, g.waitForDecision(late))
	m.receiveBatch(afterDelivery)
	g.runTick()
	require.Equal(t, []wire.Ref{late.Ref, afterDelivery.Ref}, m.unlisted)
}

func TestInvalidLogChunkIsNamed(t *testing.T) {
	g := startGroup(t, 1)
	var encoder wire.LogEncoder
	encoder.Append(&wire.ResendRequest{})
	for _, invalid := range [][]byte{nil, encoder.Finish(), g.members[0].chunks[0][:10]} {
		_, err := ordering.NewReplica(g.members[0].context, ordering.DefaultTuning, g.random, [][]byte{g.members[0].chunks[0], invalid}, startSlot, false)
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
		replica, err := ordering.NewReplica(protocoltest.NewContext(g.layout, 0), ordering.DefaultTuning, rand.New(rand.NewPCG(1, 1)), [][]byte{first, second}, startSlot, false)
		if err == nil {
			replica.Flush()
		}
	})
}

func TestKeysArePrefetchedWhileTheirAttemptIsHeld(t *testing.T) {
	g := startGroup(t, 3)
	m, attempt := g.members[0], g.newAttempt(50*time.Millisecond)
	m.receiveBatch(attempt)
	g.runFor(20 * time.Millisecond)
	require.Equal(t, []string{protocoltest.FindGroupKey(g.layout, 0)}, m.prefetchedKeys)
	require.Less(t, m.deliveredTo, attempt.Slot)
}

// fillMemoryDuringClockStep steps the member's clock forward by step, and returns a batch of that time that exceeds its memory.
func (g *group) fillMemoryDuringClockStep(m *member, step time.Duration) *wire.Batch {
	attempt := g.newAttempt(step + 10*time.Millisecond)
	m.context.QueueBytes = attempt.GetMemorySize()
	m.context.View.ClockOffset += step
	protocoltest.AdvanceTime(m.context, 0)
	m.receiveBatch(attempt)
	return attempt
}

func TestBatchAcceptedDuringAClockStepDoesNotBlockLaterBatches(t *testing.T) {
	g := startGroup(t, 1)
	m := g.members[0]
	g.fillMemoryDuringClockStep(m, time.Hour)
	m.context.View.ClockOffset -= time.Hour
	g.runFor(time.Second)
	require.True(t, g.waitForDecision(g.sendAttempt(1)))
}

func TestFutureBatchWithAVoteIsNotEvicted(t *testing.T) {
	g := startGroup(t, 3)
	m := g.members[0]
	g.isDropped = isMessage[*wire.Consensus]
	attempt := g.fillMemoryDuringClockStep(m, time.Hour)
	g.runFor(time.Second)
	m.context.View.ClockOffset -= time.Hour
	g.runTick()
	g.sendAttempt(1)

	isServed := false
	g.isDropped = func(_, _ topology.NodeID, message wire.Message) bool {
		batch, ok := message.(*wire.Batch)
		isServed = isServed || ok && batch.Ref == attempt.Ref
		return true
	}
	m.handleInput(1, &wire.BodyRequest{Slot: attempt.Slot, IDs: []wire.AttemptID{attempt.ID}})
	g.runTick()
	require.True(t, isServed)
}
