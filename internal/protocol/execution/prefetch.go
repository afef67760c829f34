package execution

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/prefetch"
)

// A task leaves the processor's cache between its stages, and following its
// pointers one miss at a time costs more than evaluating it (journal/cpu.md). So
// each stage first loads prefetchCount objects together, one pointer level per pass.
const prefetchCount = 16

// getPrefetchGroup returns the elements to prefetch before processing items[index].
func getPrefetchGroup[T any](items []T, index int) []T {
	if index%prefetchCount != 0 {
		return nil
	}
	return items[index:min(index+prefetchCount, len(items))]
}

func prefetchAttempts(attempts []*wire.Attempt) {
	for _, attempt := range attempts {
		prefetch.LoadObject(attempt)
	}
	for _, attempt := range attempts {
		prefetch.LoadSlice(attempt.Body)
	}
}

// prefetchTasks loads what reporting, evaluating and collecting the tasks read.
func prefetchTasks(tasks []*task, evaluating bool) {
	for _, t := range tasks {
		prefetch.LoadObject(t)
	}
	for _, t := range tasks {
		prefetch.LoadSlice(t.keys)
		prefetch.LoadSlice(t.links)
		prefetch.LoadSlice(t.reports)
		prefetch.LoadSlice(t.plan.Keys)
		prefetch.LoadSlice(t.plan.Body)
		prefetch.LoadObject(t.attempt)
		if evaluating {
			prefetch.LoadObject(t.answer)
			prefetch.LoadSlice(t.plan.Conditions)
			prefetch.LoadSlice(t.plan.Operations)
		}
	}
	for _, t := range tasks {
		for i := range t.keys {
			prefetch.LoadObject(t.keys[i].entry)
		}
		for i := range t.links {
			prefetch.LoadObject(t.links[i].partition)
		}
		for _, report := range t.reports {
			prefetch.LoadSlice(report)
		}
	}
	for _, t := range tasks {
		for i := 0; evaluating && t.stage == stageQueued && i < len(t.keys); i++ {
			prefetch.LoadSlice(t.keys[i].entry.Value)
		}
	}
}

// prefetchLoaded loads what completing the entries' read uses.
func prefetchLoaded(entries []*entry) {
	for _, e := range entries {
		prefetch.LoadObject(e)
	}
	for _, e := range entries {
		prefetch.LoadObject(&e.firstWaiter.taskProgress)
	}
}

// prefetchPinned loads what unpinning the entries uses.
func (o *overlay) prefetchPinned(entries []*entry) {
	for _, e := range entries {
		prefetch.LoadObject(e)
	}
	for _, e := range entries {
		prefetch.LoadObject(e.partition)
	}
	for _, e := range entries {
		o.partitions.prefetchBucket(e.partition.hash)
	}
}
