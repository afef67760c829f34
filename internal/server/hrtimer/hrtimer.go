// Package hrtimer provides timers with sub-millisecond precision. On Linux an
// idle Go scheduler sleeps in whole milliseconds, so a time.Timer expires up to
// 1 ms late; these timers use a timerfd instead.
package hrtimer

import (
	"time"
	_ "unsafe" // For go:linkname.
)

//go:linkname nanotime runtime.nanotime
func nanotime() int64

// Now returns the host's monotonic clock. Unlike the monotonic reading of a
// time.Time, it is comparable between the processes of one host.
func Now() time.Duration { return time.Duration(nanotime()) }

// Timer is an Alarm for use in a select statement.
type Timer struct {
	// C receives a value after each expiry. A value from before the last Reset
	// may still be buffered, so the receiver must tolerate an early wake-up.
	C <-chan struct{}

	alarm *Alarm
}

// NewTimer returns a Timer that is not armed. The caller must Close it.
func NewTimer() (*Timer, error) {
	alarm, err := NewAlarm()
	if err != nil {
		return nil, err
	}
	expiries := make(chan struct{}, 1)
	go func() {
		for alarm.Wait() {
			select {
			case expiries <- struct{}{}:
			default:
			}
		}
	}()
	return &Timer{C: expiries, alarm: alarm}, nil
}

// Reset replaces the pending expiry with one after delay. It costs a system
// call, so callers should skip it while their deadline is unchanged.
func (t *Timer) Reset(delay time.Duration) { t.alarm.Reset(delay) }

// Close releases the Timer.
func (t *Timer) Close() { t.alarm.Close() }
