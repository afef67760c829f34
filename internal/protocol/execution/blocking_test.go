package execution_test

import (
	"fmt"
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

// deliverSlot delivers one batch for each of requests in the next slot, the first of them
// undecided if isFirstUndecided.
func (r *replica) deliverSlot(isFirstUndecided bool, requests ...[]txn.Operation) (attempts []sentAttempt) {
	var candidates []protocol.Candidate
	for i, operations := range requests {
		attempt := r.newAttempt(i, operations)
		attempts, candidates = append(attempts, attempt), append(candidates, protocol.Candidate{Batch: attempt.Batch, Undecided: i == 0 && isFirstUndecided})
	}
	r.deliverBatches(attempts[0].Slot, candidates...)
	return attempts
}

func TestUndecidedAttemptHoldsOnlyThoseThatConflictWithIt(t *testing.T) {
	newAdd := func(key string) []txn.Operation { return []txn.Operation{{Kind: txn.Add, Key: key, Delta: 1}} }
	var freeVersions []uint64
	for isIncluded, expectedSum := range map[bool]int64{false: 1, true: 2} {
		r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
		attempts := r.deliverSlot(true, newAdd("contested"), newAdd("contested"), newAdd("free"))
		later := r.deliverOperations(newAdd("free")...)
		results := r.runFor(10 * time.Second).listResults()
		require.Len(t, results, 2)
		require.EqualValues(t, 2, later.decodeResult(t, results).Operations[0].Integer)
		freeVersions = append(freeVersions, attempts[2].decodeResult(t, results).Versions[0].After)
		require.Less(t, r.appliedSlot, attempts[0].Slot, "the store must not pass an undecided slot")

		r.postInput(protocol.Decision{Batch: attempts[0].Batch, Included: isIncluded})
		results = r.runFor(settlingTime).listResults()
		require.Equal(t, isIncluded, results[0].Verdict != txn.VerdictExcluded)
		require.Equal(t, expectedSum, attempts[1].decodeResult(t, results).Operations[0].Integer)
		require.Equal(t, later.Slot, r.appliedSlot)
	}
	require.Equal(t, freeVersions[0], freeVersions[1])
}

func TestKeyThatIsDeletedAndCreatedWithinASlotNeverRepeatsAVersion(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	put, remove := []txn.Operation{{Kind: txn.Put, Key: "key"}}, []txn.Operation{{Kind: txn.Delete, Key: "key"}}
	attempts := append(r.deliverSlot(false, put, remove, put, remove, put), r.deliverSlot(false, remove, put)...)
	results, highest := r.runFor(settlingTime).listResults(), uint64(0)
	for i := 0; i < len(attempts); i += 2 {
		version := attempts[i].decodeResult(t, results).Versions[0]
		require.True(t, version.Before == 0 && version.After > highest, "write %d has %+v after version %d", i, version, highest)
		highest = version.After
	}
}

func TestAttemptThatAwaitsAnotherGroupBlocksOnlyItsPartitions(t *testing.T) {
	const putCount, valueBytes = 2000, 10_000
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.context.QueueBytes = putCount * valueBytes / 20
	blockedKey, freeKey := protocoltest.FindGroupKey(layout, 0), "free"
	for layout.GetKeyGroup(freeKey) != 0 {
		freeKey += "x"
	}
	waiting, behind := r.deliverOperations(newAdds(layout, 0, 1)...), r.deliverOperations(newAdds(layout, 0)...)
	var reports []wire.Report
	for range 2 {
		var messages traffic
		for i := range putCount {
			r.deliverOperations(txn.Operation{Kind: txn.Put, Key: freeKey, Value: fmt.Appendf(nil, "%*d", valueBytes, i)})
			messages = append(messages, r.runTick()...)
		}
		messages = append(messages, r.runFor(settlingTime)...)
		require.Len(t, messages.listResults(), putCount)
		require.Equal(t, r.orderedSlot, r.appliedSlot)
		require.Equal(t, waiting.Slot-1, r.GetProgress().Resolved)
		require.NotContains(t, r.spaces[state.DataSpace], blockedKey)
		require.Len(t, r.congestion.Partitions, 1)
		require.Equal(t, topology.HashPartition(blockedKey), r.congestion.Partitions[0].Partition)
		require.Greater(t, r.congestion.Partitions[0].Delay, r.context.View.GetBlockedLag(), "coordinators must refuse the partition")
		reports = append(reports, messages.listReports()...)
		r.restartExecutor()
	}
	require.Equal(t, []wire.Report{reports[0], reports[0]}, reports, "a restart repeats the report")

	r.receiveEmptyReport(waiting, 1)
	r.runFor(settlingTime)
	require.Equal(t, "2", string(r.spaces[state.DataSpace][blockedKey].Value))
	require.Equal(t, behind.Slot, state.Slot(r.spaces[state.DataSpace][blockedKey].Version>>wire.VersionIndexBits))
	require.Equal(t, r.orderedSlot, r.GetProgress().Resolved)
}

func TestReadThatNoClientAwaitsHereLoadsNothingButKeepsItsPosition(t *testing.T) {
	layout := protocoltest.NewLayout(3, 2)
	r := newReplica(t, layout, layout.GetNode(1, 0))
	keys := []string{protocoltest.FindGroupKey(layout, 0), protocoltest.FindGroupKey(layout, 1)}
	r.spaces[state.DataSpace][keys[0]] = txn.Row{Key: keys[0], Value: []byte("value"), Version: 1}
	read := r.newNextAttempt(txn.Operation{Kind: txn.Get, Key: keys[0]}, txn.Operation{Kind: txn.Get, Key: keys[1]})
	read.ResultRegions = 1
	r.deliverBatches(read.Slot, protocol.Candidate{Batch: read.Batch})
	require.Equal(t, []wire.Report{{Ref: read.Ref, Data: txn.ExcludedReport}}, r.runFor(time.Second).listReports())
	require.Zero(t, r.loadedBytes)

	write := r.deliverOperations(txn.Operation{Kind: txn.Put, Key: keys[0]})
	require.Empty(t, r.runFor(time.Second).listResults(), "the other group may not have the read yet")
	r.receiveReport(read, 1, txn.ExcludedReport)
	results := r.runFor(time.Second).listResults()
	require.Len(t, results, 1)
	require.True(t, write.decodeResult(t, results).IsCommitted())
}

func listReceivers[T wire.Message](messages traffic) (receivers []topology.NodeID) {
	for _, m := range messages {
		if _, ok := m.body.(T); ok && !slices.Contains(receivers, m.to) {
			receivers = append(receivers, m.to)
		}
	}
	return receivers
}

func TestReplicaSubscribesToTheNearestHealthyPeersOfASlowLocalReplica(t *testing.T) {
	layout := protocoltest.NewLayout(5, 3)
	r := newReplica(t, layout, 0)
	listSources := func(slowRegions ...int) []topology.NodeID {
		clear(r.context.View.Health)
		for _, region := range slowRegions {
			r.context.View.Health[layout.GetNode(region, 2)] = wire.Slow
		}
		r.postInput(r.context.View)
		return listReceivers[*wire.Subscription](r.runFor(time.Second))
	}
	require.Empty(t, listSources(1))
	require.Equal(t, []topology.NodeID{layout.GetNode(1, 2), layout.GetNode(2, 2)}, listSources(0))
	require.Equal(t, []topology.NodeID{layout.GetNode(2, 2), layout.GetNode(3, 2)}, listSources(0, 1))
	require.Empty(t, listSources(0, 1, 2, 3, 4), "an overloaded group gets no further work")
	require.Empty(t, listSources())
}

func TestSubscriberGetsRecentAndNewReportsUntilItsLeaseEnds(t *testing.T) {
	layout := protocoltest.NewLayout(3, 3)
	r, local, subscriber := newReplica(t, layout, 0), layout.GetNode(0, 1), layout.GetNode(2, 1)
	runAttempt := func(otherGroup int) (sentAttempt, traffic) {
		attempt := r.deliverOperations(newAdds(layout, 0, otherGroup)...)
		r.receiveEmptyReport(attempt, otherGroup)
		return attempt, r.runFor(40 * time.Millisecond)
	}
	executed, _ := runAttempt(1)
	recent, _ := runAttempt(1)
	runAttempt(2)
	r.handleMessage(subscriber, &wire.Subscription{After: executed.Slot})
	replayed := r.runFor(10 * time.Millisecond)
	require.Equal(t, []topology.NodeID{subscriber}, listReceivers[*wire.Reports](replayed))
	require.Len(t, replayed.listReports(), 1)
	require.Equal(t, recent.Ref, replayed.listReports()[0].Ref)

	_, messages := runAttempt(1)
	require.Equal(t, []topology.NodeID{local, subscriber}, listReceivers[*wire.Reports](messages))
	_, messages = runAttempt(2)
	require.Equal(t, []topology.NodeID{layout.GetNode(0, 2)}, listReceivers[*wire.Reports](messages))
	r.runFor(time.Second)
	_, messages = runAttempt(1)
	require.Equal(t, []topology.NodeID{local}, listReceivers[*wire.Reports](messages))
}

// Each replica gets its dependencies to the evaluator, and no report to the other group. The
// chain of the second group comes from two regions, which each lose a part of it.
func TestEvaluatorDerivesAChainFromSeveralSources(t *testing.T) {
	const chainLength = 20
	layout := protocoltest.NewLayout(3, 3)
	sources := []*replica{newReplica(t, layout, layout.GetNode(0, 0)), newReplica(t, layout, layout.GetNode(1, 1)), newReplica(t, layout, layout.GetNode(2, 1))}
	evaluator := newReplica(t, layout, layout.GetNode(0, 2))
	var last sentAttempt
	for i, r := range sources {
		for range chainLength {
			if attempt := r.deliverOperations(newAdds(layout, 0, 1)...); i == 0 {
				last = attempt
			}
		}
		for _, m := range r.runFor(50 * time.Millisecond) {
			if dependencies, ok := m.body.(*wire.Dependencies); ok {
				for _, entry := range protocoltest.ListEntries(dependencies.Data, (*wire.Reader).ReadDependency) {
					if i == 0 || int(entry.Slot%3) != i {
						evaluator.handleMessage(m.from, &wire.Dependencies{Data: wire.AppendDependency(nil, &entry)})
					}
				}
			}
		}
	}
	derived := traffic(evaluator.runOnce())
	require.Len(t, derived.listReports(), 2*(chainLength-1), "every blocked report is derived once, in one step")

	sources[0].handleMessage(sources[1].context.Self, &wire.Reports{Data: sources[1].pullReport(last.Slot-chainLength+1, last.ID)})
	for _, m := range derived {
		if m.to == sources[0].context.Self {
			sources[0].handleMessage(m.from, m.body)
		}
	}
	result := last.decodeResult(t, sources[0].runFor(20*time.Millisecond).listResults())
	require.Equal(t, []txn.OperationResult{{Integer: chainLength}, {Integer: chainLength}}, result.Operations)
}

// pullReport returns the Data of the answer to a pull.
func (r *replica) pullReport(slot state.Slot, id wire.AttemptID) []byte {
	r.handleMessage(0, &wire.Pull{Slot: slot, IDs: []wire.AttemptID{id}})
	return wire.AppendReport(nil, traffic(r.runOnce()).listReports()[0])
}
