package client

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxLatency is 1.5 round trips of 150 ms, of which a healthy call takes 1.1.
const maxLatency = 225 * time.Millisecond

// summarizeOutcomes requires a result for each transaction.
func summarizeOutcomes(t *testing.T, outcomes []*outcome) (longestLatency time.Duration, hedgedShare float64) {
	for _, o := range outcomes {
		require.NoError(t, o.err)
		if longestLatency = max(longestLatency, o.latency); o.result.HedgeDelay > 0 {
			hedgedShare += 1 / float64(len(outcomes))
		}
	}
	t.Logf("longest latency %v, %.2f%% hedged", longestLatency, 100*hedgedShare)
	return longestLatency, hedgedShare
}

func TestUnstampedCallIsHedgedToTheStandby(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.nodes[0].isPaused = true
	o := region.submitWrite()
	region.advanceTime(avoidLag)
	require.Equal(t, []int{1, 0, 0}, region.getCallCounts())
	region.advanceTime(10 * time.Millisecond)
	require.Equal(t, []int{1, 1, 0}, region.getCallCounts())

	hedge := region.answerCall(1, nil)
	require.True(t, hedge.Hedge)
	require.Equal(t, region.nodes[0].calls[0].id, hedge.id)
	require.Greater(t, o.result.HedgeDelay, avoidLag)
	require.Less(t, o.result.HedgeDelay, hedgeLag)
	require.Zero(t, o.result.RetryCount)
	region.answerCall(0, nil)
	require.Equal(t, 1, o.callbackCount, "the first result wins")
}

func TestStampedWriteIsHedgedWhenDueAndAReadAtOnce(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	for _, transaction := range []*Txn{NewTxn().Delete("a"), NewTxn().Get("a"), NewTxn().Delete("unstamped")} {
		region.advanceTime(2 * tickInterval)
		region.currentIndex, region.nodes[0].isPaused = 0, transaction.Operations[0].Key == "unstamped"
		region.submitTransaction(transaction)
	}
	region.advanceTime(testLatency - 20*time.Millisecond)
	require.Equal(t, []int{3, 2}, region.getCallCounts())
	region.advanceTime(20 * time.Millisecond)
	require.Equal(t, []int{3, 3}, region.getCallCounts())
}

func TestLoggedReadIsHedgedWhenDueAndAcceptsACopy(t *testing.T) {
	for _, isLogged := range []bool{false, true} {
		region := newScriptedRegion(t, 2, Options{})
		region.logsReads = isLogged
		for _, transaction := range []*Txn{NewTxn().Get("a"), NewTxn().Get("b"), NewTxn().Get("unstamped")} {
			region.advanceTime(2 * tickInterval)
			region.currentIndex, region.nodes[0].isPaused = 0, transaction.Operations[0].Key == "unstamped"
			region.submitTransaction(transaction)
		}
		region.advanceTime(testLatency - 20*time.Millisecond)
		require.Equal(t, isLogged, region.getCallCounts()[1] < 3, "a stamped read waits until it is due")
		region.advanceTime(20 * time.Millisecond)
		acceptingCount := 0
		for _, hedge := range region.nodes[1].calls {
			if hedge.AcceptsCopy {
				acceptingCount++
			}
		}
		require.Equal(t, map[bool]int{true: 2}[isLogged], acceptingCount)
	}
}

func TestLoneCallIsAtTheStandbyBeforeTheCopyOfItsResult(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.answersWhenDue = true
	o := region.submitWrite()
	region.advanceTime(testLatency - time.Millisecond)
	region.nodes[0].isPaused = true
	region.advanceTime(300 * time.Millisecond)
	require.InDelta(t, testLatency+copyDelay, o.latency, float64(2*tickInterval))
}

func TestPausesCostAtMostTheDetection(t *testing.T) {
	for name, pausedCount := range map[string]int{"one node": 1, "a node and its standby": 2} {
		t.Run(name, func(t *testing.T) {
			region := newScriptedRegion(t, 4, Options{})
			region.hedgeBudget.tokens = 0 // The requests must pay for the hedges.
			const period = 2001 * time.Millisecond
			longestLatency, hedgedShare := summarizeOutcomes(t, region.runLoad(8*period, func(elapsed time.Duration) {
				for i := range region.nodes {
					region.nodes[i].isPaused = elapsed%period > period-300*time.Millisecond && (i+int(elapsed/period))%4 < pausedCount
				}
			}))
			require.Less(t, longestLatency, maxLatency)
			require.Less(t, hedgedShare, 0.025*float64(pausedCount))
		})
	}
}

func TestPauseIsDetectedWhileAllNodesStampLate(t *testing.T) {
	const stampDelay = 40 * time.Millisecond
	region := newScriptedRegion(t, 3, Options{})
	for i := range region.nodes {
		region.nodes[i].stampDelay = stampDelay
	}
	longestLatency, _ := summarizeOutcomes(t, region.runLoad(3*time.Second, func(elapsed time.Duration) {
		region.nodes[0].isPaused = elapsed > 2*time.Second && elapsed < 2600*time.Millisecond
	}))
	require.Less(t, longestLatency, maxLatency+3*stampDelay)
}

func TestFirstCallOfADistantClientIsNotHedged(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	region := newScriptedRegion(t, 2, Options{})
	for i, e := range region.endpoints {
		e.means[stepPong], region.nodes[i].stampDelay = roundTrip, roundTrip
	}
	region.submitWrite()
	region.advanceTime(2 * roundTrip)
	require.Equal(t, []int{1, 0}, region.getCallCounts())
}

func TestLaggingStandbyGetsOnlyHedgesThatItHasACopyFor(t *testing.T) {
	region := newScriptedRegion(t, 4, Options{})
	for _, index := range []int{1, 2} {
		region.nodes[index].isLagging = true
		region.sendMessage(index, apicodec.Header{})
	}
	region.submitWrite()
	region.advanceTime(3 * tickInterval)
	region.sendMessage(0, apicodec.Header{}) // The node has had time to broadcast that write.
	region.currentIndex, region.nodes[0].isPaused = 0, true
	region.submitWrite()
	region.advanceTime(testLatency / 2)
	require.Equal(t, []int{2, 0, 0, 1}, region.getCallCounts())
	region.advanceTime(testLatency / 2)
	require.Equal(t, []int{2, 1, 0, 1}, region.getCallCounts())
}

func TestHedgeLeavesAStandbyThatPausesAfterStampingIt(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	longestLatency, _ := summarizeOutcomes(t, region.runLoad(time.Second, func(elapsed time.Duration) {
		region.nodes[0].isPaused = elapsed > 300*time.Millisecond && elapsed < 600*time.Millisecond
		region.nodes[1].isPaused = elapsed > 400*time.Millisecond && elapsed < 700*time.Millisecond
	}))
	require.Less(t, longestLatency, maxLatency+hedgeLag)
}

func TestCopiedResultDoesNotHideAnEarlierOverdueOne(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.currentIndex = 1
	region.submitWrite()
	region.advanceTime(3 * tickInterval)
	region.currentIndex, region.nodes[0].isPaused = 0, true
	region.submitWrite()
	region.advanceTime(2 * hedgeLag)
	slices.Reverse(region.nodes[1].calls)
	require.True(t, region.answerCall(1, nil).Hedge)
	region.nodes[1].isPaused = true
	region.advanceTime(testLatency)
	require.Equal(t, []int{1, 1, 1}, region.getCallCounts())
}

func TestPingFindsAPauseThatOnlyAnOvertakenCallWaitsFor(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	for range 2 {
		region.currentIndex = 0
		region.submitWrite()
		region.advanceTime(testLatency / 2)
	}
	slices.Reverse(region.nodes[0].calls)
	region.answerCall(0, nil)
	region.nodes[0].isPaused = true
	region.advanceTime(2 * busyPingInterval)
	require.Equal(t, []int{1, 1}, region.getCallCounts())
}

func TestHedgeMovesOnFromADrainingStandby(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{})
	region.nodes[0].isPaused = true
	region.submitWrite()
	region.advanceTime(30 * time.Millisecond)
	region.answerCall(1, &txn.Error{Code: txn.CodeUnavailable})
	region.advanceTime(tickInterval)
	require.Equal(t, []int{1, 0, 1}, region.getCallCounts())
}

func TestNoHedgeWithoutEvidenceAgainstTheNode(t *testing.T) {
	for name, prepare := range map[string]func(*scriptedRegion){
		"result is not due": func(*scriptedRegion) {},
		"client receives from no node": func(region *scriptedRegion) {
			for i := range region.nodes {
				region.nodes[i].isPaused = true
			}
		},
		"client is in a callback": func(region *scriptedRegion) {
			region.nodes[0].isPaused = true
			region.endpoints[0].receivingCount.Store(1)
		},
		"client was descheduled": func(region *scriptedRegion) {
			region.now += 50 * time.Millisecond
			region.endpoints[1].lastHeardAt = region.now
			region.runMonitorStep()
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

func TestLargeRequestHasTimeForItsTransfer(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	region.nodes[0].stampDelay = 2 * hedgeLag
	value := make([]byte, txn.MaxValueBytes)
	region.submitTransaction(NewTxn().Put("a", value).Put("b", value).Put("c", value))
	region.advanceTime(2*hedgeLag + testLatency + 2*hedgeLag)
	require.Equal(t, []int{1, 0}, region.getCallCounts())
}

// TestBriefSilencesAmongManyNodesCauseFewHedges has one of 12 nodes silent at
// every moment, for 15 ms on average.
func TestBriefSilencesAmongManyNodesCauseFewHedges(t *testing.T) {
	const nodeCount = 12
	var random *rand.Rand
	for name, test := range map[string]struct {
		drawMilliseconds func() float64
		maxShare         float64
	}{
		"10 to 20 ms": {func() float64 { return 10 + 10*random.Float64() }, 0.001},
		// Only calls that a silence delays are hedged, not all calls of the node.
		"exponential": {func() float64 { return 15 * random.ExpFloat64() }, 1.0 / nodeCount},
	} {
		t.Run(name, func(t *testing.T) {
			region := newScriptedRegion(t, nodeCount, Options{})
			random = rand.New(rand.NewPCG(1, 1))
			silentIndex, resumeAt := 0, time.Duration(0)
			_, hedgedShare := summarizeOutcomes(t, region.runLoad(20*time.Second, func(elapsed time.Duration) {
				if elapsed >= resumeAt {
					region.nodes[silentIndex].isPaused = false
					silentIndex = (silentIndex + 1 + random.IntN(nodeCount-1)) % nodeCount
					region.nodes[silentIndex].isPaused, resumeAt = true, elapsed+time.Duration(test.drawMilliseconds())*time.Millisecond
				}
			}))
			require.Less(t, hedgedShare, test.maxShare)
		})
	}
}

// delayHotKeys delays a tenth of the requests by 10 to 250 ms.
func (r *scriptedRegion) delayHotKeys(seed uint64) {
	random, draws := rand.New(rand.NewPCG(seed, 1)), map[RequestID]int{}
	r.getKeyDelay = func(id RequestID) time.Duration {
		if _, isDrawn := draws[id]; !isDrawn {
			draws[id] = random.IntN(256)
		}
		return time.Duration(max(draws[id]-230, 0)) * 10 * time.Millisecond
	}
}

// The hedged share of one seed varies between 0 and 0.8%.
func TestHotKeysCauseFewHedgesOnAverage(t *testing.T) {
	const seedCount = 20
	var meanShare float64
	for seed := range uint64(seedCount) {
		region := newScriptedRegion(t, 3, Options{})
		region.delayHotKeys(seed)
		region.runLoad(time.Second, nil)
		_, hedgedShare := summarizeOutcomes(t, region.runLoad(5*time.Second, nil))
		meanShare += hedgedShare / seedCount
	}
	require.Less(t, meanShare, 0.0035)
}

func TestDelayThatEveryNodeSharesCausesNoHedges(t *testing.T) {
	for name, prepare := range map[string]func(*scriptedRegion){
		"hot keys": func(region *scriptedRegion) { region.delayHotKeys(1) },
		"late results": func(region *scriptedRegion) {
			region.getKeyDelay = func(id RequestID) time.Duration { return time.Duration(60+id[15]/8) * time.Millisecond }
		},
		"late stamps": func(region *scriptedRegion) {
			for i := range region.nodes {
				region.nodes[i].stampDelay = time.Duration(30+3*i) * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := newScriptedRegion(t, 3, Options{})
			prepare(region)
			region.runLoad(time.Second, nil)
			_, hedgedShare := summarizeOutcomes(t, region.runLoad(5*time.Second, nil))
			require.Less(t, hedgedShare, 0.005)
			for _, node := range region.nodes {
				require.Greater(t, node.callCount, 1500)
			}
		})
	}
}

func TestHedgeBudgetBoundsDuplicates(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	region.hedgeBudget.tokens, region.nodes[0].isPaused = 0, true
	for range 100 {
		region.currentIndex = 0
		region.submitWrite()
	}
	region.advanceTime(100 * time.Millisecond)
	require.InDelta(t, 100*hedgeTokensPerRequest, region.nodes[1].hedgeCount, 1)
}

func TestBrokenStreamIsHedgedAtOnce(t *testing.T) {
	region := newScriptedRegion(t, 3, Options{MaxAttempts: 1})
	o := region.submitWrite()
	region.advanceTime(50 * time.Millisecond)
	region.disconnectNode(0)
	region.advanceTime(tickInterval)
	require.True(t, region.answerCall(1, &txn.Error{Code: txn.CodeOverloaded}).Hedge)
	require.ErrorIs(t, o.err, ErrOutcomeUnknown, "the call on the broken stream may have committed")
}

// The standby's results are late after a crash in its region, until it gets reports from another.
func TestBrokenStreamIsHedgedToAStalledStandby(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	o := region.submitWrite()
	region.advanceTime(50 * time.Millisecond)
	region.endpoints[1].lag = hedgeLag
	region.disconnectNode(0)
	region.advanceTime(tickInterval)
	require.Equal(t, []int{1}, region.getCallCounts()[1:])
	require.True(t, region.answerCall(1, nil).Hedge)
	require.Zero(t, o.result.RetryCount)
}

func TestMonitorKeepsRunningWithTheLongestAttemptTimeout(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{AttemptTimeout: math.MaxInt64})
	region.advanceTime(time.Second)
	region.submitWrite()
	index := region.findBusyNode()
	region.sendMessage(index, apicodec.Header{Acknowledgements: []apicodec.Acknowledgement{{FirstTag: region.nodes[index].calls[0].Tag, CallCount: 1, ResultDueIn: time.Second}}})
	region.advanceTime(20 * time.Millisecond)
	region.runLocked(func() { require.Less(t, region.runTick(region.now), busyPingInterval) })
}
