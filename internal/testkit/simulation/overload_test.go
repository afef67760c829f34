package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// scaledCapacity is the rate of drawTrade that runScaledScript can complete.
const scaledCapacity = 6600

// countRemoteBytes runs the cluster for duration, and returns its bytes between regions.
func (s *script) countRemoteBytes(duration time.Duration) (byteCount float64) {
	s.network.observeFrame = func(from, to topology.NodeID, data []byte) {
		if s.layout.GetRegion(from) != s.layout.GetRegion(to) {
			byteCount += float64(len(data))
		}
	}
	s.runFor(duration)
	s.network.observeFrame = nil
	return byteCount
}

// measureCost runs the cluster for duration, and returns its bytes between regions and its CPU seconds, per result of clients.
func (s *script) measureCost(clients []*exchangeClient, duration time.Duration) (byteCount, cpuSeconds float64) {
	addCPUTime := func(sign float64) {
		for _, h := range s.hosts {
			cpuSeconds += sign * h.process.processor.usedTime.Seconds()
		}
	}
	addCPUTime(-1)
	byteCount = s.countRemoteBytes(duration)
	addCPUTime(1)
	resultCount := float64(countResults(clients, s.now-duration, s.now))
	s.t.Logf("%.0f results per second, each with %.0f bytes and %.0f µs", resultCount/duration.Seconds(), byteCount/resultCount, 1e6*cpuSeconds/resultCount)
	return byteCount / resultCount, cpuSeconds / resultCount
}

func TestTwiceTheCapacityWithHedgesAndRetriesKeepsThroughput(t *testing.T) {
	runScaledScript(t, func(s *script) {
		const duration = 4 * time.Second
		startTime := s.now
		excess := s.startExchangeClients(2*scaledCapacity, duration, s.drawTrade)
		s.runFor(time.Second)
		byteCount, cpuSeconds := s.measureCost(excess, duration-time.Second)
		after := s.startExchangeClients(scaledCapacity/2, 3*time.Second, s.drawTrade)
		s.runFor(2 * time.Second)
		calmByteCount, calmCPUSeconds := s.measureCost(after, time.Second)
		s.runFor(clientTimeout)
		steady := s.summarizeTrades(excess, startTime+duration/2, startTime+duration)
		for second := startTime + time.Second; second < startTime+duration; second += time.Second {
			require.Greater(t, float64(countResults(excess, second, second+time.Second)), 0.9*scaledCapacity, "limit exceeded: throughput")
		}
		// An attempt costs less under a backlog, unless the windows oscillate.
		meanRate := float64(countResults(excess, startTime+time.Second, startTime+duration)) / (duration - time.Second).Seconds()
		require.Greater(t, meanRate, 1.08*scaledCapacity, "limit exceeded: mean throughput")
		require.Zero(t, steady.UnknownCount, "limit exceeded: unknown outcomes")
		require.Less(t, steady.MedianRatio, 3.0, "limit exceeded: latency")
		require.Less(t, steady.HedgeCount, steady.ResultCount/100, "limit exceeded: hedges")
		require.Less(t, byteCount, 1.15*calmByteCount, "limit exceeded: bytes between regions")
		require.Less(t, cpuSeconds, 1.15*calmCPUSeconds, "limit exceeded: CPU time")
		s.requireWithin(1.6, s.summarizeTrades(after, startTime+duration+time.Second, s.now).loadSummary)
	})
}

// The base windows hold over a second of work, and the accounts have a Zipf distribution, as in scenarios/hot_overload.toml.
func TestBurstOnHotAccountsLeavesNoStandingQueue(t *testing.T) {
	t.Parallel()
	world := newWorldProfile(2)
	world.Settings.Tuning.Coordinator.BaseWindow /= 5
	runScript(t, world, func(s *script) {
		const duration = 2500 * millisecond
		accounts := make([]string, 20_000)
		for index := range accounts {
			accounts[index] = s.drawAccount(index % 2)
		}
		drawAccount := func() string { return accounts[int(math.Pow(float64(len(accounts)), s.Float64()))-1] }
		drawTrade := func() txn.Request { return newTransfer(drawAccount(), drawAccount()) }
		s.warmUp()
		startTime := s.now
		excess := s.startExchangeClients(5*scaledCapacity, duration, drawTrade)
		s.runFor(duration)
		after := s.startExchangeClients(scaledCapacity/3, 2*time.Second, drawTrade)
		s.runFor(2*time.Second + clientTimeout)
		burst := s.summarizeTrades(excess, 0, s.now)
		require.Zero(t, burst.UnknownCount, "limit exceeded: unknown outcomes")
		require.Less(t, burst.MedianRatio, 3.0, "limit exceeded: latency")
		s.requireWithin(1.75, s.summarizeTrades(after, startTime+duration+1500*millisecond, s.now).loadSummary)
	})
}

// newHotOverloadTrades returns a generator of the trades of scenarios/hot_overload.toml outside its burst: Zipf 0.9, and three hot accounts.
func (s *script) newHotOverloadTrades() func() txn.Request {
	hot := [...]string{s.drawAccount(0), s.drawAccount(1), s.drawAccount(2)}
	drawAccount := func() string { return fmt.Sprintf("{z%d}/balance", int(math.Pow(1+2.53*s.Float64(), 10))) }
	return func() txn.Request {
		keys := []string{drawAccount(), drawAccount()}
		if first := s.IntN(len(hot)); s.drawBool(0.3) {
			if keys[0] = hot[first]; s.drawBool(0.25) {
				keys[1] = hot[(first+1+s.IntN(2))%len(hot)]
			}
		}
		return newTransfer(slices.Compact(keys)...)
	}
}

// measureStall runs an eighth of scenarios/hot_overload.toml, with the stall that startStall begins.
func measureStall(t *testing.T, attemptCost time.Duration, startStall func(s *script, clients []*exchangeClient)) (summary exchangeSummary) {
	const scale, remainingTime = 8, 2600 * millisecond
	world := newWorldProfile(3)
	world.AttemptCost, world.Settings.QueueBytes = attemptCost, 176<<20/scale
	world.Settings.Tuning.Coordinator.BaseWindow /= scale
	runScript(t, world, func(s *script) {
		s.warmUp()
		clients := s.startExchangeClients(40_000/scale, time.Second+remainingTime, s.newHotOverloadTrades())
		s.runFor(time.Second)
		s.requireWithin(1.75, s.summarizeTrades(clients, 0, s.now-400*millisecond).loadSummary)
		startStall(s, clients)
		s.runFor(remainingTime + clientTimeout)
		summary = s.summarizeTrades(clients, 0, s.now)
	})
	return summary
}

// stallAllDisks makes calls wait for admission while the groups' delay peaks.
func stallAllDisks(s *script, _ []*exchangeClient) {
	for _, h := range s.hosts {
		h.disk.stalledUntil = s.now + 600*millisecond
	}
}

func TestStallOfAllDisksRefusesNothing(t *testing.T) {
	t.Parallel()
	summary := measureStall(t, 240*microsecond, stallAllDisks)
	require.Zero(t, summary.RefusalCount+summary.ErrorCount, "limit exceeded: refused or failed calls")
}

func TestStallOfAllDisksNearTheCapacityRefusesNothing(t *testing.T) {
	t.Parallel()
	require.Zero(t, measureStall(t, 310*microsecond, stallAllDisks).ErrorCount, "limit exceeded: trades without a result")
}

func TestStallOfAllNodesAndClientsNearTheCapacityRefusesNothing(t *testing.T) {
	t.Parallel()
	summary := measureStall(t, 310*microsecond, func(s *script, clients []*exchangeClient) {
		for _, h := range s.hosts {
			h.process.pausedUntil = s.now + 300*millisecond
		}
		for _, c := range clients {
			c.stalledUntil = s.now + 300*millisecond
		}
	})
	require.Zero(t, summary.ErrorCount, "limit exceeded: trades without a result")
}

// A trade then takes about 0.8 s of its timeout of 1.5 s.
func TestSlowSyncsOfAllDisksRefuseNothing(t *testing.T) {
	t.Parallel()
	summary := measureStall(t, 160*microsecond, func(s *script, _ []*exchangeClient) {
		for _, h := range s.hosts {
			h.disk.minSyncLatency = 300 * millisecond
			s.scheduleEvent(2500*millisecond, func() { h.disk.minSyncLatency = 0 })
		}
	})
	require.Zero(t, summary.ErrorCount, "limit exceeded: trades without a result")
}

// The cluster completes 5,000 trades per second, as on a host with too few cores, and has the default windows.
func TestBurstLeavesNoOutcomeUnknown(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		clients := s.startExchangeClients(40_000, 350*millisecond, s.drawTrade)
		s.runFor(2 * clientTimeout)
		require.Zero(t, s.summarizeTrades(clients, 0, s.now).UnknownCount, "limit exceeded: unknown outcomes")
	})
}
