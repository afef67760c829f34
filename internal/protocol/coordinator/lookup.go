package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// A write that is invalid here may have committed elsewhere: in an earlier release, or through a
// node that has followed a step of cluster time that this one has missed, or while the wall clocks confirmed that time. Its attempts are
// therefore lookups, and it is refused only if its home group has no result for it.

// All coordinators together send lookupBytesPerSecond of lookups to groups that are low on space, because the vote log holds them until a flush.
const lookupBytesPerSecond, lookupOverheadBytes = 256 << 10, 256

// maxRequestLead bounds how long a stored result can outlast the request window.
// It is generous because an ID made while cluster time was wrongly ahead must
// still be retryable once that is corrected.
const maxRequestLead = 24 * time.Hour

var (
	errClockStepped = newRefusal(txn.CodeUnavailable, "the node's cluster time was wrong or unconfirmed when the call arrived", 0)
	errTimeDisputed = newRefusal(txn.CodeUnavailable, "the request has a condition on time, but no majority of the wall clocks confirms cluster time; check the nodes' clocks", unavailableRetryAfter)
)

// findTimeRefusal returns an error if plan has a condition that cluster time could decide wrongly. Those of
// the server's own requests refer to slots, and not to real time.
func (c *Coordinator) findTimeRefusal(plan *txn.Plan) *txn.Error {
	if c.context.IsTimeDisputed() && plan.TestsCommitTime() && !plan.IsSystemOnly() {
		return errTimeDisputed
	}
	return nil
}

// validateNewWrite returns the reason why this node may not have plan evaluated.
func (c *Coordinator) validateNewWrite(plan *txn.Plan) *txn.Error {
	if plan.MissingOperand != "" {
		return &txn.Error{Code: txn.CodeInvalid, Message: plan.MissingOperand}
	}
	if plan.OutputBudget < 0 {
		return plan.ValidateResponseSize()
	}
	if lead := plan.ID.GetCreationTime() - c.context.ClusterTime; lead > maxRequestLead {
		return &txn.Error{Code: txn.CodeInvalid, Message: fmt.Sprintf("request ID %v has a time %v ahead of the cluster's, the limit is %v", plan.ID, lead, maxRequestLead)}
	}
	return c.findTimeRefusal(plan)
}

// lookUpIfLowOnSpace turns a new call that a full disk refuses into a lookup, within a rate, because it may be the retry of a committed write.
func (c *Coordinator) lookUpIfLowOnSpace(pending *call) {
	refusal, rate := c.findSpaceRefusal(&pending.plan), float64(lookupBytesPerSecond/max(c.context.View.CoordinatorCount, 1))
	if refusal != nil && c.admission.lookups.Take(c.context.Now, pending.plan.Size+lookupOverheadBytes, rate, rate) {
		pending.plan.IsLookup, pending.spaceRefusal = true, refusal
	}
}

// newMismatchError returns the error of a call with txn.VerdictIDReused.
func (c *Coordinator) newMismatchError(pending *call) *txn.Error {
	plan := &pending.plan
	if plan.IsLookup {
		return cmp.Or(c.validateNewWrite(plan), pending.spaceRefusal, errClockStepped)
	}
	return &txn.Error{Code: txn.CodeIDReused, Message: fmt.Sprintf("request ID %v belongs to a different request", plan.ID)}
}
