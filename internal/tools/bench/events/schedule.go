package events

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// Injector applies events to a cluster. Calls for different occurrences are concurrent.
type Injector interface {
	// PrepareEvent is called age_s before the start of an occurrence that has that field.
	PrepareEvent(occurrence *scenario.Occurrence) error
	StartEvent(occurrence *scenario.Occurrence) error
	RevertEvent(occurrence *scenario.Occurrence) error
}

// Run injects the scenario's faults, whose time 0 is start. When loadEnded is
// closed it reverts those still active, except a permanent destroy, and returns.
func Run(ctx context.Context, description *scenario.Scenario, start time.Time, loadEnded <-chan struct{}, injector Injector) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, occurrence := range description.GetOccurrences() {
		if occurrence.Event.Kind == scenario.EventClientPause || occurrence.Event.IsTopologyChange() {
			continue
		}
		group.Go(func() error {
			if err := runOccurrence(ctx, &occurrence, start, loadEnded, injector); err != nil {
				return fmt.Errorf("event %q at %v: %w", occurrence.Label, occurrence.Start, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	<-loadEnded
	return nil
}

func runOccurrence(ctx context.Context, occurrence *scenario.Occurrence, start time.Time, loadEnded <-chan struct{}, injector Injector) error {
	runAt := func(instant time.Duration, step func(*scenario.Occurrence) error) error {
		if err := load.SleepUntil(ctx, start.Add(instant)); err != nil {
			return err
		}
		return step(occurrence)
	}
	event := occurrence.Event
	if event.Age != nil {
		if err := runAt(occurrence.Start-event.Age.ToDuration(), injector.PrepareEvent); err != nil {
			return err
		}
	}
	if err := runAt(occurrence.Start, injector.StartEvent); err != nil {
		return err
	}
	var ended <-chan time.Time
	switch {
	case event.Duration != nil:
		ended = time.After(time.Until(start.Add(occurrence.End)))
	case event.Kind == scenario.EventRollback: // What is permanent is the loss of data.
		ended = time.After(0)
	case event.Kind == scenario.EventDestroy:
		return nil
	}
	select {
	case <-ended:
	case <-loadEnded:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return injector.RevertEvent(occurrence)
}
