package protocol_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

var layout = protocoltest.NewLayout(5, 2)

func TestBatchedMessageLeavesWithTheNextFrameOrAtTheWakeTime(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	context.Outbox.Flush()
	first, second := &wire.ResendRequest{After: 1}, &wire.ResendRequest{After: 2}
	context.Outbox.SendBatched(1, first)
	context.Outbox.SendBatched(2, first)
	context.Outbox.Send(1, second)
	require.Equal(t, []protocoltest.Envelope{{To: 1, Message: first}, {To: 1, Message: second}}, protocoltest.TakeMessages(t, context))

	delay := context.TakeWakeTime() - context.Now
	require.Less(t, delay, 2*state.SlotWidth)
	protocoltest.AdvanceTime(context, delay)
	require.Equal(t, []protocoltest.Envelope{{To: 2, Message: first}}, protocoltest.TakeMessages(t, context))
	require.EqualValues(t, math.MaxInt64, context.TakeWakeTime())
}

func TestLargeOutputIsSplitIntoLegalFrames(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	report := &wire.Report{Data: make(txn.Report, txn.MaxReadBytes)}
	const reportCount = wire.MaxFrameBytes/txn.MaxReadBytes + 1
	for range reportCount {
		context.Outbox.Send(1, report)
	}
	messageCount := 0
	for _, outgoing := range context.Outbox.Flush() {
		require.LessOrEqual(t, len(outgoing.Data), wire.MaxFrameBytes)
		frame, err := wire.DecodeFrame(outgoing.Data, layout)
		require.NoError(t, err)
		messageCount += len(frame.Messages)
	}
	require.Equal(t, reportCount, messageCount)
}

// A receiver takes a send time as a sample of the link's delay.
func TestOnlySynchronizedOrdinaryFramesCarryASendTime(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	for _, context.Synchronized = range []bool{false, true} {
		context.Outbox.Send(1, &wire.ResendRequest{})
		context.Outbox.SendBulk(1, &wire.Records{})
		frames := context.Outbox.Flush()
		require.Len(t, frames, 2)
		require.NotEqual(t, frames[0].Bulk, frames[1].Bulk)
		for _, outgoing := range frames {
			frame, err := wire.DecodeFrame(outgoing.Data, layout)
			require.NoError(t, err)
			require.Equal(t, context.Synchronized && !outgoing.Bulk, frame.SendTime == context.ClusterTime)
		}
	}
}

func TestDrainLocalIncludesMessagesSentMeanwhile(t *testing.T) {
	context := protocoltest.NewContext(layout, 3)
	var handled []state.Slot
	handleMessage := func(message wire.Message) {
		after := message.(*wire.ResendRequest).After
		if handled = append(handled, after); after < 3 {
			context.Outbox.Send(3, &wire.ResendRequest{After: after + 1})
		}
	}
	context.Outbox.Send(3, &wire.ResendRequest{After: 1})
	require.Empty(t, context.Outbox.Flush())
	require.True(t, context.Outbox.DrainLocal(handleMessage))
	require.False(t, context.Outbox.DrainLocal(handleMessage))
	require.Equal(t, []state.Slot{1, 2, 3}, handled)
}

func TestTimerFiresOncePerIntervalAndRequestsItsWakeUp(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	var timer protocol.Timer
	require.True(t, timer.Fire(context, time.Second))
	context.Now = time.Second - 1
	require.False(t, timer.Fire(context, time.Second))
	require.Equal(t, time.Second, context.TakeWakeTime())
	context.Now = time.Hour
	require.True(t, timer.Fire(context, time.Second))
	require.False(t, timer.Fire(context, time.Second))
}

func TestTokenBucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	const perSecond, burst = 100, 10
	for _, itemSize := range []int{1, 5 * burst} {
		var bucket protocol.TokenBucket
		takenCount := 0
		for now := time.Hour; now < time.Hour+10*time.Second; now += time.Millisecond {
			if bucket.Take(now, itemSize, perSecond, burst) {
				takenCount += itemSize
			}
		}
		require.InDelta(t, 10*perSecond+burst, takenCount, float64(itemSize))
	}
}

func TestSilentAndLaggingPeersAreNotHealthy(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	peers := &context.Peers
	peers.RoundTrips = [5]time.Duration{0, 190 * time.Millisecond, 70 * time.Millisecond, 100 * time.Millisecond, 90 * time.Millisecond}
	protocoltest.AdvanceTime(context, time.Minute)
	peers.Nodes[0].HeardAt, peers.Nodes[3].HeardAt, peers.Nodes[4].Lag = 0, 0, time.Minute
	require.Equal(t, []int{2, 4, 1}, peers.AppendNearestRegions(nil))
	require.True(t, peers.IsHealthy(0), "a node does not hear itself")
	require.True(t, peers.IsHealthy(1))
	require.False(t, peers.IsHealthy(3))
	require.False(t, peers.IsHealthy(4))
}

func TestClockIsConfirmedOnlyByAMajority(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	for peer := 1; peer <= 2; peer++ {
		require.False(t, context.Peers.IsClockConfirmed())
		context.Peers.Nodes[peer].ClockOffset = context.ClusterTime - context.Now
	}
	require.True(t, context.Peers.IsClockConfirmed())
	context.ClusterTime += protocol.MaxClockLead + 1
	require.False(t, context.Peers.IsClockConfirmed())
}

func TestEveryCounterHasItsOwnName(t *testing.T) {
	var counters protocol.Counters
	require.Len(t, counters.GetByName(), len(counters))
	require.NotContains(t, counters.GetByName(), "")
}
