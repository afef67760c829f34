package simulation

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

var windowGroupCount = flag.Int("window-groups", 6, "number of groups in the tests named TestOneCoordinatorGets")

// runScaledScript runs body on two groups whose attempts cost 25 times a server's, with base windows in proportion.
func runScaledScript(t *testing.T, body func(s *script)) {
	t.Helper()
	t.Parallel()
	world := newWorldProfile(2)
	world.Settings.Tuning.Coordinator.BaseWindow /= 25
	runScript(t, world, func(s *script) {
		s.warmUp()
		body(s)
	})
}

func (s *script) startExchangeClients(rate float64, duration time.Duration, newContent func() txn.Request) (clients []*exchangeClient) {
	for region := range s.layout.RegionCount {
		clients = append(clients, s.startExchangeClient(region, rate/float64(s.layout.RegionCount), duration, newContent))
	}
	return clients
}

func TestStallRefusesNothing(t *testing.T) {
	const stall = 300 * millisecond
	pauseHosts := func(hosts []*host) {
		for _, h := range hosts {
			h.process.pausedUntil = h.process.now + stall
		}
	}
	for name, startStall := range map[string]func(s *script, clients []*exchangeClient){
		"clients": func(s *script, clients []*exchangeClient) {
			for _, c := range clients {
				c.stalledUntil = s.now + stall
			}
		},
		"node":      func(s *script, _ []*exchangeClient) { pauseHosts(s.hosts[:1]) },
		"region":    func(_ *script, clients []*exchangeClient) { pauseHosts(clients[0].nodes) },
		"all nodes": func(s *script, _ []*exchangeClient) { pauseHosts(s.hosts) },
	} {
		t.Run(name, func(t *testing.T) {
			runScaledScript(t, func(s *script) {
				stallTime := s.now + 600*millisecond
				clients := s.startExchangeClients(4400, 3200*millisecond, s.drawTrade) // Two thirds of the capacity.
				s.runFor(stallTime - s.now)
				startStall(s, clients)
				s.runFor(3 * time.Second)
				all := s.summarizeTrades(clients, 0, s.now)
				require.Zero(t, all.RefusalCount+all.ErrorCount, "limit exceeded: refused or failed calls")
				s.requireWithin(1.6, s.summarizeTrades(clients, stallTime+stall+2*time.Second, s.now).loadSummary)
			})
		})
	}
}

// The burst exceeds the budget for duplicate attempts. Its batches are dropped, because their coordinator stalls before it sends them.
func TestDroppedBurstIsStampedAgainAtOnce(t *testing.T) {
	t.Parallel()
	world := newWorldProfile(2)
	world.AttemptCost = 0
	runScript(t, world, func(s *script) {
		s.warmUp()
		coordinator := s.getHost(3, 0)
		coordinator.process.runners[protocol.RoleNetwork].starvedUntil = s.now + 50*millisecond
		s.requireWithin(1.7, s.startLoad([]*host{coordinator}, 300_000, 10*millisecond, s.drawTrade).summarizeCalls())
	})
}

// All nodes coordinate, and an equal share of the base window would be the minimum, as in a cluster of 1,000 nodes.
func TestOneCoordinatorGetsTheWindowThatOthersDoNotUse(t *testing.T) {
	t.Parallel()
	world := newWorldProfile(*windowGroupCount)
	world.AttemptCost, world.Settings.Tuning.Coordinator.BaseWindow = 0, 32**windowGroupCount
	runScript(t, world, func(s *script) {
		s.warmUp()
		s.startLoad(s.hosts, 3*float64(len(s.hosts)), 2*time.Second, func() txn.Request { return newTransfer(s.drawAccount(0)) })
		s.runFor(time.Second)
		hot := s.drawAccount(0)
		s.requireWithin(1.3, s.startLoad(s.hosts[:1], 100*float64(*windowGroupCount), time.Second, func() txn.Request { return newTransfer(hot) }).summarizeCalls())
	})
}

// The groups' sustained load fills the base window, as 180,000 trades/s do on six groups. Clients then move a region's calls to an idle node.
func TestLoadThatMovesBetweenCoordinatorsDoesNotWait(t *testing.T) {
	t.Parallel()
	const region, regionRate, warmUpDuration, stepDuration = 3, 800, 2500 * millisecond, 500 * millisecond
	world := newWorldProfile(3)
	world.AttemptCost, world.Settings.Tuning.Coordinator.BaseWindow = 0, 160
	runScript(t, world, func(s *script) {
		s.warmUp()
		s.startLoad(s.getHostsOutsideRegions(region), 4*regionRate, warmUpDuration+3*stepDuration, s.drawTrade)
		s.startLoad([]*host{s.getHost(region, 2)}, regionRate, warmUpDuration, s.drawTrade)
		s.runFor(warmUpDuration)
		whileHealthy := s.startLoad([]*host{s.getHost(region, 0)}, regionRate, 2*stepDuration, s.drawTrade)
		s.runFor(stepDuration)
		s.getHost(region, 2).process.pausedUntil = never
		s.runFor(stepDuration)
		whilePaused := s.startLoad([]*host{s.getHost(region, 1)}, regionRate, stepDuration, s.drawTrade)
		s.requireWithin(1.2, whileHealthy.summarizeInterval(0, whileHealthy.endTime-3*stepDuration/2))
		s.requireWithin(1.6, whilePaused.summarizeCalls())
		s.getHost(region, 2).process.pausedUntil = 0
	})
}

func TestSlowNodeInEveryRegionAddsFewBytesBetweenRegions(t *testing.T) {
	runWorldScript(t, 6, func(s *script) {
		const duration = 1500 * millisecond
		measureBytesPerTrade := func() float64 {
			clients := s.startExchangeClients(4000, duration, s.drawTrade)
			byteCount := s.countRemoteBytes(duration + 400*millisecond)
			return byteCount / float64(s.summarizeTrades(clients, 0, s.now).ResultCount)
		}
		calmBytes := measureBytesPerTrade()
		s.throttleOnePerRegion(duration)
		slowBytes := measureBytesPerTrade()
		t.Logf("%.0f bytes per trade, and %.0f without slow nodes", slowBytes, calmBytes)
		require.Less(t, slowBytes, 1.15*calmBytes, "limit exceeded: bytes between regions")
	})
}
