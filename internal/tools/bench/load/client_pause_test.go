package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
)

// The test runs in simulated time, so its bounds do not depend on the host's speed.
func TestClientPauseHoldsRequestsAndResultsOfItsRegion(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	const pausedRegion, pauseStart, pauseEnd = 1, time.Second, 1500 * time.Millisecond
	description.Duration, description.Load.ReadAfterCommitFraction = 2, 0
	description.Events = []scenario.Event{ // They overlap.
		{Kind: scenario.EventClientPause, At: 1, Duration: new(scenario.Milliseconds(300)), Targets: []string{"r1"}},
		{Kind: scenario.EventClientPause, At: 1.25, Duration: new(scenario.Milliseconds(250)), Targets: []string{"r1"}},
	}
	synctest.Test(t, func(t *testing.T) {
		config := Config{
			Dataset: workload.NewDataset(description, 1, description.GetLayout(), ""), Share: workload.Share{Count: 1},
			Timeline: &Timeline{Origin: time.Now(), Recorder: history.NewRecorder(history.Source{})},
		}
		for range description.GetRegionCount() {
			committer := &delayingCommitter{}
			go committer.answerRequests(t.Context().Done())
			config.Committers, config.Fractions = append(config.Committers, committer), append(config.Fractions, 1)
		}
		generator := NewGenerator(config)
		generator.Run(t.Context(), time.Now().Add(scenario.WarmUp))
		heldRequestCount, heldResultCount := 0, 0
		for sample := range generator.GetSamples() {
			if sample.Outcome == NotSent {
				continue
			}
			expectedSendTime := sample.Scheduled
			if sample.Region == pausedRegion && sample.Scheduled >= pauseStart && sample.Scheduled < pauseEnd {
				expectedSendTime = pauseEnd
				heldRequestCount++
			}
			sendTime, endTime := sample.Scheduled+sample.Lateness.ToDuration(), sample.Scheduled+sample.Latency.ToDuration()
			require.InDelta(t, expectedSendTime, sendTime, float64(time.Millisecond), "request of region %d scheduled at %v", sample.Region, sample.Scheduled)
			if sample.Region == pausedRegion && sendTime < pauseStart && endTime >= pauseStart {
				require.InDelta(t, pauseEnd, endTime, float64(time.Microsecond))
				heldResultCount++
			}
		}
		require.Positive(t, heldRequestCount)
		require.Positive(t, heldResultCount)
	})
}
