package simulation

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

var sharedServerRate = flag.Float64("shared-server-rate", 5000, "trades per second of the tests in shared_servers_test.go; 80000 takes minutes and 9 GB")

// stolenPercents holds, by region and group, the share of its CPU time that each of 30 virtual machines lost to other tenants.
var stolenPercents = [...][6]float64{
	{32, 26, 11, 24, 2, 16}, {47, 2, 61, 25, 25, 4}, {17, 62, 5, 30, 1, 26}, {2, 38, 33, 4, 28, 6}, {16, 37, 17, 60, 52, 53},
}

// startRandomStalls stops roles together, for stolenShare of the time until endTime. The stalls are lognormal, with a median of 4 ms.
func (s *script) startRandomStalls(h *host, stolenShare float64, endTime time.Duration, roles ...protocol.Role) {
	const medianStall, meanStall, maxStall = 4 * millisecond, 6600 * microsecond, 100 * millisecond
	var startStall func()
	startStall = func() {
		if s.now >= endTime {
			return
		}
		stall := min(time.Duration(float64(medianStall)*math.Exp(s.NormFloat64())), maxStall)
		for _, role := range roles {
			h.process.runners[role].starvedUntil = s.now + stall
		}
		s.scheduleEvent(stall+s.drawExponential(time.Duration(float64(meanStall)*(1-stolenShare)/stolenShare)), startStall)
	}
	s.scheduleEvent(s.drawUniform(0, maxStall), startStall)
}

// stealCPUTime stalls each thread of the server on h by itself.
func (s *script) stealCPUTime(h *host, stolenShare float64, endTime time.Duration) {
	s.startRandomStalls(h, stolenShare, endTime, protocol.RoleNetwork, protocol.RoleOrdering, protocol.RoleCoordinator)
	s.startRandomStalls(h, stolenShare, endTime, protocol.RoleExecution)
	s.startRandomStalls(h, stolenShare, endTime, protocol.RoleEvaluator)
}

// newMissionTrades returns a generator of the trades of scenarios/cluster/mission.toml: Zipf 0.7, two hot accounts, and receipts.
func (s *script) newMissionTrades() func() txn.Request {
	hot := [...]string{s.drawAccount(0), s.drawAccount(1)}
	drawAccount := func() string { return fmt.Sprintf("{z%d}/balance", int(1e6*math.Pow(0.016+0.984*s.Float64(), 1/0.3))) }
	return func() txn.Request {
		keys := []string{drawAccount(), drawAccount()}
		if first := s.IntN(2); s.drawBool(0.05) {
			if keys[0] = hot[first]; s.drawBool(0.11) {
				keys[1] = hot[1-first]
			}
		}
		for len(keys) < 4 && s.drawBool(0.5) {
			keys = append(keys, fmt.Sprintf("{r%d}/0", s.Uint64()))
		}
		return newTransfer(slices.Compact(keys)...)
	}
}

// newSharedServerProfile keeps execution half busy at sharedServerRate, as on 30 servers at 160,000 trades/s. See journal/thirty-servers.md.
func newSharedServerProfile() profile {
	world := newWorldProfile(len(stolenPercents[0]))
	world.AttemptCost = time.Duration(1.12 * float64(time.Second) / *sharedServerRate)
	world.Settings.Tuning.Execution.StepAttempts = int(*sharedServerRate / 300)
	for region := range stolenPercents {
		world.Delays[region][region] = 1500 * microsecond
	}
	return world
}

func TestRandomStallsOnEveryServerKeepTheContract(t *testing.T) {
	t.Parallel()
	const adaptationTime, duration = time.Second, 1500 * millisecond
	runScript(t, newSharedServerProfile(), func(s *script) {
		s.warmUp()
		endTime := s.now + adaptationTime + duration
		for _, h := range s.hosts {
			s.stealCPUTime(h, stolenPercents[s.layout.GetRegion(h.id)][s.layout.GetGroup(h.id)]/100, endTime)
		}
		clients := s.startExchangeClients(*sharedServerRate, adaptationTime+duration, s.newMissionTrades())
		s.runFor(adaptationTime)
		s.measureCost(clients, duration)
		s.runFor(clientTimeout)
		summary := s.summarizeTrades(clients, endTime-duration, endTime)
		require.Zero(t, summary.RefusalCount, "limit exceeded: refused calls")
		s.requireWithin(contractRatio, summary.loadSummary)
	})
}

// One server of each region stops, while seven others lose half of their CPU time. The test ends before the catch-up, whose records are not redundant.
func TestRestartsBesideSlowServersAddFewBytesBetweenRegions(t *testing.T) {
	t.Parallel()
	const adaptationTime, duration = 400 * millisecond, 600 * millisecond
	runScript(t, newSharedServerProfile(), func(s *script) {
		s.warmUp()
		var stopped []*host
		for region := range s.layout.RegionCount {
			stopped = append(stopped, s.getHost(region, region))
		}
		trades := s.startLoad(s.excludeHosts(stopped...), *sharedServerRate, 2*(adaptationTime+duration), s.newMissionTrades())
		s.runFor(adaptationTime)
		calmByteCount := s.countRemoteBytes(duration)
		for _, h := range []*host{s.getHost(0, 3), s.getHost(1, 0), s.getHost(1, 2), s.getHost(2, 1), s.getHost(3, 1), s.getHost(4, 3), s.getHost(4, 5)} {
			s.stealCPUTime(h, 0.5, trades.endTime)
		}
		for _, h := range stopped {
			s.crashHost(h, 0)
		}
		s.runFor(adaptationTime)
		amplification := s.countRemoteBytes(duration) / calmByteCount
		require.Zero(t, trades.summarizeCalls().ErrorCount, "limit exceeded: refused or failed calls")
		var violation error
		if amplification > 1.15 {
			violation = fmt.Errorf("a trade takes %.2f times the bytes between regions of a calm one", amplification)
		}
		knownbug.ExpectFailure(t, "restarts_amplify_traffic", violation)
	})
}
