package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// addItems extends each trade of drawTrade by one to four values of valueBytes, in the partitions of its accounts.
func (s *script) addItems(valueBytes int, drawTrade func() txn.Request) func() txn.Request {
	value := make([]byte, valueBytes)
	return func() txn.Request {
		content := drawTrade()
		for range drawElement(s.scheduler, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4) {
			tag, _, _ := strings.Cut(drawElement(s.scheduler, content.Operations...).Key, "}")
			content.Operations = append(content.Operations, txn.Operation{Kind: txn.Put, Key: fmt.Sprintf("%s}/item/%d", tag, s.Uint32()), Value: value})
		}
		return content
	}
}

// The evaluator holds a few slots of the burst. With one region, no other supplies the reports of a chain that it has lost.
func TestHotChainsThatOverflowTheEvaluatorRecoverAfterABurst(t *testing.T) {
	t.Parallel()
	const rate, calmDuration, burstDuration, maxRecoveryDuration, checkDuration = 12_000, 300 * millisecond, 300 * millisecond, 1200 * millisecond, 400 * millisecond
	world := newCalmProfile(1, 3)
	world.CachedReadRate, world.Delays[0][0], world.Settings.QueueBytes = 1, 4*millisecond, 8<<20
	runScript(t, world, func(s *script) {
		s.activateMaxVersion()
		s.runFor(time.Second)
		drawTrade := s.addItems(160, s.newHotOverloadTrades())
		clients := []*exchangeClient{s.startExchangeClient(0, rate, calmDuration+burstDuration+maxRecoveryDuration+checkDuration, drawTrade)}
		s.runFor(calmDuration)
		s.startExchangeClient(0, 7*rate, burstDuration, drawTrade)
		s.runFor(burstDuration + maxRecoveryDuration)
		checkTime := s.now
		s.runFor(checkDuration + clientTimeout)
		summary := s.summarizeTrades(clients, checkTime, s.now)
		require.Positive(t, summary.RefusalCount, "the burst is no overload")
		require.Zero(t, summary.ErrorCount, "limit exceeded: trades without a result")
	})
}

// overloadNetworkThread adds a burst to a load that keeps the thread of network, ordering and coordinator about 80% busy.
// It returns the burst's unknown outcomes, and the calls that fail more than 2 s after it. The checks of a script would double its time.
func overloadNetworkThread(t *testing.T, seed uint64) (unknownCount, lateErrorCount int) {
	const calmDuration, burstDuration, maxRecoveryDuration, checkDuration = 800 * millisecond, time.Second, 2 * time.Second, 1500 * millisecond
	scenario := newFullSizeScenario()
	scenario.GroupCount, scenario.Scale, scenario.LocalDelay = 3, 8, 4*millisecond
	world := scenario.newProfile()
	world.Settings.QueueBytes = 176 << 20 / int(scenario.Scale)
	s := &script{newCluster(newScheduler(seed), world, Options{}), t}
	startClients := func(rate float64, duration time.Duration) []*exchangeClient {
		clients := s.startExchangeClients(rate/scenario.Scale, duration, s.addItems(830, s.newHotOverloadTrades()))
		for _, c := range clients {
			c.allowedWait = 4*scenario.LocalDelay + 4*millisecond
		}
		return clients
	}
	require.NoError(t, s.catchFailure(func() {
		s.initializeCluster()
		s.activateMaxVersion()
		s.stopChecks()
		s.warmUp()
		for _, h := range s.hosts {
			s.shareMachine(h, 0.02, s.now+calmDuration+burstDuration+maxRecoveryDuration+checkDuration)
		}
		clients := startClients(40_000, calmDuration+burstDuration+maxRecoveryDuration+checkDuration)
		s.runFor(calmDuration)
		if s.summarizeTrades(clients, 0, s.now).RefusalCount > 0 { // The burst would not be the cause.
			return
		}
		burst := startClients(260_000, burstDuration)
		s.runFor(burstDuration + maxRecoveryDuration)
		earlierCount := s.summarizeTrades(clients, 0, s.now).RefusalCount
		s.runFor(checkDuration)
		unknownCount, lateErrorCount = s.summarizeTrades(burst, 0, s.now).UnknownCount, s.summarizeTrades(clients, 0, s.now).RefusalCount-earlierCount
	}))
	return unknownCount, lateErrorCount
}

// Not every seed shows both bugs, so the test ends at the first that does.
func TestOverloadOfTheNetworkThreadEndsWithItsBurst(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 5
	var unknownViolation, recoveryViolation error
	for seed := *scriptSeed; seed < *scriptSeed+maxSeedCount && (unknownViolation == nil || recoveryViolation == nil); seed++ {
		unknownCount, lateErrorCount := overloadNetworkThread(t, seed)
		if unknownCount > 0 {
			unknownViolation = fmt.Errorf("seed %d: %d calls of the burst have an unknown outcome", seed, unknownCount)
		}
		if lateErrorCount > 0 {
			recoveryViolation = fmt.Errorf("seed %d: %d calls fail more than 2 s after the burst", seed, lateErrorCount)
		}
	}
	knownbug.ExpectFailure(t, "burst_fills_base_windows", unknownViolation)
	knownbug.ExpectFailure(t, "restamps_sustain_overload", recoveryViolation)
}
