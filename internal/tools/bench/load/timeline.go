package load

import (
	"context"
	"time"

	"github.com/forestamp/forestamp/internal/tools/history"
)

// cutoffMargin must exceed the difference between the clocks of any two generators.
const cutoffMargin = time.Second

// Timeline is the clock and the history of one process in a run.
type Timeline struct {
	// Origin is time 0 of the history, which precedes data loading.
	Origin   time.Time
	Recorder *history.Recorder
	// Cutoff, if not 0, ends the history. It is set while no call is in flight.
	Cutoff time.Duration
}

// GetTime returns the current time of the history.
func (t *Timeline) GetTime() time.Duration { return time.Since(t.Origin) }

// RecordCall adds call to the history. After the cutoff it keeps, with an
// unknown outcome, only the writes that an earlier result may have observed, so
// the history is complete up to the cutoff.
func (t *Timeline) RecordCall(call history.Call) {
	if t.Cutoff != 0 && call.End > t.Cutoff {
		if call.Start > t.Cutoff+cutoffMargin || call.Request.IsReadOnly() {
			return
		}
		call.Result = nil
	}
	t.Recorder.Record(call)
}

// SleepUntil returns nil at deadline, or the cause of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
