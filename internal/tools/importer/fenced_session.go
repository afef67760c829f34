package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxInterruptionDelay is how long an attempt outlasts the end of its context, because its result may advance the checkpoint.
const maxInterruptionDelay = 2 * time.Second

var errGroupRemoved = errors.New("the group has been removed")

// FencedSession is the Committer of import and restore. Like a Session it retries, as fast as the cluster takes
// the batches. No batch applies after a later FencedSession, on any host, has written to its group; see fence.
// It is safe for concurrent use.
type FencedSession struct {
	committer Committer
	layout    topology.Layout
	fences    []fence // By group.
	window    *window
	// FencesAllGroups must be set before the first Commit if a shard has ever moved. An earlier session may then test
	// any group's fence for any key, so this one overwrites them all before its first batch.
	FencesAllGroups bool
}

// NewFencedSession returns a session for committer, a client with the options of GetClientOptions.
func NewFencedSession(committer Committer, layout topology.Layout) *FencedSession {
	s := &FencedSession{committer: committer, layout: layout, fences: make([]fence, layout.GroupCount), window: newWindow()}
	for group := range s.fences {
		s.fences[group].group, s.fences[group].key = group, txn.NewImportFenceKey(group)
	}
	s.window.maxLag, s.window.minSlotCount = maxCheckpointLag, minWindowSize // A load sends no reads.
	return s
}

// Commit applies the puts of batch, which are all of one group, in order. It divides them among several transactions
// if they exceed the window, and returns the last result.
func (s *FencedSession) Commit(ctx context.Context, batch *client.Txn) (*client.Result, error) {
	return s.commitBatch(ctx, batch.Operations, nil)
}

// commitBatch is Commit. Unless newReceipt is nil, each transaction ends with its result for the count of operations that have then applied.
// The result is nil if only the receipt has shown that the last transaction has committed.
func (s *FencedSession) commitBatch(ctx context.Context, operations []client.Operation, newReceipt func(count int) client.Operation) (*client.Result, error) {
	remaining, f := operations, &s.fences[s.layout.GetKeyGroup(operations[0].Key)]
	request := s.window.addRequest(countBytes(remaining))
	defer s.window.removeRequest(request)
	// transaction is nil unless one of its attempts may still apply. Until then it keeps its ID and its contents.
	var transaction *client.Txn
	var count int // Of the first of remaining, which transaction holds.
	for startedAt := time.Now(); ; {
		if transaction == nil {
			if f.isRemoved.Load() {
				f, newReceipt = &s.fences[0], nil // Group 0 is never removed, and a later session has FencesAllGroups.
			}
			s.window.resizeRequest(request, countBytes(remaining))
		}
		sentAt := s.window.acquireSlot(request)
		result, err := (*client.Result)(nil), context.Cause(ctx)
		if err == nil && transaction == nil {
			if transaction, err = s.buildTransaction(ctx, f, request, remaining); err == nil {
				if count = len(transaction.Operations); newReceipt != nil {
					transaction.Operations = append(slices.Clip(transaction.Operations), newReceipt(len(operations)-len(remaining)+count))
				}
			}
			sentAt = time.Now()
		}
		if err == nil {
			result, err = s.runAttempt(ctx, transaction)
		}
		stallTime := min(s.window.releaseSlot(request, sentAt, result), time.Since(startedAt))
		failure, isClientError := errors.AsType[*client.Error](err)
		switch {
		case err == nil && result.IsCommitted():
			if remaining = remaining[count:]; len(remaining) == 0 {
				return result, nil
			}
			transaction = nil
		case err == nil:
			if err := f.adoptVersion(result, transaction.Conditions[0].Version); err != nil {
				return nil, errors.Join(errors.New(transaction.DescribeFailure(result)), err)
			}
			transaction = nil
		case f.detectRemoval(err):
			transaction = nil
		case !isClientError || !failure.IsRetryable() && failure.Code != client.CodeExpired || stallTime > defaultStallTimeout:
			return nil, err
		default:
			if failure.OutcomeUnknown {
				transaction.ID = failure.RequestID
			}
			// An attempt with an expired ID has no effect in any later slot.
			if transaction == nil || transaction.ID == (client.RequestID{}) {
				transaction = nil
			} else if failure.Code == client.CodeExpired || time.Since(sentAt) > maxAttemptLatency && s.revokeOversized(ctx, f, transaction, count) {
				if hasApplied, err := s.hasReceipts(ctx, f, transaction.Operations[count:]); err != nil {
					return nil, err
				} else if hasApplied {
					if remaining = remaining[count:]; len(remaining) == 0 {
						return nil, nil
					}
				}
				transaction = nil
			}
			waitToRetry(ctx, failure)
		}
	}
}

// hasReceipts reports whether the receipts of a transaction, which has at most one, show that it has applied.
func (s *FencedSession) hasReceipts(ctx context.Context, f *fence, receipts []client.Operation) (bool, error) {
	if len(receipts) == 0 {
		return false, nil
	}
	values, err := s.readSystemRows(ctx, f, receipts[0].Key)
	if errors.Is(err, errGroupRemoved) {
		return false, nil
	}
	return err == nil && bytes.Equal(values[0], receipts[0].Value), err
}

// readSystemRows returns the values of keys, which are of the group of f. No batch of an earlier session that tests f changes them afterwards.
func (s *FencedSession) readSystemRows(ctx context.Context, f *fence, keys ...string) (values [][]byte, _ error) {
	read := client.NewTxn()
	for _, key := range keys {
		read.Get(key)
	}
	result, err := NewSession(CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
		if _, err := f.advanceVersion(ctx, s.committer, 0); err != nil {
			return nil, err
		}
		return s.committer.Commit(ctx, read)
	})).Commit(ctx, client.NewTxn()) // The session only retries, and so gives the read no earlier ID.
	if f.detectRemoval(err) {
		return nil, errGroupRemoved
	} else if err != nil {
		return nil, err
	}
	for _, output := range result.Operations {
		values = append(values, output.Value)
	}
	return values, nil
}

func (s *FencedSession) runAttempt(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	attemptContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(maxInterruptionDelay, cancel) })()
	return s.committer.Commit(attemptContext, transaction)
}

// buildTransaction returns a transaction with as many of operations as the window holds, at least one.
func (s *FencedSession) buildTransaction(ctx context.Context, f *fence, request *windowRequest, operations []client.Operation) (*client.Txn, error) {
	if err := s.overwriteAllFences(ctx); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	version, err := f.advanceVersion(ctx, s.committer, 0)
	if err := cmp.Or(context.Cause(ctx), err); err != nil { // The version may be that of a load which began after the end of ctx.
		return nil, err
	}
	count, byteCount := s.countFittingOperations(operations)
	s.window.resizeRequest(request, byteCount)
	transaction := client.NewTxn().IfVersion(f.key, version)
	transaction.Operations = operations[:count]
	return transaction, nil
}

// overwriteAllFences makes one attempt for each fence that FencesAllGroups still requires.
func (s *FencedSession) overwriteAllFences(ctx context.Context) error {
	var writers errgroup.Group
	for group := range s.layout.ListActiveGroups() {
		if f := &s.fences[group]; s.FencesAllGroups && f.version.Load() == 0 && !f.isRemoved.Load() {
			writers.Go(func() error {
				if _, err := f.advanceVersion(ctx, s.committer, 0); !f.detectRemoval(err) {
					return err
				}
				return nil
			})
		}
	}
	return writers.Wait()
}

func (s *FencedSession) countFittingOperations(operations []client.Operation) (count, byteCount int) {
	for maxBytes := s.window.getByteCount(); count < len(operations) && byteCount < maxBytes; count++ {
		byteCount += countBytes(operations[count : count+1])
	}
	return count, byteCount
}

// revokeOversized reports whether the first count operations of transaction exceed the window, and it can no longer apply. On a slow link, every retry of it would time out.
func (s *FencedSession) revokeOversized(ctx context.Context, f *fence, transaction *client.Txn, count int) bool {
	if fittingCount, _ := s.countFittingOperations(transaction.Operations[:count]); fittingCount == count {
		return false
	}
	_, err := f.advanceVersion(ctx, s.committer, transaction.Conditions[0].Version)
	return err == nil
}
