package execution_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func getLiveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// fillBacklog delivers attempts that no other group reports on until the executor has no room.
func fillBacklog(b *testing.B, context *protocol.Context, keyCount, accountCount, slotLength int) (e *execution.Executor, attemptCount int) {
	slot := context.GetEndedSlot()
	e, err := execution.New(context, execution.DefaultTuning, slot, state.EffectSum{}, nil)
	require.NoError(b, err)
	for sequence := 0; e.GetProgress().Delivered == slot; {
		var plans []*txn.Plan
		for slot++; len(plans) < slotLength; {
			request := &txn.Request{ID: protocoltest.NewRequestID(slot.GetEndTime(), uint64(sequence))}
			for range keyCount {
				sequence++
				request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: fmt.Sprintf("{a%d}/b", sequence%accountCount), Delta: 1})
			}
			if plan := protocoltest.NewPlan(context.Layout, request); len(plan.Groups) > 1 && (plan.Groups[0] == 0 || plan.Groups[1] == 0) {
				plans = append(plans, plan)
			}
		}
		batch := protocoltest.NewBatch(context.Layout, 0, wire.Ref{Slot: slot, ID: wire.NewAttemptID(0, wire.MaxBatchLength)}, plans...)
		e.HandleInput(&protocol.Envelope{Body: &protocol.Delivery{Slot: slot, Batches: []protocol.Candidate{{Batch: batch}}}})
		for range 2 {
			e.Flush()
			output, _ := context.TakeOutput()
			for _, read := range protocoltest.ListBodies[*state.ReadBatch](output) {
				e.HandleInput(&protocol.Envelope{Body: read})
			}
			clear(output)
		}
		attemptCount += slotLength
	}
	return e, attemptCount
}

// The estimates of task.go are right if heap/charged is about 1.
func BenchmarkBacklogMemory(b *testing.B) {
	for _, test := range []struct{ groupCount, keyCount, accountCount, slotLength int }{
		{20, 4, 1 << 30, 200}, {20, 4, 1 << 30, 2}, {2, 4, 1 << 30, 200}, {2, 4, 20011, 200}, {2, 64, 1 << 30, 20},
	} {
		b.Run(fmt.Sprintf("%+v", test), func(b *testing.B) {
			for b.Loop() {
				context := protocoltest.NewContext(protocoltest.NewLayout(1, test.groupCount), 0)
				context.QueueBytes = 128 << 20
				before := getLiveBytes()
				e, attemptCount := fillBacklog(b, context, test.keyCount, test.accountCount, test.slotLength)
				heapBytes := getLiveBytes() - before
				b.ReportMetric(heapBytes/float64(attemptCount), "B/attempt")
				b.ReportMetric(heapBytes/float64(e.ListHeldSizes()["backlog"]), "heap/charged")
			}
		})
	}
}
