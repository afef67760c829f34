package replica

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/topology"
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

func TestReleaseOfALeaseIsRepeatedUntilThePeerAcknowledgesIt(t *testing.T) {
	var tracker leaseTracker
	start := time.Unix(0, 0)
	// sendReports returns what each of two peers has received. The second fails unless isReachable is set.
	sendReports := func(behindAt, now time.Duration, isReachable bool) (received [2]string) {
		tracker.sendReports([]topology.NodeID{0, 1}, start.Add(behindAt), start.Add(now), func(peer topology.NodeID, isCaughtUp bool) error {
			if received[peer] = map[bool]string{false: "progress", true: "release"}[isCaughtUp]; peer == 1 && !isReachable {
				return io.EOF
			}
			return nil
		})
		return received
	}
	require.Equal(t, [2]string{"progress", "progress"}, sendReports(0, releaseDelay, true))
	require.Equal(t, [2]string{"release", "release"}, sendReports(0, 2*releaseDelay, false))
	require.Equal(t, [2]string{"", "release"}, sendReports(0, 3*releaseDelay, true))
	require.Zero(t, sendReports(0, 4*releaseDelay, true))

	require.Equal(t, [2]string{"progress", "progress"}, sendReports(time.Hour, time.Hour, false))
	require.Equal(t, [2]string{"release", "release"}, sendReports(time.Hour, time.Hour+2*releaseDelay, false))
	require.Zero(t, sendReports(time.Hour, time.Hour+2*snapshot.LeaseTimeout, false))
}
