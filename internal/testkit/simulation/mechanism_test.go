package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Each test here fails without one latency mechanism; package mechanismtest
// shows that. The limits are in simulated time.

func runWorldScript(t *testing.T, groupCount int, body func(s *script)) {
	t.Helper()
	t.Parallel()
	runScript(t, newWorldProfile(groupCount), func(s *script) {
		s.warmUp()
		body(s)
	})
}

func TestPausedRelaysMakeNoBatchLate(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		trades := s.startLoad(s.hosts[:1], 500, time.Second, func() txn.Request { return newTransfer(s.drawAccount(2)) })
		s.runFor(500 * millisecond)
		for _, relay := range s.getReplicas(0)[1:] {
			relay.process.pausedUntil = s.now + 200*millisecond
		}
		s.requireWithin(1.6, trades.summarizeCalls())
	})
}

// throttleOnePerRegion makes one node of every region run for 1 ms in 12, and returns the others.
func (s *script) throttleOnePerRegion(duration time.Duration) (others []*host) {
	var throttled []*host
	for region := range s.layout.RegionCount {
		h := s.getHost(region, region%s.layout.GroupCount)
		h.process.throttleProcess(12*millisecond, duration)
		throttled = append(throttled, h)
	}
	return s.excludeHosts(throttled...)
}

func TestSlowNodeInEveryRegionKeepsLatency(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		const duration = 3 * time.Second
		s.requireWithin(1.7, s.startLoad(s.throttleOnePerRegion(duration), 2000, duration, s.drawTrade).summarizeCalls())
	})
}

// newHotTrades returns a generator of trades between two accounts in the groups 0 and 1, and
// of trades of each of them with other accounts.
func (s *script) newHotTrades(groupCount int) func() txn.Request {
	hot := [...]string{s.drawAccount(0), s.drawAccount(1)}
	return func() txn.Request {
		if first := s.IntN(2); s.drawBool(0.5) {
			return newTransfer(hot[first], hot[1-first])
		}
		return newTransfer(hot[s.IntN(2)], s.drawAccount(s.IntN(groupCount)))
	}
}

func TestHotAccountsWithSlowNodeInEveryRegionKeepLatency(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		const duration = 3 * time.Second
		s.requireWithin(contractRatio, s.startLoad(s.throttleOnePerRegion(duration), 2000, duration, s.newHotTrades(4)).summarizeCalls())
	})
}

// Region 0 has asked regions 0 and 1 for results. The first lacks the home group, and the second a participant.
func TestSubstituteSendsTheResultsThatBothAskedRegionsLack(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		s.startLoad(s.getReplicas(2), 300, 800*millisecond, s.drawTrade)
		hot := s.drawAccount(1)
		trades := s.startLoad(s.hosts[:1], 500, 800*millisecond, func() txn.Request { return newTransfer(s.drawAccount(3), hot) })
		s.runFor(400 * millisecond)
		for _, h := range []*host{s.getHost(0, 3), s.getHost(1, 1)} {
			h.process.pausedUntil = s.now + 500*millisecond
		}
		s.requireWithin(1.85, trades.summarizeCalls())
	})
}

func TestHotAccountsKeepLatency(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		s.requireWithin(1.8, s.startLoad(s.hosts, 2000, 2*time.Second, s.newHotTrades(4)).summarizeCalls())
	})
}

func TestHotAccountsKeepLatencyWhenEvaluatorsPause(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		var evaluators []*host
		for region := range s.layout.RegionCount {
			evaluators = append(evaluators, s.getHost(region, s.getHost(region, 0).process.view.EvaluatorGroup))
		}
		// The evaluators start in group 3, which thus loses its majority.
		trades := s.startLoad(s.excludeHosts(slices.Concat(evaluators, s.getReplicas(3))...), 2000, 2*time.Second, s.newHotTrades(3))
		s.runFor(500 * millisecond)
		for _, h := range evaluators {
			h.process.pausedUntil = s.now + 2*time.Second
		}
		summary := trades.summarizeCalls()
		s.requireWithin(contractRatio, summary)
		require.Less(t, summary.MedianRatio, 1.17, "limit exceeded: median latency")
	})
}

// Both replicas that region 0 asks for the results of group 1 pause at once.
func TestPausesOfBothResultSourcesKeepLatency(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		paused := s.getReplicas(1)[:2]
		trades := s.startLoad(s.excludeHosts(paused...), 1500, time.Second, s.drawTrade)
		s.runFor(500 * millisecond)
		for _, h := range paused {
			h.process.pausedUntil = s.now + 900*millisecond
		}
		s.requireWithin(2.33, trades.summarizeCalls())
	})
}

func TestHedgeGetsResultOfAttemptInFlight(t *testing.T) {
	runWorldScript(t, 4, func(s *script) {
		for pausedCount := 1; pausedCount <= 2; pausedCount++ {
			coordinator := s.hosts[0]
			trade := s.newRequest(newTransfer(s.drawAccount(3)), coordinator)
			s.sendCall(coordinator, &call{request: trade})
			s.runFor(10 * millisecond)
			for range pausedCount {
				coordinator.process.pausedUntil, coordinator = s.now+time.Second, s.hosts[s.layout.GetStandby(coordinator.id)]
			}
			s.runFor(190 * millisecond) // A client hedges when the result is overdue.
			hedges := load{script: s, endTime: s.now + 1, calls: []*call{s.sendCall(coordinator, &call{request: trade, hedge: true})}}
			s.requireWithin(1.9, hedges.summarizeCalls())
			s.warmUp()
		}
	})
}

// Coordinators stall between stamping and sending.
func TestBatchThatIsLateInItsRegionCostsNoDetour(t *testing.T) {
	checkLateBatches(t, 1.6, func(s *script, coordinator *host, stall time.Duration) {
		coordinator.process.runners[protocol.RoleNetwork].starvedUntil = s.now + stall
	})
}

// The frames that carry the batch between the regions stall.
func TestLateBatchCostsOneDetour(t *testing.T) {
	checkLateBatches(t, 2.3, func(s *script, coordinator *host, stall time.Duration) {
		region := s.layout.GetRegion(coordinator.id)
		s.scheduleEvent(15*millisecond, s.network.addLinkFault(stall, func(from, to topology.NodeID) bool {
			return s.layout.GetRegion(from) == region && s.layout.GetRegion(to) != region
		}))
	})
}

// checkLateBatches delays batches so that only far replicas would find them late. The stall itself is not counted.
func checkLateBatches(t *testing.T, maxRatio float64, startStall func(s *script, coordinator *host, stall time.Duration)) {
	runWorldScript(t, 2, func(s *script) {
		var ratios []float64
		for stall := 20 * millisecond; stall <= 60*millisecond; stall += 5 * millisecond {
			for _, coordinator := range s.getReplicas(0) {
				s.startLoad(s.getReplicas(1), 500, 150*millisecond, s.drawTrade) // Idle slots would close later.
				startStall(s, coordinator, stall)
				late := s.sendCall(coordinator, &call{request: s.newRequest(newTransfer(s.drawAccount(1)), coordinator)})
				require.Nil(t, s.waitForReply(late).Err)
				ratios = append(ratios, s.getRatio(late)*(1-float64(stall)/float64(late.replyTime-late.request.invokeTime)))
			}
		}
		slices.Sort(ratios)
		slowest := ratios[len(ratios)*3/4:]
		t.Logf("the slowest quarter has the ratios %.2f", slowest)
		var meanRatio float64
		for _, ratio := range slowest {
			meanRatio += ratio / float64(len(slowest))
		}
		require.Less(t, meanRatio, maxRatio, "limit exceeded: latency")
		require.LessOrEqual(t, slices.Max(slowest), contractRatio, "limit exceeded: latency")
	})
}

func TestHabituallyLateCoordinatorAddsMargin(t *testing.T) {
	for _, stall := range []time.Duration{20 * millisecond, 25 * millisecond} { // The second makes the node starved.
		t.Run(stall.String(), func(t *testing.T) { checkLateCoordinator(t, stall) })
	}
}

// checkLateCoordinator makes batches often leave up to stall after their stamps, which no link delay shows.
func checkLateCoordinator(t *testing.T, stall time.Duration) {
	runWorldScript(t, 2, func(s *script) {
		coordinator := s.getHost(3, 0)
		s.startLoad(s.getReplicas(1), 500, 4*time.Second, s.drawTrade) // Idle slots would close later.
		for delay := 100 * millisecond; delay < 4*time.Second; delay += 100 * millisecond {
			s.scheduleEvent(delay, func() { coordinator.process.runners[protocol.RoleNetwork].starvedUntil = s.now + stall })
		}
		trades := s.startLoad([]*host{coordinator}, 200, 4*time.Second, func() txn.Request { return newTransfer(s.drawAccount(1)) })
		summary := trades.summarizeInterval(s.now+time.Second, trades.endTime)
		require.Less(t, summary.RestampedCount, summary.ResultCount/50, "limit exceeded: restamped calls")
	})
}

// The batches of region 0 reach three replicas of five, so they need a second round.
func TestUndecidedBatchDelaysNoUnrelatedAttempt(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		s.network.blockLinks(func(from, to topology.NodeID) bool { return from == 0 && to >= 3 })
		s.startLoad(s.hosts[:1], 200, 2*time.Second, s.drawTrade)
		s.requireWithin(1.2, s.startLoad(s.hosts[1:3], 200, 2*time.Second, s.drawTrade).summarizeCalls())
	})
}

// Region 0 has the shortest longest round trip, so the same milliseconds weigh most there.
func TestCloseDelayShortensStampsOfCentralRegion(t *testing.T) {
	t.Parallel()
	const seedCount = 10 // The median of one seed with the pause varies between 0.95 and 1.01.
	var meanMedian float64
	for index := range uint64(seedCount) {
		runSeededScript(t, *scriptSeed+index, newWorldProfile(2), func(s *script) {
			s.warmUp()
			newTrade := func() txn.Request { return newTransfer(s.drawAccount(1)) }
			require.Less(t, s.startLoad(s.hosts[:1], 200, time.Second, newTrade).summarizeCalls().MedianRatio, 0.93, "limit exceeded: median latency")
			trades := s.startLoad(s.hosts[:1], 200, time.Second, newTrade)
			s.runFor(300 * millisecond)
			s.getHost(0, 1).process.pausedUntil = s.now + 300*millisecond
			summary := trades.summarizeCalls()
			s.requireWithin(1.5, summary)
			meanMedian += summary.MedianRatio / seedCount
		})
	}
	require.Less(t, meanMedian, 1.0, "limit exceeded: median latency with a pause")
}

// checkOverload offers newExcess at excessRate, which is several times capacity, and then at
// half of capacity. The calls of newUnrelated must not notice.
func (s *script) checkOverload(excessRate, capacity float64, newExcess, newUnrelated func() txn.Request) {
	const duration = 4 * time.Second
	startTime := s.now
	unrelated := s.startLoad(s.hosts, 100, duration+2*time.Second, newUnrelated)
	excess := s.startLoad(s.hosts, excessRate, duration, newExcess)
	s.runFor(duration)
	after := s.startLoad(s.hosts, capacity/2, 2*time.Second, newExcess)

	excess.summarizeInterval(0, startTime+duration/2)
	steady := excess.summarizeInterval(startTime+duration/2, excess.endTime)
	recovered := after.summarizeInterval(after.endTime-time.Second, after.endTime)
	s.requireWithin(1.6, unrelated.summarizeCalls())
	s.requireWithin(1.6, recovered)
	require.Greater(s.t, float64(steady.ResultCount), 0.8*capacity*(duration/2).Seconds(), "limit exceeded: throughput")
	require.Less(s.t, steady.MedianRatio, 3.0, "limit exceeded: latency")
}

func TestOverloadedGroupRefusesOnlyItsOwnRequests(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		s.checkOverload(10_000, 4500, func() txn.Request { return newTransfer(s.drawAccount(1)) }, func() txn.Request { return newTransfer(s.drawAccount(0)) })
	})
}

// A scan holds its partition until the disk answers, which limits the partition's rate.
func TestOverloadedPartitionRefusesOnlyItsOwnRequests(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		hot := s.drawAccount(0)
		request := newTransfer(hot)
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Scan, Key: hot})
		s.checkOverload(2500, 900, func() txn.Request { return request }, s.drawTrade)
	})
}
