//go:build !linux

package hrtimer

import (
	"context"
	"math"
	"time"
)

// Alarm is a one-shot timer on which one goroutine blocks. Reset and Close may
// be called from any goroutine.
type Alarm struct {
	timer  *time.Timer
	closed <-chan struct{}
	cancel context.CancelFunc
}

// NewAlarm returns an Alarm that is not armed. The caller must Close it.
func NewAlarm() (*Alarm, error) {
	ctx, cancel := context.WithCancel(context.Background())
	return &Alarm{timer: time.NewTimer(math.MaxInt64), closed: ctx.Done(), cancel: cancel}, nil
}

// Reset replaces the pending expiry with one after delay.
func (a *Alarm) Reset(delay time.Duration) { a.timer.Reset(delay) }

// Wait blocks until the next expiry. It returns false after Close.
func (a *Alarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

// Close releases the Alarm and interrupts Wait.
func (a *Alarm) Close() { a.cancel() }
