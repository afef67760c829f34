package clock_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

// maxWallError bounds the distance of every correct wall clock from true time.
const maxWallError = 70 * time.Millisecond

// wallSteps leads to other hours, to the years 1970, 2127 and 2227, past the last
// slot, and past the range of an int64.
var wallSteps = []time.Duration{time.Hour, -time.Hour, -protocoltest.StartTime, 100 * year, 200 * year, 230 * year, math.MaxInt64}

func TestMinorityOfWallClocksNeverMovesClusterTime(t *testing.T) {
	for _, step := range wallSteps {
		t.Run(step.String(), func(t *testing.T) {
			n, initialError := startNetwork(t)
			n.stepWalls(step, 0, 1, 5, 6)
			n.setRegionsSilent(true, 3, 4)
			n.requireError(t, 10*time.Second, initialError, maxShift)
			for _, node := range []topology.NodeID{0, 1, 5} {
				n.restartHost(node)
				n.requireError(t, 3*time.Second, initialError, maxShift)
			}
			n.setRegionsSilent(false, 3, 4)
			n.restartAllHosts(0)
			n.requireError(t, 5*time.Second, 0, maxWallError)
		})
	}
}

func TestMinorityOfWallClocksIsNotFollowedAfterHours(t *testing.T) {
	n, initialError := startNetwork(t)
	for node := range topology.NodeID(len(n.hosts)) {
		n.setDrift(node, 0)
	}
	n.stepWalls(time.Hour, 0, 1)
	n.setRegionsSilent(true, 3, 4)
	n.runCoarselyFor(70 * time.Minute)
	n.runFor(settlingTime)
	n.requireError(t, time.Second, initialError, maxShift)
}

func TestStartIsNotAheadForTwoOfThreeWallClocks(t *testing.T) {
	t.Parallel()
	n := newNetwork()
	n.stepWalls(time.Hour, 0, 1)
	n.setRegionsSilent(true, 3, 4)
	n.requireError(t, settlingTime, 0, maxWallError)
}

func TestRunningClusterIgnoresAStepOfAMajority(t *testing.T) {
	for _, step := range wallSteps {
		t.Run(step.String(), func(t *testing.T) {
			n, initialError := startNetwork(t)
			for _, change := range []time.Duration{step, -step} {
				n.stepWalls(change, 0, 1, 2)
				n.requireError(t, 5*time.Second, initialError, 30*time.Millisecond)
				for node := range topology.NodeID(3) {
					n.restartHost(node)
				}
				n.requireError(t, 5*time.Second, initialError, 30*time.Millisecond)
			}
			n.requireAgreement(t, time.Second)
		})
	}
}

func TestRunningClusterFollowsAMajorityAfterAnHour(t *testing.T) {
	const step = 30 * 24 * time.Hour
	n, _ := startNetwork(t)
	n.stepWalls(step, 0, 1, 2)
	n.runCoarselyFor(59 * time.Minute)
	n.requireError(t, time.Second, 0, 5*time.Second)
	n.runCoarselyFor(2 * time.Minute)
	n.runFor(settlingTime)
	n.requireError(t, time.Second, step, time.Second)
	n.requireAgreement(t, time.Second)
}

func TestRestartAfterAMonthResumesAtWallTime(t *testing.T) {
	n, _ := startNetwork(t)
	n.restartAllHosts(30 * 24 * time.Hour)
	n.requireError(t, settlingTime, 0, maxWallError)
}

func TestRestartReachesWallTimeOnceAMajorityIsCorrect(t *testing.T) {
	const downtime = 30 * 24 * time.Hour
	n, _ := startNetwork(t)
	n.stepWalls(-downtime, 0)
	n.setRegionsSilent(true, 3, 4)
	n.restartAllHosts(downtime)
	n.requireError(t, settlingTime, -downtime, time.Second)
	n.setRegionsSilent(false, 3)
	n.runFor(2 * time.Second)
	n.requireError(t, time.Second, 0, maxWallError)
}

func TestRestartWithImplausibleWallClocksContinuesFromDecidedSlots(t *testing.T) {
	for _, step := range wallSteps[1:] {
		t.Run(step.String(), func(t *testing.T) {
			n, _ := startNetwork(t)
			n.stepWalls(step, 0, 1, 2, 3, 4)
			n.restartAllHosts(0)
			n.requireError(t, settlingTime, 0, time.Second)
			n.requireAgreement(t, time.Second)
			n.stepWalls(-step, 0, 1, 2, 3, 4)
			n.restartAllHosts(0)
			n.requireError(t, settlingTime, 0, maxWallError)
		})
	}
}

func TestNewClusterWithoutValidWallClocksFollowsTheirCorrection(t *testing.T) {
	t.Parallel()
	n := newNetwork()
	n.stepWalls(200*year, 0, 1, 2)
	n.runFor(settlingTime)
	require.Negative(t, n.listErrors()[0])
	n.requireAgreement(t, time.Second)
	n.stepWalls(-200*year, 0, 1, 2)
	n.runFor(time.Second)
	n.requireError(t, time.Second, 0, maxWallError)
}

func TestTimeContinuesFromDecidedSlotsOfTheYear2227(t *testing.T) {
	const lead = 200 * year
	n, _ := startNetwork(t)
	for _, h := range n.hosts {
		h.decidedTime = protocoltest.StartTime + n.now + lead
	}
	n.restartAllHosts(0)
	n.requireError(t, settlingTime, lead, time.Second)
	n.requireAgreement(t, settlingTime)
	require.InDelta(t, lead, n.hosts[0].GetWallOffset(), float64(time.Second))
}

func TestWallOffsetDoesNotOverflow(t *testing.T) {
	c := clock.New(protocoltest.NewLayout(1, 1), 0, 1, 0, math.MinInt64, protocoltest.StartTime)
	require.Equal(t, protocoltest.StartTime, c.GetWallOffset())
}

// The wall clocks are behind the decided slots, so they do not set a starting base clock.
func TestStartingBaseClockDiscardsAMonotonicStep(t *testing.T) {
	for _, uptime := range []time.Duration{tickInterval, 600 * time.Millisecond} {
		t.Run(uptime.String(), func(t *testing.T) {
			n, _ := startNetwork(t)
			n.stepWalls(-time.Hour, 0, 1, 2)
			n.restartAllHosts(0)
			n.runFor(uptime)
			stepped := n.hosts[0]
			stepped.monotonicOrigin += time.Hour
			for range 3 * time.Second / n.tick {
				n.runTick()
				require.Less(t, stepped.NewSample(1).Base, protocoltest.StartTime+n.now+maxWallError)
			}
			require.True(t, stepped.NewSample(1).Settled)
			n.requireError(t, time.Second, 0, time.Second)
		})
	}
}
