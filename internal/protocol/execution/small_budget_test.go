package execution_test

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// newMinimumBudgetReplica returns a replica with the queues of a memory_budget_mib of 128.
func newMinimumBudgetReplica(t *testing.T) *replica {
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	r.context.QueueBytes = 20 << 20
	r.restartExecutor()
	return r
}

func TestExecutorRetainsNothingOfAnAppliedLargeWrite(t *testing.T) {
	r := newMinimumBudgetReplica(t)
	moves := r.storeLargeValues(7)
	for i := range moves {
		moves[i].Kind, moves[i].Target = txn.Move, "moved"+moves[i].Key
	}
	require.True(t, r.deliverOperations(moves...).decodeResult(t, r.runFor(settlingTime).listResults()).IsCommitted())
	executor := r.Executor
	*r = replica{}
	runtime.GC() // With the next collection, it empties each sync.Pool.
	liveBytes := getLiveBytes()
	runtime.KeepAlive(executor)
	require.Less(t, int(liveBytes-getLiveBytes()), txn.MaxValueBytes)
}

func TestUnsentBytesScaleWithTheBudget(t *testing.T) {
	r := newMinimumBudgetReplica(t)
	r.postInput(protocol.SendBacklog{2 << 20})
	r.deliverOperations(r.storeLargeValues(1)...)
	require.Empty(t, r.runFor(settlingTime).listResults())
	r.postInput(protocol.SendBacklog{})
	require.Len(t, r.runFor(settlingTime).listResults(), 1)
}

func TestRecordOfMediumValuesDoesNotGrowEntryByEntry(t *testing.T) {
	const putCount, valueBytes = 200, 40_000
	r := newReplica(t, protocoltest.NewLayout(1, 1), 0)
	requests := make([][]txn.Operation, putCount)
	for i := range requests {
		requests[i] = []txn.Operation{{Kind: txn.Put, Key: strconv.Itoa(i), Value: make([]byte, valueBytes)}}
	}
	r.deliverSlot(false, requests...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	results := r.runFor(settlingTime).listResults()
	runtime.ReadMemStats(&after)
	require.Len(t, results, putCount)
	require.Less(t, float64(after.TotalAlloc-before.TotalAlloc)/(putCount*valueBytes), 4.0, "copies of each value")
}
