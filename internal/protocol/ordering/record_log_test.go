package ordering

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// A batch is delivered undecided. One step then brings its inclusion, and a floor that covers its slot.
func TestFloorInTheStepOfADecisionKeepsItsOutcome(t *testing.T) {
	for name, raiseFloor := range map[string]func(r *Replica, slot state.Slot){
		"vote log": (*Replica).raiseLogFloor,
		"store": func(r *Replica, slot state.Slot) {
			r.handleProgress(&protocol.Progress{Progress: wire.Progress{Applied: slot}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			layout, start := protocoltest.NewLayout(3, 1), state.GetEndedSlot(protocoltest.StartTime)
			context := protocoltest.NewContext(layout, 0)
			r, err := NewReplica(context, DefaultTuning, rand.New(rand.NewPCG(1, 1)), nil, start, false)
			require.NoError(t, err)
			plan := protocoltest.NewPlan(layout, &txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: "key", Delta: 1}}})
			batch := protocoltest.NewBatch(layout, 0, wire.Ref{Slot: start + 1, ID: wire.NewAttemptID(1, wire.MaxBatchLength)}, plan)
			ids := []wire.AttemptID{batch.ID}
			r.handleBatch(1, batch)
			r.handleConsensus(1, &wire.Consensus{Ballots: []wire.Ballot{
				{Kind: wire.Confirm, Replica: 1, Phase: 1, First: batch.Slot, Last: batch.Slot, Unsure: ids},
				{Kind: wire.Confirm, Replica: 2, Phase: 1, First: batch.Slot, Last: batch.Slot, Unsure: ids},
			}})
			r.deliverSlots()
			require.Len(t, r.undecided, 1)
			context.TakeOutput()

			r.handleConsensus(1, &wire.Consensus{Ballots: []wire.Ballot{
				{Kind: wire.Decision, First: batch.Slot, Last: batch.Slot, IDs: ids},
				{Kind: wire.Decision, First: batch.Slot + 1, Last: batch.Slot + 2*decisionRetention},
			}})
			r.delivered = r.decided // The empty slots may have been delivered earlier.
			raiseFloor(r, batch.Slot)
			r.deliverSlots()
			var outcomes []bool
			outputs, _ := context.TakeOutput()
			for _, output := range outputs {
				if decision, ok := output.Body.(protocol.Decision); ok {
					outcomes = append(outcomes, decision.Included)
				}
			}
			require.Equal(t, []bool{true}, outcomes)
		})
	}
}
