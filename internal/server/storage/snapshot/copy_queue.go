package snapshot

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
)

const (
	// A source that failed is retried after a delay that doubles between these.
	MinSourceRetryDelay = 250 * time.Millisecond
	maxSourceRetryDelay = 30 * time.Second
)

// copyTask is one exchange, which any source can serve. stream leads to the one at sourceIndex.
type copyTask func(ctx context.Context, sourceIndex int, stream io.ReadWriter) error

// copyQueue hands tasks to whichever stream is free, so each source serves as much as its speed allows.
type copyQueue struct {
	tasks  chan copyTask
	finish context.CancelCauseFunc

	mutex          sync.Mutex
	remainingCount int
	failures       []error // By source, since the last completed task.
}

// runCopyTasks fails once every source has failed with no task completed in between, when the disk is full, or at ErrDisputed.
func runCopyTasks(ctx context.Context, sources []Source, streamCount int, tasks []copyTask) error {
	if len(tasks) == 0 {
		return nil
	}
	if len(sources) == 0 {
		return errors.New("the snapshot has no source")
	}
	q := &copyQueue{tasks: make(chan copyTask, len(tasks)), remainingCount: len(tasks), failures: make([]error, len(sources))}
	for _, task := range tasks {
		q.tasks <- task
	}
	ctx, q.finish = context.WithCancelCause(ctx)
	defer q.finish(nil)
	var workers sync.WaitGroup
	for index, source := range sources {
		for range min(streamCount, len(tasks)) {
			workers.Go(func() { q.runWorker(ctx, index, source) })
		}
	}
	workers.Wait()
	if q.remainingCount == 0 {
		return nil
	}
	return context.Cause(ctx)
}

func (q *copyQueue) runWorker(ctx context.Context, index int, source Source) {
	for delay := MinSourceRetryDelay; ; delay = min(2*delay, maxSourceRetryDelay) {
		var task copyTask
		select {
		case task = <-q.tasks:
		case <-ctx.Done():
			return
		}
		// The stream is closed when no task waits, because the source times out an idle one.
		err := source.UseStream(ctx, func(stream io.ReadWriter) error {
			for task != nil {
				if err := task(ctx, index, stream); err != nil {
					return err
				}
				q.recordOutcome(index, nil)
				select {
				case task = <-q.tasks:
				default:
					task = nil
				}
				delay = MinSourceRetryDelay
			}
			return nil
		})
		if task == nil {
			continue
		}
		q.tasks <- task
		q.recordOutcome(index, source.describeError(err))
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

func (q *copyQueue) recordOutcome(index int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.failures[index] = err; err == nil {
		clear(q.failures)
		if q.remainingCount--; q.remainingCount == 0 {
			q.finish(nil)
		}
	} else if !slices.Contains(q.failures, nil) || errors.Is(err, disk.ErrWriteCanceled) || errors.Is(err, ErrDisputed) {
		q.finish(errors.Join(q.failures...))
	}
}
