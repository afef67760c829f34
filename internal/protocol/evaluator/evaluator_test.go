package evaluator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/evaluator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// sharingGroup sends the dependency of every attempt, and forwards the report of homeGroup.
const sharingGroup, homeGroup = 0, 1

var (
	layout                      = protocoltest.NewLayout(2, 3)
	sharingReplica, homeReplica = layout.GetNode(0, sharingGroup), layout.GetNode(0, homeGroup)
	startSlot                   = state.GetEndedSlot(protocoltest.StartTime)
)

// harness drives the evaluator of region 0. Slots are relative to startSlot.
type harness struct {
	*evaluator.Evaluator
	t       *testing.T
	context *protocol.Context
	// executed holds the slot that each replica announces in every step of runFor.
	executed map[topology.NodeID]state.Slot
	derived  map[wire.Ref]txn.Report
	// lostSlots holds each LostSlot that is set, by receiver.
	lostSlots map[topology.NodeID][]state.Slot
	isFull    bool // Of the last wire.Reports.
}

func newHarness(t *testing.T) *harness {
	context := protocoltest.NewContext(layout, layout.GetNode(0, 2))
	return &harness{Evaluator: evaluator.New(context), t: t, context: context, derived: map[wire.Ref]txn.Report{}, lostSlots: map[topology.NodeID][]state.Slot{}}
}

func newRef(slot state.Slot) wire.Ref {
	return wire.Ref{Slot: startSlot + slot, ID: wire.NewAttemptID(0, wire.MaxBatchLength)}
}

// newPlan returns an Add of 1 to one key of homeGroup and to keyCount keys of sharingGroup.
func newPlan(slot state.Slot, keyCount int) *txn.Plan {
	operations := []txn.Operation{{Kind: txn.Add, Key: protocoltest.FindGroupKey(layout, homeGroup), Delta: 1}}
	for i := range keyCount {
		operations = append(operations, txn.Operation{Kind: txn.Add, Key: protocoltest.FindGroupKey(layout, sharingGroup) + string(rune('a'+i)), Delta: 1})
	}
	return protocoltest.NewPlan(layout, &txn.Request{ID: protocoltest.NewRequestID(protocoltest.StartTime, uint64(slot)), Operations: operations})
}

func buildReport(plan *txn.Plan, group int, slot state.Slot, keys ...txn.KeyState) txn.Report {
	program := protocoltest.NewProgram(layout, plan, slices.Index(plan.Groups, group))
	return new(txn.Evaluation).BuildReport(program, &txn.ReportInput{WriteVersion: uint64(slot), Keys: keys})
}

// shareAttempt passes the dependency and the other report of the attempt in slot. Its WriteVersion is slot.
func (h *harness) shareAttempt(slot state.Slot, keys ...wire.KeySource) {
	plan := newPlan(slot, len(keys))
	dependency := wire.Dependency{Ref: newRef(slot), Program: plan.AppendProgram(nil, slices.Index(plan.Groups, sharingGroup)), WriteVersion: uint64(slot), Keys: keys}
	for _, key := range keys {
		if key.Writer.ID != 0 {
			dependency.Predecessors = append(dependency.Predecessors, key.Writer)
		}
	}
	report := wire.Report{Ref: dependency.Ref, Group: homeGroup, Data: buildReport(plan, homeGroup, slot, txn.KeyState{})}
	h.HandleInput(&protocol.Envelope{Peer: sharingReplica, Body: &wire.Dependencies{Data: wire.AppendDependency(nil, &dependency)}})
	h.HandleInput(&protocol.Envelope{Peer: sharingReplica, Body: &wire.Reports{Route: wire.RouteEvaluator, Data: wire.AppendReport(nil, report)}})
	h.flushOutput()
}

func (h *harness) flushOutput() (wakeAt time.Duration) {
	h.Flush()
	output, wakeAt := protocoltest.TakeOutput(h.t, h.context)
	for _, reports := range protocoltest.ListBodies[*wire.Reports](output) {
		h.isFull = reports.IsFull
		for _, report := range protocoltest.ListEntries(reports.Data, (*wire.Reader).ReadReport) {
			h.derived[report.Ref] = report.Data
		}
	}
	for _, envelope := range output {
		if reports, ok := envelope.Body.(*wire.Reports); ok && reports.LostSlot != 0 {
			h.lostSlots[envelope.Peer] = append(h.lostSlots[envelope.Peer], reports.LostSlot-startSlot)
		}
	}
	return wakeAt
}

func (h *harness) runFor(duration time.Duration) {
	const step = 50 * time.Millisecond
	for range duration / step {
		protocoltest.AdvanceTime(h.context, step)
		for replica, slot := range h.executed {
			h.HandleInput(&protocol.Envelope{Peer: replica, Body: &wire.Dependencies{Executed: startSlot + slot}})
		}
		h.flushOutput()
	}
}

// listRetained returns those of slots whose attempts still let the evaluator derive the report of a successor.
func (h *harness) listRetained(slots ...state.Slot) (retained []state.Slot) {
	for _, slot := range slots {
		successor := slot + 1000
		if h.shareAttempt(successor, wire.KeySource{Writer: newRef(slot)}); h.derived[newRef(successor)] != nil {
			retained = append(retained, slot)
		}
	}
	return retained
}

func TestEvaluatorDiscardsExactlyTheSlotsThatHealthyLocalReplicasHaveExecuted(t *testing.T) {
	type executedSlots = map[topology.NodeID]state.Slot
	for name, test := range map[string]struct {
		executed   executedSlots
		homeHealth wire.Health
		duration   time.Duration
		expected   []state.Slot
	}{
		"before the idle retention": {executedSlots{sharingReplica: 250}, wire.Healthy, 100 * time.Millisecond, []state.Slot{300}},
		"minimum of two replicas":   {executedSlots{sharingReplica: 250, homeReplica: 150}, wire.Healthy, time.Second, []state.Slot{200, 300}},
		"within the margin":         {executedSlots{sharingReplica: 205}, wire.Healthy, time.Second, []state.Slot{200, 300}},
		"slow replica":              {executedSlots{sharingReplica: 250, homeReplica: 150}, wire.Slow, time.Second, []state.Slot{300}},
		"remote replica":            {executedSlots{sharingReplica: 250, layout.GetNode(1, homeGroup): 150}, wire.Healthy, time.Second, []state.Slot{300}},
		"no replica shares tasks":   {nil, wire.Healthy, time.Second, nil},
		"after the waiting timeout": {executedSlots{sharingReplica: 50}, wire.Healthy, 5 * time.Second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h, slots := newHarness(t), []state.Slot{100, 200, 300}
			h.executed, h.context.View.Health[homeReplica] = test.executed, test.homeHealth
			for _, slot := range slots {
				h.shareAttempt(slot, wire.KeySource{})
			}
			h.runFor(test.duration)
			require.Equal(t, test.expected, h.listRetained(slots...))
		})
	}
}

func TestTaskCopiesTheStateOfAnOlderPredecessorBeforeItWaitsForANewerOne(t *testing.T) {
	const older, newer, successor = 100, 200, 300
	h := newHarness(t)
	h.shareAttempt(older, wire.KeySource{State: txn.KeyState{Value: []byte("10"), Version: 1}})
	h.shareAttempt(successor, wire.KeySource{Writer: newRef(newer)}, wire.KeySource{Writer: newRef(older)})
	h.executed = map[topology.NodeID]state.Slot{sharingReplica: 150}
	h.runFor(time.Second)
	require.Empty(t, h.listRetained(older))
	require.NotContains(t, h.derived, newRef(successor))

	h.shareAttempt(newer, wire.KeySource{State: txn.KeyState{Value: []byte("20"), Version: 1}})
	keys := []txn.KeyState{{Value: []byte("21"), Version: newer}, {Value: []byte("11"), Version: older}}
	require.Equal(t, buildReport(newPlan(successor, len(keys)), sharingGroup, successor, keys...), h.derived[newRef(successor)])
}

// The slot holds the forwarded report, which no replica sends again.
func TestSlotWithAWaitingTaskOutlastsTheIdleRetention(t *testing.T) {
	const predecessor, waiting = 100, 200
	h := newHarness(t)
	h.shareAttempt(waiting, wire.KeySource{Writer: newRef(predecessor)})
	h.runFor(time.Second)
	h.shareAttempt(predecessor, wire.KeySource{})
	require.Equal(t, []state.Slot{waiting}, h.listRetained(waiting))
}

// Each add copies the payload, and the first attempt releases the whole chain in one step.
func TestChainStopsWhenItsEffectsExceedTheMemory(t *testing.T) {
	const chainLength, payloadBytes = 300, 30_000
	h := newHarness(t)
	h.context.QueueBytes = 4 << 20
	for slot := state.Slot(2); slot <= chainLength; slot++ {
		h.shareAttempt(slot, wire.KeySource{Writer: newRef(slot - 1)})
	}
	h.shareAttempt(1, wire.KeySource{State: txn.KeyState{Value: append([]byte("0 "), make([]byte, payloadBytes)...), Version: 1}})
	share := h.context.GetQueueBytes(protocol.EvaluatorShare)
	require.Greater(t, len(h.derived)*payloadBytes, share/2)
	require.Less(t, len(h.derived)*payloadBytes, 2*share)
}

func TestBacklogDrainsInBoundedStepsWithItsOldestSlotsFirst(t *testing.T) {
	const root, waiterCount = 1, 2000
	h := newHarness(t)
	for slot := state.Slot(root + 1); slot <= root+waiterCount; slot++ {
		h.shareAttempt(slot, wire.KeySource{Writer: newRef(root)})
	}
	h.shareAttempt(root, wire.KeySource{})
	require.Greater(t, len(h.derived), 100)
	require.Less(t, len(h.derived), waiterCount/2)
	for slot := range state.Slot(len(h.derived)) {
		require.Contains(t, h.derived, newRef(root+slot))
	}
	for wakeAt := h.context.Now; wakeAt <= h.context.Now; {
		wakeAt = h.flushOutput()
	}
	require.Len(t, h.derived, 1+waiterCount)
}

// The duplicates would fill the memory many times, and the evaluator would then forget the newest slot.
func TestDuplicatesOfAWaitingTaskTakeNoMemory(t *testing.T) {
	const predecessor, repeated, newest = 100, 200, 300
	h := newHarness(t)
	h.context.QueueBytes = 1 << 20
	h.shareAttempt(newest, wire.KeySource{Writer: newRef(predecessor)})
	for range 2000 {
		h.shareAttempt(repeated, wire.KeySource{Writer: newRef(predecessor)})
	}
	h.shareAttempt(predecessor, wire.KeySource{})
	require.Len(t, h.derived, 3)
}

func TestDuplicateReplacesATaskWhosePredecessorWasForgotten(t *testing.T) {
	const predecessor, waiting = 100, 200
	h := newHarness(t)
	h.shareAttempt(waiting, wire.KeySource{Writer: newRef(predecessor)})
	h.executed = map[topology.NodeID]state.Slot{sharingReplica: 150}
	h.runFor(100 * time.Millisecond)
	h.shareAttempt(predecessor, wire.KeySource{})
	require.NotContains(t, h.derived, newRef(waiting))
	h.shareAttempt(waiting, wire.KeySource{Writer: newRef(predecessor)})
	require.Contains(t, h.derived, newRef(waiting))
}

// shareHomeAttempt passes a dependency of homeGroup without predecessors, whose report the evaluator sends to sharingReplica.
func (h *harness) shareHomeAttempt(slot state.Slot) {
	dependency := wire.Dependency{Ref: newRef(slot), Program: newPlan(slot, 1).AppendProgram(nil, 0), WriteVersion: uint64(slot), Keys: make([]wire.KeySource, 2)}
	h.HandleInput(&protocol.Envelope{Peer: homeReplica, Body: &wire.Dependencies{Data: wire.AppendDependency(nil, &dependency)}})
	h.flushOutput()
	require.Contains(h.t, h.derived, dependency.Ref)
}

func TestGroupLearnsOnceOfItsOldestDroppedTask(t *testing.T) {
	const predecessor, first = 100, 200
	for name, dropTasks := range map[string]func(h *harness) (oldest state.Slot){
		"forgotten predecessor": func(h *harness) state.Slot {
			h.shareAttempt(first, wire.KeySource{Writer: newRef(predecessor)})
			h.shareAttempt(first+1, wire.KeySource{Writer: newRef(predecessor)})
			h.executed = map[topology.NodeID]state.Slot{sharingReplica: 150}
			h.runFor(100 * time.Millisecond)
			return first
		},
		"full memory": func(h *harness) (oldest state.Slot) {
			h.context.QueueBytes = 1 << 20
			for slot := state.Slot(first); slot < first+400; slot++ {
				h.shareAttempt(slot, wire.KeySource{Writer: newRef(predecessor)})
			}
			h.context.QueueBytes *= 16
			h.shareAttempt(predecessor, wire.KeySource{})
			for oldest = first; h.derived[newRef(oldest)] != nil; {
				oldest++
			}
			return oldest
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.context.View.ClusterState = &cluster.State{ActiveVersion: wire.Version6}
			oldest := dropTasks(h)
			h.shareHomeAttempt(1000)
			h.shareHomeAttempt(1001)
			require.Equal(t, map[topology.NodeID][]state.Slot{sharingReplica: {oldest}}, h.lostSlots)
			require.Equal(t, name == "full memory", h.isFull)
			h.runFor(time.Second)
			h.shareHomeAttempt(1002)
			require.False(t, h.isFull)
		})
	}
}

func TestFullEvaluatorForgetsWaitingTasksOfExecutedSlotsBeforeNewOnes(t *testing.T) {
	const lost, executed, predecessor, waiting = 100, 115, 200, 201
	h := newHarness(t)
	for slot := state.Slot(lost + 1); slot <= executed; slot++ {
		h.shareAttempt(slot, wire.KeySource{Writer: newRef(lost)}, wire.KeySource{State: txn.KeyState{Value: make([]byte, 20_000), Version: 1}})
	}
	h.shareAttempt(waiting, wire.KeySource{Writer: newRef(predecessor)})
	h.context.QueueBytes, h.executed = 1<<20, map[topology.NodeID]state.Slot{sharingReplica: executed}
	h.runFor(50 * time.Millisecond)
	h.shareAttempt(predecessor, wire.KeySource{})
	require.Contains(t, h.derived, newRef(waiting))
}
