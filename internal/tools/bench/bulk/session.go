// Package bulk runs the large, unmeasured requests of a benchmark: it loads the
// initial data and serves the final read.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// AttemptTimeout is the client timeout that suits a Session's committers.
	AttemptTimeout = 10 * time.Second
	// MaxBatchOperationCount and MaxBatchBytes bound one request.
	MaxBatchOperationCount = 500
	MaxBatchBytes          = 128 << 10

	// DefaultStallTimeout is the default of Session.StallTimeout.
	DefaultStallTimeout = 90 * time.Second

	retryDelay = 200 * time.Millisecond
)

// Session commits requests with retries, as fast as the cluster takes them. It
// is safe for concurrent use.
type Session struct {
	// StallTimeout is how long a request is retried while no request succeeds.
	StallTimeout time.Duration

	committers []load.Committer
	current    atomic.Int64 // Modulo len(committers), the one in use.
	timeline   *load.Timeline
	window     *window
}

// NewSession returns a session that uses the first committer, and the next one
// whenever that is unavailable.
func NewSession(committers []load.Committer, timeline *load.Timeline) *Session {
	return &Session{StallTimeout: DefaultStallTimeout, committers: committers, timeline: timeline, window: newWindow()}
}

// CommitAndRecord is Commit that also adds the call to the history.
func (s *Session) CommitAndRecord(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	start := s.timeline.GetTime()
	result, err := s.Commit(ctx, transaction)
	call := history.Call{Request: (*txn.Request)(transaction), Start: start, End: s.timeline.GetTime()}
	if err == nil {
		call.Result = &result.Result
	}
	s.timeline.RecordCall(call)
	return result, err
}

// Commit retries transaction until it commits or the session has stalled. It
// sets the transaction's ID, so that the retries apply it at most once.
func (s *Session) Commit(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	for started := time.Now(); ; {
		sentAt, current := s.window.acquireSlot(), s.current.Load()
		result, err := commitOnce(ctx, s.committers[current%int64(len(s.committers))], transaction)
		stallTime := min(s.window.releaseSlot(sentAt, err == nil), time.Since(started))
		if err == nil && !result.IsCommitted() {
			return nil, fmt.Errorf("batch of %d operations ended with failure %d at index %d", len(transaction.Operations), result.Failure, result.FailedIndex)
		}
		var failure *client.Error
		if !errors.As(err, &failure) {
			return result, err
		}
		if failure.OutcomeUnknown {
			transaction.ID = failure.RequestID
		}
		if failure.Code == client.CodeInvalid || stallTime > s.StallTimeout {
			return nil, fmt.Errorf("batch of %d operations: %w", len(transaction.Operations), err)
		}
		if failure.Code != client.CodeOverloaded {
			s.current.CompareAndSwap(current, current+1)
		}
		if err := load.SleepUntil(ctx, time.Now().Add(max(retryDelay, failure.RetryAfter))); err != nil {
			return nil, err
		}
	}
}

func commitOnce(ctx context.Context, committer load.Committer, transaction *client.Txn) (*client.Result, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	type outcome struct {
		result *client.Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	committer.CommitAsync(transaction, func(result *client.Result, err error) { outcomes <- outcome{result, err} })
	select {
	case received := <-outcomes:
		return received.result, received.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
