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

const (
	// maxLookupBytesPerSecond bounds what all coordinators add to a group's vote log for the writes that full disks refuse.
	maxLookupBytesPerSecond = 256 << 10
	// lookupOverheadBytes is the page to which the vote log pads an append.
	lookupOverheadBytes = 4 << 10
)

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

// lookUpIfRefused turns a new write that is invalid here, or that a full disk refuses, into a lookup. Beyond
// the rate of takeLookupBudget, the latter keeps its plan, and admission refuses it.
func (c *Coordinator) lookUpIfRefused(pending *call) {
	spaceRefusal := c.findSpaceRefusal(&pending.plan)
	if pending.plan.Transfer != nil || !pending.plan.IsLookup && spaceRefusal == nil {
		return
	}
	write := pending.plan
	lookup := c.planner.BuildLookupPlan(&write, c.context.Layout)
	if spaceRefusal == nil || c.takeLookupBudget(&lookup) {
		pending.plan, pending.refusedPlan, pending.spaceRefusal = lookup, &write, spaceRefusal
	}
}

// takeLookupBudget limits lookups to the deletion rate of their home group, which falls with its free space.
// That rate permits data that stays for the request window, whereas the next flush frees a lookup.
func (c *Coordinator) takeLookupBudget(lookup *txn.Plan) bool {
	group := lookup.Groups[0]
	rate := min(cmp.Or(c.getDeletionRate(group), maxLookupBytesPerSecond), maxLookupBytesPerSecond) / float64(c.getShareCount(group))
	return c.admission.deletions[group].lookups.Take(c.context.Now, lookup.Size+lookupOverheadBytes, rate, rate)
}

// getRequestPlan returns the plan of the request as it was submitted.
func (pending *call) getRequestPlan() *txn.Plan { return cmp.Or(pending.refusedPlan, &pending.plan) }

// newMismatchError returns the error of a call with txn.VerdictIDReused.
func (c *Coordinator) newMismatchError(pending *call) *txn.Error {
	plan := pending.getRequestPlan()
	if pending.plan.IsLookup {
		return cmp.Or(c.validateNewWrite(plan), pending.spaceRefusal, errClockStepped)
	}
	return &txn.Error{Code: txn.CodeIDReused, Message: fmt.Sprintf("request ID %v belongs to a different request", plan.ID)}
}
