package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestRefusalSettlesTheEarlierAttemptsButNotALaterOne(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Timeout: time.Minute})
	first, second := h.takeAttempt(), h.takeAttempt()
	h.sendVerdict(first, txn.VerdictFrozen)
	h.sendResult(second)
	require.Nil(t, h.takeReply().Err)

	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Timeout: time.Minute})
	h.takeAttempt()
	h.sendVerdict(h.takeAttempt(), txn.VerdictFrozen)
	require.False(t, h.requireError(txn.CodeFrozen).Err.IsOutcomeUnknown())
}
