package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestBusyNodeThatLosesAllPeersWithdrawsItsWatermark(t *testing.T) {
	context := protocol.NewContext(protocol.Parameters{Layout: topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 2}}, time.Minute)
	m := &Monitor{context: context, watermark: inputWatermark{isBusy: true, dueAt: time.Minute}}
	context.Now += 300 * time.Millisecond
	m.postWatermark()
	require.Equal(t, protocol.InputWatermark(time.Minute), m.watermark.posted, "a stall of the network interface")
	context.Now += time.Second
	m.postWatermark()
	require.Zero(t, m.watermark.posted)
}
