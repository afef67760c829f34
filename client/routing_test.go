package client

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestRetryKeepsTheIDAndHonoursRetryAfter(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{MaxAttempts: 2, MinBackoff: time.Millisecond, MaxBackoff: 5 * time.Millisecond})
	o := region.submitWrite()
	region.currentIndex = 0
	refusal := &txn.Error{Code: txn.CodeOverloaded, RetryAfter: 100 * time.Millisecond}
	first := region.answerCall(0, refusal)
	require.InDelta(t, testClusterTime, first.id.GetCreationTime(), float64(time.Second), "the local clock reads 1970")
	region.advanceTime(99 * time.Millisecond)
	require.Equal(t, []int{0, 0}, region.getCallCounts())
	region.advanceTime(6 * time.Millisecond)
	require.Equal(t, []int{0, 1}, region.getCallCounts())
	require.Equal(t, first.id, region.answerCall(1, refusal).id)

	require.ErrorIs(t, o.err, ErrNotCommitted)
	require.Equal(t, &Error{Code: CodeOverloaded, RetryAfter: refusal.RetryAfter, Delivery: Delivery{RequestID: first.id, RetryCount: 1, FirstEndpoint: region.endpoints[0].address}}, o.err)
}

func TestRetryBudgetBoundsAmplification(t *testing.T) {
	const requestCount = 20000
	region := newScriptedRegion(t, 3, Options{})
	sendCount := 0
	for tick := 0; tick < requestCount/10 || region.inFlightCount > 0; tick++ {
		for i := 0; i < 10 && tick < requestCount/10; i++ {
			region.submitWrite()
		}
		region.advanceTime(tickInterval)
		for ; region.findBusyNode() >= 0; sendCount++ {
			region.answerCall(region.findBusyNode(), &txn.Error{Code: txn.CodeOverloaded})
		}
	}
	require.InDelta(t, requestCount*(1+retryTokensPerRequest)+maxRetryTokens, sendCount, 100)
}

func TestUnavailableNodeIsLeftAtOnceAndAvoided(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{MaxAttempts: 1})
	o := region.submitWrite()
	region.answerCall(0, &txn.Error{Code: txn.CodeUnavailable})
	for range 4 {
		region.advanceTime(tickInterval)
		region.submitWrite()
	}
	region.advanceTime(tickInterval)
	require.Equal(t, []int{0, 5}, region.getCallCounts())
	region.answerCall(1, nil)
	require.Equal(t, 1, o.result.RetryCount)
}

func TestIDFromAWrongClusterTimeIsReplacedOnlyIfItHadNoEffect(t *testing.T) {
	for code, isReplaced := range map[txn.ErrorCode]bool{txn.CodeUnavailable: true, txn.CodeUnknown: false} {
		region := newScriptedRegion(t, 2, Options{})
		region.endpoints[0].clockOffset -= 5 * time.Hour
		region.submitWrite()
		first := region.answerCall(0, &txn.Error{Code: code})
		region.advanceTime(DefaultMaxBackoff + tickInterval)
		second := region.answerCall(1, nil)
		require.Equal(t, isReplaced, second.id != first.id)
		require.Equal(t, isReplaced, second.id.GetCreationTime() >= testClusterTime)
	}
}

func TestTimeOfAnUnavailableNodeDoesNotReplaceAConfirmedOne(t *testing.T) {
	region := newScriptedRegion(t, 1, Options{})
	region.runLocked(func() {
		region.handleMessage(region.endpoints[0], apicodec.Header{ClusterTime: testClusterTime + 240*time.Hour, IsUnavailable: true}, nil, region.now)
	})
	region.submitWrite()
	require.InDelta(t, testClusterTime, region.answerCall(0, nil).id.GetCreationTime(), float64(time.Minute))
}

func TestOutcomeOfAFailedTransaction(t *testing.T) {
	retriedID := newRequestID(time.Second)
	for _, test := range []struct {
		name        string
		transaction *Txn
		code        ErrorCode
		expected    error
	}{
		{"refused write", NewTxn().Delete("a"), CodeOverloaded, ErrNotCommitted},
		{"expired write", NewTxn().Delete("a"), CodeExpired, ErrOutcomeUnknown},
		{"refused repetition", (&Txn{ID: retriedID}).Delete("a"), CodeOverloaded, ErrOutcomeUnknown},
		{"read", (&Txn{ID: retriedID}).Get("a"), CodeUnknown, ErrNotCommitted},
	} {
		region := newScriptedRegion(t, 1, Options{MaxAttempts: 1})
		o := region.submitTransaction(test.transaction)
		sent := region.answerCall(0, &txn.Error{Code: txn.ErrorCode(test.code)})
		require.ErrorIs(t, o.err, test.expected, test.name)
		require.Equal(t, test.name == "refused repetition", sent.id == retriedID, test.name)
	}
}

func TestMaxInFlightRefusesAtOnce(t *testing.T) {
	region := newScriptedRegion(t, 1, Options{MaxInFlight: 1})
	region.submitWrite()
	require.ErrorIs(t, region.submitWrite().err, ErrNotCommitted)
	region.answerCall(0, nil)
	require.Zero(t, region.submitWrite().callbackCount)
}

func TestMaxInFlightBytesRefusesAtOnce(t *testing.T) {
	region := newScriptedRegion(t, 1, Options{MaxInFlightBytes: 1500})
	write := NewTxn().Put("a", make([]byte, 1000))
	region.submitTransaction(write)
	for range 3 {
		require.Zero(t, region.submitTransaction(write).callbackCount)
		refused := region.submitTransaction(write)
		require.ErrorIs(t, refused.err, ErrNotCommitted)
		require.ErrorContains(t, refused.err, "MaxInFlightBytes")
		region.advanceTime(2 * tickInterval)
		region.answerCall(0, nil)
	}
}

func TestCallbackThatResubmitsAfterARefusalDoesNotRecurse(t *testing.T) {
	region := newScriptedRegion(t, 1, Options{MaxInFlight: 1})
	region.answersWhenDue = true
	region.submitWrite()
	var callback func(*Result, error)
	depth, refusalCount, resultCount := 0, 0, 0
	callback = func(_ *Result, err error) {
		depth++
		require.LessOrEqual(t, depth, 2)
		if err != nil {
			refusalCount++
			region.CommitAsync(NewTxn().Get("a"), callback)
		} else {
			resultCount++
		}
		depth--
	}
	region.CommitAsync(NewTxn().Get("a"), callback)
	region.advanceTime(time.Second)
	require.Equal(t, 1, resultCount)
	require.InDelta(t, int(2*testLatency/tickInterval), refusalCount, 10, "two refusals per tick")
}

func TestCloseDeliversDeferredRefusals(t *testing.T) {
	region := newScriptedRegion(t, 1, Options{})
	errs := make(chan error, 1)
	submitTwice := func() {
		region.CommitAsync(NewTxn(), func(*Result, error) {
			region.CommitAsync(NewTxn(), func(_ *Result, err error) { errs <- err })
		})
	}
	submitTwice()
	region.Close()
	require.Len(t, errs, 1)
	require.ErrorIs(t, <-errs, ErrNotCommitted)
	submitTwice()
	require.ErrorIs(t, <-errs, ErrNotCommitted)
}

// TestNotCommittedIsNeverWrong runs random replies, pauses, timeouts and
// disconnections. A transaction reported as not committed must have been refused
// by every node that it was sent to, and each has exactly one callback.
func TestNotCommittedIsNeverWrong(t *testing.T) {
	failures := []*txn.Error{nil, {Code: txn.CodeOverloaded}, {Code: txn.CodeOverloaded}, {Code: txn.CodeUnavailable}, {Code: txn.CodeUnknown}, {Code: txn.CodeInvalid}}
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(1, 4).Draw(t, "nodeCount")
		region := newScriptedRegion(t, nodeCount, Options{
			AttemptTimeout: 40 * time.Millisecond, MaxAttempts: rapid.IntRange(1, 3).Draw(t, "maxAttempts"),
			MinBackoff: time.Millisecond, MaxBackoff: time.Millisecond,
		})
		var outcomes []*outcome
		mayHaveApplied := map[RequestID]bool{}
		recordUnanswered := func(index int) {
			for _, call := range region.nodes[index].calls {
				mayHaveApplied[call.id] = true
			}
			e := region.endpoints[index]
			for _, unsent := range e.attempts[len(e.attempts)-e.countUnsent():] {
				mayHaveApplied[unsent.call.RequestID] = true
			}
		}
		for range rapid.IntRange(20, 200).Draw(t, "stepCount") {
			index := rapid.IntRange(0, nodeCount-1).Draw(t, "node")
			switch step := rapid.IntRange(0, 9).Draw(t, "step"); {
			case step < 2:
				outcomes = append(outcomes, region.submitWrite())
			case step < 4:
				region.advanceTime(time.Duration(rapid.IntRange(1, 15).Draw(t, "milliseconds")) * time.Millisecond)
			case step == 4:
				region.nodes[index].isPaused = !region.nodes[index].isPaused
				region.nodes[index].timePerCall = time.Duration(rapid.IntRange(0, 1).Draw(t, "isBlocking")) * 30 * time.Millisecond
			case step == 5 && region.endpoints[index].isConnected:
				recordUnanswered(index)
				region.disconnectNode(index)
			case !region.endpoints[index].isConnected:
				region.connectNode(index)
			case len(region.nodes[index].calls) > 0:
				failure := rapid.SampledFrom(failures).Draw(t, "failure")
				if call := region.answerCall(index, failure); failure == nil || failure.IsOutcomeUnknown() {
					mayHaveApplied[call.id] = true
				}
			}
		}
		if rapid.Bool().Draw(t, "waitForTimeouts") {
			region.advanceTime(time.Second)
			require.Zero(t, region.inFlightCount)
		}
		region.Close()
		for index := range nodeCount {
			recordUnanswered(index)
		}
		for _, o := range outcomes {
			require.Equal(t, 1, o.callbackCount)
			if errors.Is(o.err, ErrNotCommitted) {
				require.False(t, mayHaveApplied[o.err.(*Error).RequestID])
			}
		}
	})
}
