package coordinator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

func (h *harness) newFutureRequest() *txn.Request {
	request := h.newRequest(txn.Add)
	request.ID = protocoltest.NewRequestID(h.context.ClusterTime+24*time.Hour+time.Second, 1)
	return request
}

// sendLookupMiss answers a from a store without its result, on which it must have no effect.
func (h *harness) sendLookupMiss(a *attempt) {
	program := decodeProgram(h.t, a.program)
	report := new(txn.Evaluation).BuildReport(&program, &txn.ReportInput{Keys: make([]txn.KeyState, 1)})
	require.NotEqual(h.t, txn.VerdictEvaluated, report.GetVerdict())
	h.sendVerdict(a, report.GetVerdict())
}

func TestWriteBeyondALimitIsInvalidOnlyWithoutAStoredResult(t *testing.T) {
	for name, newRequest := range map[string]func(*harness) *txn.Request{
		"future ID": (*harness).newFutureRequest,
		"response size": func(h *harness) *txn.Request {
			request := h.newRequest(txn.Delete)
			request.Operations = slices.Repeat([]txn.Operation{{Kind: txn.Delete, Key: strings.Repeat("k", txn.MaxKeyBytes)}}, txn.MaxOperationCount)
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			request := newRequest(h)
			require.Nil(t, request.Validate())
			h.submitCall(txn.Call{Request: request})
			h.sendLookupMiss(h.takeAttempt())
			h.requireError(txn.CodeInvalid)

			h.submitCall(txn.Call{Request: request})
			original := protocoltest.NewPlan(layout, request)
			original.OutputBudget = txn.UnlimitedOutput
			stored := newResult(h.takeAttempt().Ref, original)
			stored.Verdict = txn.VerdictDuplicate
			h.receiveResult(0, stored)
			require.True(t, h.takeReply().Result.IsCommitted())
		})
	}
}

func TestFutureIDIsRetryableIfClusterTimeAdvancesDuringItsLookup(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newFutureRequest()})
	lookup := h.takeAttempt()
	h.context.ClusterTime += 2 * time.Second
	h.sendLookupMiss(lookup)
	h.requireError(txn.CodeUnavailable)
}

func TestDuplicateWithTheResultOfAnotherRequestIsIDReused(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	stored := newResult(h.takeAttempt().Ref, protocoltest.NewPlan(layout, h.newRequest(txn.Put)))
	stored.Verdict = txn.VerdictDuplicate
	h.receiveResult(0, stored)
	h.requireError(txn.CodeIDReused)
}

func TestRetryOfACommittedWriteIsAnsweredWhileAGroupIsLowOnSpace(t *testing.T) {
	h := newHarness(t)
	h.setLowOnSpace(otherGroup)
	request := h.newRequest(txn.Add)
	h.submitCall(txn.Call{Request: request})
	h.sendLookupMiss(h.takeAttempt())
	require.Contains(t, h.requireError(txn.CodeUnavailable).Err.Message, "nearly full")

	h.submitCall(txn.Call{Request: request})
	stored := newResult(h.takeAttempt().Ref, protocoltest.NewPlan(layout, request))
	stored.Verdict = txn.VerdictDuplicate
	h.receiveResult(0, stored)
	require.True(t, h.takeReply().Result.IsCommitted())

	large := h.newRequest(txn.Put)
	large.Operations[0].Value = make([]byte, txn.MaxValueBytes)
	require.True(t, h.isRequestAdmitted(large))
	require.False(t, h.isRequestAdmitted(h.newRequest(txn.Add)), "the lookups have exceeded their rate")
	h.requireError(txn.CodeUnavailable)
}
