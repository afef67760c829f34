package execution_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var seedCount = flag.Uint64("seed-count", 400, "number of seeds of TestExecutionMatchesSerialModel")

// randomRun gives the same decided slots to every replica, in a random schedule
// of deliveries, messages, storage completions and restarts. It compares every
// result, report and write batch with the model when it is emitted.
type randomRun struct {
	*workload
	t        *testing.T
	replicas []*replica
	network  []protocoltest.Envelope
	lossRate float64

	reports        map[reportKey]txn.Report
	deliveredSlots []state.Slot   // By group, the highest of any replica.
	cuts           [][]state.Slot // By node, accepted and not reached.
	eventCounts    map[string]uint64
}

type reportKey struct {
	wire.Ref
	group int
}

func TestExecutionMatchesSerialModel(t *testing.T) {
	eventCounts := map[string]uint64{}
	runCount := uint64(0)
	for seed := range *seedCount {
		passed := t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runCount++
			newRandomRun(t, seed, eventCounts).runSchedule()
		})
		require.True(t, passed)
	}
	if runCount < *seedCount { // The -run flag selected some seeds.
		return
	}
	t.Log(eventCounts)
	for _, event := range []string{
		"attempts_evaluated", "attempts_excluded", "attempts_duplicate", "attempts_expired", "attempts_id_reused",
		"report_pulls", "pulls_from_records", "record_fetches", "scan_continuations", "attempts_shared", "reports_derived",
		"cut", "failure 0", "failure 1", "failure 2", "failure 3", "failure 4", "failure 5",
	} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}

func newRandomRun(t *testing.T, seed uint64, eventCounts map[string]uint64) *randomRun {
	random := rand.New(rand.NewPCG(seed, 0))
	layout := protocoltest.NewLayout(pickOne(random, 1, 3), pickOne(random, 1, 2, 3, 4))
	run := &randomRun{
		workload: newWorkload(random, layout), t: t, lossRate: pickOne(random, 0, 0.02, 0.3), eventCounts: eventCounts,
		reports: map[reportKey]txn.Report{}, deliveredSlots: make([]state.Slot, layout.GroupCount), cuts: make([][]state.Slot, layout.NodeCount()),
	}
	for node := range topology.NodeID(layout.NodeCount()) {
		run.replicas = append(run.replicas, newReplica(layout, node))
	}
	return run
}

func (run *randomRun) runSchedule() {
	const slotCount, maxFinalStepCount = 40, 500_000
	stepsPerSlot := pickOne(run.random, 2, 10, 40) * len(run.replicas)
	for range slotCount {
		run.decideSlot(pickOne(run.random, 0, 1, 3, 12))
		for _, attempt := range run.slots[len(run.slots)-1].attempts {
			for _, r := range run.replicas {
				if attempt.plan.GetParticipant(r.context.Group) >= 0 {
					run.sendMessage(protocoltest.Envelope{To: r.context.Self, Message: attempt.Attempt})
				}
			}
		}
		// The paused replica, if any, falls behind and may catch up from records.
		paused := topology.NodeID(len(run.slots) / 10 * 7 % (2 * len(run.replicas)))
		for range stepsPerSlot {
			if r := pickOne(run.random, run.replicas...); r.context.Self != paused {
				run.injectRareEvent(r)
				run.runStep(r)
			}
		}
	}
	run.lossRate = 0
	for step := 0; slices.ContainsFunc(run.replicas, func(r *replica) bool { return r.appliedSlot < run.getLastSlot() }); step++ {
		require.Less(run.t, step, maxFinalStepCount, "execution has stalled")
		run.runStep(pickOne(run.random, run.replicas...))
	}
	for range 2 { // Batched results leave when the slot ends.
		run.advanceTime(state.SlotWidth)
		for _, r := range run.replicas {
			run.runStep(r)
		}
	}
	for _, attempt := range run.attempts {
		require.True(run.t, attempt.answered || !attempt.isIncluded(attempt.plan.Groups[0]), "attempt %v has no result", attempt.Ref)
	}
	for _, r := range run.replicas {
		for name, count := range r.context.Counters.GetByName() {
			run.eventCounts[name] += count
		}
	}
}

func (run *randomRun) injectRareEvent(r *replica) {
	switch self := r.context.Self; run.random.IntN(300) {
	case 0:
		r.restartExecutor()
		run.cuts[self] = nil
	case 1, 2:
		if slot := r.GetProgress().Executed + state.Slot(run.random.IntN(20)); r.RequestCut(slot) {
			run.cuts[self] = append(run.cuts[self], slot)
		}
	}
}

// runStep gives one random input to r, or advances the time, and checks the output of r.
func (run *randomRun) runStep(r *replica) {
	switch run.random.IntN(8) {
	case 0:
		run.advanceTime(pickOne[time.Duration](run.random, 1, 2, 5, 40) * time.Millisecond / time.Duration(len(run.replicas)))
	case 1:
		run.deliverSlot(r)
	case 2:
		if r.completeRecordReads(1 + run.random.IntN(8)); r.write != nil && r.appliedSlot == r.write.AppliedSlot {
			r.reportWrite()
		} else if r.write != nil {
			run.applyWrite(r)
		}
	case 3, 4:
		for count := 1 + run.random.IntN(3); count > 0 && len(r.reads) > 0; count-- {
			r.completeRead(run.random.IntN(len(r.reads)))
		}
	default:
		run.receiveMessages(r)
	}
	group := r.context.Group
	run.deliveredSlots[group] = max(run.deliveredSlots[group], r.GetProgress().Delivered)
	for _, envelope := range r.runOnce(run.t) {
		switch message := envelope.Message.(type) {
		case *wire.Result:
			run.checkResult(message)
			continue
		case *wire.Report:
			run.checkReport(message)
		}
		run.sendMessage(envelope)
	}
}

func (run *randomRun) advanceTime(duration time.Duration) {
	for _, r := range run.replicas {
		protocoltest.AdvanceTime(r.context, duration)
		for node, peer := range run.replicas {
			r.context.Peers.Nodes[node].Progress = peer.GetProgress()
		}
		// A node that seems silent changes the evaluator and causes early pulls.
		if run.random.Float64() < run.lossRate {
			r.context.Peers.Nodes[run.random.IntN(len(run.replicas))] = protocol.Peer{}
		}
	}
}

func (run *randomRun) deliverSlot(r *replica) {
	index := run.findIndexAfter(r.GetProgress().Delivered)
	if index == len(run.slots) || !r.HasCapacity() {
		return
	}
	var attempts []*wire.Attempt
	for _, attempt := range run.slots[index].attempts {
		if attempt.isIncluded(r.context.Group) {
			attempts = append(attempts, attempt.Attempt)
		}
	}
	r.Deliver(run.slots[index].slot, attempts, true)
}

func (run *randomRun) sendMessage(envelope protocoltest.Envelope) {
	if run.random.Float64() >= run.lossRate {
		run.network = append(run.network, envelope)
	}
}

// receiveMessages skips some messages, which reorders them, and keeps others in
// the network after their delivery, which duplicates them.
func (run *randomRun) receiveMessages(r *replica) {
	skipRate := pickOne(run.random, 0, 0.5, 0.9)
	run.network = slices.DeleteFunc(run.network, func(envelope protocoltest.Envelope) bool {
		if envelope.To != r.context.Self || run.random.Float64() < skipRate {
			return false
		}
		r.handleMessage(envelope)
		return run.random.IntN(10) > 0
	})
}

// isForgottenRead reports whether verdict is the exclusion of a read that some
// other participant has applied. Slot records omit reads, so that is legal.
func (run *randomRun) isForgottenRead(attempt *decidedAttempt, verdict txn.Verdict) bool {
	return verdict == txn.VerdictExcluded && attempt.plan.ReadOnly && slices.ContainsFunc(run.replicas, func(r *replica) bool {
		return r.appliedSlot >= attempt.Slot && attempt.plan.GetParticipant(r.context.Group) >= 0
	})
}

func (run *randomRun) checkResult(message *wire.Result) {
	attempt := run.attempts[message.Ref]
	attempt.answered = true
	// A coordinator accepts an exclusion from any participant, and it must be true.
	if run.isForgottenRead(attempt, message.Verdict) || message.Verdict == txn.VerdictExcluded && len(attempt.excludingGroups) > 0 {
		return
	}
	require.Equal(run.t, attempt.verdict, message.Verdict, "attempt %v: %+v", attempt.Ref, attempt.plan.Request)
	if message.HasData() {
		result, err := txn.DecodeResult(attempt.plan, message.Data)
		require.NoError(run.t, err)
		require.NoError(run.t, run.model.matchResult(attempt.result, result), "attempt %v: %+v", attempt.Ref, attempt.plan.Request)
		run.eventCounts[fmt.Sprint("failure ", result.Failure)]++
	}
}

// checkReport requires that all copies of a report, derived ones included, are
// equal, and that none leaves before every participant of every conflicting
// predecessor has decided that predecessor's slot.
func (run *randomRun) checkReport(message *wire.Report) {
	attempt, key := run.attempts[message.Ref], reportKey{message.Ref, message.Group}
	if run.isForgottenRead(attempt, message.Data.GetVerdict()) {
		return
	}
	if first, found := run.reports[key]; found {
		require.Equal(run.t, first, message.Data, "report of group %d for attempt %v by route %d", message.Group, message.Ref, message.Route)
		return
	}
	run.reports[key] = message.Data
	require.Equal(run.t, attempt.isIncluded(message.Group), message.Data.GetVerdict() != txn.VerdictExcluded, "attempt %v", attempt.Ref)
	for _, predecessor := range attempt.predecessors[message.Group] {
		for _, group := range predecessor.plan.Groups {
			require.GreaterOrEqual(run.t, run.deliveredSlots[group], predecessor.Slot, "the report for %v precedes the resolution of %v", attempt.Ref, predecessor.Ref)
		}
	}
}

// applyWrite requires that the store holds the model's state as of the batch's
// slot, and that no batch passes a cut.
func (run *randomRun) applyWrite(r *replica) {
	batch, cuts := r.write, &run.cuts[r.context.Self]
	require.Greater(run.t, batch.AppliedSlot, r.appliedSlot)
	r.applyWrite()
	rows, _ := scanRows(r.spaces[state.DataSpace], "", "", math.MaxInt)
	require.NoError(run.t, run.model.matchRows(run.listGroupRows(r.context.Group, batch.AppliedSlot), rows), "store of node %d at slot %d", r.context.Self, batch.AppliedSlot)
	require.Equal(run.t, slices.Contains(*cuts, batch.AppliedSlot), batch.Cut)
	if batch.Cut {
		run.eventCounts["cut"]++
	}
	*cuts = slices.DeleteFunc(*cuts, func(slot state.Slot) bool {
		require.GreaterOrEqual(run.t, slot, batch.AppliedSlot, "a batch passed a cut")
		return slot == batch.AppliedSlot
	})
}
