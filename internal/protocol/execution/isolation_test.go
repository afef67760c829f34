package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// runWithoutWrites runs for a second in which the store applies nothing, and completes only the
// reads that isPrompt selects.
func (r *replica) runWithoutWrites(isPrompt func(*state.ReadBatch) bool) (messages traffic) {
	for range 500 {
		protocoltest.AdvanceTime(r.context, 2*time.Millisecond)
		messages = append(messages, r.runOnce()...)
		for index := slices.IndexFunc(r.reads, isPrompt); index >= 0; index = slices.IndexFunc(r.reads, isPrompt) {
			r.completeRead(index)
		}
	}
	return messages
}

func selectAllReads(*state.ReadBatch) bool { return true }

func (r *replica) storeValue(key string, size int) {
	r.spaces[state.DataSpace][key] = txn.Row{Key: key, Value: make([]byte, size), Version: 1}
}

func TestSlowScansDelayNoOtherPartition(t *testing.T) {
	const scanCount = 10 * protocol.MaxRangeReads
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.storeValue("{other}/large", txn.MaxValueBytes)
	for range scanCount {
		r.deliverOperations(txn.Operation{Kind: txn.Scan, Key: "{queue}/"})
	}
	r.deliverOperations(txn.Operation{Kind: txn.Scan, Key: "{other}/"})
	r.deliverOperations(txn.Operation{Kind: txn.Put, Key: "{third}/key"})
	results := r.runWithoutWrites(func(batch *state.ReadBatch) bool {
		return !slices.ContainsFunc(batch.Ranges, func(read state.RangeRead) bool { return read.Prefix == "{queue}/" })
	}).listResults()
	require.Len(t, results, 2)
	require.Greater(t, r.GetProgress().Awaited, r.orderedSlot, "the scans count as the replica's lag")
	require.Len(t, r.runFor(settlingTime).listResults(), scanCount)
}

func TestLoadsOfManyKeysDelayNoOtherTask(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	var deletes []txn.Operation
	for i := range 1000 {
		deletes = append(deletes, txn.Operation{Kind: txn.Delete, Key: fmt.Sprint("{queue}/", i)})
	}
	r.deliverOperations(txn.Operation{Kind: txn.Put, Key: "before"})
	r.deliverOperations(deletes...)
	r.deliverOperations(txn.Operation{Kind: txn.Put, Key: "after"})
	require.Len(t, r.runWithoutWrites(func(batch *state.ReadBatch) bool { return len(batch.Entries) < 10 }).listResults(), 2)
}

func TestScanSkipsUnappliedDeletionsInOneRead(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	var deletes []txn.Operation
	for i := range 1010 {
		r.storeValue(fmt.Sprintf("{queue}/%04d", i), 8)
		deletes = append(deletes, txn.Operation{Kind: txn.Delete, Key: fmt.Sprintf("{queue}/%04d", i)})
	}
	r.deliverOperations(deletes[:1000]...)
	scan := r.deliverOperations(txn.Operation{Kind: txn.Scan, Key: "{queue}/", Limit: 1})
	result := scan.decodeResult(t, r.runWithoutWrites(selectAllReads).listResults())
	require.Equal(t, "{queue}/1000", result.Operations[0].Rows[0].Key)
	require.Zero(t, r.context.Counters[protocol.ScanContinuations])
}

func TestReadsThatAreGrantedAtOnceStayWithinTheBacklog(t *testing.T) {
	const readCount, valueBytes = 1000, 60 << 10
	layout := protocoltest.NewLayout(1, 2)
	for _, kind := range []txn.OperationKind{txn.Get, txn.Scan} {
		r := newReplica(t, layout, 0)
		r.context.QueueBytes = 32 << 20
		adds := newAdds(layout, 0, 1)
		r.storeValue(adds[0].Key+"/value", valueBytes)
		blocker := r.deliverOperations(adds...)
		for range readCount {
			r.deliverOperations(txn.Operation{Kind: kind, Key: adds[0].Key + "/value"})
		}
		require.Empty(t, r.runWithoutWrites(selectAllReads).listResults())
		r.receiveEmptyReport(blocker, 1)
		resultCount := 0
		for range 2 * readCount {
			stepCount := len(traffic(r.runTick()).listResults())
			require.Less(t, max(stepCount*valueBytes, r.ListHeldSizes()["backlog"]), r.context.QueueBytes/2)
			resultCount += stepCount
		}
		require.Equal(t, 1+readCount, resultCount)
	}
}

func TestOnlyLargeReadsWaitForTheSendBacklog(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.postInput(protocol.SendBacklog{16 << 20})
	large, small := r.deliverOperations(r.storeLargeValues(1)...), r.deliverOperations(txn.Operation{Kind: txn.Put, Key: "small"})
	results := r.runFor(settlingTime).listResults()
	require.Len(t, results, 1)
	require.True(t, small.decodeResult(t, results).IsCommitted())
	r.postInput(protocol.SendBacklog{})
	require.Len(t, large.decodeResult(t, r.runFor(settlingTime).listResults()).Operations[0].Value, txn.MaxValueBytes)
}

func TestSlowDiskGetsABoundedNumberOfReads(t *testing.T) {
	const slotCount = 1000
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	for i := range slotCount {
		r.deliverOperations(txn.Operation{Kind: txn.Get, Key: fmt.Sprint("key", i)})
		r.runOnce()
	}
	require.Less(t, len(r.reads)*state.MaxOptionalBytes, r.context.QueueBytes/4)
	require.Len(t, r.runFor(settlingTime).listResults(), slotCount)
}

func TestLargeReadDoesNotWaitForTheLinkToAnotherRegion(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(3, 1), 0)
	r.postInput(protocol.SendBacklog{2: 16 << 20})
	r.deliverOperations(r.storeLargeValues(1)...)
	require.Len(t, r.runFor(settlingTime).listResults(), 1)
}
