package catchup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	usualLag = 100 * time.Millisecond // As with three voters.
	lagStep  = 100 * time.Millisecond
)

// newFastGroup returns a group whose catch-up has reached its full speed.
func newFastGroup(t *testing.T) *group {
	g := newGroup(t, time.Hour)
	for region := range g.sources {
		g.sources[region].meanBytes, g.sources[region].bytesPerSecond = 42_000, 60<<20
	}
	g.measureSpeed(4*time.Second, func(float64) time.Duration { return usualLag })
	return g
}

// measureSpeed returns the speed of the catch-up relative to real time. getLag returns the lag of the group
// for each lagStep, from the speed during the last.
func (g *group) measureSpeed(duration time.Duration, getLag func(speed float64) time.Duration) float64 {
	start, speed := g.executed, 0.0
	for range duration / lagStep {
		previous := g.executed
		g.context.View.Groups[0].Lag = getLag(speed)
		g.runFor(lagStep)
		speed = (g.executed - previous).GetEndTime().Seconds() / lagStep.Seconds()
	}
	return (g.executed - start).GetEndTime().Seconds() / duration.Seconds()
}

// The records share a queue with the votes, which is served at capacity times the write rate.
func TestCatchUpSlowsDownWhileItDelaysTheGroup(t *testing.T) {
	const capacity, maxBacklog = 3, 200 * time.Millisecond
	g, backlog := newFastGroup(t), time.Duration(0)
	getLag := func(speed float64) time.Duration {
		backlog = min(max(backlog+time.Duration((speed/capacity-1)*float64(lagStep)), 0), maxBacklog)
		return usualLag + backlog
	}
	g.measureSpeed(1500*time.Millisecond, getLag)
	require.InDelta(t, 1.75, g.measureSpeed(1500*time.Millisecond, getLag), 0.4)
	require.Less(t, g.measureSpeed(20*time.Second, getLag), float64(capacity))
	getUsualLag := func(float64) time.Duration { return usualLag }
	g.measureSpeed(4*time.Second, getUsualLag)
	require.Greater(t, g.measureSpeed(2*time.Second, getUsualLag), 4.0)
}

func TestCatchUpKeepsItsSpeedWhenPeersStallBriefly(t *testing.T) {
	stepCount := 0
	require.Greater(t, newFastGroup(t).measureSpeed(6*time.Second, func(float64) time.Duration {
		if stepCount++; stepCount%10 < 3 {
			return 3 * usualLag
		}
		return usualLag
	}), 4.0)
}

func TestCatchUpRegainsItsSpeedIfPacingDoesNotReduceTheLag(t *testing.T) {
	g, getLag := newFastGroup(t), func(float64) time.Duration { return 2 * usualLag }
	g.measureSpeed(2*time.Second, getLag)
	require.Greater(t, g.measureSpeed(4*time.Second, getLag), 4.0)
}
