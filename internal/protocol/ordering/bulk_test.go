package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestBulkLoadYieldsOnlyWhileOrdinaryBatchesArrive(t *testing.T) {
	c := protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0)
	c.QueueBytes = 16 << 20
	r, slot := &Replica{context: c}, c.GetEndedSlot()
	r.bulk.recordBatch(c, &wire.Batch{Ref: wire.Ref{Slot: slot}, IsBulk: true, Data: make([]byte, c.GetQueueBytes(protocol.BacklogShare)/2)}, 0)
	require.EqualValues(t, 40, r.getBulkLoadPercent())
	r.bulk.recordBatch(c, &wire.Batch{}, 0)
	require.EqualValues(t, 150, r.getBulkLoadPercent())

	r.bulk.recordProgress(c, &wire.Progress{Awaited: slot, Applied: slot})
	require.Zero(t, r.getBulkLoadPercent())
	r.bulk.recordProgress(c, &wire.Progress{Awaited: state.GetEndedSlot(c.ClusterTime - 2*maxYieldingLag)})
	require.EqualValues(t, 200, r.getBulkLoadPercent())
	protocoltest.AdvanceTime(c, yieldDuration)
	require.Zero(t, r.getBulkLoadPercent())
}

func TestBulkLoadOmitsTheSecondHopOfAGroupWithoutAFastQuorum(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	c := protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0)
	c.View.RoundTrips[1], c.View.RoundTrips[2] = roundTrip, roundTrip
	r := &Replica{context: c}
	r.bulk.recordBatch(c, &wire.Batch{}, 0)
	measureLoad := func(age time.Duration) uint8 {
		r.bulk.recordProgress(c, &wire.Progress{Awaited: state.GetEndedSlot(c.ClusterTime - age)})
		return r.getBulkLoadPercent()
	}
	require.EqualValues(t, 250, measureLoad(roundTrip))
	c.View.Health[2] = wire.Silent
	require.Zero(t, measureLoad(roundTrip))
	require.EqualValues(t, 100, measureLoad(roundTrip+maxYieldingLag))
}
