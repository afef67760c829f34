package clock_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

// maxConfirmedError is the tolerance of the check plus the error of a correct wall clock.
const maxConfirmedError = 250*time.Millisecond + maxWallError

// requireNoWrongConfirmation runs for duration and requires at every tick that each confirmed cluster time is right.
func (n *network) requireNoWrongConfirmation(t *testing.T, duration time.Duration) {
	t.Helper()
	for range duration / n.tick {
		n.runTick()
		for node, h := range n.hosts {
			if timeError := h.GetClusterTime() - protocoltest.StartTime - n.downtime - n.now; h.IsConfirmedByWalls() && timeError.Abs() > maxConfirmedError {
				require.Failf(t, "a wrong time is confirmed", "node %d is off by %v at %v", node, timeError, n.now)
			}
		}
	}
}

// isConfirmed reports whether every host that is not silent confirms its time.
func (n *network) isConfirmed() bool {
	return !slices.ContainsFunc(n.hosts, func(h *host) bool { return !h.silent && !h.IsConfirmedByWalls() })
}

func TestStartOfABareMajorityConfirmsNoWallClockThatIsBehind(t *testing.T) {
	for _, lag := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
		for _, nodes := range [][]topology.NodeID{{0}, {0, 1}, {0, 1, 5, 6, 10, 11}} {
			t.Run(lag.String(), func(t *testing.T) {
				n, _ := startNetwork(t)
				n.stepWalls(-lag, nodes...)
				n.setRegionsSilent(true, 3, 4)
				n.restartAllHosts(5 * time.Second)
				n.requireNoWrongConfirmation(t, settlingTime)
				require.True(t, n.isSynchronized())
				// The same three clocks could be one correct and two ahead, so the start takes the lowest.
				n.requireError(t, time.Second, -lag, maxWallError)
				require.False(t, n.hosts[0].IsConfirmedByWalls())

				n.setRegionsSilent(false, 3, 4)
				n.requireNoWrongConfirmation(t, settlingTime)
				n.requireError(t, time.Second, 0, maxWallError)
				require.True(t, n.isConfirmed())
			})
		}
	}
}

func TestStartOfABareMajorityIgnoresOneWallClockThatIsBehind(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(-time.Second, 0)
	n.setRegionsSilent(true, 3, 4)
	n.restartAllHosts(5 * time.Second)
	n.runFor(settlingTime)
	require.True(t, n.isSynchronized())
	var violation error
	if clockError := slices.Min(n.listErrors()); clockError < -maxConfirmedError {
		violation = fmt.Errorf("cluster time is %v from the correct wall clocks", clockError)
	}
	knownbug.ExpectFailure(t, "start_takes_lowest_clock", violation)
}

func TestCorrectMajorityConfirmsClusterTime(t *testing.T) {
	n, _ := startNetwork(t)
	requireConfirmation := func() {
		for range 5 * time.Second / n.tick {
			n.runTick()
			require.True(t, n.isConfirmed(), "at %v", n.now)
		}
	}
	n.setRegionsSilent(true, 3, 4)
	requireConfirmation()
	n.setRegionsSilent(false, 3, 4)
	n.runFor(time.Second)
	n.stepWalls(-time.Hour, 0, 1, 5, 6, 10, 11)
	requireConfirmation()
	n.setRegionsSilent(true, 0, 1)
	requireConfirmation()
}

func TestTimeThatHasFollowedAMajorityAheadIsNotConfirmed(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(time.Hour, 0, 1, 2)
	n.restartAllHosts(0)
	n.requireNoWrongConfirmation(t, settlingTime)
	n.stepWalls(-time.Hour, 0, 1, 2)
	n.restartAllHosts(0)
	n.requireNoWrongConfirmation(t, settlingTime)
	require.Greater(t, n.listErrors()[0], 59*time.Minute)
}

func TestTimeIsNotConfirmedAfterASuspensionOfAllHosts(t *testing.T) {
	const suspension = 10 * time.Minute
	for _, isIsolated := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			n, _ := startNetwork(t)
			n.setRegionsSilent(isIsolated, 0, 1, 2, 3, 4)
			n.runFor(settlingTime)
			require.True(t, n.hosts[0].IsConfirmedByWalls())
			for _, h := range n.hosts {
				h.wallError += suspension
			}
			n.downtime += suspension
			n.requireNoWrongConfirmation(t, settlingTime)
		})
	}
}

func TestTimeOfASlowOscillatorInABareMajorityIsNotConfirmed(t *testing.T) {
	n, _ := startNetwork(t)
	n.setRegionsSilent(true, 3, 4)
	n.setDrift(0, -20_000)
	n.requireNoWrongConfirmation(t, 40*time.Second)
	require.Less(t, n.listErrors()[0], -maxConfirmedError)
}

func TestMissingGroupsDoNotConfirmTheWrongClocksOfGroup0(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(-10*time.Minute, 0, 1, 2)
	n.restartAllHosts(time.Hour)
	n.runFor(settlingTime)
	require.Less(t, n.listErrors()[0], -9*time.Minute)
	n.requireNoWrongConfirmation(t, time.Second)

	n.hosts[5].silent, n.hosts[10].silent = true, true
	n.requireNoWrongConfirmation(t, settlingTime)
	n.restartHost(0)
	n.requireNoWrongConfirmation(t, settlingTime)
	for _, h := range n.hosts[5:] {
		h.silent = true
	}
	n.requireNoWrongConfirmation(t, settlingTime)
}

func TestGroupWhoseClocksAreSplitDoesNotConfirmTheWrongClocksOfGroup0(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(-10*time.Minute, 0, 1, 2, 5, 6)
	n.hosts[7].silent = true
	n.restartAllHosts(time.Hour)
	n.runFor(settlingTime)
	require.Less(t, n.listErrors()[0], -9*time.Minute)
	n.requireNoWrongConfirmation(t, settlingTime)
}

func TestLastNodesOfOtherGroupsLeaveNoDispute(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(time.Second, 9, 14)
	for node := 5; node < len(n.hosts); node++ {
		n.hosts[node].silent = true
		n.runFor(5 * time.Second)
		require.True(t, n.hosts[0].IsConfirmedByWalls(), "after the loss of node %d", node)
	}
	require.True(t, n.isConfirmed())
}

func TestOscillatorThatIsFarOffConfirmsNoWrongTime(t *testing.T) {
	for _, driftPPM := range []time.Duration{-250_000, -80_000, 250_000} {
		t.Run("", func(t *testing.T) {
			n, _ := startNetwork(t)
			n.setRegionsSilent(true, 3, 4)
			n.setDrift(0, driftPPM)
			require.True(t, n.hosts[0].IsConfirmedByWalls())
			n.requireNoWrongConfirmation(t, settlingTime)
		})
	}
}

func TestStartWithoutTheOtherGroupsConfirmsNoWrongClocksOfGroup0(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(-10*time.Minute, 0, 1, 2)
	for _, h := range n.hosts[5:] {
		h.silent = true
	}
	n.restartAllHosts(time.Hour)
	n.runFor(settlingTime)
	require.Less(t, n.listErrors()[0], -9*time.Minute)
	n.requireNoWrongConfirmation(t, settlingTime)
}

func TestStartDuringAnOutageConfirmsTimeOnceHalfOfTheClocksAreHeard(t *testing.T) {
	n, _ := startNetwork(t)
	for _, h := range n.hosts[10:] {
		h.silent = true
	}
	n.restartAllHosts(time.Hour)
	n.runFor(settlingTime)
	require.True(t, n.isConfirmed())
}

func TestMajoritiesOfMostGroupsDoNotOutvoteMostClocks(t *testing.T) {
	for _, isVersion5 := range []bool{false, true} {
		t.Run(fmt.Sprint("isVersion5=", isVersion5), func(t *testing.T) {
			n, _ := startNetwork(t)
			n.isVersion5 = isVersion5
			n.stepWalls(10*time.Minute, 3, 4, 8, 9, 10, 11, 12, 13, 14)
			n.runFor(time.Second)
			require.False(t, n.hosts[0].IsConfirmedByWalls(), "9 of 15 wall clocks contradict cluster time")
			n.hosts[10].silent = true
			n.runFor(settlingTime)
			require.False(t, n.hosts[0].IsConfirmedByWalls(), "after the loss of node 10")

			n.stepWalls(-10*time.Minute, 3, 4)
			n.runFor(settlingTime)
			require.True(t, n.hosts[0].IsConfirmedByWalls(), "8 of 15 wall clocks agree")
		})
	}
}

func TestAgreementOfMissingGroupsEndsWhenClusterTimeFollowsWrongClocks(t *testing.T) {
	n, _ := startNetwork(t)
	n.isVersion5 = true
	n.hosts[5].silent, n.hosts[10].silent = true, true
	n.runFor(settlingTime)
	require.True(t, n.hosts[0].IsConfirmedByWalls())
	n.stepWalls(10*time.Minute, 0, 1, 2)
	n.runCoarselyFor(time.Hour + time.Minute)
	n.runFor(settlingTime)
	require.Greater(t, n.listErrors()[0], 9*time.Minute)
	n.requireNoWrongConfirmation(t, time.Second)
}

// The other two replicas are needed for a majority, so node 0 may confirm no time that is over MaxWallDistance from either's wall clock.
func TestWrongRateOnLongLinksWidensNoTolerance(t *testing.T) {
	for _, driftPPM := range []time.Duration{-150_000, -80_000, -40_000, -10_000, 10_000, 40_000, 80_000, 150_000} {
		t.Run(fmt.Sprint(int(driftPPM)), func(t *testing.T) {
			t.Parallel()
			n := newNetwork()
			n.extraDelay, n.tick = 150*time.Millisecond, 2*time.Millisecond
			n.runFor(settlingTime)
			n.setRegionsSilent(true, 3, 4)
			n.runFor(5 * time.Second)
			require.True(t, n.hosts[0].IsConfirmedByWalls())
			n.setDrift(0, driftPPM)
			var maxDistance time.Duration
			for range 40 * time.Second / n.tick {
				n.runTick()
				for _, peer := range n.hosts[1:3] {
					if _, wall := peer.readClocks(n.now); n.hosts[0].IsConfirmedByWalls() {
						maxDistance = max(maxDistance, (n.hosts[0].GetClusterTime() - wall).Abs())
					}
				}
			}
			t.Logf("largest confirmed distance %v", maxDistance)
			require.LessOrEqual(t, maxDistance, clock.MaxWallDistance)
		})
	}
}

func TestSamplesThatHaveWaitedDuringAPauseCountAsNoDrift(t *testing.T) {
	n, _ := startNetwork(t)
	for _, pause := range []time.Duration{time.Second, 3 * time.Second} {
		n.hosts[0].paused = true
		n.runFor(pause)
		n.hosts[0].paused = false
		n.runFor(time.Second)
		for range 8 * time.Second / n.tick {
			n.runTick()
			require.True(t, n.isConfirmed(), "at %v, after a pause of %v", n.now, pause)
		}
	}
}

func TestChangeOfTheDelaysKeepsTheConfirmation(t *testing.T) {
	n, _ := startNetwork(t)
	for _, n.extraDelay = range []time.Duration{100 * time.Millisecond, 0} {
		for range 8 * time.Second / n.tick {
			n.runTick()
			require.True(t, n.isConfirmed(), "at %v", n.now)
		}
	}
}
