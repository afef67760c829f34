package hrtimer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerExpiresAtItsLastReset(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Second, 0, 250 * time.Microsecond, 3 * time.Millisecond} {
		timer.Reset(time.Hour)
		startedAt := Now()
		timer.Reset(delay)
		<-timer.C
		require.GreaterOrEqual(t, Now()-startedAt, delay)
	}
}

func TestCloseInterruptsWait(t *testing.T) {
	alarm, err := NewAlarm()
	require.NoError(t, err)
	alarm.Reset(time.Hour)
	time.AfterFunc(time.Millisecond, alarm.Close)
	require.False(t, alarm.Wait())
	alarm.Reset(0)
}

// BenchmarkSleep reports as ns/op how long a sleep of 250 µs takes.
func BenchmarkSleep(b *testing.B) {
	const delay = 250 * time.Microsecond
	b.Run("time.Sleep", func(b *testing.B) {
		for b.Loop() {
			time.Sleep(delay)
		}
	})
	b.Run("Timer", func(b *testing.B) {
		timer, err := NewTimer()
		require.NoError(b, err)
		defer timer.Close()
		for b.Loop() {
			timer.Reset(delay)
			<-timer.C
		}
	})
}
