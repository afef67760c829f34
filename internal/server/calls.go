package server

import (
	"time"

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
