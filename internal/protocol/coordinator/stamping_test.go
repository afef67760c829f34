package coordinator_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestStampsOfALargeClusterAreMultiplesOfThePeriod(t *testing.T) {
	largeLayout := protocoltest.NewLayout(5, 20)
	period := protocol.GetStampPeriod(largeLayout)
	for _, delay := range []time.Duration{75 * time.Millisecond, 84 * time.Millisecond, 95 * time.Millisecond} {
		context := protocoltest.NewContext(largeLayout, 0)
		context.Peers.Delay, context.Peers.Headroom = delay, delay+3*time.Millisecond
		subject, slots := coordinator.New(context, rand.New(rand.NewPCG(1, 1))), map[state.Slot]bool{}
		for tick := range 180 {
			protocoltest.AdvanceTime(context, time.Millisecond)
			subject.Submit(txn.Call{Request: &txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: "a"}}}})
			subject.Flush()
			subject.Stamp()
			for _, envelope := range protocoltest.TakeMessages(t, context) {
				if attempt, ok := envelope.Message.(*wire.Attempt); ok && tick > 0 { // The first stamp does not wait.
					require.Zero(t, attempt.Slot%period)
					require.GreaterOrEqual(t, attempt.Slot.GetEndTime()-context.ClusterTime, context.Peers.Headroom)
					slots[attempt.Slot] = true
				}
			}
		}
		require.InDelta(t, float64(180*time.Millisecond/period.GetEndTime()), len(slots), 1)
	}
}
