package network

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestSeparateFramesDoNotDisplaceTheReusedBuffers(t *testing.T) {
	const stepCount = 1000
	var o outbox
	context := protocol.NewContext(protocol.Parameters{Layout: topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 2}, QueueBytes: 256 << 20}, 0)
	o.initBuffers(context, DefaultTuning, nil)
	reports, buffers := &wire.Reports{Data: make([]byte, 40<<10)}, map[*byte]bool{}
	for range stepCount {
		o.addMessage(1, protocol.RouteBulk, &wire.Records{})
		o.addMessage(1, protocol.RouteUrgent, reports)
		o.flushBuffers()
		require.Len(t, o.sent, 2)
		for _, frame := range o.sent {
			buffers[&frame.Data[0]] = true
		}
	}
	require.Less(t, len(buffers), 20)
}
