package coordinator

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// gateErrors holds the error for each verdict of a group's gate.
var gateErrors = map[txn.Verdict]*txn.Error{
	txn.VerdictFrozen: newRefusal(txn.CodeFrozen, "the cluster is frozen, and refuses writes until `forestamp unfreeze`", time.Second),
	txn.VerdictFenced: newRefusal(txn.CodeUnavailable, "a restore from a backup has advanced since the node admitted the call", unavailableRetryAfter),
}

// handleRefusal follows a verdict of a group's gate. The home group had no result for the request, so no earlier
// attempt has had an effect either. A later one may follow a change of the gate, and the call of a write awaits it.
func (c *Coordinator) handleRefusal(refused attempt, verdict txn.Verdict) {
	pending := refused.getCall()
	pending.attempts = slices.DeleteFunc(pending.attempts, func(a attempt) bool {
		isLater := a.batch.Compare(refused.batch.Ref) > 0
		if !isLater {
			a.removeCall()
		}
		return !isLater
	})
	if len(pending.attempts) == 0 || pending.plan.ReadOnly {
		c.finishCall(pending, txn.Reply{Err: gateErrors[verdict]})
	}
}
