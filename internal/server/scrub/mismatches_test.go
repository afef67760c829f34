package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// newScrubAnswer returns the answer of a replica that hashed shards 0, 1 and so on.
func newScrubAnswer(name string, checksums ...uint64) scrubAnswer {
	answer := scrubAnswer{name: name, FirstSlot: 1, FirstCopiedSlot: admin.NoCopiedSlot, Next: storage.SpanStart{Shard: len(checksums)}}
	for shard, checksum := range checksums {
		answer.Spans = append(answer.Spans, storage.SpanChecksum{SpanStart: storage.SpanStart{Shard: shard}, Checksum: checksum})
	}
	return answer
}

// runScrubRound gives known only to the last replica, as if the leader had lost its disk.
func runScrubRound(slot state.Slot, majorityCount int, known []shardMismatch, answers ...scrubAnswer) []shardMismatch {
	answers[len(answers)-1].Mismatches = known
	return scrubRound{slot, 2*majorityCount - 1, answers}.listMismatches()
}

func TestMismatchLastsUntilItsReplicasAgree(t *testing.T) {
	a, b, c := newScrubAnswer("a", 1, 2, 3), newScrubAnswer("b", 1, 2), newScrubAnswer("c", 1, 9)
	mismatches := runScrubRound(5, 2, nil, a, b, c)
	expected := []shardMismatch{{storage.SpanStart{Shard: 1}, true, []string{"c"}, 5, nil, nil, false}}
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
	rebuilt.FirstSlot, rebuilt.FirstCopiedSlot = 6, 0
	mismatches := runScrubRound(5, 2, nil, a, newScrubAnswer("b", 9))
	for slot := state.Slot(7); slot < 9; slot++ {
		mismatches = runScrubRound(slot, 2, mismatches, a, b, rebuilt)
		require.Equal(t, []shardMismatch{
			{Replicas: []string{"a", "b"}, Slot: 5}, {Start: storage.SpanStart{Shard: 1}, Replicas: []string{"a", "b", "c"}, Slot: 7},
		}, mismatches)
	}
}

func TestRemainingReplicasSettleAMismatchWithAQuarantinedOne(t *testing.T) {
	quarantine := shardMismatch{Start: storage.SpanStart{Shard: 1}, HasMajority: true, Replicas: []string{"a"}, Slot: 5}
	known := []shardMismatch{{Replicas: []string{"a", "b"}, Slot: 4}, quarantine}
	b, c := newScrubAnswer("b", 1, 1), newScrubAnswer("c", 1, 1)
	require.Equal(t, known[:1], runScrubRound(6, 2, known[:1], b, c), "the absent replica is not quarantined")
	require.Equal(t, known[1:], runScrubRound(6, 2, known, b, c))
	require.Equal(t, []shardMismatch{{Replicas: []string{"b", "c"}, Slot: 6}, quarantine}, runScrubRound(6, 2, known, b, newScrubAnswer("c", 9, 1)))
}

func TestLaterMajoritySettlesAMismatchThatNamesAnAbsentReplica(t *testing.T) {
	undecided := []shardMismatch{{Replicas: []string{"a", "b", "c"}, Slot: 4}}
	decided := shardMismatch{HasMajority: true, Replicas: []string{"a"}, Slot: 5}
	b, d, e := newScrubAnswer("b", 1), newScrubAnswer("d", 1), newScrubAnswer("e", 1)
	require.Equal(t, []shardMismatch{decided}, runScrubRound(6, 3, append(undecided, decided), b, d, e))
	require.Equal(t, []shardMismatch{decided}, mergeMismatches(undecided, []shardMismatch{decided}), "the absent replica returns")
	for name, unrelated := range map[string]shardMismatch{
		"earlier":       {HasMajority: true, Replicas: []string{"a"}, Slot: 3},
		"other span":    {Start: storage.SpanStart{Shard: 1}, HasMajority: true, Replicas: []string{"a"}, Slot: 5},
		"other replica": {HasMajority: true, Replicas: []string{"d"}, Slot: 5},
	} {
		require.Len(t, mergeMismatches(undecided, []shardMismatch{unrelated}), 2, name)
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

// newRowAnswer returns the answer of a replica whose span has a recently written row, and then one with checksum unless that is 0.
func newRowAnswer(name string, firstCopiedSlot, writeSlot state.Slot, checksum uint64) scrubAnswer {
	answer := newScrubAnswer(name, checksum)
	rows := []storage.RowChecksum{{Key: []byte("active"), Version: 90 << wire.VersionIndexBits, Checksum: 7}}
	if checksum != 0 {
		rows = append(rows, storage.RowChecksum{Key: []byte("balance"), Version: uint64(writeSlot) << wire.VersionIndexBits, Checksum: checksum})
	}
	answer.FirstCopiedSlot, answer.rows = firstCopiedSlot, []spanRows{{Rows: rows}}
	return answer
}

func listBlamedReplicas(mismatches []shardMismatch) (names []string) {
	for _, mismatch := range mismatches {
		if mismatch.HasMajority {
			names = append(names, mismatch.Replicas...)
		}
	}
	return names
}

func TestReplicaCountsOnlyForRowsFromBeforeItsFirstCopy(t *testing.T) {
	for name, test := range map[string]struct {
		minority        scrubAnswer
		firstCopiedSlot state.Slot
		expected        []string
	}{
		"records after the write":      {newRowAnswer("a", 0, 10, 1), 11, []string{"a"}},
		"records of the write":         {newRowAnswer("a", 0, 10, 1), 10, nil},
		"snapshot":                     {newRowAnswer("a", 0, 10, 1), 0, nil},
		"records that omit a write":    {newRowAnswer("a", 0, 20, 1), 11, nil},
		"records that omit a deletion": {newRowAnswer("a", 0, 0, 0), 11, nil},
	} {
		mismatches := runScrubRound(100, 2, nil, test.minority, newRowAnswer("b", admin.NoCopiedSlot, 10, 9), newRowAnswer("c", test.firstCopiedSlot, 10, 9))
		require.Len(t, mismatches, 1, name)
		require.Equal(t, test.expected, listBlamedReplicas(mismatches), name)
	}
}

func TestRowFromBeforeCatchUpDecidesAMismatch(t *testing.T) {
	known := runScrubRound(20, 2, nil, newRowAnswer("a", admin.NoCopiedSlot, 10, 1), newRowAnswer("b", admin.NoCopiedSlot, 10, 9))
	a, b := newRowAnswer("a", admin.NoCopiedSlot, 30, 2), newRowAnswer("b", admin.NoCopiedSlot, 30, 8)
	a.Mismatches = known
	require.Empty(t, listBlamedReplicas(runScrubRound(100, 2, known, a, b, newRowAnswer("c", 30, 30, 2))))

	extended := []shardMismatch{known[0]}
	extended[0].Row = known[0].Row.addEvidence(admin.Evidence{Node: "c", Checksum: 1, FirstCopiedSlot: admin.NoCopiedSlot})
	require.Equal(t, []string{"b"}, listBlamedReplicas(runScrubRound(100, 2, extended, a, b, newRowAnswer("c", 30, 30, 2))))
	require.Empty(t, listBlamedReplicas(runScrubRound(100, 2, extended, a, b, newRowAnswer("c", 30, 30, 8))), "c has since copied b")
}

func TestReplicaWithoutItsScrubFileOutvotesNoOther(t *testing.T) {
	known := []shardMismatch{{HasMajority: true, Replicas: []string{"b"}, Slot: 20}}
	correct, released := newRowAnswer("a", admin.NoCopiedSlot, 10, 1), newRowAnswer("b", 0, 10, 9)
	released.FirstSlot = 50
	require.Equal(t, []string{"b"}, listBlamedReplicas(runScrubRound(100, 2, known, correct, released, newRowAnswer("c", 0, 10, 9))))
	require.Contains(t, runScrubRound(100, 2, known, correct, released, newRowAnswer("c", 0, 10, 1)),
		shardMismatch{HasMajority: true, Replicas: []string{"b"}, Slot: 100})
}

func TestRoundContinuesWhereItsSlowestReplicaStopped(t *testing.T) {
	round := scrubRound{5, 3, []scrubAnswer{newScrubAnswer("a", 1, 2, 3), newScrubAnswer("b", 1, 2), newScrubAnswer("c", 1, 9, 3)}}
	next, isCompared := round.findNextStart()
	require.True(t, isCompared)
	require.Equal(t, 2, next.Shard)
	require.Equal(t, 1, round.countAgreedSpans())

	round.answers[1] = newScrubAnswer("b")
	next, _ = round.findNextStart()
	require.Equal(t, 3, next.Shard)
	require.Zero(t, round.countAgreedSpans(), "the missing replica may be the only correct one")
}
