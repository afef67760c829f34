package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeEstimateFollowsTheRecentRate(t *testing.T) {
	var estimator timeEstimator
	now, remaining := time.Unix(0, 0), 10_000.0
	addSamples := func(workPerSecond float64) (estimate time.Duration) {
		for range maxRateSampleCount + 1 {
			now, remaining = now.Add(time.Second), remaining-workPerSecond
			estimate = estimator.addSample(now, remaining)
		}
		return estimate
	}
	for _, workPerSecond := range []float64{100, 10} {
		estimate := addSamples(workPerSecond)
		require.InDelta(t, remaining/workPerSecond, estimate.Seconds(), 0.001)
	}
	require.Zero(t, addSamples(0))
	require.Zero(t, addSamples(-1))
}
