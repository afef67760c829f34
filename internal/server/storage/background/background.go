// Package background has the signals and waits of the goroutines of a store.
package background

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// WaitUnlessStopping waits for delay, and returns false as soon as stopping is closed.
func WaitUnlessStopping(delay time.Duration, stopping <-chan struct{}) bool {
	select {
	case <-stopping:
		return false
	case <-time.After(delay):
		return true
	}
}

// SendSignal leaves one signal in a channel of capacity 1.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// WaitForBytes is limiter.WaitN for counts that may exceed the burst.
func WaitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(byteCount, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
