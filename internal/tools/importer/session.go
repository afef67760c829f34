package importer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// attemptTimeout is long because a repeated batch only adds to the load that delayed it.
	attemptTimeout      = 10 * time.Second
	defaultStallTimeout = 90 * time.Second
	// minStreamCount streams share a load, because each transfers one batch per round trip to its node.
	minStreamCount = 8
	retryDelay     = 200 * time.Millisecond
)

// GetClientOptions returns options with the settings that suit the clients of a Session.
func GetClientOptions(options client.Options) client.Options {
	metadata := map[string]string{txn.PriorityHeader: txn.BulkPriority}
	maps.Copy(metadata, options.Metadata)
	options.AttemptTimeout, options.MaxAttempts, options.DisableHedging, options.Metadata = attemptTimeout, 1, true, metadata
	if count := len(options.Endpoints); count > 0 {
		options.Endpoints = slices.Repeat(options.Endpoints, (minStreamCount+count-1)/count)
	}
	return options
}

// Committer is the part of client.Client that this package uses.
type Committer interface {
	Commit(context.Context, *client.Txn) (*client.Result, error)
}

// CommitterFunc adapts a function to Committer.
type CommitterFunc func(context.Context, *client.Txn) (*client.Result, error)

// Commit implements Committer.
func (f CommitterFunc) Commit(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	return f(ctx, transaction)
}

// Session commits large transactions with retries, as fast as the cluster takes them. It
// is safe for concurrent use.
type Session struct {
	// StallTimeout is how long a transaction is retried while none succeeds.
	StallTimeout time.Duration

	committers []Committer
	current    atomic.Int64 // The index of the one in use.
	isProbing  atomic.Bool  // A transaction tests whether the first one is available again.
	window     *window
}

// NewSession returns a session that uses the first committer, and the next one
// while that is unavailable. A committer in another region is far slower.
func NewSession(committers ...Committer) *Session {
	return &Session{StallTimeout: defaultStallTimeout, committers: committers, window: newWindow()}
}

// Commit retries transaction until it commits or the session has stalled. It keeps the request ID
// while the outcome is unknown, so a delayed attempt cannot overwrite a later transaction. For the
// same reason, the end of ctx does not abandon an attempt.
func (s *Session) Commit(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	request := s.window.addRequest(countBytes(transaction.Operations))
	defer s.window.removeRequest(request)
	for started, isRetry := time.Now(), false; ; isRetry = true {
		sentAt := s.window.acquireSlot(request)
		result, err := (*client.Result)(nil), context.Cause(ctx)
		if err == nil {
			result, err = s.commitOnce(context.WithoutCancel(ctx), transaction, !isRetry)
		}
		stallTime := min(s.window.releaseSlot(request, sentAt, result), time.Since(started))
		if err == nil && !result.IsCommitted() {
			return nil, errors.New(transaction.DescribeFailure(result))
		}
		failure, ok := errors.AsType[*client.Error](err)
		if !ok {
			return result, err
		}
		if failure.OutcomeUnknown {
			transaction.ID = failure.RequestID
		}
		if !failure.IsRetryable() || stallTime > s.StallTimeout {
			return nil, err
		}
		waitToRetry(ctx, failure)
	}
}

func countBytes(operations []client.Operation) (byteCount int) {
	for index := range operations {
		byteCount += len(operations[index].Key) + len(operations[index].Value)
	}
	return byteCount
}

func waitToRetry(ctx context.Context, failure *client.Error) {
	select {
	case <-time.After(max(retryDelay, failure.RetryAfter)):
	case <-ctx.Done():
	}
}

func (s *Session) commitOnce(ctx context.Context, transaction *client.Txn, mayProbe bool) (*client.Result, error) {
	index := s.current.Load()
	if index != 0 && mayProbe && s.isProbing.CompareAndSwap(false, true) {
		defer s.isProbing.Store(false)
		index = 0
	}
	result, err := s.committers[index].Commit(ctx, transaction)
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code != client.CodeOverloaded {
		s.current.CompareAndSwap(index, (index+1)%int64(len(s.committers)))
	} else if err == nil && index == 0 {
		s.current.Store(0)
	}
	return result, err
}
