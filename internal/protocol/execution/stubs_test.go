package execution_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// blockedTrades is a replica of group 0 whose trades wait for group 1.
type blockedTrades struct {
	*replica
	expectedBalances map[string]int
	report           txn.Report // Of group 1, for any trade.
}

// The queues and the number of trades, 160,000, are those of the default memory budget divided by 16.
const blockedSlotCount, tradesPerSlot, blockedQueueBytes = 100, 100, 11 << 20

// newBlockedTrades delivers trades that each add 1 to two of accountCount local accounts.
func newBlockedTrades(t *testing.T, accountCount int) *blockedTrades {
	layout, random := protocoltest.NewLayout(1, 2), rand.New(rand.NewPCG(1, 1))
	b := &blockedTrades{replica: newReplica(t, layout, 0), expectedBalances: map[string]int{}}
	b.context.QueueBytes, b.context.RequestWindow, b.downGroups = blockedQueueBytes, time.Hour, []int{1}
	for range blockedSlotCount {
		var plans []*txn.Plan
		slot := b.orderedSlot + 1
		for range tradesPerSlot {
			request := &txn.Request{ID: protocoltest.NewRequestID(slot.GetEndTime(), random.Uint64())}
			for len(request.Operations) < 2 {
				if key := fmt.Sprintf("{a%d}/balance", random.IntN(2*accountCount)); layout.GetKeyGroup(key) == 0 {
					request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: key, Delta: 1})
					b.expectedBalances[key]++
				}
			}
			request.Operations = append(request.Operations, newAdds(layout, 1)...)
			plans = append(plans, protocoltest.NewPlan(layout, request))
		}
		b.report = b.buildEmptyReport(sentAttempt{plan: plans[0]}, 1)
		b.deliverBatches(slot, protocol.Candidate{Batch: protocoltest.NewBatch(layout, 0, wire.Ref{Slot: slot, ID: wire.NewAttemptID(0, wire.MaxBatchLength)}, plans...)})
	}
	return b
}

func (b *blockedTrades) requireFreePartitionServes() {
	b.deliverPut()
	require.Len(b.t, b.runFor(10*time.Second).listResults(), 1, "the result of a write to a free partition, with %d deferred attempts", len(b.spaces[state.DeferredSpace]))
}

func forEachBlockedLoad(t *testing.T, check func(t *testing.T, b *blockedTrades)) {
	for _, accountCount := range []int{200, 10_000, 1 << 28} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("accountCount=%d restarts=%v", accountCount, restarts), func(t *testing.T) {
				b := newBlockedTrades(t, accountCount)
				if b.requireFreePartitionServes(); restarts {
					b.restartExecutor()
					require.Less(t, b.ListHeldSizes()["backlog"], blockedQueueBytes*3/4)
					b.requireFreePartitionServes()
				}
				check(t, b)
			})
		}
	}
}

func TestUnloadedAttemptsCommitWithinTheMemoryAfterTheOutage(t *testing.T) {
	forEachBlockedLoad(t, func(t *testing.T, b *blockedTrades) {
		b.downGroups = nil
		start := b.context.Now
		for b.GetProgress().Resolved < b.orderedSlot {
			for _, m := range b.runTick() {
				if pull, ok := m.body.(*wire.Pull); ok {
					for _, id := range pull.IDs {
						b.receiveReport(sentAttempt{Batch: &wire.Batch{Ref: wire.Ref{Slot: pull.Slot, ID: id}}}, 1, b.report)
					}
				}
			}
			require.Less(t, b.ListHeldSizes()["backlog"], blockedQueueBytes*3/4)
			require.Less(t, b.context.Now-start, time.Minute, "the trades are not resolved")
		}
		t.Logf("resolved after %v, with %d unloads", b.context.Now-start, b.context.Counters[protocol.AttemptsUnloaded])
		for key, balance := range b.expectedBalances {
			require.Equal(t, fmt.Sprint(balance), string(b.spaces[state.DataSpace][key].Value), "key %s", key)
		}
	})
}

func TestStubsFitTheirChargedMemory(t *testing.T) {
	forEachBlockedLoad(t, func(t *testing.T, b *blockedTrades) {
		runtime.GC() // A sync.Pool takes two cycles to empty.
		chargedBytes, liveBytes := float64(b.ListHeldSizes()["backlog"]), getLiveBytes()
		b.Executor = nil
		liveBytes -= getLiveBytes()
		runtime.KeepAlive(b)
		t.Logf("%.0f bytes of heap and %.0f charged per trade", liveBytes/blockedSlotCount/tradesPerSlot, chargedBytes/blockedSlotCount/tradesPerSlot)
		const poolBytes = 2 << 20 // Free slots and entries, whose number has a fixed bound.
		require.Less(t, liveBytes, 1.25*chargedBytes+poolBytes)
	})
}

func TestStubsBeyondTheMemoryBlockOnlyTheirPartitions(t *testing.T) {
	b := newBlockedTrades(t, 1<<28)
	b.context.QueueBytes /= 2
	b.deliverPut()
	var violation error
	if len(b.runFor(time.Minute).listResults()) == 0 {
		violation = fmt.Errorf("a write to a free partition has no result behind %d deferred attempts", b.context.Counters[protocol.AttemptsDeferred])
	}
	knownbug.ExpectFailure(t, "blocked_attempts_exceed_memory", violation)
}
