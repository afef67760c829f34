package server

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/txn"
)

var errBeforeRestore = &txn.Error{Code: txn.CodeExpired, IsNotAttempted: true, Message: "the request ID may be from before this cluster was restored " +
	"from a backup, so whether an earlier call with it committed is unknown; GetNode returns a valid ID for a new request"}

var errRemoved = &txn.Error{Code: txn.CodeUnavailable, Message: "the node's group has been removed from the cluster; the call had no effect"}

// clientBackend is the api.Backend of a Server. It refuses the requests that need a later active version or a removed group,
// and the writes that the source of a restored backup may have applied; see journal/restore.md.
type clientBackend struct{ *Server }

// Submit implements api.Backend.
func (b clientBackend) Submit(calls []txn.Call) *txn.Error {
	if b.IsRemoved() {
		b.Metrics.ErrorCounts[errRemoved.Code].Add(float64(len(calls)))
		return errRemoved
	}
	if !b.identity.IsCurrent() {
		b.Metrics.ErrorCounts[replica.ErrNotRunning.Code].Add(float64(len(calls)))
		return replica.ErrNotRunning
	}
	if !slices.ContainsFunc(calls, func(call txn.Call) bool { return b.checkCall(&call) != nil }) {
		return b.Server.Submit(calls)
	}
	var admitted []txn.Call
	var refusals []txn.Reply
	for _, call := range calls {
		if err := b.checkCall(&call); err != nil {
			refusals = append(refusals, txn.Reply{Token: call.Token, Err: err})
		} else {
			admitted = append(admitted, call)
		}
	}
	if err := b.Server.Submit(admitted); err != nil {
		return err
	}
	for _, refusal := range refusals {
		b.Metrics.ErrorCounts[refusal.Err.Code].Inc()
		go api.Complete(refusal) // The caller may hold a lock.
	}
	return nil
}

func (b clientBackend) checkCall(call *txn.Call) *txn.Error {
	// Each host of a restore raises the limit while the batches of the others are in flight.
	if expired := b.identity.GetExpiredRequests(); expired != nil && call.RestoreID == "" &&
		admin.ContainsRequestID(expired, call.Request.ID) && !call.Request.IsReadOnly() {
		return errBeforeRestore
	}
	if call.IsBulk { // No other call of a client can name a system row.
		if err := call.Request.RefuseInactiveGroups(b.GetLayout()); err != nil {
			return err
		}
	}
	return b.versions.RequireVersion(call.Request.GetRequiredVersion())
}

// GetClusterTime implements api.Backend. Clients derive request IDs from it, so
// it is never in the expired range.
func (b clientBackend) GetClusterTime() time.Duration {
	return max(b.Server.GetClusterTime(), time.Duration(b.identity.GetExpiredRequests().GetBeforeMs())*time.Millisecond)
}
