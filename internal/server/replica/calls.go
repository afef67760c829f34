package replica

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/txn"
)

// pendingCall replaces the token of a call while the Node holds it.
type pendingCall struct {
	token       any
	submittedAt time.Duration
	inUse       bool
}

// callTable tracks the calls that the Node has not answered, so that they can
// be timed, and failed when the Node is discarded. It reuses its elements.
type callTable struct {
	all, free []*pendingCall
}

// addCall returns call with its token replaced.
func (t *callTable) addCall(call txn.Call, now time.Duration) txn.Call {
	if len(t.free) == 0 {
		t.free = append(t.free, new(pendingCall))
		t.all = append(t.all, t.free[0])
	}
	pending := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	*pending = pendingCall{token: call.Token, submittedAt: now, inUse: true}
	call.Token = pending
	return call
}

// removeCall restores the token of reply and returns the call's submission time.
func (t *callTable) removeCall(reply *txn.Reply) time.Duration {
	pending := reply.Token.(*pendingCall)
	if !pending.inUse {
		panic("server: the node replied twice to one call")
	}
	reply.Token = pending.token
	pending.token, pending.inUse = nil, false
	t.free = append(t.free, pending)
	return pending.submittedAt
}

// listTokens returns the original tokens of the unanswered calls.
func (t *callTable) listTokens() []any {
	var tokens []any
	for _, pending := range t.all {
		if pending.inUse {
			tokens = append(tokens, pending.token)
		}
	}
	return tokens
}

var errDiscarded = &txn.Error{Code: txn.CodeUnknown,
	Message: "the coordinator stopped before the outcome was known; retry with the same request ID"}

// replyChannel is the token of a call that the server makes itself. It has room for the reply.
type replyChannel chan txn.Reply

func completeCall(reply txn.Reply) {
	if replies, ok := reply.Token.(replyChannel); ok {
		replies <- reply
	} else {
		api.Complete(reply)
	}
}

// submitCalls queues all calls for the coordinator, or none.
func (r *replica) submitCalls(calls []txn.Call) *txn.Error {
	runner := r.runners[protocol.RoleCoordinator]
	err := runner.mailbox.pushCalls(calls)
	r.notifyRole(runner)
	return err
}

// addCalls turns the calls of batch into an input of the coordinator.
func (r *replica) addCalls(batch *inputs, now time.Duration) {
	if len(batch.calls) == 0 {
		return
	}
	for i := range batch.calls {
		batch.calls[i] = r.calls.addCall(batch.calls[i], now)
	}
	batch.envelopes = append(batch.envelopes, protocol.Envelope{To: protocol.RoleCoordinator, Body: protocol.Calls(batch.calls)})
}

func (r *replica) deliverAnswers(answers *protocol.Answers) {
	for i := range answers.Stamps {
		answers.Stamps[i].Token = answers.Stamps[i].Token.(*pendingCall).token
	}
	api.Acknowledge(slices.DeleteFunc(answers.Stamps, func(stamp txn.Stamp) bool {
		_, isOwnCall := stamp.Token.(replyChannel)
		return isOwnCall
	}))
	for i := range answers.Replies {
		cpucache.PrefetchObject(answers.Replies[i].Token.(*pendingCall))
	}
	for i := range answers.Replies {
		api.PrefetchCall(answers.Replies[i].Token.(*pendingCall).token)
	}
	now := r.driver.Clock.GetMonotonic()
	for i := range answers.Replies {
		reply := &answers.Replies[i]
		r.driver.Metrics.RecordReply(reply, now-r.calls.removeCall(reply))
		completeCall(*reply)
	}
}

// failCalls answers the calls of a coordinator that has stopped.
func (r *replica) failCalls() {
	var unstarted inputs
	r.runners[protocol.RoleCoordinator].mailbox.swapInputs(&unstarted)
	for _, call := range unstarted.calls {
		completeCall(txn.Reply{Token: call.Token, Err: ErrNotRunning})
	}
	for _, token := range r.calls.listTokens() {
		completeCall(txn.Reply{Token: token, Err: errDiscarded})
	}
}
