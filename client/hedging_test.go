package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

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
