package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/forestamp/forestamp/internal/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

const testClusterTime = 1_500_000_000 * time.Second

// scriptedRegion drives the routing state of a Client without goroutines or
// sockets, on a clock that it controls. The standby of node i is node i+1.
type scriptedRegion struct {
	*Client
	now   time.Duration
	nodes []scriptedNode
}

type scriptedNode struct {
	isPaused bool
	calls    []outgoingCall // Sent to the node and not answered.
}

// outcome records the callbacks of one transaction.
type outcome struct {
	callbackCount int
	result        *Result
	err           error
}

func newScriptedRegion(t require.TestingT, nodeCount int, options Options) *scriptedRegion {
	region := &scriptedRegion{nodes: make([]scriptedNode, nodeCount)}
	for i := range nodeCount {
		options.Endpoints = append(options.Endpoints, fmt.Sprintf("n%d:1", i))
	}
	options.Clock = func() time.Time { return time.Unix(0, 0).Add(region.now) }
	var err error
	region.Client, err = newDisconnectedClient(options)
	require.NoError(t, err)
	for i := range nodeCount {
		region.connectNode(i)
	}
	region.advanceTime(10 * time.Millisecond)
	return region
}

// runLocked runs step as one of the Client's goroutines would, and delivers what it sent.
func (r *scriptedRegion) runLocked(step func()) {
	r.mutex.Lock()
	step()
	for i, e := range r.endpoints {
		select {
		case <-e.senderSignal:
			r.nodes[i].calls, e.unsent = append(r.nodes[i].calls, e.unsent...), nil
		default:
		}
	}
	r.unlockAndNotify()
}

func (r *scriptedRegion) connectNode(index int) {
	node := apicodec.Node{Name: fmt.Sprint(index), StandbyName: fmt.Sprint((index + 1) % len(r.nodes))}
	r.runLocked(func() {
		r.recordConnection(r.endpoints[index], apicodec.Header{ClusterTime: testClusterTime + r.now, Node: &node}, func(error) {}, r.now)
	})
}

func (r *scriptedRegion) disconnectNode(index int) {
	r.nodes[index].calls = nil
	r.runLocked(func() { r.recordDisconnection(r.endpoints[index], errors.New("connection reset"), r.now) })
}

func (r *scriptedRegion) sendMessage(index int, replies ...receivedReply) {
	header := apicodec.Header{ClusterTime: testClusterTime + r.now, Pong: true}
	r.runLocked(func() { r.handleMessage(r.endpoints[index], header, replies, r.now) })
}

// advanceTime runs ticks, between which each running node sends the heartbeats and pongs that it owes.
func (r *scriptedRegion) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		if r.now += time.Millisecond; r.now%tickInterval == 0 {
			r.runLocked(func() { r.runTick(tickInterval, r.now) })
		}
		for i, e := range r.endpoints {
			isHeartbeatDue := len(r.nodes[i].calls) > 0 && r.now-e.lastHeardAt >= apicodec.HeartbeatInterval
			if e.isConnected && !r.nodes[i].isPaused && (e.isPongAwaited || isHeartbeatDue) {
				r.sendMessage(i)
			}
		}
	}
}

// answerCall replies to the oldest call of a node with failure, or with a result if that is nil.
func (r *scriptedRegion) answerCall(index int, failure *txn.Error) outgoingCall {
	call := r.nodes[index].calls[0]
	r.nodes[index].calls = r.nodes[index].calls[1:]
	reply := receivedReply{tag: call.Tag, err: failure}
	if failure == nil {
		reply.result = new(Result)
	}
	r.sendMessage(index, reply)
	return call
}

func (r *scriptedRegion) submitTransaction(transaction *Txn) *outcome {
	o := new(outcome)
	r.CommitAsync(transaction, func(result *Result, err error) { *o = outcome{o.callbackCount + 1, result, err} })
	r.runLocked(func() {})
	return o
}

func (r *scriptedRegion) submitWrite() *outcome { return r.submitTransaction(NewTxn().Add("a", 1)) }

func (r *scriptedRegion) getCallCounts() (counts []int) {
	for _, node := range r.nodes {
		counts = append(counts, len(node.calls))
	}
	return counts
}

func (r *scriptedRegion) findBusyNode() int {
	return slices.IndexFunc(r.nodes, func(node scriptedNode) bool { return len(node.calls) > 0 })
}

func TestSilentNodeIsHedgedToItsStandbyAndAvoided(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.nodes[0].isPaused = true
	o := region.submitWrite()
	region.advanceTime(7 * time.Millisecond)
	require.Equal(t, []int{1, 0, 0}, region.getCallCounts())
	region.advanceTime(3 * time.Millisecond)
	require.Equal(t, []int{1, 1, 0}, region.getCallCounts())

	hedge := region.answerCall(1, nil)
	require.True(t, hedge.Hedge)
	require.Equal(t, region.nodes[0].calls[0].id, hedge.id)
	require.InDelta(t, 9*time.Millisecond, o.result.HedgeDelay, float64(time.Millisecond))
	require.Zero(t, o.result.RetryCount)

	submitWrites := func() {
		for range 6 {
			region.submitWrite()
			region.advanceTime(2 * time.Millisecond)
		}
	}
	submitWrites()
	require.Equal(t, []int{1, 3, 3}, region.getCallCounts())
	region.nodes[0].isPaused = false
	region.answerCall(0, nil)
	require.Equal(t, 1, o.callbackCount, "the first result wins")
	submitWrites()
	require.Equal(t, []int{2, 5, 5}, region.getCallCounts())
}

func TestHedgeMovesOnFromAPausedStandby(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.nodes[0].isPaused, region.nodes[1].isPaused = true, true
	o := region.submitWrite()
	region.advanceTime(22 * time.Millisecond)
	require.Equal(t, []int{1, 1, 1}, region.getCallCounts())
	region.answerCall(2, nil)
	require.NotNil(t, o.result)
}

func TestHedgeMovesOnFromADrainingStandby(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.nodes[0].isPaused = true
	region.submitWrite()
	region.advanceTime(10 * time.Millisecond)
	region.answerCall(1, &txn.Error{Code: CodeUnavailable})
	region.advanceTime(tickInterval)
	require.Equal(t, []int{1, 0, 1}, region.getCallCounts())
}

func TestNoHedgeWithoutEvidenceAgainstTheNode(t *testing.T) {
	for name, prepare := range map[string]func(*scriptedRegion){
		"node sends heartbeats": func(*scriptedRegion) {},
		"client receives from no node": func(region *scriptedRegion) {
			for i := range region.nodes {
				region.nodes[i].isPaused = true
			}
		},
		"client is in a callback": func(region *scriptedRegion) {
			region.nodes[0].isPaused = true
			region.endpoints[0].isReceiving.Store(true)
		},
		"client was descheduled": func(region *scriptedRegion) {
			region.now += 300 * time.Millisecond
			region.sendMessage(1)
			region.runLocked(func() { region.runTick(300*time.Millisecond, region.now) })
			region.now += tickInterval
			region.sendMessage(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := newScriptedRegion(t, 3, Options{})
			region.submitWrite()
			prepare(region)
			region.advanceTime(100 * time.Millisecond)
			require.Equal(t, []int{1, 0, 0}, region.getCallCounts())
		})
	}
}

func TestShortSilencesRaiseTheThresholdForAWhile(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	isHedgedWithin := func(pause time.Duration) bool {
		region.currentIndex, region.nodes[0].isPaused = 0, true
		o := region.submitWrite()
		region.advanceTime(pause)
		region.nodes[0].isPaused = false
		for region.findBusyNode() >= 0 {
			region.answerCall(region.findBusyNode(), nil)
		}
		region.advanceTime(100 * time.Millisecond)
		return o.result.HedgeDelay > 0
	}
	hedgedCount := 0
	for range 10 {
		if isHedgedWithin(15 * time.Millisecond) {
			hedgedCount++
		}
	}
	require.Equal(t, 2, hedgedCount)
	require.True(t, isHedgedWithin(300*time.Millisecond))
	region.advanceTime(15 * time.Second)
	require.True(t, isHedgedWithin(11*time.Millisecond))
}

func TestHedgeBudgetCoversRepeatedPauses(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.hedgeBudget.tokens = 0
	const latency, requestsPerStep = 170, 5
	var outcomes []*outcome
	sentAt := map[RequestID]int{}
	for step := range 8000 {
		for i := range region.nodes {
			region.nodes[i].isPaused = step%2000 >= 1500 && step%2000 < 1800 && i == step/2000%3
		}
		for range requestsPerStep {
			outcomes = append(outcomes, region.submitWrite())
		}
		region.advanceTime(time.Millisecond)
		for i := range region.nodes {
			node := &region.nodes[i]
			for _, call := range node.calls {
				if _, ok := sentAt[call.id]; !ok {
					sentAt[call.id] = step
				}
			}
			slices.SortStableFunc(node.calls, func(a, b outgoingCall) int { return sentAt[a.id] - sentAt[b.id] })
			for !node.isPaused && len(node.calls) > 0 && step-sentAt[node.calls[0].id] >= latency {
				region.answerCall(i, nil)
			}
		}
		if dueStep := step - latency - 13; dueStep >= 0 {
			for _, o := range outcomes[dueStep*requestsPerStep:][:requestsPerStep] {
				require.NotNil(t, o.result, "a request of step %d waited for the paused node", dueStep)
			}
		}
	}
}

func TestBrokenStreamIsHedgedAtOnce(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{MaxAttempts: 1})
	o := region.submitWrite()
	region.disconnectNode(0)
	region.advanceTime(tickInterval)
	require.True(t, region.answerCall(1, &txn.Error{Code: CodeOverloaded}).Hedge)
	require.ErrorIs(t, o.err, ErrOutcomeUnknown, "the call on the broken stream may have committed")
}

func TestRetryKeepsTheIDAndHonoursRetryAfter(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{MaxAttempts: 2, MinBackoff: time.Millisecond, MaxBackoff: 5 * time.Millisecond})
	o := region.submitWrite()
	region.currentIndex = 0
	refusal := &txn.Error{Code: CodeOverloaded, RetryAfter: 100 * time.Millisecond}
	first := region.answerCall(0, refusal)
	require.InDelta(t, testClusterTime, first.id.GetCreationTime(), float64(time.Second), "the local clock reads 1970")
	region.advanceTime(99 * time.Millisecond)
	require.Equal(t, []int{0, 0}, region.getCallCounts())
	region.advanceTime(6 * time.Millisecond)
	require.Equal(t, []int{0, 1}, region.getCallCounts())
	require.Equal(t, first.id, region.answerCall(1, refusal).id)

	require.ErrorIs(t, o.err, ErrNotCommitted)
	require.Equal(t, &Error{Code: CodeOverloaded, RetryAfter: refusal.RetryAfter, Delivery: Delivery{RequestID: first.id, RetryCount: 1}}, o.err)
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
			region.answerCall(region.findBusyNode(), &txn.Error{Code: CodeOverloaded})
		}
	}
	require.InDelta(t, requestCount*(1+retryTokensPerRequest)+maxRetryTokens, sendCount, 100)
}

func TestUnavailableNodeIsLeftAtOnceAndAvoided(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{MaxAttempts: 1})
	o := region.submitWrite()
	region.answerCall(0, &txn.Error{Code: CodeUnavailable})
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
	for code, isReplaced := range map[ErrorCode]bool{CodeUnavailable: true, CodeUnknown: false} {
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

func TestOutcomeOfAFailedTransaction(t *testing.T) {
	retriedID := txn.NewRequestID(time.Unix(1, 0), 2, 3)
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
		sent := region.answerCall(0, &txn.Error{Code: test.code})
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

// TestNotCommittedIsNeverWrong runs random replies, pauses, timeouts and
// disconnections. A transaction reported as not committed must have been refused
// by every node that it was sent to, and each has exactly one callback.
func TestNotCommittedIsNeverWrong(t *testing.T) {
	failures := []*txn.Error{nil, {Code: CodeOverloaded}, {Code: CodeOverloaded}, {Code: CodeUnavailable}, {Code: CodeUnknown}, {Code: CodeInvalid}}
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(1, 4).Draw(t, "nodeCount")
		region := newScriptedRegion(t, nodeCount, Options{
			AttemptTimeout: 40 * time.Millisecond, MaxAttempts: rapid.IntRange(1, 3).Draw(t, "maxAttempts"),
			MinBackoff: time.Millisecond, MaxBackoff: time.Millisecond,
		})
		var outcomes []*outcome
		mayHaveApplied := map[RequestID]bool{}
		recordUnanswered := func(index int) {
			for _, call := range slices.Concat(region.nodes[index].calls, region.endpoints[index].unsent) {
				mayHaveApplied[call.id] = true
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
