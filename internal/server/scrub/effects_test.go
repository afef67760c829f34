package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func openCaughtUpScrubbers(t *testing.T) (a, b, c *Scrubber) {
	servers := openConnectedScrubbers(t)
	for _, s := range servers {
		s.changeScrubFile(func(file *scrubFile) { file.FirstSlot = 1 })
		t.Cleanup(s.Background.Wait)
	}
	return servers[0], servers[1], servers[2]
}

func agreeOnAllShards(t *testing.T, s *Scrubber, slot state.Slot) {
	bounds := make([]storage.SpanStart, s.Layout.ShardCount+1)
	for shard := range s.Layout.ShardCount {
		bounds[shard].Shard = shard
	}
	require.NoError(t, s.adoptPosition(slot, s.file.Load().Position.addRound(newAgreedRound(slot, bounds), false, s.Layout.ShardCount)))
}

func TestDisputeAboutEffectsLastsUntilALaterPassAgrees(t *testing.T) {
	a, b, c := openCaughtUpScrubbers(t)
	for _, s := range []*Scrubber{a, b} {
		s.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 1: 2}})
		s.Background.Wait()
		require.NoError(t, s.Load())
		require.True(t, s.IsStoreDisputed())
	}
	for len(c.file.Load().EffectMismatches) == 0 { // A query may time out.
		require.NoError(t, c.AddStoredEvidence(t.Context()))
	}
	require.EqualValues(t, wire.Disputed, c.GetMaxIndependence())
	require.EqualValues(t, 640, c.file.Load().FirstCopiedSlot)

	require.NoError(t, c.writeScrubFile())
	require.NoError(t, c.Load(), "a restart keeps the slot of the dispute")
	agreeOnAllShards(t, c, 650)
	require.EqualValues(t, wire.Disputed, c.GetMaxIndependence())
	agreeOnAllShards(t, c, 750)
	require.NoError(t, c.AddStoredEvidence(t.Context()), "the peers still list the dispute")
	require.Equal(t, admin.NoCopiedSlot, c.file.Load().FirstCopiedSlot)
	require.EqualValues(t, wire.IndependentOfRegions, c.GetMaxIndependence())
}

func TestDisputeWithAnUnknownFirstSlotLeavesNoWriteAsEvidence(t *testing.T) {
	a, _, c := openCaughtUpScrubbers(t)
	a.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 1: 2}, IsEarlier: true})
	a.Background.Wait()
	require.Zero(t, a.file.Load().FirstCopiedSlot)
	for len(c.file.Load().EffectMismatches) == 0 { // A query may time out.
		require.NoError(t, c.AddStoredEvidence(t.Context()))
	}
	c.AcceptVerifiedSnapshot()
	require.Zero(t, c.file.Load().FirstCopiedSlot)
	agreeOnAllShards(t, c, 750)
	require.EqualValues(t, wire.IndependentOfRegions, c.GetMaxIndependence())
}

func TestContradictionEndsADisputeOnlyIfTheOtherReplicasAgree(t *testing.T) {
	for contradictedRegion, expected := range []wire.Independence{wire.Disputed, wire.Dependent} {
		_, _, c := openCaughtUpScrubbers(t)
		c.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 1: 2, 2: 1}})
		c.HandleContradiction(divergence.Contradiction{Region: contradictedRegion, Slot: 703})
		require.EqualValues(t, expected, c.GetMaxIndependence())
	}
}

func TestNoticeOfWrongEffectsStopsOnlyTheComparedStore(t *testing.T) {
	a, b, c := openCaughtUpScrubbers(t)
	c.changeScrubFile(func(file *scrubFile) { file.FirstSlot = 704 })
	a.HandleContradiction(divergence.Contradiction{Region: 1, Slot: 703})
	a.HandleContradiction(divergence.Contradiction{Region: 2, Slot: 703})
	for !b.IsQuarantined() || len(a.file.Load().EffectMismatches) == 2 { // A notice may time out.
		a.sendQuarantineNotices(a.file.Load().listMismatches())
	}
	require.False(t, a.IsQuarantined() || c.IsQuarantined())
	require.EqualValues(t, 1<<1, a.GetContradictedRegions())
}

func TestSnapshotIsEvidenceOnceItIsVerifiedButNotInADispute(t *testing.T) {
	a, b, _ := openCaughtUpScrubbers(t)
	b.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 2: 2}})
	for s, expected := range map[*Scrubber]state.Slot{a: admin.NoCopiedSlot, b: 640} {
		require.NoError(t, s.ResetFirstSlot())
		require.LessOrEqual(t, wire.Independence(s.GetMaxIndependence()), wire.Dependent)
		s.AcceptVerifiedSnapshot()
		require.Equal(t, expected, s.file.Load().FirstCopiedSlot)
	}
}

func TestProvisionalDisputeTakesEffectOnlyIfItIsUndecidedAtARestart(t *testing.T) {
	undecided, decided, _ := openCaughtUpScrubbers(t)
	for s, expected := range map[*Scrubber]wire.Independence{undecided: wire.Disputed, decided: wire.IndependentOfRegions} {
		s.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 1: 1, 2: 2}, IsProvisional: true})
		require.EqualValues(t, wire.IndependentOfRegions, s.GetMaxIndependence())
		require.Empty(t, s.file.Load().listMismatches())
		if s == decided {
			s.HandleContradiction(divergence.Contradiction{Region: 2, Slot: 703})
		}
		s.Background.Wait()
		require.NoError(t, s.Load())
		require.EqualValues(t, expected, s.GetMaxIndependence())
		require.Equal(t, s == undecided, s.IsStoreDisputed())
	}
}

// A pass compares only rows, but `forestamp checksum` also covers the results that were stored during the dispute.
func TestStoreIsNoEvidenceForChecksumUntilTheResultsOfADisputeExpire(t *testing.T) {
	s, _, _ := openCaughtUpScrubbers(t)
	s.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 1: 2}})
	agreeOnAllShards(t, s, 750)
	agreeOnAllShards(t, s, 9000)
	s.Background.Wait()
	require.NoError(t, s.Load())
	require.Empty(t, s.file.Load().listMismatches())
	expirySlot := 750 + state.GetEndedSlot(time.Duration(s.GetCluster().RequestWindowSeconds)*time.Second)
	for appliedSlot, expected := range map[state.Slot]state.Slot{751: 0, expirySlot: 0, expirySlot + 1: admin.NoCopiedSlot} {
		status := &adminv1.NodeStatus{AppliedSlot: uint64(appliedSlot)}
		s.AddStatus(status)
		require.EqualValues(t, expected, status.FirstCopiedSlot, "applied slot %d", appliedSlot)
	}
}

func TestOnlyADisputeThatNoMajorityEndsLeavesUndecidedSlots(t *testing.T) {
	a, b, _ := openCaughtUpScrubbers(t)
	for _, s := range []*Scrubber{a, b} {
		s.HandleDispute(divergence.Dispute{FirstSlot: 640, Effects: map[int]uint64{0: 1, 1: 1, 2: 2}})
		if s == b {
			s.HandleContradiction(divergence.Contradiction{Region: 2, Slot: 703})
		}
		agreeOnAllShards(t, s, 1000)
		s.Background.Wait()
		require.NoError(t, s.Load())
	}
	first, last := a.GetUndecidedSlots()
	require.EqualValues(t, [...]state.Slot{640, 1000}, [...]state.Slot{first, last})
	_, last = b.GetUndecidedSlots()
	require.Zero(t, last)
}
