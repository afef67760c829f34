package execution_test

import (
	"runtime"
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
