package execution_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mutation"
)

func TestTimeAndRangesMatchSerialModel(t *testing.T) {
	eventCounts := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		require.True(t, t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run := newRandomRun(t, seed, eventCounts)
			run.extensionRate = 0.5
			run.runSchedule()
		}))
	}
	for _, event := range []string{
		"scan_continuations", "attempts_duplicate", "attempts_evicted", "attempts_from_effects", "reports_derived", "restart with deferred attempts",
	} {
		require.Positive(t, eventCounts[event], "no seed reaches %q", event)
	}
}

func TestSerialModelDetectsWrongTimeAndRanges(t *testing.T) {
	if testing.Short() {
		t.Skip("recompiles the package once per mutation")
	}
	const violation = `rows are|result is|reports of group \d+ .* differ|attempt \{.*\}: \{ID|ahead of a deferred|replicas (differ|diverge)`
	for _, test := range []struct{ name, file, old, new string }{
		{"the evaluator lacks the position", "../evaluator/task.go", "v.program.SetPosition(wire.Ref{Slot: s.number, ID: t.id}.GetPosition())", ""},
		{"a scan takes unapplied writes past its end", "scan.go", `(s.Before == "" || key < s.Before) && `, ""},
		{"a count has the default limit", "scan.go", "if !ranged.IsCount {", "if true {"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			mutation.RequireDetection(t, mutation.Mutation{
				Edits:   []mutation.Edit{{File: "internal/protocol/execution/" + test.file, Old: test.old, New: test.new}},
				Package: "./internal/protocol/execution", Run: "^TestTimeAndRangesMatchSerialModel$", ExpectedFailure: violation,
			})
		})
	}
}
