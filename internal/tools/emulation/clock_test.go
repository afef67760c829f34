package emulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireWallError brackets the reading, so that scheduling delays do not matter.
func requireWallError(t *testing.T, clock *Clock, expected time.Duration) {
	t.Helper()
	const driftTolerance = 10 * time.Millisecond
	before, wall, after := time.Now(), time.Unix(0, int64(clock.GetWall()-expected)), time.Now()
	require.WithinRange(t, wall, before.Add(-driftTolerance), after.Add(driftTolerance))
}

func TestWallClockKeepsAccumulatedErrorAcrossEventsAndRestarts(t *testing.T) {
	now := time.Now()
	clockError := ClockError{Offset: time.Minute, DriftPPM: 50, Epoch: now.Add(-1e6 * time.Second)}
	clock := NewClock(clockError)
	requireWallError(t, clock, time.Minute+50*time.Second)

	clockError.SetDrift(-20, now.Add(-5e5*time.Second))
	clockError.Step(-time.Hour)
	clock.SetError(clockError)
	const expected = time.Minute + 25*time.Second - 10*time.Second - time.Hour
	requireWallError(t, clock, expected)
	requireWallError(t, NewClock(clockError), expected)
}

func TestMonotonicClockDriftsButNeverSteps(t *testing.T) {
	emulator := newTestEmulator(t, 1, Settings{Clocks: []ClockError{{}, {DriftPPM: 500_000}}})
	clock := emulator.GetClock()
	clock.hostBase -= 10 * time.Hour
	before := clock.GetMonotonic()
	require.Equal(t, 15*time.Hour, before.Truncate(time.Minute))

	require.NoError(t, emulator.Update(Settings{Clocks: []ClockError{{}, {Offset: -time.Hour, DriftPPM: -500_000}}}))
	after := clock.GetMonotonic()
	require.GreaterOrEqual(t, after, before)
	require.Equal(t, 15*time.Hour, after.Truncate(time.Minute))

	require.Equal(t, 2*time.Hour, clock.GetSleepDuration(after+time.Hour).Round(time.Minute))
	require.Zero(t, clock.GetSleepDuration(before))
	require.Greater(t, clock.GetSleepDuration(math.MaxInt64), time.Hour)
}
