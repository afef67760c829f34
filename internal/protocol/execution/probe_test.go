package execution_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestDeferredSlotWithALargeReportIsProbedRarely(t *testing.T) {
	const peerCount = 2
	layout := protocoltest.NewLayout(1+peerCount, 2)
	r := newReplica(t, layout, 0)
	r.downGroups = []int{1}
	gets := slices.DeleteFunc(r.storeLargeValues(8), func(get txn.Operation) bool { return layout.GetKeyGroup(get.Key) != 0 })
	deferred := r.deliverOperations(txn.Operation{Kind: txn.Move, Key: gets[0].Key, Target: protocoltest.FindGroupKey(layout, 1)})
	r.runFor(5 * time.Second)
	r.context.View.Peers[1].Applied = deferred.Slot
	requestCount := 0
	for _, sent := range r.runFor(5 * time.Second) {
		if _, ok := sent.body.(*wire.RecordRequest); ok {
			requestCount++
		}
	}
	require.InDelta(t, 5*peerCount, requestCount, peerCount)
}
