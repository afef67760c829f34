package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestBulkCallTimesOutBehindCallsWithLaterDeadlines(t *testing.T) {
	h := newHarness(t)
	for _, timeout := range []time.Duration{time.Minute, time.Minute, time.Minute, time.Minute, 5 * time.Millisecond} {
		request := h.newRequest(txn.Put)
		request.Operations = []txn.Operation{{Kind: txn.Put, Key: homeKey, Value: make([]byte, bulkCallBytes)}}
		h.handleInput(0, protocol.Calls{{Request: request, IsBulk: true, Timeout: timeout}})
	}
	for range 10 {
		protocoltest.AdvanceTime(h.context, time.Millisecond)
		h.Flush()
	}
	require.EqualValues(t, 1, h.context.Counters[protocol.CallsTimedOut])
}
