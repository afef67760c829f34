package clock_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestClocksConvergeDespiteOffsetAndDrift(t *testing.T) {
	n, initialError := startNetwork(t)
	n.requireAgreement(t, time.Minute)
	require.InDelta(t, -50*time.Millisecond, initialError, float64(maxShift), "the median wall clock of group 0")
	n.requireError(t, time.Second, initialError, maxShift)
}

func TestStartSynchronizesWithinASecond(t *testing.T) {
	t.Parallel()
	for timeout, silentRegions := range map[time.Duration][]int{time.Second: nil, 1500 * time.Millisecond: {1, 2}} {
		n := newNetwork()
		n.setRegionsSilent(true, silentRegions...)
		for !n.isSynchronized() {
			n.runTick()
			require.Less(t, n.now, timeout)
		}
		t.Logf("synchronized after %v without regions %v", n.now, silentRegions)
		n.runFor(time.Second)
		n.requireAgreement(t, 5*time.Second)
	}
}

func TestClocksAgreeWhileEveryWallClockSteps(t *testing.T) {
	n, _ := startNetwork(t)
	for range 4 {
		for _, h := range n.hosts {
			h.wallError = -h.wallError
		}
		n.requireAgreement(t, 20*time.Second)
	}
}

func TestFaultOfOneNodeMovesNoOther(t *testing.T) {
	for name, inject := range map[string]func(*host, bool){
		"paused":           func(h *host, active bool) { h.paused = active },
		"throttled":        func(h *host, active bool) { h.throttled = active },
		"silent":           func(h *host, active bool) { h.silent = active },
		"wrong wall clock": func(h *host, _ bool) { h.wallError = time.Hour - h.wallError },
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := startNetwork(t)
			for _, h := range n.hosts[:7] {
				before := n.listErrors()[0]
				inject(h, true)
				n.requireAgreement(t, 6*time.Second)
				inject(h, false)
				n.runTick()
				n.requireError(t, 5*time.Second, before, 3*time.Millisecond)
			}
		})
	}
}

func TestFastOscillatorsOfOneNodeAtATimeDoNotAccumulate(t *testing.T) {
	n, initialError := startNetwork(t)
	for node := range topology.NodeID(3) {
		n.setDrift(node, 100_000)
		n.runFor(30 * time.Second)
		n.setDrift(node, 0)
		n.stepWalls(-3*time.Second, node)
		n.runFor(settlingTime)
	}
	n.requireError(t, time.Second, initialError, 500*time.Millisecond)
}

func TestLostRegionsMoveNoClock(t *testing.T) {
	for _, regions := range [][]int{{0}, {1}, {0, 2}, {1, 3}} {
		t.Run(fmt.Sprint(regions), func(t *testing.T) {
			n, initialError := startNetwork(t)
			n.setRegionsSilent(true, regions...)
			n.requireAgreement(t, 30*time.Second)
			n.setRegionsSilent(false, regions...)
			n.requireError(t, 10*time.Second, initialError, maxShift)
		})
	}
}

func TestDelayBurstMovesNeitherClocksNorRoundTrips(t *testing.T) {
	const tolerance = float64(3 * time.Millisecond)
	n, _ := startNetwork(t)
	n.extraDelay = 300 * time.Millisecond
	n.requireAgreement(t, 300*time.Millisecond)
	n.extraDelay = 0
	n.requireAgreement(t, time.Second)
	for _, peer := range []topology.NodeID{1, 2, 3, 4, 5, 10} {
		roundTrip, known := n.hosts[0].GetRoundTrip(peer)
		require.True(t, known)
		require.InDelta(t, 2*n.getBaseDelay(0, peer), roundTrip, tolerance)
	}
}

func TestMinorityIsNeverSynchronized(t *testing.T) {
	t.Parallel()
	n := newNetwork()
	n.setRegionsSilent(true, 2, 3, 4)
	n.runFor(settlingTime)
	for _, h := range n.hosts {
		require.False(t, h.IsSynchronized() && !h.silent)
	}
}

func TestGroupFollowsItsOwnClocksWithoutTheReferences(t *testing.T) {
	t.Parallel()
	n := newNetwork()
	for _, h := range slices.Concat(n.hosts[:5], n.hosts[10:]) {
		h.silent = true
	}
	n.runFor(settlingTime)
	n.requireAgreement(t, time.Second)
}

func TestGroupContinuesWithoutAStepWhenItLosesTheReferences(t *testing.T) {
	n, initialError := startNetwork(t)
	for _, h := range slices.Concat(n.hosts[:3], n.hosts[10:]) {
		h.paused = true
	}
	n.hosts[3].silent, n.hosts[4].silent = true, true
	n.stepWalls(time.Hour, 5, 6, 7)
	n.requireAgreement(t, 20*time.Second)
	n.requireError(t, time.Second, initialError, 25*time.Millisecond)
}

// Group 0 has a majority in regions 0 to 2, and group 1 in regions 2 to 4.
func TestGroupFollowsTheReferencesThroughOneCommonRegion(t *testing.T) {
	t.Parallel()
	n := newNetwork()
	for _, h := range n.hosts[3:7] {
		h.silent = true
	}
	n.runFor(settlingTime)
	n.requireAgreement(t, 10*time.Second)
}
