package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
)

// newReducedScenario has three times the load of the hot accounts, and pauses the evaluators. Its total load grows with
// groupCount. It is scaled as far as its utilizations and chains permit.
func newReducedScenario(groupCount int) fullSizeScenario {
	scenario := newFullSizeScenario()
	growth := float64(groupCount) / float64(scenario.GroupCount)
	scenario.Rate, scenario.Scale = growth*scenario.Rate, 16*max(growth, 1)
	scenario.GroupCount, scenario.HotRate, scenario.PausesEvaluators = groupCount, 3*scenario.HotRate, true
	scenario.RampTime, scenario.Duration = 200*millisecond, time.Second
	return scenario
}

// runFullSizeScript returns after the checks of a scripted test.
func runFullSizeScript(t *testing.T, scenario fullSizeScenario) (l *fullSizeLoad) {
	t.Helper()
	runScript(t, scenario.newProfile(), func(s *script) {
		s.activateMaxVersion()
		l = s.startFullSizeLoad(scenario)
		l.waitForResults()
	})
	return l
}

// requireContract requires that none of samples is refused, and that their quantile is at most contractRatio.
func requireContract(t *testing.T, samples sampleList, quantile float64) {
	t.Helper()
	require.NotEmpty(t, samples)
	t.Logf("%s; the slowest: %+v", samples.formatQuantiles(), samples[len(samples)-1])
	require.Zero(t, samples.countRefused(), "limit exceeded: refused or failed calls")
	require.LessOrEqual(t, samples.getQuantile(quantile), contractRatio, "limit exceeded: latency")
}

// The cases are serial, because each uses several cores and up to 3 GB.
func TestLargeClusterHasAReserveForHotAccounts(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates up to 200 nodes under load")
	}
	t.Parallel()
	for _, groupCount := range []int{6, 22, 40} {
		t.Run(fmt.Sprintf("%d groups", groupCount), func(t *testing.T) {
			scenario := newReducedScenario(groupCount)
			scenario.StolenShare = 0 // One rare stall makes more trades late than so short a run permits.
			requireContract(t, runFullSizeScript(t, scenario).selectClasses(tradeClasses...), 0.9999)
		})
	}
	t.Run("no collapse with the measured stalls", func(t *testing.T) {
		scenario := newReducedScenario(22)
		scenario.Duration = 2 * time.Second
		requireContract(t, runFullSizeScript(t, scenario).selectClasses(ordinaryTrade), 0.99)
	})
	t.Run("unrelated trades beside a slow chain", func(t *testing.T) {
		scenario := newReducedScenario(10)
		scenario.StolenShare, scenario.UnrelatedShare, scenario.CostFactors[protocol.RoleEvaluator] = 0, 0.5, 100
		l := runFullSizeScript(t, scenario)
		require.Greater(t, l.selectClasses(hotTrade).getQuantile(0.5), contractRatio, "the chain is not slow")
		requireContract(t, l.selectClasses(unrelatedTrade), 0.9999)
	})
}
