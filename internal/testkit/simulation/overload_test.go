package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// scaledCapacity is the rate of drawTrade that runScaledScript can complete.
const scaledCapacity = 6600

// measureCost runs the cluster for duration, and returns its bytes between regions and its CPU seconds, per result of clients.
func (s *script) measureCost(clients []*exchangeClient, duration time.Duration) (byteCount, cpuSeconds float64) {
	addCPUTime := func(sign float64) {
		for _, h := range s.hosts {
			cpuSeconds += sign * h.process.processor.usedTime.Seconds()
		}
	}
	s.network.observeFrame = func(from, to topology.NodeID, data []byte) {
		if s.layout.GetRegion(from) != s.layout.GetRegion(to) {
			byteCount += float64(len(data))
		}
	}
	addCPUTime(-1)
	s.runFor(duration)
	addCPUTime(1)
	s.network.observeFrame = nil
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
