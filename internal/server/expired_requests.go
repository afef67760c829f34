package server

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/txn"
)

var errBeforeRestore = &txn.Error{Code: txn.CodeExpired, IsNotAttempted: true, Message: "the request ID may be from before this cluster was restored " +
	"from a backup, so whether an earlier call with it committed is unknown; GetNode returns a valid ID for a new request"}

// expiringBackend is the api.Backend of a Server. It refuses the writes that the
// source of a restored backup may have applied; see journal/restore.md.
type expiringBackend struct{ *Server }

// Submit implements api.Backend.
func (b expiringBackend) Submit(calls []txn.Call) *txn.Error {
	if !b.membership.isCurrent.Load() {
		b.metrics.errorCounts[errNotRunning.Code].Add(float64(len(calls)))
		return errNotRunning
	}
	expired := b.GetExpiredRequests()
	isExpired := func(call txn.Call) bool {
		// Each host of a restore raises the limit while the batches of the others are in flight.
		return call.RestoreID == "" && admin.ContainsRequestID(expired, call.Request.ID) && !call.Request.IsReadOnly()
	}
	if expired == nil || !slices.ContainsFunc(calls, isExpired) {
		return b.Server.Submit(calls)
	}
	if err := b.Server.Submit(slices.DeleteFunc(slices.Clone(calls), isExpired)); err != nil {
		return err
	}
	for _, call := range calls {
		if isExpired(call) {
			b.metrics.errorCounts[txn.CodeExpired].Inc()
			go api.Complete(txn.Reply{Token: call.Token, Err: errBeforeRestore}) // The caller may hold a lock.
		}
	}
	return nil
}

// GetClusterTime implements api.Backend. Clients derive request IDs from it, so
// it is never in the expired range.
func (b expiringBackend) GetClusterTime() time.Duration {
	return max(b.Server.GetClusterTime(), time.Duration(b.GetExpiredRequests().GetBeforeMs())*time.Millisecond)
}
