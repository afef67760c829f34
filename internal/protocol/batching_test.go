package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const sendingSlotCount = 240

// countFrames sends one message per slot to a node of another group, requires
// that all leave, and returns the number of frames that carried them.
func countFrames(t *testing.T, groupCount int, send func(*protocol.Outbox, topology.NodeID, wire.Message)) (frameCount int) {
	layout := protocoltest.NewLayout(5, groupCount)
	context, messageCount := protocoltest.NewContext(layout, 0), 0
	for index := range sendingSlotCount + protocol.GetStampPeriod(layout) {
		protocoltest.AdvanceTime(context, state.SlotWidth)
		if index < sendingSlotCount {
			send(&context.Outbox, layout.GetNode(0, 2), &wire.ResendRequest{})
		}
		if messages := protocoltest.TakeMessages(t, context); len(messages) > 0 {
			frameCount, messageCount = frameCount+1, messageCount+len(messages)
		}
	}
	require.Equal(t, sendingSlotCount, messageCount)
	return frameCount
}

func TestFrameIntervalsGrowWithTheCluster(t *testing.T) {
	require.Equal(t, sendingSlotCount, countFrames(t, 3, (*protocol.Outbox).SendPaced))
	require.InDelta(t, sendingSlotCount/3, countFrames(t, 24, (*protocol.Outbox).SendPaced), 2)
	require.Equal(t, sendingSlotCount, countFrames(t, 3, (*protocol.Outbox).SendWithStamps))
	require.InDelta(t, sendingSlotCount/15, countFrames(t, 24, (*protocol.Outbox).SendWithStamps), 2)
}
