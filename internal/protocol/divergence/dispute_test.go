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

// The three replicas have three different effects in window 10, and none later. An operator's write makes their stores equal again.
func TestDisputedWriteIsConfirmedOnlyAfterItsDispute(t *testing.T) {
	const disputedSlot = 10 * divergence.WindowSlots
	context := protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0)
	detector := divergence.New(context, disputedSlot-1, state.EffectSum{Origin: 1}, func(_, _ state.Slot) bool { return false })
	window := uint64(10)
	compareWindows := func(count int, independence divergence.MaxIndependence) {
		detector.HandleInput(&protocol.Envelope{Body: independence})
		for range count {
			origin := detector.GetEffectSum(state.Slot(window)*divergence.WindowSlots - 1).Origin
			context.Now += time.Duration(divergence.WindowSlots) * state.SlotWidth
			detector.Flush(state.Slot(window+1)*divergence.WindowSlots - 1)
			for region := 1; region <= 2; region++ {
				digest := wire.EffectDigest{Window: window, Origin: origin}
				if window == 10 {
					digest.Effects = uint64(region)
				} else if origin == 1 {
					digest.EarlierEffects = uint64(region)
				}
				detector.HandleInput(&protocol.Envelope{Peer: context.GetGroupPeer(region), Body: &wire.EffectDigests{Digests: []wire.EffectDigest{digest}}})
			}
			window++
		}
	}
	detector.AddSums(disputedSlot, wire.DigestSums{Effects: 3})
	compareWindows(1, divergence.MaxIndependence(wire.IndependentOfRegions))
	compareWindows(1000, divergence.MaxIndependence(wire.Disputed))
	require.Less(t, detector.GetConfirmedSlot(), state.Slot(disputedSlot))

	compareWindows(1000, divergence.MaxIndependence(wire.IndependentOfRegions)) // The background pass has ended the dispute.
	require.GreaterOrEqual(t, detector.GetConfirmedSlot(), state.Slot(disputedSlot), "the feed's readers then compare the records")
}
