package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// isGetAdmitted submits a Get of key, and reports whether it was admitted.
func (h *harness) isGetAdmitted(key string) bool {
	request := h.newRequest(txn.Get)
	request.Operations = []txn.Operation{{Kind: txn.Get, Key: key}}
	return h.isRequestAdmitted(request)
}

// completeGet runs a Get of key that finds a value of size bytes.
func (h *harness) completeGet(key string, size int) {
	require.True(h.t, h.isGetAdmitted(key))
	var evaluation txn.Evaluation
	program, keys := protocoltest.NewProgram(layout, h.plans[txn.RequestID{}], 0), []txn.KeyState{{Value: make([]byte, size), Version: 1}}
	evaluation.Run(program, []txn.Report{evaluation.BuildReport(program, &txn.ReportInput{Keys: keys})}, keys)
	h.receiveResult(0, &wire.Result{Ref: h.takeAttempt().Ref, Data: txn.GetResult(evaluation.EncodeStoredResult(txn.Position{}))})
	require.Len(h.t, h.takeReply().Result.Operations[0].Value, size)
}

func TestOnlyCallsWithLargeResponsesAreRefusedForThem(t *testing.T) {
	h := newHarness(t)
	h.completeGet(homeKey, txn.MaxValueBytes)
	for range 500 {
		h.completeGet(otherKey, 10)
	}
	for h.isGetAdmitted(homeKey) {
		require.Less(t, h.GetCallCount(), 64)
	}
	require.Contains(t, h.requireError(txn.CodeOverloaded).Err.Message, "large responses")
	for range 1000 {
		require.True(t, h.isGetAdmitted(otherKey) && h.isAdmitted(homeKey, otherKey))
	}
}

func TestReadOfMediumSizeAsksOneRegionOnlyInAnOverload(t *testing.T) {
	h := newHarness(t)
	h.completeGet(homeKey, 16<<10)
	require.True(t, h.isGetAdmitted(homeKey))
	require.NotEqualValues(t, 0b1, h.takeAttempt().batch.ResultRegions)
	for h.isAdmitted(otherKey) {
	}
	h.requireError(txn.CodeOverloaded)
	h.attempts = nil
	require.True(t, h.isGetAdmitted(homeKey))
	require.EqualValues(t, 0b1, h.takeAttempt().batch.ResultRegions)
}
