package scrub

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// newAgreedRound returns a round of three replicas that have hashed the spans between bounds alike.
func newAgreedRound(slot state.Slot, bounds []storage.SpanStart) scrubRound {
	round := scrubRound{slot: slot, replicaCount: 3}
	for _, name := range []string{"a", "b", "c"} {
		answer := scrubAnswer{name: name, Next: bounds[len(bounds)-1]}
		for _, start := range bounds[:len(bounds)-1] {
			answer.Spans = append(answer.Spans, storage.SpanChecksum{SpanStart: start})
		}
		round.answers = append(round.answers, answer)
	}
	return round
}

// The model's shards have spansPerShard spans each, and a round hashes spansPerRound.
const (
	modelShardCount, spansPerShard, spansPerRound = 130, 4, 3
	modelSpanCount                                = modelShardCount * spansPerShard
	roundsPerPass                                 = modelSpanCount/spansPerRound + 1
)

func getSpanIndex(start storage.SpanStart) int { return start.Shard*spansPerShard + len(start.Key) }

func newModelRound(slot state.Slot, start storage.SpanStart) scrubRound {
	var bounds []storage.SpanStart
	for offset := range spansPerRound + 1 {
		index := (getSpanIndex(start) + offset) % modelSpanCount
		bounds = append(bounds, storage.SpanStart{Shard: index / spansPerShard, Key: make([]byte, index%spansPerShard)})
	}
	return newAgreedRound(slot, bounds)
}

func TestPassCompletesDespiteMissedRoundsAndSkipsNoSpan(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var positions [3]scrubPosition
		var agreedSlots [modelSpanCount]state.Slot
		for slot := state.Slot(1); slot <= 2*roundsPerPass; slot++ {
			round := newModelRound(slot, positions[random.IntN(3)].getStart(false))
			for index := range round.answers {
				round.answers[index].Position = positions[index]
			}
			switch answer := &round.answers[random.IntN(3)]; random.IntN(30) {
			case 0: // It is down.
				*answer = scrubAnswer{}
			case 1: // It is slow.
				answer.Spans, answer.Next = answer.Spans[:1], answer.Spans[1].SpanStart
			case 2:
				answer.Spans[1].Checksum++
			}
			for _, span := range round.answers[0].Spans[:round.countAgreedSpans()] {
				agreedSlots[getSpanIndex(span.SpanStart)] = slot
			}
			position := round.findNewestPosition().addRound(round, false, modelShardCount)
			positions = [3]scrubPosition{position, position, position}
			if random.IntN(10) == 0 { // A rebuild.
				positions[random.IntN(3)] = scrubPosition{}
			}
			for index, agreedSlot := range agreedSlots {
				if agreedSlot < position.getAgreedSlot() {
					t.Fatalf("seed %d: span %d last agreed at slot %d, but the position claims %d", seed, index, agreedSlot, position.getAgreedSlot())
				}
			}
		}
		require.Positive(t, max(positions[0].getAgreedSlot(), positions[1].getAgreedSlot()), "seed %d", seed)
	}
}

func TestRoundsCompareEverySpanWhileThePassCannotAdvance(t *testing.T) {
	const differingSpan = 7
	for _, isReplicaDown := range []bool{false, true} {
		var position scrubPosition
		comparedSpans, hasMismatch := map[int]bool{}, false
		for slot := state.Slot(1); slot <= roundsPerPass; slot++ {
			round := newModelRound(slot, position.getStart(hasMismatch))
			for index, span := range round.answers[0].Spans {
				if comparedSpans[getSpanIndex(span.SpanStart)] = true; !isReplicaDown && getSpanIndex(span.SpanStart) == differingSpan {
					round.answers[1].Spans[index].Checksum, hasMismatch = 1, true
				}
			}
			if isReplicaDown {
				round.answers[2] = scrubAnswer{}
			}
			position = position.addRound(round, false, modelShardCount)
		}
		require.Len(t, comparedSpans, modelSpanCount)
		require.Zero(t, position.getAgreedSlot())
	}
}

func TestPassContinuesAfterARestart(t *testing.T) {
	s, _, _ := openCaughtUpScrubbers(t)
	require.NoError(t, s.updateScrubFile(func(file *scrubFile) { file.FirstCopiedSlot = 0 }))
	_, err := s.Storage.Store.Apply(&state.WriteBatch{AppliedSlot: 1})
	require.NoError(t, err)
	for slot := state.Slot(1); slot <= roundsPerPass; slot++ {
		position := s.file.Load().Position
		require.Zero(t, s.file.Load().FirstCopiedSlot)
		require.NoError(t, s.adoptPosition(slot, position.addRound(newModelRound(slot, position.getStart(false)), false, modelShardCount)))
		s.file.Store(&scrubFile{})
		require.NoError(t, s.Load())
	}
	require.Equal(t, admin.NoCopiedSlot, s.file.Load().FirstCopiedSlot)
}
