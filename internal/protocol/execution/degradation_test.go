package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestWholeGroupIsCongestedOnlyByABacklogInManyColdQueues(t *testing.T) {
	for name, test := range map[string]struct {
		partitionCount, queueLength int
		downGroups                  []int
		expected                    bool
	}{
		"many cold queues":      {300, 2, nil, true},
		"few cold queues":       {100, 2, nil, false},
		"one hot queue":         {1, 600, nil, false},
		"another group is down": {300, 2, []int{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			layout := protocoltest.NewLayout(1, 2)
			r := newReplica(t, layout, 0)
			r.downGroups, r.congestion = test.downGroups, new(protocol.Congestion)
			var transfers [][]txn.Operation
			for i := range test.partitionCount {
				transfers = append(transfers, slices.Repeat([][]txn.Operation{newTransfer(layout, fmt.Sprint("account", i))}, test.queueLength)...)
			}
			r.deliverSlot(false, transfers...)
			r.runFor(400 * time.Millisecond)
			congestion := wire.Congestion{Partitions: r.congestion.Partitions}
			require.Equal(t, test.expected, congestion.FindDelay(wire.WholeGroup) > 0)
		})
	}
}

func TestUnaskedReplicaSendsTheResultOfAWriteIfNoAskedOneIsHealthy(t *testing.T) {
	for name, test := range map[string]struct {
		askedHealth   []wire.Health
		kind          txn.OperationKind
		resultRegions uint8
		expectedCount int
	}{
		"one is healthy":           {[]wire.Health{wire.Slow, wire.Healthy}, txn.Add, 0b011, 0},
		"none is healthy":          {[]wire.Health{wire.Slow, wire.Silent}, txn.Add, 0b011, 1},
		"small read":               {[]wire.Health{wire.Slow, wire.Silent}, txn.Get, 0b011, 1},
		"read that loads no value": {[]wire.Health{wire.Slow, wire.Silent}, txn.Get, 0b001, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t, protocoltest.NewLayout(3, 1), 2)
			copy(r.context.View.Health, test.askedHealth)
			attempt := r.newNextAttempt(txn.Operation{Kind: test.kind, Key: "key"})
			attempt.ResultRegions = test.resultRegions
			r.deliverBatches(attempt.Slot, protocol.Candidate{Batch: attempt.Batch})
			require.Len(t, r.runFor(100*time.Millisecond).listResults(), test.expectedCount)
		})
	}
}
