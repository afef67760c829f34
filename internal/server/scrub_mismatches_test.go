package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// newScrubAnswer returns the answer of a replica that hashed shards 0, 1 and so on.
func newScrubAnswer(name string, checksums ...uint64) scrubAnswer {
	answer := scrubAnswer{name: name, FirstSlot: 1}
	for shard, checksum := range checksums {
		answer.Spans = append(answer.Spans, storage.SpanChecksum{SpanStart: storage.SpanStart{Shard: shard}, Checksum: checksum})
	}
	return answer
}

// runScrubRound gives known only to the last replica, as if the leader had lost its disk.
func runScrubRound(slot state.Slot, majorityCount int, known []shardMismatch, answers ...scrubAnswer) []shardMismatch {
	answers[len(answers)-1].Mismatches = known
	return scrubRound{slot, majorityCount, answers}.listMismatches()
}

func TestMismatchLastsUntilItsReplicasAgree(t *testing.T) {
	a, b, c := newScrubAnswer("a", 1, 2, 3), newScrubAnswer("b", 1, 2), newScrubAnswer("c", 1, 9)
	mismatches := runScrubRound(5, 2, nil, a, b, c)
	expected := []shardMismatch{{storage.SpanStart{Shard: 1}, true, []string{"c"}, 5}}
	require.Equal(t, expected, mismatches)
	require.Equal(t, expected, runScrubRound(6, 2, mismatches, a, b, c), "the replica still differs")
	require.Equal(t, expected, runScrubRound(6, 2, mismatches, a, b), "the replica is absent")
	require.Equal(t, expected, runScrubRound(6, 2, mismatches, a, b, newScrubAnswer("c", 1)), "it did not reach the shard")
	require.Empty(t, runScrubRound(6, 2, mismatches, a, newScrubAnswer("c", 1, 2)))
}

func TestMismatchBlamesOnlyTheComparedStore(t *testing.T) {
	mismatch := shardMismatch{HasMajority: true, Replicas: []string{"c"}, Slot: 5}
	require.True(t, mismatch.contradictsStore("c", 5))
	require.False(t, mismatch.contradictsStore("a", 5))
	require.False(t, mismatch.contradictsStore("c", 0), "the store is rebuilding")
	require.False(t, mismatch.contradictsStore("c", 6), "the store is rebuilt")
}

func TestMismatchWithoutMajorityOfTheGroupBlamesNoReplica(t *testing.T) {
	a, b, c := newScrubAnswer("a", 1), newScrubAnswer("b", 1), newScrubAnswer("c", 9)
	require.Equal(t, []shardMismatch{{Replicas: []string{"a", "c"}, Slot: 5}}, runScrubRound(5, 2, nil, a, c))

	mismatches := runScrubRound(5, 3, nil, a, b, c)
	require.Equal(t, []shardMismatch{{Replicas: []string{"a", "b", "c"}, Slot: 5}}, mismatches, "two of five are no majority")
	require.False(t, mismatches[0].contradictsStore("c", 1))
	require.Equal(t, []shardMismatch{{HasMajority: true, Replicas: []string{"a", "b"}, Slot: 6}},
		runScrubRound(6, 3, mismatches, a, b, c, newScrubAnswer("d", 9), newScrubAnswer("e", 9)))
}

func TestCopyOfOneSideDoesNotDecideAMismatch(t *testing.T) {
	a, b, rebuilt := newScrubAnswer("a", 1, 1), newScrubAnswer("b", 9, 9), newScrubAnswer("c", 9, 9)
	rebuilt.FirstSlot = 6
	mismatches := runScrubRound(5, 2, nil, a, newScrubAnswer("b", 9))
	for slot := state.Slot(7); slot < 9; slot++ {
		mismatches = runScrubRound(slot, 2, mismatches, a, b, rebuilt)
		require.Equal(t, []shardMismatch{
			{Replicas: []string{"a", "b"}, Slot: 5}, {Start: storage.SpanStart{Shard: 1}, Replicas: []string{"a", "b", "c"}, Slot: 7},
		}, mismatches)
	}
}

func TestMismatchLimitHidesNoContradictedReplica(t *testing.T) {
	known := []shardMismatch{{HasMajority: true, Replicas: []string{"e"}, Slot: 4}}
	for index := range maxMismatchCount {
		known = append(known, shardMismatch{Start: storage.SpanStart{Shard: index + 1}, Replicas: []string{"a", "e"}, Slot: 3})
	}
	mismatches := runScrubRound(5, 3, known, newScrubAnswer("a", 1), newScrubAnswer("b", 1), newScrubAnswer("c", 1), newScrubAnswer("d", 9))
	require.ElementsMatch(t, append(known, shardMismatch{HasMajority: true, Replicas: []string{"d"}, Slot: 5}), mismatches)
}
