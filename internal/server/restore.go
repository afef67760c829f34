package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxStampLead exceeds the distance from cluster time at which replicas accept a stamp.
const maxStampLead = 12 * time.Second

var (
	errRestoring = &txn.Error{Code: txn.CodeUnavailable, RetryAfter: 200 * time.Millisecond,
		Message: "the cluster refuses clients until its restore from a backup is complete; the call had no effect"}
	errRestoreEnded = &txn.Error{Code: txn.CodeInvalid, Message: "the call belongs to a restore that is not loading; it had no effect"}
)

// callBarrier tracks whether a call that this node has admitted can still take effect.
// Its times are monotonic.
type callBarrier struct {
	startedAt    time.Duration // An earlier process may have stamped attempts until then.
	callCount    atomic.Int64  // Submitted and not answered.
	unknownUntil atomic.Int64  // No attempt of a call that ended without an outcome has a later stamp.
}

func (b *callBarrier) addCalls(count int)    { b.callCount.Add(int64(count)) }
func (b *callBarrier) removeCalls(count int) { b.callCount.Add(-int64(count)) }

func (b *callBarrier) recordUnknownOutcome(now time.Duration) {
	b.unknownUntil.Store(int64(now + maxStampLead))
}

// hasUndecidedCalls reports whether a call is unanswered, or may have an attempt in an undecided slot.
func (s *Server) hasUndecidedCalls() bool {
	b := &s.callBarrier
	if b.callCount.Load() > 0 {
		return true
	}
	unknownUntil := time.Duration(b.unknownUntil.Load())
	if !s.isFirstProcess() {
		unknownUntil = max(unknownUntil, b.startedAt+maxStampLead)
	}
	status := s.published.Load()
	return !status.Voting || status.publishedAt-status.getDecisionLag() < unknownUntil
}

// getRestore returns the state of the latest restore, or nil. It must not be modified.
func (s *Server) getRestore() *adminv1.Restore {
	if identity := s.membership.identity.Load(); identity != nil {
		return identity.Restore
	}
	return nil
}

// checkRestore returns the reason to refuse calls, which have one caller, in the current state of the restore.
func (s *Server) checkRestore(calls []txn.Call) *txn.Error {
	switch restore := s.getRestore(); {
	case len(calls) > 0 && calls[0].RestoreID != "":
		if restore.GetPhase() != adminv1.Restore_LOADING || calls[0].RestoreID != admin.GetRestoreID(restore) {
			return errRestoreEnded
		}
	case admin.IsRestoring(restore):
		return errRestoring
	}
	return nil
}

// AdvanceRestore implements admin.Backend.
func (s *Server) AdvanceRestore(ctx context.Context, request *adminv1.AdvanceRestoreRequest) (*adminv1.AdvanceRestoreResponse, error) {
	previous, err := s.mergeRestore(request)
	if err != nil {
		return nil, err
	}
	for {
		current := s.getRestore()
		if !admin.IsRestoring(current) || current.Phase == adminv1.Restore_LOADING || !s.hasUndecidedCalls() {
			return &adminv1.AdvanceRestoreResponse{Previous: previous, Current: current}, nil
		}
		if !sleepContext(ctx, statusInterval/4) {
			return nil, ctx.Err()
		}
	}
}

func (s *Server) mergeRestore(request *adminv1.AdvanceRestoreRequest) (previous *adminv1.Restore, err error) {
	s.membership.mutex.Lock()
	defer s.membership.mutex.Unlock()
	previous, update := s.getRestore(), &adminv1.Identity{ClusterId: request.GetClusterId()}
	if admin.CanAdvanceRestore(previous, request.GetRestore()) {
		update.Restore = request.GetRestore()
	}
	return previous, s.mergeIdentity(update)
}
