package execution_test

import (
	"fmt"
	"reflect"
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

// sentAttempt is the only attempt of a batch.
type sentAttempt struct {
	*wire.Batch
	plan *txn.Plan
}

func (r *replica) newNextAttempt(operations ...txn.Operation) sentAttempt {
	return r.newAttempt(0, operations)
}

// newAttempt returns batch index of the first slot that has not been delivered to r.
func (r *replica) newAttempt(index int, operations []txn.Operation) sentAttempt {
	ref := wire.Ref{Slot: r.orderedSlot + 1, ID: wire.NewAttemptID(0, uint64(1+index)*wire.MaxBatchLength)}
	plan := protocoltest.NewPlan(r.context.Layout, &txn.Request{ID: protocoltest.NewRequestID(ref.Slot.GetEndTime(), uint64(index)), Operations: operations})
	return sentAttempt{protocoltest.NewBatch(r.context.Layout, r.context.Group, ref, plan), plan}
}

func (r *replica) deliverOperations(operations ...txn.Operation) sentAttempt {
	attempt := r.newNextAttempt(operations...)
	r.deliverBatches(attempt.Slot, protocol.Candidate{Batch: attempt.Batch})
	return attempt
}

func (r *replica) receiveReport(attempt sentAttempt, group int, data txn.Report) {
	r.handleMessage(r.context.GetLocalReplica(group), &wire.Reports{Data: wire.AppendReport(nil, wire.Report{Ref: attempt.Ref, Group: group, Data: data})})
}

// receiveEmptyReport passes the report of a group in which the attempt's only key is absent.
func (r *replica) receiveEmptyReport(attempt sentAttempt, group int) {
	r.receiveReport(attempt, group, r.buildEmptyReport(attempt, group))
}

func (r *replica) buildEmptyReport(attempt sentAttempt, group int) txn.Report {
	program := protocoltest.NewProgram(r.context.Layout, attempt.plan, slices.Index(attempt.plan.Groups, group))
	return new(txn.Evaluation).BuildReport(program, &txn.ReportInput{WriteVersion: 1, Keys: make([]txn.KeyState, 1)})
}

func (a sentAttempt) decodeResult(t *testing.T, results []wire.Result) *txn.Result {
	index := slices.IndexFunc(results, func(result wire.Result) bool { return result.Ref == a.Ref })
	require.GreaterOrEqual(t, index, 0, "attempt %v has no result", a.Ref)
	result, err := new(txn.ResultDecoder).DecodeResult(a.plan, results[index].Data)
	require.NoError(t, err)
	return result
}

// newAdds returns an Add to one key of each of groups.
func newAdds(layout topology.Layout, groups ...int) (adds []txn.Operation) {
	for _, group := range groups {
		adds = append(adds, txn.Operation{Kind: txn.Add, Key: protocoltest.FindGroupKey(layout, group), Delta: 1})
	}
	return adds
}

// settlingTime is enough for a replica with a prompt store to do all that it can, and
// less than Tuning.DeferDelay.
const settlingTime = 2 * time.Second

func TestScanStopsAtItsByteLimit(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
		for i := range 6 {
			r.deliverOperations(txn.Operation{Kind: txn.Put, Key: fmt.Sprint("{a}/", i), Value: make([]byte, txn.MaxScanBytes/2)})
		}
		if isApplied {
			r.runFor(settlingTime)
		}
		scan := r.deliverOperations(txn.Operation{Kind: txn.Scan, Key: "{a}/", Target: "{a}/0"})
		result := scan.decodeResult(t, r.runFor(settlingTime).listResults())
		require.True(t, result.Operations[0].More)
		require.Equal(t, 2, len(result.Operations[0].Rows))
		require.Equal(t, "{a}/2", result.Operations[0].Rows[1].Key)
	}
}

func TestPullOfADeletedRecordIsNeverAnsweredAsExcluded(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	attempt := r.deliverOperations(newAdds(layout, 0, 1)...)
	r.receiveEmptyReport(attempt, 1)
	original := r.runFor(settlingTime).listReports()
	require.Len(t, original, 1)

	r.restartExecutor()
	pull := &wire.Pull{Slot: attempt.Slot, IDs: []wire.AttemptID{attempt.ID}}
	r.handleMessage(1, pull)
	require.Equal(t, original, r.runFor(settlingTime).listReports())
	r.compactedSlot = attempt.Slot
	r.handleMessage(1, pull)
	require.Empty(t, r.runFor(settlingTime).listReports())
}

func TestRecordsAreNeededUntilAMajorityOfEveryGroupHasThem(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(3, 2), 0)
	start := r.appliedSlot
	r.context.View.Groups[0].MajorityDurable, r.context.View.Groups[1].MajorityDurable, r.context.View.StateSlot = start+50, start+20, start+50
	r.deliverBatches(start + 100)
	r.postInput(protocol.SyncRequest{Applied: start + 100})
	r.runOnce()
	require.True(t, r.write.Sync)
	require.Equal(t, start+20, r.write.RecordsNeededAfter)
}

func TestSnapshotIsRequestedOnlyIfNoPeerHasTheRecords(t *testing.T) {
	layout := protocoltest.NewLayout(3, 1)
	for _, compactedRegions := range [][]int{{1}, {2}, {1, 2}} {
		replicas := []*replica{newReplica(t, layout, 0), newReplica(t, layout, 1), newReplica(t, layout, 2)}
		lagging := replicas[0]
		for _, peer := range replicas[1:] {
			peer.deliverOperations(txn.Operation{Kind: txn.Put, Key: "key"})
			peer.runFor(settlingTime)
			if slices.Contains(compactedRegions, peer.context.Region) {
				peer.compactedSlot = peer.appliedSlot
			}
			lagging.context.View.Peers[peer.context.Region] = peer.GetProgress().Progress
		}
		for range 500 {
			for _, r := range replicas {
				for _, m := range r.runTick() {
					replicas[m.to].handleMessage(m.from, m.body)
				}
			}
		}
		if len(compactedRegions) == 2 {
			require.Equal(t, []topology.NodeID{1, 2}, lagging.snapshotSources)
		} else {
			require.Empty(t, lagging.snapshotSources)
			lagging.runFor(settlingTime)
			require.Equal(t, replicas[1].spaces, lagging.spaces)
		}
	}
}

func TestBacklogBehindAStalledStoreIsBoundedAndDrains(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	template := r.newNextAttempt(txn.Operation{Kind: txn.Put, Key: "{hot}/key", Value: make([]byte, txn.MaxValueBytes)})
	for count := 0; r.GetProgress().Delivered == r.orderedSlot; count++ {
		require.Less(t, count*txn.MaxValueBytes, r.context.QueueBytes, "the backlog is unbounded")
		batch := *template.Batch
		batch.Slot += state.Slot(count)
		r.deliverBatches(batch.Slot, protocol.Candidate{Batch: &batch})
		r.runOnce()
	}
	require.Equal(t, template.Slot, r.GetProgress().Awaited, "the store has not loaded the first attempt's keys")
	require.Equal(t, "hot", r.GetHotPartitions()[0].Partition)
	protocoltest.AdvanceTime(r.context, time.Second)
	require.Equal(t, time.Second, r.GetLag())

	r.runFor(settlingTime)
	require.Equal(t, r.orderedSlot, r.appliedSlot)
	require.Greater(t, r.GetProgress().Awaited, r.orderedSlot)
	require.Zero(t, r.GetLag())
}

// storeLargeValues puts count values of the maximum size in the store, and returns a Get of each.
func (r *replica) storeLargeValues(count int) (gets []txn.Operation) {
	value := make([]byte, txn.MaxValueBytes)
	for i := range count {
		key := fmt.Sprint("key", i)
		r.spaces[state.DataSpace][key] = txn.Row{Key: key, Value: value, Version: 1}
		gets = append(gets, txn.Operation{Kind: txn.Get, Key: key})
	}
	return gets
}

func TestReadAboveTheLimitLoadsNoValues(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	attempt := r.deliverOperations(r.storeLargeValues(txn.MaxOperationCount)...)
	result := attempt.decodeResult(t, r.runFor(settlingTime).listResults())
	require.Equal(t, txn.FailureReadTooLarge, result.Failure)
	require.Zero(t, r.loadedBytes)
}

func TestLargeReadsWaitForRoomInTheBacklog(t *testing.T) {
	const readCount = 40
	for _, isReadOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("isReadOnly=", isReadOnly), func(t *testing.T) {
			layout := protocoltest.NewLayout(1, 2)
			r := newReplica(t, layout, 0)
			r.context.QueueBytes = 16 << 20
			// The oldest slot waits for a report of the other group.
			oldest := r.deliverOperations(
				txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 0)}, txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 1)})
			gets := slices.DeleteFunc(r.storeLargeValues(4*readCount), func(get txn.Operation) bool { return layout.GetKeyGroup(get.Key) != 0 })
			for _, get := range gets[:readCount] {
				if isReadOnly {
					r.deliverOperations(get)
				} else {
					r.deliverOperations(get, txn.Operation{Kind: txn.Delete, Key: get.Key})
				}
			}
			// The store applies nothing meanwhile, so only an answered read-only request frees its value.
			resultCount, freedBytes := 0, 0
			for range 200 {
				protocoltest.AdvanceTime(r.context, 10*time.Millisecond)
				for resultCount += len(traffic(r.runOnce()).listResults()); len(r.reads) > 0; {
					r.completeRead(0)
				}
				if isReadOnly {
					freedBytes = resultCount * txn.MaxValueBytes
				}
				require.Less(t, r.loadedBytes-freedBytes, r.context.QueueBytes)
				require.Less(t, r.ListHeldSizes()["backlog"], r.context.QueueBytes)
			}
			if isReadOnly {
				require.Equal(t, readCount, resultCount, "a read waits for the unrelated oldest slot")
			}

			r.receiveReport(oldest, 1, txn.ExcludedReport)
			require.Equal(t, readCount+1, resultCount+len(r.runFor(settlingTime).listResults()))
		})
	}
}

// Every other attempt is deferred, so the slot's entries alternate between its record and the deferred space.
func TestRecordsCarryASlotThatExceedsAFrame(t *testing.T) {
	const attemptCount = 70
	layout := protocoltest.NewLayout(3, 2)
	r, peer := newReplica(t, layout, 0), newReplica(t, layout, layout.GetNode(1, 0))
	peer.deliverOperations(newAdds(layout, 0)...)
	var attempts []sentAttempt
	for suffix := 0; len(attempts) < attemptCount; suffix++ {
		if key, index := fmt.Sprint("large", suffix), len(attempts); layout.GetKeyGroup(key) == 0 {
			put := txn.Operation{Kind: txn.Put, Key: key, Value: make([]byte, txn.MaxValueBytes)}
			attempts = append(attempts, peer.newAttempt(1+index, append(newAdds(layout, 1)[:index%2], put)))
		}
	}
	peer.deliverAgain(0, attempts...)
	peer.deliverOperations(newAdds(layout, 0)...)
	peer.runFor(2 * peer.tuning.DeferDelay)
	for index := 1; index < attemptCount; index += 2 {
		peer.receiveEmptyReport(attempts[index], 1)
	}
	peer.runFor(settlingTime)
	r.runWithPeer(peer, 2*settlingTime)
	require.Empty(t, r.snapshotSources)
	require.Equal(t, attemptCount+1, len(r.spaces[state.DataSpace])) //nolint:testifylint // Len would print the values.
	require.True(t, reflect.DeepEqual(peer.spaces[state.DataSpace], r.spaces[state.DataSpace]))
}
