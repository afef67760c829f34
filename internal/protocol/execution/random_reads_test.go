package execution_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// localReader adds local reads to a randomRun, most of them of the partitions of deferred attempts.
type localReader struct {
	*randomRun
	plans      []*txn.Plan // By the ID of the read.
	exactSlots map[uint64]state.Slot
	isStopped  bool
}

func TestLocalReadsMatchSerialModel(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/12; seed++ {
		require.True(t, t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := newRandomRun(t, seed, eventCounts)
			run.reader, run.partitionCount = &localReader{randomRun: run, exactSlots: map[uint64]state.Slot{}}, pickOne(run.random, 5, 20, 60)
			run.deletesPrefixes, run.extensionRate = seed%3 == 0, float64(seed%2)/8
			for _, r := range run.replicas {
				if seed%4 > 0 { // Attempts are deferred and unloaded early.
					r.context.QueueBytes, r.tuning.DeferDelay = 32<<10, 0
					r.restartExecutor()
				}
			}
			run.runSchedule()
		}))
	}
	for _, event := range []string{"attempts_unloaded", "served read", "unchanged report", "read of a replaced state", "local_reads_restarted"} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}

// sendRead may give r a read of one or two partitions.
func (l *localReader) sendRead(r *replica) {
	if l.isStopped || len(l.plans) > 1500 || l.random.IntN(3) > 0 {
		return
	}
	var keys []string
	if pending := r.listPending(); len(pending) > 0 {
		slot := pickOne(l.random, wire.ListDeferredRecords(pending)...).Slot
		for _, attempt := range l.slots[l.findIndexAfter(slot)-1].attempts {
			keys = append(keys, listKeys(&attempt.plan.Request, false)...)
		}
	} else if l.random.IntN(4) > 0 {
		return
	}
	keys = slices.DeleteFunc(append(keys, l.generateKey()), func(key string) bool { return l.layout.GetKeyGroup(key) != r.context.Group })
	if len(keys) == 0 {
		return
	}
	var request txn.Request
	for range pickOne(l.random, 1, 1, 2) {
		key := pickOne(l.random, keys...)
		scan := txn.Operation{Kind: txn.Scan, Key: "{" + topology.GetPartition(key) + "}/", Limit: l.random.IntN(4), Reverse: l.random.IntN(2) == 0}
		scan.Target, scan.EndBefore = pickOne(l.random, "", "", key), pickOne(l.random, "", "", scan.Key+"3")
		request.Operations = append(request.Operations, pickOne(l.random, txn.Operation{Kind: txn.Get, Key: key}, scan))
	}
	plan := protocoltest.NewPlan(l.layout, &request)
	sent := &wire.ReadRequest{ID: uint64(len(l.plans)), MinSlot: pickOne(l.random, 1, r.orderedSlot), MaxWait: time.Second, Program: plan.AppendProgram(nil, 0)}
	if index := l.findIndexAfter(r.orderedSlot) - 1 - l.random.IntN(4); index > 0 && l.random.IntN(3) == 0 {
		sent.MinSlot, sent.IsExact, l.exactSlots[sent.ID] = l.slots[index].slot, true, l.slots[index].slot
	} else if index > 2 && l.random.IntN(3) == 0 { // The check of an optimistic read.
		sent.MinSlot, sent.KnownSlot, sent.IsOptimistic = l.slots[index].slot, l.slots[index-1-l.random.IntN(2)].slot, true
	}
	l.plans = append(l.plans, plan)
	r.handleMessage(r.context.Self, &wire.ReadRequests{Data: wire.AppendReadRequest(nil, sent)})
}

// checkReadAnswer requires that a report is that of the model at every slot for which it claims to hold.
func (l *localReader) checkReadAnswer(r *replica, answer *wire.ReadAnswer) {
	if answer.Status == wire.ReadServed && len(answer.Report) == 0 {
		l.checkUnchangedReport(answer)
		return
	}
	if answer.Status != wire.ReadServed || answer.Report.GetVerdict() != txn.VerdictEvaluated {
		return
	}
	plan := l.plans[answer.ID]
	result, _ := new(txn.LocalReadEvaluator).EvaluateRead(plan, []txn.Report{answer.Report}, txn.NewPosition(uint64(answer.Last), 1))
	result.Versions = nil
	for _, decided := range l.slots[max(l.findIndexAfter(answer.First), 1)-1 : l.findIndexAfter(answer.Last)] {
		expected := l.model.evaluateRequest(&plan.Request, 0, decided.rows)
		require.NoError(l.t, l.model.matchResult(expected, result), "local read %+v of node %d at slot %d", plan.Operations, r.context.Self, decided.slot)
	}
	l.eventCounts["served read"]++
	if slot, isExact := l.exactSlots[answer.ID]; isExact {
		require.Equal(l.t, slot, answer.Last)
		if applied := l.slots[l.findIndexAfter(r.appliedSlot)-1]; applied.slot > slot && len(r.listPending()) == 0 &&
			!reflect.DeepEqual(l.model.evaluateRequest(&plan.Request, 0, applied.rows), l.model.evaluateRequest(&plan.Request, 0, l.slots[l.findIndexAfter(slot)-1].rows)) {
			l.eventCounts["read of a replaced state"]++
		}
	}
}

// checkUnchangedReport requires that the model has one result at all slots of an answer that omits its report.
func (l *localReader) checkUnchangedReport(answer *wire.ReadAnswer) {
	request := &l.plans[answer.ID].Request
	slots := l.slots[max(l.findIndexAfter(answer.First), 1)-1 : l.findIndexAfter(answer.Last)]
	for _, decided := range slots {
		require.Equal(l.t, l.model.evaluateRequest(request, 0, slots[0].rows), l.model.evaluateRequest(request, 0, decided.rows), "check of %+v at slot %d", request.Operations, decided.slot)
	}
	l.eventCounts["unchanged report"]++
}

// finishReads runs until no read has a load outstanding.
func (l *localReader) finishReads() {
	l.isStopped = true
	for slices.ContainsFunc(l.replicas, func(r *replica) bool { return len(r.reads) > 0 || r.ListHeldSizes()["scans"] > 0 }) {
		l.runStep(pickOne(l.random, l.replicas...))
	}
}
