package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// newNextAttempt returns an attempt for the first slot that r has not delivered.
func (r *replica) newNextAttempt(operations ...txn.Operation) *wire.Attempt {
	ref := wire.Ref{Slot: r.GetProgress().Delivered + 1, ID: wire.NewAttemptID(0, 1)}
	request := &txn.Request{ID: protocoltest.NewRequestID(ref.Slot.GetEndTime(), 1), Operations: operations}
	return protocoltest.NewAttempt(r.context.Layout, ref, request)
}

func (r *replica) deliverOperations(operations ...txn.Operation) *wire.Attempt {
	attempt := r.newNextAttempt(operations...)
	r.Deliver(attempt.Slot, []*wire.Attempt{attempt}, true)
	return attempt
}

// collectMessages runs r for two seconds with a prompt store, and returns the
// messages of type T that it sent.
func collectMessages[T wire.Message](t *testing.T, r *replica) (messages []T) {
	for range 200 {
		protocoltest.AdvanceTime(r.context, 10*time.Millisecond)
		for _, envelope := range r.runOnce(t) {
			if message, ok := envelope.Message.(T); ok {
				messages = append(messages, message)
			}
		}
		for len(r.reads) > 0 {
			r.completeRead(0)
		}
		if r.completeRecordReads(1); r.write != nil {
			r.applyWrite()
			r.reportWrite()
		}
	}
	return messages
}

func TestScanStopsAtItsByteLimit(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		r := newReplica(protocoltest.NewLayout(1, 1), 0)
		for i := range 6 {
			r.deliverOperations(txn.Operation{Kind: txn.Put, Key: fmt.Sprint("{a}/", i), Value: make([]byte, txn.MaxScanBytes/2)})
		}
		if isApplied {
			collectMessages[*wire.Result](t, r)
		}
		scan := r.deliverOperations(txn.Operation{Kind: txn.Scan, Key: "{a}/", Target: "{a}/0"})
		results := collectMessages[*wire.Result](t, r)
		result, err := txn.DecodeResult(protocoltest.DecodePlan(r.context.Layout, scan), results[len(results)-1].Data)
		require.NoError(t, err)
		require.True(t, result.Operations[0].More)
		require.Equal(t, 2, len(result.Operations[0].Rows))
		require.Equal(t, "{a}/2", result.Operations[0].Rows[1].Key)
	}
}

func TestPullOfADeletedRecordIsNeverAnsweredAsExcluded(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(layout, 0)
	attempt := r.deliverOperations(
		txn.Operation{Kind: txn.Add, Key: protocoltest.FindGroupKey(layout, 0)}, txn.Operation{Kind: txn.Add, Key: protocoltest.FindGroupKey(layout, 1)})
	r.HandleReport(&wire.Report{Ref: attempt.Ref, Group: 1, Data: txn.BuildReport(protocoltest.DecodePlan(layout, attempt), &txn.ReportInput{Participant: 1, Keys: make([]txn.KeyState, 1)})})
	original := collectMessages[*wire.Report](t, r)
	require.Len(t, original, 1)

	r.restartExecutor()
	pull := &wire.Pull{Slot: attempt.Slot, IDs: []wire.AttemptID{attempt.ID}}
	r.HandlePull(1, pull)
	require.Equal(t, original, collectMessages[*wire.Report](t, r))
	r.compactedSlot = attempt.Slot
	r.HandlePull(1, pull)
	require.Empty(t, collectMessages[*wire.Report](t, r))
}

func TestRecordsAreNeededUntilAMajorityOfEveryGroupHasThem(t *testing.T) {
	r := newReplica(protocoltest.NewLayout(3, 2), 0)
	start := r.appliedSlot
	r.context.Peers.Groups[0].MajorityDurable, r.context.Peers.Groups[1].MajorityDurable = start+50, start+20
	r.Deliver(start+100, nil, true)
	r.RequestSync(start + 100)
	r.runOnce(t)
	require.True(t, r.write.Sync)
	require.Equal(t, start+20, r.write.RecordsNeededAfter)
}

func TestSnapshotIsRequestedOnlyIfNoPeerHasTheRecords(t *testing.T) {
	layout := protocoltest.NewLayout(3, 1)
	for _, compactedRegions := range [][]int{{1}, {2}, {1, 2}} {
		replicas := []*replica{newReplica(layout, 0), newReplica(layout, 1), newReplica(layout, 2)}
		lagging := replicas[0]
		for _, peer := range replicas[1:] {
			peer.deliverOperations(txn.Operation{Kind: txn.Put, Key: "key"})
			collectMessages[*wire.Result](t, peer)
			if slices.Contains(compactedRegions, peer.context.Region) {
				peer.compactedSlot = peer.appliedSlot
			}
			lagging.context.Peers.Nodes[peer.context.Self].Progress = peer.GetProgress()
		}
		for range 500 {
			for _, r := range replicas {
				protocoltest.AdvanceTime(r.context, 10*time.Millisecond)
				r.completeRecordReads(1)
				for _, envelope := range r.runOnce(t) {
					replicas[envelope.To].handleMessage(envelope)
				}
			}
		}
		if len(compactedRegions) == 2 {
			require.Subset(t, lagging.snapshotRegions, compactedRegions)
		} else {
			require.Empty(t, lagging.snapshotRegions)
			collectMessages[*wire.Result](t, lagging)
			require.Equal(t, replicas[1].spaces, lagging.spaces)
		}
	}
}

func TestBacklogBehindAStalledStoreIsBoundedAndDrains(t *testing.T) {
	r := newReplica(protocoltest.NewLayout(1, 1), 0)
	template := r.newNextAttempt(txn.Operation{Kind: txn.Put, Key: "{hot}/key", Value: make([]byte, txn.MaxValueBytes)})
	for count := 0; r.HasCapacity(); count++ {
		require.Less(t, count*txn.MaxValueBytes, 1<<30, "the backlog is unbounded")
		attempt := *template
		attempt.Slot += state.Slot(count)
		r.Deliver(attempt.Slot, []*wire.Attempt{&attempt}, true)
	}
	require.True(t, r.GetProgress().Backlogged)
	require.Equal(t, "hot", r.GetHotPartitions()[0].Partition)
	protocoltest.AdvanceTime(r.context, time.Second)
	require.Equal(t, time.Second, r.GetLag())

	collectMessages[*wire.Result](t, r)
	require.Equal(t, r.GetProgress().Delivered, r.appliedSlot)
	require.True(t, r.HasCapacity())
	require.False(t, r.GetProgress().Backlogged)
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
	r := newReplica(protocoltest.NewLayout(1, 1), 0)
	attempt := r.deliverOperations(r.storeLargeValues(txn.MaxOperationCount)...)
	results := collectMessages[*wire.Result](t, r)
	result, err := txn.DecodeResult(protocoltest.DecodePlan(r.context.Layout, attempt), results[0].Data)
	require.NoError(t, err)
	require.Equal(t, txn.FailureReadTooLarge, result.Failure)
	require.Zero(t, r.loadedBytes)
}

func TestLargeReadsWaitForRoomInTheBacklog(t *testing.T) {
	const readCount = 40
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(layout, 0)
	r.context.QueueBytes = 16 << 20
	// The oldest slot waits for a report of the other group.
	oldest := r.deliverOperations(
		txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 0)}, txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(layout, 1)})
	gets := slices.DeleteFunc(r.storeLargeValues(4*readCount), func(get txn.Operation) bool { return layout.GetKeyGroup(get.Key) != 0 })
	for _, get := range gets[:readCount] {
		r.deliverOperations(get)
	}
	resultCount := len(collectMessages[*wire.Result](t, r))
	require.Less(t, r.loadedBytes, r.context.QueueBytes)

	r.HandleReport(&wire.Report{Ref: oldest.Ref, Group: 1, Data: txn.ExcludedReport})
	require.Equal(t, readCount+1, resultCount+len(collectMessages[*wire.Result](t, r)))
}
