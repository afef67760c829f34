package cluster

import (
	"fmt"
	"slices"
	"time"

	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// Lease is an element of State.Leases. The functions below take a cluster time as now, and those that
// modify a state belong in the function of Store.UpdateState.
type Lease = clusterv1.Lease

// LeaseHeldError is the error of AcquireLease if another holder has the scope.
type LeaseHeldError struct {
	Scope, Holder string
	Remaining     time.Duration
}

func (e *LeaseHeldError) Error() string {
	return fmt.Sprintf("%q holds the lease %q for another %v", e.Holder, e.Scope, e.Remaining.Round(time.Second))
}

// FindLease returns the lease on scope that has not expired, or nil.
func FindLease(state *State, scope string, now time.Duration) *Lease {
	for _, lease := range state.Leases {
		if lease.Scope == scope && lease.ExpiresAtNs > int64(now) {
			return lease
		}
	}
	return nil
}

// AcquireLease gives holder the lease on scope for duration, or renews it. It deletes all expired leases.
func AcquireLease(state *State, scope, holder string, now, duration time.Duration) error {
	if held := FindLease(state, scope, now); held != nil && held.Holder != holder {
		return &LeaseHeldError{Scope: scope, Holder: held.Holder, Remaining: time.Duration(held.ExpiresAtNs) - now}
	}
	state.Leases = slices.DeleteFunc(state.Leases, func(lease *Lease) bool { return lease.Scope == scope || lease.ExpiresAtNs <= int64(now) })
	state.Leases = append(state.Leases, &Lease{Scope: scope, Holder: holder, ExpiresAtNs: int64(now + duration)})
	return nil
}

// ReleaseLease deletes the lease on scope if holder has it.
func ReleaseLease(state *State, scope, holder string) {
	state.Leases = slices.DeleteFunc(state.Leases, func(lease *Lease) bool { return lease.Scope == scope && lease.Holder == holder })
}
