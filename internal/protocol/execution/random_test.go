package execution_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestExecutionMatchesSerialModel")
	seedCount = flag.Uint64("seed-count", 400, "number of seeds of TestExecutionMatchesSerialModel")
)

// randomRun gives the same decided slots to every replica, each time with other
// undecided candidates, in a random schedule of deliveries, decisions, messages, storage
// completions, restarts and snapshots. It compares every result, report and write batch
// with the model when it is emitted.
type randomRun struct {
	*workload
	t        *testing.T
	replicas []*replica
	network  []message
	// undecidedRate is the probability that a batch is delivered before its decision.
	lossRate, undecidedRate float64

	durableStores    []store        // By node.
	cuts             [][]state.Slot // By node, accepted and not reached.
	reports          map[reportKey]txn.Report
	hasOmittedValues map[reportKey]bool // Some copy of the report had no values.
	eventCounts      map[string]uint64
	reader           *localReader // Nil in most runs.
}

func TestExecutionMatchesSerialModel(t *testing.T) {
	eventCounts := map[string]uint64{}
	runCount := uint64(0)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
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
		"attempts_deferred", "attempts_evicted", "attempts_unloaded", "attempts_from_effects", "report_pulls", "pulls_from_records", "pulls_compacted", "record_fetches",
		"scan_continuations", "subscriptions", "attempts_shared", "reshares", "forked_phases", "reports_derived",
		"included later", "excluded later", "omitted read", "restart with deferred attempts", "lost disk", "snapshot", "dependency from another region",
		"restamp 1", "cut", "cut of a deferred attempt", "failure 0", "failure 1", "failure 2", "failure 3", "failure 4", "failure 5",
	} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}

func newRandomRun(t *testing.T, seed uint64, eventCounts map[string]uint64) *randomRun {
	random := rand.New(rand.NewPCG(seed, 0))
	layout := protocoltest.NewLayout(pickOne(random, 1, 3), pickOne(random, 1, 2, 3, 4))
	run := &randomRun{
		workload: newWorkload(random, layout), t: t, eventCounts: eventCounts,
		lossRate: pickOne(random, 0, 0.02, 0.3), undecidedRate: pickOne(random, 0, 0.1, 0.6),
		reports: map[reportKey]txn.Report{}, hasOmittedValues: map[reportKey]bool{}, cuts: make([][]state.Slot, layout.NodeCount()),
	}
	for node := range topology.NodeID(layout.NodeCount()) {
		r := newReplica(t, layout, node)
		r.tuning = execution.Tuning{
			StepAttempts: pickOne(random, 1, 1024), ForkAttempts: pickOne(random, 1, 1, 4, 512),
			WriteInterval: pickOne(random, 0, 16*time.Millisecond), ShareSpan: pickOne(random, 120*time.Millisecond, time.Hour),
			ShareDelay: pickOne(random, 0, 8*time.Millisecond),
			PullDelay:  pickOne[time.Duration](random, 10, 100) * time.Millisecond, DeferDelay: pickOne(random, 0, 50*time.Millisecond, 3*time.Second),
		}
		r.context.QueueBytes = pickOne(random, 128<<10, protocol.DefaultQueueBytes, protocol.DefaultQueueBytes)
		r.delaysGateRead, r.context.RunParts = true, protocoltest.NewShuffledRunner(seed)
		r.restartExecutor()
		run.replicas, run.durableStores = append(run.replicas, r), append(run.durableStores, r.cloneStore())
	}
	return run
}

func (run *randomRun) runSchedule() {
	const slotCount = 40
	stepsPerSlot := pickOne(run.random, 2, 10, 40) * len(run.replicas)
	for range slotCount {
		run.decideSlot(pickOne(run.random, 0, 1, 2, 6))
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
	run.runUntilResolved()
	if run.recoverMissingResults(); run.reader != nil {
		run.reader.finishReads()
	}
	run.checkFinalState()
	for _, r := range run.replicas {
		r.context.Counters.AddTo(run.eventCounts)
	}
}

// recoverMissingResults acts as a coordinator whose result is overdue: it stamps the request again.
// Every request that its home group has included must get a result in that way at the latest.
func (run *randomRun) recoverMissingResults() {
	const maxRestampCount = 3
	var missing []*decidedAttempt
	for _, decided := range run.slots {
		missing = append(missing, decided.attempts...)
	}
	for restampCount := 0; ; restampCount++ {
		missing = slices.DeleteFunc(missing, func(a *decidedAttempt) bool { return a.answered || !a.isIncluded(a.plan.Groups[0]) })
		if len(missing) == 0 {
			return
		}
		require.Less(run.t, restampCount, maxRestampCount, "the request of attempt %v has no result", missing[0].Ref)
		run.eventCounts[fmt.Sprint("restamp ", restampCount+1)] += uint64(len(missing))
		missing = slices.Clone(run.restampAttempts(missing))
		run.runUntilResolved()
	}
}

func (run *randomRun) runUntilResolved() {
	const idleSlotSteps, maxFinalStepCount = 5000, 500_000
	lastSlot := run.getLastSlot()
	isBehind := func(r *replica) bool { return r.GetProgress().Resolved < lastSlot }
	for step := 0; slices.ContainsFunc(run.replicas, isBehind); step++ {
		if step == maxFinalStepCount {
			r := run.replicas[slices.IndexFunc(run.replicas, isBehind)]
			run.t.Fatalf("execution has stalled: node %d is at %+v of %d", r.context.Self, r.GetProgress(), lastSlot)
		}
		if step%idleSlotSteps == idleSlotSteps-1 { // Only a store that is ahead can be a snapshot.
			run.decideSlot(0)
		}
		run.runStep(pickOne(run.random, run.replicas...))
	}
}

func (run *randomRun) injectRareEvent(r *replica) {
	switch self := r.context.Self; run.random.IntN(300) {
	case 0:
		run.restartReplica(r, r.store)
	case 1:
		run.restartReplica(r, run.durableStores[self])
	case 2, 3:
		r.postInput(protocol.CutRequest(r.appliedSlot + state.Slot(run.random.IntN(40))))
	case 4, 5, 6:
		r.compactedSlot = max(r.compactedSlot, r.recordsNeededAfter)
	case 7, 8, 9, 10, 11, 12:
		run.durableStores[self] = r.cloneStore()
		r.postInput(protocol.DurableSlot(r.appliedSlot))
	case 13, 14, 15, 16: // A batch can arrive at any time, also after a restart has forgotten it.
		for _, batch := range pickOne(run.random, run.slots...).batches {
			if share := batch.shares[r.context.Group]; share.Count > 0 && batch.Slot <= r.orderedSlot {
				r.postInput(protocol.UnlistedBatch{Batch: share})
			}
		}
	case 17, 18, 19, 20: // A coordinator pulls an overdue result.
		for _, attempt := range pickOne(run.random, run.slots...).attempts {
			if attempt.plan.Groups[0] == r.context.Group {
				r.handleMessage(attempt.ID.GetCoordinator(), &wire.Pull{Slot: attempt.Slot, IDs: []wire.AttemptID{attempt.ID}, Results: true})
			}
		}
	case 21: // One replica of a group may lose its disk.
		if r.context.Region == 2 {
			run.eventCounts["lost disk"]++
			run.restartReplica(r, newReplica(run.t, run.layout, self).store)
		}
	}
}

func (run *randomRun) restartReplica(r *replica, recovered store) {
	r.store, run.durableStores[r.context.Self], run.cuts[r.context.Self] = recovered.cloneStore(), recovered.cloneStore(), nil
	if r.restartExecutor(); len(r.listPending()) > 0 {
		run.eventCounts["restart with deferred attempts"]++
	}
}

// runStep gives one random input to r, or advances the time, and checks the output of r.
func (run *randomRun) runStep(r *replica) {
	switch run.random.IntN(9) {
	case 0:
		run.advanceTime(pickOne[time.Duration](run.random, 1, 2, 5, 40) * time.Millisecond / time.Duration(len(run.replicas)))
	case 1:
		run.deliverSlot(r)
	case 2:
		if r.completeRecordReads(1 + run.random.IntN(8)); r.isWriteApplied {
			r.reportWrite()
		} else if r.write != nil {
			run.applyWrite(r)
		}
	case 3, 4:
		for count := 1 + run.random.IntN(3); count > 0 && len(r.reads) > 0; count-- {
			r.completeRead(run.random.IntN(len(r.reads)))
		}
	case 5:
		run.deliverDecisions(r)
		run.installSnapshot(r)
	default:
		run.receiveMessages(r)
	}
	if run.reader != nil {
		run.reader.sendRead(r)
	}
	messages := traffic(r.runOnce())
	for _, answer := range messages.listReadAnswers() {
		run.reader.checkReadAnswer(r, &answer)
	}
	run.recordCutAnswers(r)
	for _, result := range messages.listResults() {
		run.checkResult(r, &result)
	}
	for _, m := range messages {
		for _, report := range (traffic{m}).listReports() {
			run.checkReport(r, m, &report)
		}
		if dependencies, ok := m.body.(*wire.Dependencies); ok && run.layout.GetRegion(m.to) != r.context.Region {
			run.eventCounts["dependency from another region"]++
			run.checkOmissions(r, dependencies)
		}
		if protocol.GetHandler(m.body) != protocol.RoleCoordinator && run.random.Float64() >= run.lossRate {
			run.network = append(run.network, m)
		}
	}
}

func (run *randomRun) advanceTime(duration time.Duration) {
	durable := make([][]state.Slot, run.layout.GroupCount)
	for _, r := range run.replicas {
		durable[r.context.Group] = append(durable[r.context.Group], r.GetProgress().Durable)
	}
	for _, r := range run.replicas {
		protocoltest.AdvanceTime(r.context, duration)
		view := r.context.View
		for region := range run.layout.RegionCount {
			view.Peers[region] = run.replicas[r.context.GetGroupPeer(region)].GetProgress().Progress
		}
		for group := range durable {
			slices.Sort(durable[group])
			view.Groups[group].MajorityDurable = max(view.Groups[group].MajorityDurable, durable[group][run.layout.RegionCount/2])
		}
		view.StateSlot = view.Groups[0].MajorityDurable
		// A node that seems unhealthy causes subscriptions and early pulls.
		if node := run.random.IntN(len(run.replicas)); run.random.Float64() < run.lossRate {
			view.Health[node], view.EvaluatorGroup = pickOne(run.random, wire.Slow, wire.Silent), pickOne(run.random, 0, 0, run.layout.GroupCount-1)
		} else if run.random.IntN(4) == 0 {
			view.Health[node] = wire.Healthy
		}
	}
}

// deliverSlot acts as ordering, which skips what execution has from records.
func (run *randomRun) deliverSlot(r *replica) {
	index := run.findIndexAfter(max(r.orderedSlot, pickOne(run.random, 0, r.GetProgress().Recorded)))
	if index == len(run.slots) {
		return
	}
	var candidates []protocol.Candidate
	var unlisted []*wire.Batch
	for _, batch := range run.slots[index].batches {
		share, isIncluded := batch.shares[r.context.Group], !slices.Contains(batch.excludingGroups, r.context.Group)
		switch {
		case share.Count == 0:
			continue
		case run.random.Float64() < run.undecidedRate:
			candidates, r.decisions = append(candidates, protocol.Candidate{Batch: share, Undecided: true}), append(r.decisions, protocol.Decision{Batch: share, Included: isIncluded})
			continue
		case isIncluded:
			candidates = append(candidates, protocol.Candidate{Batch: share})
		case run.random.IntN(2) == 0:
			unlisted = append(unlisted, share)
		}
		batch.isDecided[r.context.Group] = true
	}
	r.deliverBatches(run.slots[index].slot, candidates...)
	for _, batch := range unlisted {
		r.postInput(protocol.UnlistedBatch{Batch: batch})
	}
}

func (run *randomRun) deliverDecisions(r *replica) {
	skipRate, recorded := pickOne(run.random, 0, 0.5, 0.9), pickOne(run.random, 0, r.GetProgress().Recorded)
	r.decisions = slices.DeleteFunc(r.decisions, func(decision protocol.Decision) bool {
		if decision.Batch.Slot <= recorded || run.random.Float64() < skipRate {
			return decision.Batch.Slot <= recorded
		}
		run.batches[decision.Batch.Ref].isDecided[r.context.Group] = true
		run.eventCounts[map[bool]string{true: "included later", false: "excluded later"}[decision.Included]]++
		r.postInput(decision)
		return true
	})
}

// installSnapshot acts as the driver after a protocol.SnapshotRequest.
func (run *randomRun) installSnapshot(r *replica) {
	if len(r.snapshotSources) == 0 {
		return
	}
	if source := run.replicas[r.snapshotSources[0]]; source.appliedSlot > r.appliedSlot {
		run.eventCounts["snapshot"]++
		run.restartReplica(r, source.store)
	} else {
		r.postInput(protocol.SnapshotInterruption{})
	}
	r.snapshotSources = nil
}

// receiveMessages skips some messages, which reorders them, and keeps others in
// the network after their delivery, which duplicates them.
func (run *randomRun) receiveMessages(r *replica) {
	skipRate := pickOne(run.random, 0, 0.5, 0.9)
	run.network = slices.DeleteFunc(run.network, func(m message) bool {
		if m.to != r.context.Self || run.random.Float64() < skipRate {
			return false
		}
		r.handleMessage(m.from, m.body)
		return run.random.IntN(10) > 0
	})
}
