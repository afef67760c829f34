package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestUndecidedAttemptIsNotStampedAgain(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	first := h.takeAttempt()
	for range 5000 {
		protocoltest.AdvanceTime(h.context, time.Millisecond)
		h.context.View.Groups[otherGroup].Undecided = first.Slot
		h.flushOutput()
	}
	require.Empty(t, h.attempts)
	h.takeAttempt()
}
