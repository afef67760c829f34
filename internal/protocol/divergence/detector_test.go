package divergence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestMajorityContradictsOnlyAReplicaWithEqualEarlierEffects(t *testing.T) {
	const window, suspectRegion = 10, 4
	for earlierEffects, expected := range []any{
		divergence.Contradiction{Region: suspectRegion, Slot: (window+1)*divergence.WindowSlots - 1},
		divergence.Dispute{FirstSlot: window * divergence.WindowSlots, Effects: map[int]uint64{1: 5, 2: 5, 3: 5, 4: 8}, IsEarlier: true, IsProvisional: true},
	} {
		context := protocoltest.NewContext(protocoltest.NewLayout(5, 1), 0)
		detector := divergence.New(context, 0, state.EffectSum{}, func(_, _ state.Slot) bool { return false })
		detector.HandleInput(&protocol.Envelope{Body: divergence.MaxIndependence(wire.IndependentOfRegions)})
		for region := 1; region <= suspectRegion; region++ {
			digest := wire.EffectDigest{Window: window, DigestSums: wire.DigestSums{Effects: 5}, Origin: 1, Independence: wire.IndependentOfRegions}
			if region == suspectRegion {
				digest.Effects, digest.EarlierEffects = 7, uint64(earlierEffects)
			}
			detector.HandleInput(&protocol.Envelope{Peer: context.GetGroupPeer(region), Body: &wire.EffectDigests{Digests: []wire.EffectDigest{digest}}})
		}
		protocoltest.AdvanceTime(context, time.Second)
		detector.Flush(0)
		outputs, _ := context.TakeOutput()
		require.Len(t, outputs, 1)
		require.Equal(t, expected, outputs[0].Body)
	}
}

// BenchmarkDetectorSlot measures all that a Detector does for one slot, with a write batch after each.
func BenchmarkDetectorSlot(b *testing.B) {
	context := protocoltest.NewContext(protocoltest.NewLayout(5, 1), 0)
	slot := state.Slot(divergence.WindowSlots)
	detector := divergence.New(context, slot, state.EffectSum{}, func(_, _ state.Slot) bool { return false })
	for b.Loop() {
		slot++
		protocoltest.AdvanceTime(context, state.SlotWidth)
		detector.AddSums(slot, wire.DigestSums{Effects: uint64(slot)})
		detector.GetEffectSum(slot)
		detector.Flush(slot)
		context.TakeOutput()
	}
}
