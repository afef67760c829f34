package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
)

func TestReplicaThatMissedAVerdictAndTheRebuildDoesNotStayDisputed(t *testing.T) {
	files, slot := map[string]scrubFile{}, state.Slot(3)
	runRound := func(answers ...scrubAnswer) []shardMismatch {
		for index, answer := range answers {
			answers[index].Mismatches, answers[index].Settled = files[answer.name].Mismatches, files[answer.name].Settled
		}
		slot++
		round := scrubRound{slot, 5, answers}
		mismatches := round.listMismatches()
		for _, answer := range answers {
			files[answer.name] = scrubFile{Mismatches: mismatches, Settled: round.listSettledMismatches(mismatches)}
		}
		return mismatches
	}
	corrupt, rebuilt := newScrubAnswer("a", 9), newScrubAnswer("a", 1)
	b, d, e := newScrubAnswer("b", 1), newScrubAnswer("d", 1), newScrubAnswer("e", 1)
	require.Len(t, runRound(corrupt, b, newScrubAnswer("c", 1)), 1)
	require.Equal(t, []string{"a"}, listBlamedReplicas(runRound(corrupt, b, d, e)))
	for range 3 {
		require.Empty(t, runRound(rebuilt, b, d, e))
	}
	outdated := files["c"]
	for range 2 { // The first verdict is lost.
		files["c"] = outdated
		require.Empty(t, runRound(rebuilt, b, newScrubAnswer("c"), d, e), "replica c has returned, and cannot be compared")
	}
	require.Empty(t, runRound(rebuilt, b, newScrubAnswer("c"), d, e))
	require.Empty(t, files["b"].Settled)
}

func TestReplicaWithEqualDataRepresentsAnAbsentOne(t *testing.T) {
	const none = admin.NoCopiedSlot
	a, b := newRowAnswer("a", none, 10, 9), newRowAnswer("b", none, 10, 1)
	known := runScrubRound(20, 3, nil, a, b, newRowAnswer("c", none, 10, 1))
	repaired, rebuilt, waiting := newRowAnswer("a", none, 10, 1), newRowAnswer("b", none, 10, 9), scrubAnswer{name: "c", NeedsSnapshot: true}
	rebuilt.FirstSlot = 30

	require.Empty(t, runScrubRound(100, 3, known, repaired, b))
	require.Equal(t, []string{"a", "b"}, runScrubRound(100, 3, known, a, b, waiting)[0].Replicas)
	for reason, answers := range map[string][]scrubAnswer{
		"c may complete a majority":   {a, b},
		"b may have copied a's value": {a, newRowAnswer("b", 30, 30, 9), waiting},
		"b has another store":         {a, rebuilt, waiting},
		"b is not compared":           {a, newScrubAnswer("b"), waiting, newRowAnswer("d", 0, 10, 9)},
		"only a has its value":        {{name: "a", NeedsSnapshot: true}, b, newRowAnswer("c", none, 10, 1)},
	} {
		require.Equal(t, known, runScrubRound(100, 3, known, answers...), reason)
	}
}
