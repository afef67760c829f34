package scrub

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

// runModelRound makes s lead a round of the model at slot, after alter has changed its answers, and returns its request.
func runModelRound(s *Scrubber, slot state.Slot, alter func(answers []scrubAnswer)) (request scrubRequest) {
	s.changeScrubFile(func(file *scrubFile) {
		var isRepeat bool
		request, isRepeat = s.schedule.planRound(file, config.NewCluster())
		round := newModelRound(slot, request.Start)
		for index := range round.answers {
			round.answers[index].FirstCopiedSlot, round.answers[index].Mismatches = admin.NoCopiedSlot, file.Mismatches
		}
		alter(round.answers)
		file.Position, file.Mismatches = file.Position.addRound(round, isRepeat, modelShardCount), round.listMismatches()
		s.schedule.recordRound(request.Start, round, scrubVerdict{Position: file.Position, Mismatches: file.Mismatches})
	})
	return request
}

func TestPassHasTheRateOfSnapshotsOnlyWhileItVerifiesACopy(t *testing.T) {
	s, _, _ := openCaughtUpScrubbers(t)
	for index, step := range []struct {
		name                string
		alter               func(answers []scrubAnswer)
		expectedNextRateMiB int64
	}{
		{"no copy", func([]scrubAnswer) {}, 4},
		{"unverified snapshot", func(answers []scrubAnswer) { answers[2].FirstCopiedSlot = 0 }, 64},
		{"replica down", func(answers []scrubAnswer) { answers[2].FirstCopiedSlot, answers[1] = 0, scrubAnswer{} }, 4},
		{"dispute about effects", func(answers []scrubAnswer) { answers[1].FirstCopiedSlot = 1 }, 64},
		{"verified", func([]scrubAnswer) {}, 4},
		{"difference", func(answers []scrubAnswer) { answers[2].FirstCopiedSlot, answers[1].Spans[1].Checksum = 0, 1 }, 4},
	} {
		runModelRound(s, state.Slot(index+1), step.alter)
		request, _ := s.schedule.planRound(s.file.Load(), config.NewCluster())
		require.Equal(t, step.expectedNextRateMiB<<20*15, request.MaxBytes, step.name)
	}
}

func TestPrioritizedShardsAreComparedWholeAndMoveNoPass(t *testing.T) {
	s, _, _ := openCaughtUpScrubbers(t)
	s.Layout = topology.Layout{RegionCount: 3, GroupCount: 1, ShardCount: modelShardCount}
	require.ErrorContains(t, s.PrioritizeShards([]uint32{modelShardCount}), "shard is 130, but the cluster has 130 shards")
	runModelRound(s, 1, func([]scrubAnswer) {})
	require.NoError(t, s.PrioritizeShards([]uint32{50, modelShardCount - 1}))
	runModelRound(s, 2, func(answers []scrubAnswer) { clear(answers[1:]) }) // It compares nothing.
	var startIndexes []int
	for slot := state.Slot(3); slot < 9; slot++ {
		startIndexes = append(startIndexes, getSpanIndex(runModelRound(s, slot, func([]scrubAnswer) {}).Start))
	}
	require.Equal(t, []int{200, 203, 516, 519, 3, 6}, startIndexes)
}

// The change feed waits while the independence is wire.Disputed.
func TestDisputeAboutEffectsEndsBeforeAWholePass(t *testing.T) {
	s, _, _ := openCaughtUpScrubbers(t)
	s.HandleDispute(divergence.Dispute{FirstSlot: 1, Effects: map[int]uint64{0: 1, 1: 2}})
	s.Background.Wait()
	roundCount := 0
	for ; s.GetMaxIndependence() == divergence.MaxIndependence(wire.Disputed); roundCount++ {
		require.Less(t, roundCount, 2*roundsPerPass)
		slot, position := 1+divergence.WindowSlots+state.Slot(roundCount), s.file.Load().Position
		require.NoError(t, s.adoptPosition(slot, position.addRound(newModelRound(slot, position.getStart(false)), false, modelShardCount)))
	}
	var violation error
	if roundCount >= roundsPerPass {
		violation = fmt.Errorf("the dispute ended after %d rounds, in all of which the replicas agreed", roundCount)
	}
	knownbug.ExpectFailure(t, "feed_waits_for_whole_pass", violation)
}
