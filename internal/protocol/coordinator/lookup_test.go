package coordinator_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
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
}

func TestLookupHoldsOnlyTheHomeKeyOfItsWrite(t *testing.T) {
	for name, refuse := range map[string]func(*harness, *txn.Request){
		"low on space": func(h *harness, _ *txn.Request) { h.setLowOnSpace(homeGroup) },
		"future ID":    func(h *harness, request *txn.Request) { request.ID = h.newFutureRequest().ID },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			request := h.newRequest(txn.Put)
			request.Operations[0].Value = make([]byte, txn.MaxValueBytes)
			refuse(h, request)
			h.submitCall(txn.Call{Request: request})
			encoded := h.takeAttempt().program
			require.Less(t, len(encoded), 128)
			program, write := decodeProgram(t, encoded), protocoltest.NewPlan(layout, request)
			require.NoError(t, program.ValidateSteps())
			require.Equal(t, []uint16{homeGroup}, program.Groups)
			require.Equal(t, []any{write.ID, write.Digest, write.LegacyDigest, homeKey}, []any{program.ID, program.Digest, program.LegacyDigest, program.GetHomeKey()})
		})
	}
}

func TestLookupsOfRefusedPutsFollowTheFreeSpaceAndDelayNoDeletion(t *testing.T) {
	const pageBytes, durationSeconds = 4 << 10, 10
	for deletionRate, lookupsPerSecond := range map[wire.DeletionRate]int{2 * pageBytes: 2, 20 * pageBytes: 20, 1 << 30: 64} {
		h := newHarness(t)
		h.setLowOnSpace(homeGroup)
		h.context.View.Groups[homeGroup].DeletionRate = deletionRate
		lookupCount := 0
		for range durationSeconds * time.Second / time.Millisecond {
			h.submitCall(txn.Call{Request: h.newRequest(txn.Put)})
			for h.runTick(); len(h.attempts) > 0; lookupCount++ {
				h.sendLookupMiss(h.takeAttempt())
			}
			for len(h.replies) > 0 {
				require.Equal(t, txn.CodeUnavailable, h.takeReply().Err.Code)
			}
		}
		require.InEpsilon(t, lookupsPerSecond*(durationSeconds+1), lookupCount, 0.1)
		require.True(t, h.isRequestAdmitted(h.newRequest(txn.Delete)))
	}
}
