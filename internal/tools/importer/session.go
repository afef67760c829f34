package importer

import (
	"cmp"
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
	// These are nil without TrackRequests. The tracked transactions have a window
	// of their own, because the success of small revocations does not show the link's rate.
	trackedWindow *window
	checkpoint    *Checkpoint
	newRequestID  func(context.Context) (client.RequestID, error)
}

// rejectionError describes the result of a transaction that has not committed.
type rejectionError string

func (e rejectionError) Error() string { return string(e) }

// NewSession returns a session that uses the first committer, and the next one
// while that is unavailable. A committer in another region is far slower.
func NewSession(committers ...Committer) *Session {
	return &Session{StallTimeout: defaultStallTimeout, committers: committers, window: newWindow()}
}

// TrackRequests makes the session assign the ID of each transaction that has none, and save it in checkpoint before
// the first attempt. Such a transaction must be idempotent, because it is repeated with a new ID if its ID expires.
func (s *Session) TrackRequests(checkpoint *Checkpoint, newRequestID func(context.Context) (client.RequestID, error)) {
	s.checkpoint, s.newRequestID = checkpoint, newRequestID
	s.trackedWindow = newWindow()
	s.trackedWindow.maxLag = maxCheckpointLag
	s.window.minSlotCount, s.trackedWindow.minSlotCount = minWindowSize, minWindowSize // A load sends no reads.
}

func (s *Session) assignRequestID(ctx context.Context, transaction *client.Txn) (err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if transaction.ID, err = s.newRequestID(ctx); err != nil {
		return &client.Error{Code: client.CodeUnavailable, Message: err.Error()}
	}
	return s.checkpoint.addPendingRequest(transaction)
}

// Commit retries transaction until it commits or the session has stalled. It keeps the request ID
// while the outcome is unknown, so a delayed attempt cannot overwrite a later transaction. For the
// same reason, the end of ctx does not abandon an attempt.
func (s *Session) Commit(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	isTracked := s.checkpoint != nil && transaction.ID == client.RequestID{}
	w, byteCount := s.window, 0
	if isTracked {
		w = s.trackedWindow
	}
	for i := range transaction.Operations {
		byteCount += len(transaction.Operations[i].Key) + len(transaction.Operations[i].Value)
	}
	request := w.addRequest(byteCount)
	defer w.removeRequest(request)
	for started, isRetry := time.Now(), false; ; isRetry = true {
		sentAt := w.acquireSlot(request)
		result, err := (*client.Result)(nil), context.Cause(ctx)
		if err == nil && isTracked && transaction.ID == (client.RequestID{}) {
			// No other import revokes an ID that was saved after the end of ctx.
			err = cmp.Or(s.assignRequestID(ctx, transaction), context.Cause(ctx))
			sentAt = time.Now() // The latency of the local disk is no sign of an overloaded cluster.
		}
		if err == nil {
			result, err = s.commitOnce(context.WithoutCancel(ctx), transaction, !isRetry)
		}
		succeeded := err == nil || !isTracked && isRequestIDUnusable(err) // That error completes a revocation.
		stallTime := min(w.releaseSlot(request, sentAt, succeeded), time.Since(started))
		needsNewID := isTracked && hasErrorCode(err, client.CodeExpired)
		if needsNewID || isTracked && err == nil {
			s.checkpoint.removePendingRequest(transaction.ID)
		}
		if err == nil && !result.IsCommitted() {
			return nil, rejectionError(transaction.DescribeFailure(result))
		}
		failure, ok := errors.AsType[*client.Error](err)
		if !ok {
			return result, err
		}
		if needsNewID { // An attempt with the expired ID has no effect in any later slot.
			transaction.ID = client.RequestID{}
		} else if failure.OutcomeUnknown {
			transaction.ID = failure.RequestID
		}
		if !failure.IsRetryable() && !needsNewID || stallTime > s.StallTimeout {
			return nil, err
		}
		select {
		case <-time.After(max(retryDelay, failure.RetryAfter)):
		case <-ctx.Done():
		}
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
