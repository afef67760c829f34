package coordinator

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// A group that is low on space still accepts deletions. Each stores a result for the request window, which can exceed the rows
// that it frees, and nothing can expire on a disk without a free block. So the results are limited to wire.GroupStatus.DeletionRate.

const (
	// resultOverheadBytes is about what a stored result takes beyond its data: its key, digests, position and version.
	resultOverheadBytes = 112
	// deletionBurst is the time for which an unused rate accumulates.
	deletionBurst = 2 * time.Second
	// version5ResultBytes is what the results of one request window may take on a disk of unknown size that is low on space,
	// without their requests and outputs: one large value would stop all deletions for many seconds.
	version5ResultBytes = 6 << 20
	// The keys of a deletion have requestCopyCount copies for about requestLifetime: in the vote log, the records and the tombstones.
	requestCopyCount, requestLifetime = 3, 10 * time.Second
	// Only its home group limits a deletion of up to maxSmallDeletionBytes, so that one full group does not slow those of the others.
	maxSmallDeletionBytes = 256
)

var errDeletionsLimited = newRefusal(txn.CodeOverloaded,
	"the disks of a replica group are nearly full, and limit the rate of deletions; many keys per transaction, without gets, need the least space", unavailableRetryAfter)

var errDeletionTooLarge = newRefusal(txn.CodeUnavailable,
	"the disks of a replica group are nearly full, and have no room to log this request; delete fewer keys per transaction", unavailableRetryAfter)

// deletionBudget is this coordinator's token bucket for the requests and results of deletions in one group.
type deletionBudget struct {
	window        window // It has no limit, and queues the calls that exceed the budget.
	balanceBytes  float64
	reservedBytes int // The largest results that the calls in flight can have.
	refilledAt    time.Duration
	lookups       protocol.TokenBucket // See takeLookupBudget.
}

// getDeletionRate returns the bytes per second of all coordinators, or 0 without a limit.
func (c *Coordinator) getDeletionRate(group int) float64 {
	view := c.context.View
	if view.Groups[group].DeletionRate == 0 && view.IsLowOnSpace(group) && view.GetActiveVersion() < wire.Version6 {
		return version5ResultBytes / c.context.RequestWindow.Seconds()
	}
	return float64(view.Groups[group].DeletionRate)
}

func isDeletion(plan *txn.Plan) bool {
	return !plan.ReadOnly && plan.Transfer == nil && !plan.AddsData() && !plan.IsSystemOnly()
}

// getRequestCharge returns the size of a result that takes as much space over time as the copies of the request of plan.
func (c *Coordinator) getRequestCharge(plan *txn.Plan) float64 {
	return float64(requestCopyCount*plan.Size) * requestLifetime.Seconds() / (c.context.RequestWindow + requestLifetime).Seconds()
}

// isDeletionTooLarge reports whether a disk would fill if each coordinator admitted one call like plan. One of a single key always passes.
func (c *Coordinator) isDeletionTooLarge(plan *txn.Plan) bool {
	return plan.Size > 2*txn.MaxKeyBytes && slices.ContainsFunc(plan.Groups, func(group int) bool {
		rate := float64(c.context.View.Groups[group].DeletionRate)
		return rate != 0 && c.getRequestCharge(plan) > rate/float64(c.getShareCount(group))*requestLifetime.Seconds()
	}) && isDeletion(plan)
}

// findFullDeletionBudget returns the window of the first budget that has no room for pending, or nil.
func (c *Coordinator) findFullDeletionBudget(pending *call, kind admissionKind) *window {
	for _, group := range pending.plan.Groups {
		if budget := c.findDeletionBudget(pending, group); budget != nil && !budget.hasRoom(kind) {
			return &budget.window
		}
	}
	return nil
}

// findDeletionBudget returns the current budget of group if that limits pending, or nil. Only the home group stores a result,
// but all log the request, which version5ResultBytes does not count.
func (c *Coordinator) findDeletionBudget(pending *call, group int) *deletionBudget {
	plan, rate := &pending.plan, c.getDeletionRate(group)
	if rate == 0 || pending.spaceRefusal != nil || !isDeletion(plan) {
		return nil
	}
	if group != plan.Groups[0] && (c.context.View.Groups[group].DeletionRate == 0 || plan.Size <= maxSmallDeletionBytes) {
		return nil
	}
	budget, now := c.admission.deletions[group], c.context.Now
	rate /= float64(c.getShareCount(group))
	budget.balanceBytes = min(budget.balanceBytes+rate*(now-budget.refilledAt).Seconds(), rate*deletionBurst.Seconds())
	budget.refilledAt = now
	return budget
}

// hasRoom admits one call of any size while the balance is positive. Its result may leave a debt.
func (b *deletionBudget) hasRoom(kind admissionKind) bool {
	return float64(b.reservedBytes) < b.balanceBytes && (kind != admissionNew || len(b.window.queue.calls) == 0)
}

// reserveResult follows the admission of pending.
func (c *Coordinator) reserveResult(pending *call) {
	for index, group := range pending.plan.Groups {
		budget, hasRate := c.findDeletionBudget(pending, group), c.context.View.Groups[group].DeletionRate != 0
		if budget == nil {
			continue
		}
		if hasRate {
			budget.balanceBytes -= c.getRequestCharge(&pending.plan)
		}
		if index == 0 {
			pending.deletionBudget, pending.countsOutputs = budget, hasRate
			budget.reservedBytes += getMaxResultBytes(pending)
		}
	}
}

// getMaxResultBytes counts the outputs at their limits, because one burst of large results would precede any estimate.
func getMaxResultBytes(pending *call) int {
	if !pending.countsOutputs {
		return resultOverheadBytes + len(pending.plan.Operations)
	}
	return resultOverheadBytes + min(len(pending.plan.Operations)+pending.shape.count*txn.MaxValueBytes, txn.MaxWriteResponseBytes)
}

// settleResult ends the reservation of pending, if it has one, and charges a result with dataBytes.
func settleResult(pending *call, dataBytes int) {
	if budget := pending.deletionBudget; budget != nil {
		if !pending.countsOutputs {
			dataBytes = len(pending.plan.Operations)
		}
		budget.reservedBytes -= getMaxResultBytes(pending)
		budget.balanceBytes -= float64(resultOverheadBytes + dataBytes)
		pending.deletionBudget = nil
	}
}
