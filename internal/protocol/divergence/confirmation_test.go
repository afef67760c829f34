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

func TestOnlyEffectsOfAMajorityAreConfirmed(t *testing.T) {
	// The replica starts at window 10 with the running sum 100, and each of the windows 10 to 12 has the effects 5.
	newDigest := func(window, earlierEffects, effects uint64) wire.EffectDigest {
		return wire.EffectDigest{Window: window, DigestSums: wire.DigestSums{Effects: effects}, EarlierEffects: earlierEffects, Origin: 1}
	}
	for name, test := range map[string]struct {
		digests             []wire.EffectDigest
		peerCount           int
		isDisputed          bool
		expectedWindowCount state.Slot
	}{
		"equal":              {[]wire.EffectDigest{newDigest(10, 100, 5), newDigest(11, 105, 5)}, 2, false, 12},
		"minority":           {[]wire.EffectDigest{newDigest(10, 100, 5), newDigest(11, 105, 5)}, 1, false, 0},
		"lost digest":        {[]wire.EffectDigest{newDigest(10, 100, 5), newDigest(12, 110, 5)}, 2, false, 13},
		"difference":         {[]wire.EffectDigest{newDigest(10, 100, 5), newDigest(11, 105, 6), newDigest(12, 111, 5)}, 4, false, 11},
		"earlier difference": {[]wire.EffectDigest{newDigest(10, 101, 5), newDigest(11, 106, 5)}, 4, false, 0},
		"dispute":            {[]wire.EffectDigest{newDigest(10, 100, 5), newDigest(11, 105, 5)}, 4, true, 0},
		"window not ended":   {[]wire.EffectDigest{newDigest(13, 115, 0)}, 4, false, 0},
	} {
		context := protocoltest.NewContext(protocoltest.NewLayout(5, 1), 0)
		detector := divergence.New(context, 10*divergence.WindowSlots-1, state.EffectSum{Origin: 1, Total: 100}, func(_, _ state.Slot) bool { return false })
		if !test.isDisputed {
			detector.HandleInput(&protocol.Envelope{Body: divergence.MaxIndependence(wire.IndependentOfRegions)})
		}
		for window := state.Slot(10); window <= 12; window++ {
			detector.AddSums(window*divergence.WindowSlots, wire.DigestSums{Effects: 5})
		}
		detector.Flush(13*divergence.WindowSlots - 1)
		for region := 1; region <= test.peerCount; region++ {
			detector.HandleInput(&protocol.Envelope{Peer: context.GetGroupPeer(region), Body: &wire.EffectDigests{Digests: test.digests}})
		}
		context.Now += 2 * time.Second // The absent replicas may differ until then.
		detector.Flush(13*divergence.WindowSlots - 1)
		require.Equal(t, test.expectedWindowCount, (detector.GetConfirmedSlot()+1)/divergence.WindowSlots, name)
	}
}

func TestOnlyIndependentDigestsConfirmEffectsBeforeOrAgainstAnotherReplica(t *testing.T) {
	for name, test := range map[string]struct {
		independence       wire.Independence // Of three peers that agree with the replica.
		hasCopies          bool
		lastEffects        []uint64 // Of the fourth peer, if it reports.
		isConfirmedAtFirst bool
		isConfirmedLater   bool
	}{
		"independent":                  {independence: wire.IndependentOfRegions, isConfirmedAtFirst: true, isConfirmedLater: true},
		"independent with a dissenter": {independence: wire.IndependentOfRegions, lastEffects: []uint64{1}, isConfirmedLater: true},
		"all agree":                    {independence: wire.Dependent, lastEffects: []uint64{0}, isConfirmedAtFirst: true, isConfirmedLater: true},
		"one is down":                  {independence: wire.Dependent, isConfirmedLater: true},
		"copied records":               {independence: wire.Dependent, hasCopies: true, lastEffects: []uint64{1}},
		"unverified snapshot":          {independence: wire.Dependent, lastEffects: []uint64{1}},
		"reports of another region":    {independence: wire.IndependentOfGroup, lastEffects: []uint64{1}},
	} {
		const lastSlot = 11*divergence.WindowSlots - 1
		context := protocoltest.NewContext(protocoltest.NewLayout(5, 2), 0)
		detector := divergence.New(context, 10*divergence.WindowSlots-1, state.EffectSum{Origin: 1}, func(_, _ state.Slot) bool { return false })
		detector.HandleInput(&protocol.Envelope{Body: divergence.MaxIndependence(wire.IndependentOfRegions)})
		detector.Flush(lastSlot)
		sendDigest := func(region int, sums wire.DigestSums, independence wire.Independence) {
			digest := wire.EffectDigest{Window: 10, Origin: 1, DigestSums: sums, Independence: independence}
			detector.HandleInput(&protocol.Envelope{Peer: context.GetGroupPeer(region), Body: &wire.EffectDigests{Digests: []wire.EffectDigest{digest}}})
		}
		for _, effects := range test.lastEffects {
			sendDigest(4, wire.DigestSums{Effects: effects, UsedReports: effects}, wire.IndependentOfRegions)
		}
		for region := 1; region <= 3; region++ {
			sendDigest(region, wire.DigestSums{HasCopies: test.hasCopies}, test.independence)
		}
		require.Equal(t, test.isConfirmedAtFirst, detector.GetConfirmedSlot() == lastSlot, name)
		context.Now += 2 * time.Second
		detector.Flush(lastSlot)
		require.Equal(t, test.isConfirmedLater, detector.GetConfirmedSlot() == lastSlot, name)
	}
}
