package catchup_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	tick      = 5 * time.Millisecond
	roundTrip = 190 * time.Millisecond
	// queueBytes follows from the default memory budget, and slotBytes from 15,000 trades per second.
	queueBytes = 176 << 20
	slotBytes  = 13_500
)

var recordData = make([]byte, 1<<20)

// source is a peer whose slots in (first, applied] all have a record.
type source struct {
	first, applied, compacted state.Slot
	bytesPerSecond            int
	requestCount              int
	// If not 0, only every third slot has a record in every other run of this length.
	sparseRun state.Slot
	// If not 0, the sizes of the records are exponentially distributed with this mean.
	meanBytes float64
	isPaused  bool
	busyUntil time.Duration
}

func (s *source) getRecordData(slot state.Slot) []byte {
	if s.meanBytes == 0 {
		return recordData[:slotBytes]
	}
	return recordData[:int(s.meanBytes*rand.New(rand.NewPCG(uint64(slot), 1)).ExpFloat64())]
}

func (s *source) GetAppliedSlot() state.Slot { return s.applied }

func (s *source) ReadRecords(read *state.RecordRead) error {
	read.Compacted = read.After < s.compacted
	for slot, byteCount := max(read.After, s.first)+1, 0; slot <= read.Through && !read.Compacted; slot++ {
		if s.sparseRun > 0 && slot/s.sparseRun%2 == 0 && slot%3 != 0 {
			continue
		}
		data := s.getRecordData(slot)
		read.Records = append(read.Records, state.SlotRecord{Slot: slot, Data: data})
		if byteCount += len(data); byteCount >= read.MaxBytes {
			read.Through = slot
		}
	}
	return nil
}

type arrival struct {
	time time.Duration
	from topology.NodeID
	part *wire.Records
}

// group holds the Fetcher of region 0, and an execution that takes every record at once.
type group struct {
	*catchup.Fetcher
	t        *testing.T
	context  *protocol.Context
	sources  [topology.MaxRegionCount]source
	arrivals []arrival

	// If queued is above executed, execution is stalled there.
	executed, queued                            state.Slot
	isFull                                      bool
	recordCount, sentRecordCount, snapshotCount int
	snapshotSources                             []topology.NodeID // Of the last request.
	// If fixedPosition is not nil, the Fetcher gets it in place of the position of executed and queued.
	fixedPosition *catchup.Position
}

// newGroup returns a group whose peers have the records of the last backlog, and the replica nothing.
func newGroup(t *testing.T, backlog time.Duration) *group {
	g := &group{t: t, context: protocoltest.NewContext(protocoltest.NewLayout(topology.MaxRegionCount, 1), 0)}
	g.context.QueueBytes, g.context.View.Stage, g.Fetcher = queueBytes, wire.CatchingUp, catchup.NewFetcher(g.context)
	applied := g.context.GetEndedSlot()
	g.executed = applied - state.GetEndedSlot(backlog)
	for region := 1; region < len(g.sources); region++ {
		g.sources[region] = source{first: g.executed, applied: applied, bytesPerSecond: 30 << 20}
		g.context.View.RoundTrips[region], g.context.View.Peers[region] = roundTrip, wire.Progress{Applied: applied, Resolved: applied}
	}
	return g
}

func (g *group) runFor(duration time.Duration) {
	for c, end := g.context, g.context.Now+duration; c.Now < end; protocoltest.AdvanceTime(c, tick) {
		g.arrivals = slices.DeleteFunc(g.arrivals, func(a arrival) bool {
			if a.time <= c.Now {
				g.HandleRecords(a.from, a.part)
			}
			return a.time <= c.Now
		})
		for g.HasRecords() && !g.isFull {
			after, through, records := g.TakeRecords(math.MaxUint64)
			require.Equal(g.t, g.executed, after)
			g.executed, g.recordCount = through, g.recordCount+len(records)
		}
		g.Poll(func() catchup.Position {
			if g.fixedPosition != nil {
				return *g.fixedPosition
			}
			delivered := max(g.executed, g.queued)
			return catchup.Position{
				Progress: wire.Progress{Awaited: delivered + 1, Delivered: delivered, Applied: g.executed, Resolved: g.executed}, Executed: g.executed, IsStalled: delivered > g.executed,
			}
		})
		output, _ := c.TakeOutput()
		for _, request := range protocoltest.ListBodies[protocol.SnapshotRequest](output) {
			g.snapshotCount, g.snapshotSources = g.snapshotCount+1, request.Sources
		}
		for _, envelope := range output {
			if request, ok := envelope.Body.(*wire.RecordRequest); ok {
				g.answerRequest(envelope.Peer, request)
			}
		}
	}
}

func (g *group) answerRequest(from topology.NodeID, request *wire.RecordRequest) {
	s := &g.sources[from]
	if s.requestCount++; s.isPaused {
		return
	}
	parts, err := catchup.AnswerRequest(s, request, g.context.Layout, g.context.Group)
	require.NoError(g.t, err)
	for _, part := range parts {
		for _, record := range part.Records {
			s.busyUntil = max(s.busyUntil, g.context.Now) + time.Duration(len(record.Data))*time.Second/time.Duration(s.bytesPerSecond)
		}
		g.arrivals, g.sentRecordCount = append(g.arrivals, arrival{s.busyUntil + roundTrip, from, part}), g.sentRecordCount+len(part.Records)
	}
}

// requireCatchUp requires every record exactly once, within timeout.
func (g *group) requireCatchUp(timeout time.Duration) {
	g.t.Helper()
	g.runFor(timeout)
	require.Equal(g.t, int(g.sources[1].applied-g.sources[1].first), g.recordCount)
}

func TestWindowCoversTwelveTimesTheWriteRateOnTheLongestLinks(t *testing.T) {
	const backlog = 2 * time.Minute
	g := newGroup(t, backlog)
	g.requireCatchUp(backlog/12 + 5*roundTrip)
	require.Equal(t, g.recordCount, g.sentRecordCount)
}

// Values of 1 KB make 21 MB of records per second. An answer that reaches its size limit stalls the window for a round trip.
func TestWindowCoversFiveTimesTheWriteRateOfLargeUnevenSlots(t *testing.T) {
	const backlog = time.Minute
	g := newGroup(t, backlog)
	for region := range g.sources {
		g.sources[region].meanBytes, g.sources[region].bytesPerSecond = 42_000, 60<<20
	}
	g.requireCatchUp(backlog / 5)
}

func TestEmptyDiskCrossesTheSlotsBeforeTheFirstRecord(t *testing.T) {
	const backlog = 2 * time.Minute
	g := newGroup(t, backlog)
	g.executed = 0
	g.requireCatchUp(backlog/12 + 15*roundTrip)
}

func TestNoRequestIsRepeatedWhileASlowLinkMakesProgress(t *testing.T) {
	g := newGroup(t, 10*time.Second)
	for region := range g.sources {
		g.sources[region].bytesPerSecond = 300 << 10
	}
	g.requireCatchUp(2 * time.Minute)
	require.Equal(t, g.recordCount, g.sentRecordCount)
}

func TestSourceThatDoesNotAnswerCostsOneTimeout(t *testing.T) {
	const backlog = time.Minute
	g := newGroup(t, backlog)
	g.sources[1].isPaused = true
	g.requireCatchUp(backlog/8 + 2*time.Second)
}

func TestPausedAndCongestedSourcesDoNotHoldBackTheOthers(t *testing.T) {
	const backlog = 2 * time.Minute
	g := newGroup(t, backlog)
	g.sources[1].isPaused, g.sources[2].bytesPerSecond = true, 500<<10
	g.requireCatchUp(backlog / 5)
}

// The only source keeps answering the requests for new slots.
func TestLostRequestIsRepeatedWhileLaterOnesAreAnswered(t *testing.T) {
	g := newGroup(t, time.Second)
	clear(g.context.View.Peers[2:])
	g.requireCatchUp(2 * time.Second)
	for index := range 6 {
		g.sources[1].applied += 10
		g.context.View.Peers[1].Applied, g.sources[1].isPaused = g.sources[1].applied, index == 0
		g.runFor(500 * time.Millisecond)
	}
	g.requireCatchUp(0)
}

func TestOnlyWorkingSourceIsFound(t *testing.T) {
	g := newGroup(t, 10*state.SlotWidth)
	g.sources[1].isPaused, g.sources[2].isPaused, g.sources[3].isPaused = true, true, true
	g.requireCatchUp(15 * time.Second)
}

func TestFirstRequestsGoToAllPeersAndRepetitionsBackOff(t *testing.T) {
	g := newGroup(t, 10*time.Second)
	for region := range g.sources {
		g.sources[region].isPaused = true
	}
	g.runFor(tick)
	for _, s := range g.sources[1:] {
		require.Equal(t, 1, s.requestCount)
	}
	g.runFor(time.Minute)
	for _, s := range g.sources[1:] {
		require.Less(t, s.requestCount, 20)
	}
}

func TestAnswersThatEndEarlyWasteFewOthers(t *testing.T) {
	g := newGroup(t, time.Minute)
	for region := range g.sources {
		g.sources[region].sparseRun = 500
	}
	g.runFor(10 * time.Second)
	require.Equal(t, g.sources[1].applied, g.executed)
	require.Less(t, g.sentRecordCount, g.recordCount*5/4)
}

func TestFetchingStopsWhileExecutionTakesNothing(t *testing.T) {
	g := newGroup(t, time.Minute)
	g.isFull = true
	g.runFor(10 * time.Second)
	require.LessOrEqual(t, g.sentRecordCount*slotBytes, g.context.GetQueueBytes(1+protocol.EvaluatorShare+protocol.LargeReadShare)*21/20)
	g.isFull = false
	g.requireCatchUp(10 * time.Second)
}

func TestExecutionIsHeldUntilRecordsMakeTheSnapshotUnnecessary(t *testing.T) {
	g := newGroup(t, time.Second)
	for region := range g.sources {
		g.sources[region].compacted = g.executed + 1
	}
	requireHold := func(duration time.Duration) {
		for range duration / tick {
			g.runFor(tick)
			require.True(t, g.IsWaitingForSnapshot())
		}
	}
	g.runFor(2 * time.Second)
	requireHold(time.Minute)
	require.Equal(t, 1, g.snapshotCount)

	peers := g.context.View.Peers
	clear(g.context.View.Peers[:])
	g.HandleInterruption(protocol.SnapshotInterruption{})
	requireHold(time.Minute)
	g.context.View.Peers = peers
	requireHold(5 * time.Second)
	require.Equal(t, 2, g.snapshotCount)

	g.sources[3].compacted = 0
	g.HandleInterruption(protocol.SnapshotInterruption{})
	g.runFor(time.Minute) // Its last answer is still believed, so the copy resumes first.
	g.HandleInterruption(protocol.SnapshotInterruption{})
	g.requireCatchUp(5 * time.Second)
	require.False(t, g.IsWaitingForSnapshot())
}

func TestSnapshotNeverComesFromAPeerThatHasResolvedLess(t *testing.T) {
	g := newGroup(t, time.Second)
	for region := range g.sources {
		g.sources[region].compacted, g.context.View.Peers[region].Resolved = g.executed+1, g.executed-1
	}
	g.runFor(5 * time.Second)
	require.Zero(t, g.snapshotCount)
	g.context.View.Peers[2].Resolved = g.executed
	g.runFor(time.Second)
	require.Equal(t, 1, g.snapshotCount)
}

func TestContradictedPeerIsASourceOnlyWhileNoOtherIsActive(t *testing.T) {
	g := newGroup(t, 10*time.Second)
	g.SetContradictedRegions(0b01110)
	g.context.View.Health[4], g.sources[4].isPaused = wire.Silent, true
	g.runFor(time.Second) // The contradicted peers are heard first.
	g.context.View.Health[4] = wire.Slow
	g.runFor(time.Minute)
	g.sources[4].isPaused = false
	g.requireCatchUp(time.Minute)
	require.Zero(t, g.sources[1].requestCount+g.sources[2].requestCount+g.sources[3].requestCount)

	g = newGroup(t, 10*time.Second)
	g.SetContradictedRegions(0b01110)
	g.context.View.Health[4], g.sources[4].isPaused = wire.Silent, true
	g.requireCatchUp(time.Minute)
}

// In an idle group no backlog stops the replica, so it has queued more than any peer has applied.
func TestStalledReplicaThatQueuesLiveSlotsGetsASnapshot(t *testing.T) {
	g := newGroup(t, time.Minute)
	for region := range g.sources {
		g.sources[region].compacted = g.sources[1].applied
	}
	for g.context.View.Stage = wire.Active; g.snapshotCount == 0; g.runFor(tick) {
		require.Less(t, g.context.Now, 5*time.Second)
		if !g.IsWaitingForSnapshot() {
			g.queued = g.context.GetEndedSlot()
		}
		g.context.View.Peers[1].Applied = g.context.GetEndedSlot() - 100
	}
}

func TestSnapshotThatDoesNotFitHoldsExecutionOnlyBehindAMajority(t *testing.T) {
	g := newGroup(t, time.Second)
	for region := range g.sources {
		g.sources[region].compacted = g.executed + 1
	}
	g.runFor(2 * time.Second)
	g.HandleInterruption(protocol.SnapshotInterruption{LacksSpace: true})
	g.runFor(3 * time.Second)
	require.False(t, g.IsWaitingForSnapshot())
	require.Equal(t, 1, g.snapshotCount)

	g.context.View.Groups[0].MajorityDurable = g.executed + 1
	for region := 1; region < len(g.sources); region++ {
		g.context.View.Peers[region].Durable = g.executed + 1
	}
	g.runFor(time.Second)
	require.Equal(t, 2, g.snapshotCount, "the store may now be discarded")
	g.HandleInterruption(protocol.SnapshotInterruption{LacksSpace: true})
	g.runFor(9 * time.Second)
	require.True(t, g.IsWaitingForSnapshot())
	require.Equal(t, 2, g.snapshotCount)
	g.runFor(3 * time.Second)
	require.Equal(t, 3, g.snapshotCount)
}

// After an outage, a replica requests the same slots with a later end. The transport drops only identical copies.
func TestFullPartDoesNotDependOnTheEndOfTheRequest(t *testing.T) {
	const recordCount = 20 // The least number of slotBytes that fills a part.
	s := &idleSource{source: source{applied: 2 * recordCount}, lastRecord: recordCount}
	for _, through := range []state.Slot{recordCount + 1, s.applied} {
		parts, err := catchup.AnswerRequest(s, &wire.RecordRequest{Through: through, MaxBytes: 1 << 20}, protocoltest.NewLayout(3, 1), 0)
		require.NoError(t, err)
		require.Equal(t, recordCount, len(parts[0].Records))
		require.Equal(t, s.lastRecord, parts[0].Through)
		require.Equal(t, []*wire.Records{{After: s.lastRecord, Through: through, Records: []state.SlotRecord{}, GroupCount: 1}}, parts[1:])
	}
}

// idleSource has no record after lastRecord.
type idleSource struct {
	source
	lastRecord state.Slot
}

func (s *idleSource) ReadRecords(read *state.RecordRead) error {
	err := s.source.ReadRecords(read)
	read.Records = slices.DeleteFunc(read.Records, func(record state.SlotRecord) bool { return record.Slot > s.lastRecord })
	return err
}

// On a slow link, the answers outlast an outage in their connections, and can arrive before the next heartbeat.
func TestAnswersAreAcceptedAfterAllPeersWereSilent(t *testing.T) {
	g := newGroup(t, 10*state.SlotWidth)
	for region := range g.sources {
		g.sources[region].bytesPerSecond = slotBytes
	}
	g.runFor(time.Second)
	clear(g.context.View.Peers[:])
	g.requireCatchUp(10 * time.Second)
}

// The first request after an outage is often lost with a dial, and a long timeout could last until the next outage.
func TestBackoffEndsWhenAllPeersAreSilent(t *testing.T) {
	g := newGroup(t, 10*state.SlotWidth)
	clear(g.context.View.Peers[2:])
	g.sources[1].isPaused = true
	g.runFor(time.Minute)
	peers := g.context.View.Peers
	clear(g.context.View.Peers[:])
	g.runFor(10 * time.Second)
	g.context.View.Peers = peers
	g.runFor(200 * time.Millisecond)
	g.sources[1].isPaused = false
	g.requireCatchUp(2 * time.Second)
}

// On relay paths, a replica keeps executing although it hears no peer of its group.
func TestFetchThatExecutionHasPassedIsNotRepeated(t *testing.T) {
	g := newGroup(t, 10*state.SlotWidth)
	g.runFor(roundTrip / 2)
	require.NotEmpty(t, g.arrivals)
	peers := g.context.View.Peers
	clear(g.context.View.Peers[:])
	g.arrivals, g.executed = nil, peers[1].Applied
	g.runFor(time.Second)
	for region := range g.sources {
		g.sources[region].compacted = g.executed
	}
	g.context.View.Peers = peers
	requestCount := g.sources[1].requestCount
	g.runFor(10 * time.Second)
	require.Equal(t, requestCount, g.sources[1].requestCount)
	require.Zero(t, g.snapshotCount)
}
