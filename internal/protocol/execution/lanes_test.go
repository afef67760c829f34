package execution_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/server/parallel"
	"github.com/forestamp/forestamp/internal/state"
)

// traceOutputs writes the messages and storage requests among outputs to trace.
func traceOutputs(trace io.Writer, outputs []protocol.Envelope) {
	for _, output := range outputs {
		switch body := output.Body.(type) {
		case *state.WriteBatch, *state.ReadBatch:
			_, _ = fmt.Fprint(trace, body)
		case wire.Message:
			_, _ = fmt.Fprint(trace, output.Peer, string(protocoltest.EncodeFrame(0, body)))
		}
	}
}

// runConcurrently hides the gain, which depends on the machine.
func runConcurrently(partCount int, runPart func(index int)) time.Duration {
	parallel.RunParts(partCount, runPart)
	return 0
}

// With -race, the concurrent runner also checks that the parts of a phase share no memory that they write.
func TestOutputsDoNotDependOnTheOrderOfParts(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/20; seed++ {
		var hashes []uint64
		for _, runner := range []protocol.PartRunner{protocoltest.NewShuffledRunner(seed), runConcurrently} {
			run, trace := newRandomRun(t, seed, map[string]uint64{}), xxhash.New()
			for _, r := range run.replicas {
				r.tuning.ForkAttempts, r.context.RunParts, r.trace = 1, runner, trace
				r.restartExecutor()
			}
			run.runSchedule()
			require.Positive(t, run.eventCounts["forked_phases"])
			hashes = append(hashes, trace.Sum64())
		}
		require.Equal(t, hashes[0], hashes[1], "seed %d", seed)
	}
}

// The model checks each run, in which the forks stop at any phase of a step.
func TestForksPauseWhileTheyLoseTime(t *testing.T) {
	countForks := func(gain time.Duration) (forkCount uint64) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount/20; seed++ {
			run, runShuffled := newRandomRun(t, seed, map[string]uint64{}), protocoltest.NewShuffledRunner(seed)
			for _, r := range run.replicas {
				r.tuning.ForkAttempts = 1
				r.context.RunParts = func(partCount int, runPart func(index int)) time.Duration {
					runShuffled(partCount, runPart)
					return gain
				}
				r.restartExecutor()
			}
			run.runSchedule()
			forkCount += run.eventCounts["forked_phases"]
		}
		return forkCount
	}
	usualCount := countForks(0)
	require.Equal(t, usualCount, countForks(time.Millisecond))
	require.Less(t, countForks(-2*time.Millisecond), usualCount*3/4)
}
