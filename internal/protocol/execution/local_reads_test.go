package execution_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func (r *replica) requestRead(id uint64, operations ...txn.Operation) {
	plan := protocoltest.NewPlan(r.context.Layout, &txn.Request{Operations: operations})
	request := &wire.ReadRequest{ID: id, MinSlot: 1, MaxWait: time.Second, Program: plan.AppendProgram(nil, 0)}
	r.handleMessage(r.context.Self, &wire.ReadRequests{Data: wire.AppendReadRequest(nil, request)})
}

func (messages traffic) listReadAnswers() (answers []wire.ReadAnswer) {
	for _, m := range messages {
		if body, ok := m.body.(*wire.ReadAnswers); ok {
			answers = append(answers, protocoltest.ListEntries(body.Data, (*wire.Reader).ReadReadAnswer)...)
		}
	}
	return answers
}

// runWithHeldLoads is runFor, except that the outstanding loads stay outstanding.
func (r *replica) runWithHeldLoads(duration time.Duration) traffic {
	held := r.reads
	r.reads = nil
	defer func() { r.reads = append(held, r.reads...) }()
	return r.runFor(duration)
}

func TestWriteDoesNotWaitForTheLoadOfALocalRead(t *testing.T) {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.runTick()
	r.requestRead(1, txn.Operation{Kind: txn.Scan, Key: "{a}"})
	require.Empty(t, traffic(r.runOnce()).listReadAnswers())
	require.Len(t, r.reads, 1)

	write := r.newNextAttempt(txn.Operation{Kind: txn.Put, Key: "{a}key", Value: []byte("later")})
	r.deliverBatches(write.Slot, protocol.Candidate{Batch: write.Batch})
	require.Len(t, r.runWithHeldLoads(100*time.Millisecond).listResults(), 1)

	// The load shows the write, so the read starts again above it.
	answers := r.runFor(50 * time.Millisecond).listReadAnswers()
	require.Len(t, answers, 1)
	require.Contains(t, string(answers[0].Report), "later")
	require.Equal(t, write.Slot, answers[0].First)
}

// The disk serves 1,000 keys per second in order of arrival, and is asked for 5,000.
func TestLocalReadsLeaveTheQueueOfASlowDiskShort(t *testing.T) {
	const tick, keysPerTick, readsPerTick, tickCount = 10 * time.Millisecond, 10, 50, 600
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.runTick()
	statusCounts, credit, queuedKeyCount := map[wire.ReadStatus]int{}, 0, 0
	for index := range tickCount {
		for id := index * readsPerTick; id < (index+1)*readsPerTick; id++ {
			r.requestRead(uint64(id), txn.Operation{Kind: txn.Get, Key: fmt.Sprint("key", id)})
		}
		protocoltest.AdvanceTime(r.context, tick)
		for _, answer := range traffic(r.runOnce()).listReadAnswers() {
			statusCounts[answer.Status]++
		}
		for credit += keysPerTick; len(r.reads) > 0 && len(r.reads[0].Entries) <= credit; r.completeRead(0) {
			credit -= len(r.reads[0].Entries)
		}
		queuedKeyCount = 0
		for _, batch := range r.reads {
			queuedKeyCount += len(batch.Entries)
		}
		if index >= 100 {
			require.LessOrEqual(t, queuedKeyCount, 10*keysPerTick, "tick %d", index)
		}
	}
	require.Greater(t, statusCounts[wire.ReadServed], keysPerTick*tickCount*9/10)
	require.Greater(t, statusCounts[wire.ReadOverloaded], (readsPerTick-keysPerTick)*tickCount*9/10)
}

// Each read has 200 scans beside the deletion of 5,000 keys, so a copy for each scan would take 48 MB.
func TestScansOfLocalReadsShareTheWrittenRows(t *testing.T) {
	const keyCount, scanCount, readCount = 5000, 200, 4
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	for index := range keyCount {
		key := fmt.Sprintf("{a}/%04d", index)
		r.spaces[state.DataSpace][key] = txn.Row{Key: key, Value: []byte("1"), Version: 1}
	}
	r.runTick()
	r.deliverOperations(txn.Operation{Kind: txn.DeletePrefix, Key: "{a}/"})
	for len(traffic(r.runOnce()).listResults()) == 0 {
		r.completeRead(0)
	}
	operations := make([]txn.Operation, scanCount)
	for index := range operations {
		operations[index] = txn.Operation{Kind: txn.Scan, Key: "{a}/", Limit: 1, Reverse: index%2 == 0}
	}
	before := getLiveBytes()
	for id := range uint64(readCount) {
		r.requestRead(id, operations...)
	}
	r.runOnce()
	require.Less(t, getLiveBytes()-before, float64(4<<20))

	answers := r.runFor(5 * time.Second).listReadAnswers()
	require.Len(t, answers, readCount)
	for _, answer := range answers {
		require.Equal(t, wire.ReadServed, answer.Status)
		require.NotContains(t, string(answer.Report), "{a}/")
	}
}

// The replica gets no further slot, as in an isolated region.
func TestSourceOfACopiedShardServesAnEarlierSnapshot(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r, key := newReplica(t, layout, 0), protocoltest.FindGroupKey(layout, 0)
	r.deliverOperations(txn.Operation{Kind: txn.Put, Key: key, Value: []byte("1")})
	moving := &cluster.State{ShardMap: &clusterv1.ShardMap{ShardCount: uint32(layout.ShardCount), InitialGroupCount: 2, Move: &cluster.Move{
		Routes:          []*clusterv1.Route{{Source: 0, Destination: 1, Shards: []uint32{uint32(topology.HashPartition(key) % uint64(layout.ShardCount))}}},
		MirrorAfterSlot: uint64(r.orderedSlot), CopiedSlot: uint64(r.orderedSlot),
	}}}
	r.deliverOperations(cluster.NewOwnershipRequest(moving, 0).Operations...)
	r.runFor(5 * time.Second)
	r.requestRead(1, txn.Operation{Kind: txn.Get, Key: key})
	answers := r.runFor(time.Second).listReadAnswers()
	require.Len(t, answers, 1)
	var violation error
	if answers[0].Report.GetVerdict() == txn.VerdictWrongOwner {
		violation = errors.New("the source refuses a read without bounds")
	}
	knownbug.ExpectFailure(t, "move_blocks_isolated_snapshots", violation)
}
