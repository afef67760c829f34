package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// measureHotTradesWithMissingReplicas removes the replica of one of three groups from every region, whose evaluator then needs reports from other regions.
// In warmFraction of the trades, the second account is one of 300 that form short chains of their own.
func measureHotTradesWithMissingReplicas(t *testing.T, attemptCost time.Duration, warmFraction float64) (summary loadSummary) {
	const groupCount = 3
	t.Parallel()
	world := newWorldProfile(groupCount)
	world.AttemptCost = attemptCost
	runScript(t, world, func(s *script) {
		s.warmUp()
		var crashed []*host
		for region := range s.layout.RegionCount {
			crashed = append(crashed, s.getHost(region, region%groupCount))
			s.crashHost(crashed[region], 0)
		}
		s.runFor(1200 * millisecond)
		coordinators := s.excludeHosts(crashed...)
		s.requireWithin(contractRatio, s.startLoad(coordinators, 300, 500*millisecond, s.drawTrade).summarizeCalls())
		newHotTrade, warm := s.newHotTrades(groupCount), make([]string, 300)
		for index := range warm {
			warm[index] = s.drawAccount(index % groupCount)
		}
		summary = s.startLoad(coordinators, 6000, 600*millisecond, func() txn.Request {
			trade := newHotTrade()
			if s.drawBool(warmFraction) {
				return newTransfer(drawElement(s.scheduler, trade.Operations[0].Key, s.drawAccount(s.IntN(groupCount))), drawElement(s.scheduler, warm...))
			}
			return trade
		}).summarizeCalls()
		require.Zero(t, summary.ErrorCount)
	})
	return summary
}

// An attempt costs what it does on a slow server.
func TestHotAccountsKeepLatencyWithAReplicaMissingInEveryRegion(t *testing.T) {
	require.LessOrEqual(t, measureHotTradesWithMissingReplicas(t, 30*microsecond, 0.4).MaxRatio, 2.45, "limit exceeded: latency")
}

// The attempts on the hot accounts take most of the time of their groups' execution.
func TestHotAccountsNearCapacityKeepLatencyWithAReplicaMissingInEveryRegion(t *testing.T) {
	expectContractMiss(t, "hot_chains_without_local_replicas", measureHotTradesWithMissingReplicas(t, 200*microsecond, 0).MaxRatio)
}
