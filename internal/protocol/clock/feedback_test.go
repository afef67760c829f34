package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

// delayLinks delays only the given pairs of sender and receiver, and runs until the minimum filters have adapted.
func (n *network) delayLinks(delay time.Duration, links ...[2]topology.NodeID) {
	n.linkDelays = map[[2]topology.NodeID]time.Duration{}
	for _, link := range links {
		n.linkDelays[link] = delay
	}
	n.runFor(7 * time.Second)
}

func listLinks(senders, receivers []topology.NodeID) (links [][2]topology.NodeID) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			links = append(links, [2]topology.NodeID{sender, receiver})
		}
	}
	return links
}

func (n *network) pauseAllHosts(duration time.Duration) { n.now += duration }

func TestOneWayDelayBetweenGroupsDoesNotAccumulate(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			n, initialError := startNetwork(t)
			for range 4 {
				n.delayLinks(delay, listLinks([]topology.NodeID{5, 6, 7}, []topology.NodeID{0, 1, 2})...)
				n.delayLinks(0)
			}
			n.runFor(settlingTime)
			n.requireError(t, time.Second, initialError, maxShift)
		})
	}
}

// One replica after another overestimates its peers, until a majority has.
func TestOneWayDelayWithinTheReferenceGroupDoesNotAccumulate(t *testing.T) {
	n, _ := startNetwork(t)
	replicas := []topology.NodeID{0, 1, 2, 3, 4}
	for count := 1; count <= 3; count++ {
		n.delayLinks(1600*time.Millisecond, listLinks(replicas[:count], replicas[count:])...)
	}
	n.delayLinks(0)
	n.runFor(settlingTime)
	n.requireError(t, time.Second, 0, maxWallError)
}

// Each restarted replica overestimates its peers, and is then a source for the next one.
func (n *network) restartAllDuringOneWayDelay() {
	replicas := []topology.NodeID{0, 1, 2, 3, 4}
	for range 4 {
		for index, node := range replicas {
			n.delayLinks(300*time.Millisecond, listLinks(replicas[index:index+1], replicas)...)
			n.restartHost(node)
			n.runFor(3 * time.Second)
		}
	}
	n.delayLinks(0)
	n.runFor(settlingTime)
}

func TestRollingRestartsDuringOneWayDelayDoNotAccumulate(t *testing.T) {
	n, _ := startNetwork(t)
	n.restartAllDuringOneWayDelay()
	n.requireError(t, time.Second, 0, maxWallError+150*time.Millisecond)
}

func TestRollingRestartsDuringOneWayDelayDoNotAccumulateWithWrongWallClocks(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(-time.Hour, 0, 1, 2, 3, 4)
	steppedAt := n.now
	n.restartAllDuringOneWayDelay()
	slew := (n.now - steppedAt) / 1000 // Toward the wall clocks, as without any restart or delay.
	n.requireError(t, time.Second, -slew, maxWallError+150*time.Millisecond)
}

func TestRollingRestartsDuringOneWayDelayDoNotAccumulateWithDisagreeingWallClocks(t *testing.T) {
	n, _ := startNetwork(t)
	for node := range topology.NodeID(5) {
		n.stepWalls(-time.Duration(1+node)*time.Hour, node)
	}
	n.restartAllDuringOneWayDelay()
	require.False(t, n.hosts[0].IsConfirmedByWalls())
	var violation error
	if timeError := n.listErrors()[0]; timeError.Abs() > maxWallError+150*time.Millisecond {
		violation = fmt.Errorf("cluster time has moved by %v", timeError)
	}
	knownbug.ExpectFailure(t, "one_way_delay_moves_cluster_time", violation)
}

// Every replica overestimates two peers and underestimates the other two, by half of the delay.
func TestSteadyOneWayDelayDoesNotAccumulate(t *testing.T) {
	const delay = 600 * time.Millisecond
	for name, injectFault := range map[string]func(n *network, first topology.NodeID){
		"no other fault": func(*network, topology.NodeID) {},
		"restarts of a majority": func(n *network, first topology.NodeID) {
			for index := range topology.NodeID(3) {
				n.restartHost((first + index) % 5)
			}
		},
		"pauses of one replica": func(n *network, first topology.NodeID) {
			n.hosts[first].paused = true
			n.runFor(3 * time.Second)
			n.hosts[first].paused = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := startNetwork(t)
			var links [][2]topology.NodeID
			for node := range topology.NodeID(5) {
				links = append(links, [2]topology.NodeID{node, (node + 1) % 5}, [2]topology.NodeID{node, (node + 2) % 5})
			}
			n.delayLinks(delay, links...)
			for round := range topology.NodeID(30) {
				injectFault(n, round%5)
				n.runFor(6 * time.Second)
			}
			n.delayLinks(0)
			n.runFor(settlingTime)
			n.requireError(t, time.Second, 0, maxWallError+delay/2)
		})
	}
}

// No peer outvotes the step, as in a cluster of one region.
func TestSmallMonotonicStepsOfTheReferenceGroupDoNotMoveClusterTime(t *testing.T) {
	for _, step := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(step.String(), func(t *testing.T) {
			n, _ := startNetwork(t)
			for range 3 {
				for _, h := range n.hosts[:5] {
					h.monotonicOrigin += step
				}
				n.runFor(settlingTime)
				n.requireError(t, time.Second, 0, maxWallError)
			}
		})
	}
}

func TestSmallMonotonicStepOfAnotherGroupDoesNotMoveTheReferenceTime(t *testing.T) {
	n, initialError := startNetwork(t)
	for _, h := range n.hosts[5:10] {
		h.monotonicOrigin += 1500 * time.Millisecond
	}
	n.runFor(2 * settlingTime)
	n.requireError(t, time.Second, initialError, maxShift)
}

// The restarted replicas adopt the stepped replica's votes, and so decide slots that are ahead.
func TestSmallMonotonicStepsDoNotAccumulateThroughRestarts(t *testing.T) {
	for _, firstRestarted := range []topology.NodeID{0, 1} {
		t.Run(fmt.Sprint("restart from node ", firstRestarted), func(t *testing.T) {
			n, _ := startNetwork(t)
			for range 3 {
				n.hosts[0].monotonicOrigin += 1900 * time.Millisecond
				n.runTick()
				n.hosts[1].decidedTime = n.hosts[0].GetClusterTime()
				for node := firstRestarted; node < 5; node++ {
					n.restartHost(node)
				}
				n.runFor(2 * settlingTime)
			}
			n.requireError(t, time.Second, 0, maxWallError)
		})
	}
}

func TestPausesDoNotStepToWallClocksThatAreAhead(t *testing.T) {
	for _, nodes := range [][]topology.NodeID{{0, 1, 2}, {5, 6, 7}} {
		for _, interval := range []time.Duration{50 * time.Millisecond, time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(nodes, interval), func(t *testing.T) {
				n, _ := startNetwork(t)
				n.stepWalls(time.Hour, nodes...)
				for range 3 {
					n.pauseAllHosts(2500 * time.Millisecond)
					n.runFor(interval)
				}
				n.runFor(settlingTime)
				n.requireError(t, time.Second, 0, maxWallError)
			})
		}
	}
}

func TestRestartOfAMinorityDuringAPauseDoesNotStepToWallClocks(t *testing.T) {
	n, _ := startNetwork(t)
	n.stepWalls(time.Hour, 0, 1, 2)
	n.pauseAllHosts(2500 * time.Millisecond)
	n.restartHost(0)
	n.restartHost(1)
	n.runFor(settlingTime)
	n.requireError(t, time.Second, 0, maxWallError)
}

func TestPauseOfAStartingGroupDoesNotEndItsWaitForTheReferenceTime(t *testing.T) {
	t.Parallel()
	n := newNetwork()
	n.stepWalls(time.Hour, 5, 6, 7)
	n.pauseAllHosts(4 * time.Second)
	for _, isSilent := range []bool{true, false} {
		for _, h := range n.hosts[:5] {
			h.silent = isSilent
		}
		n.runFor(1500 * time.Millisecond)
	}
	n.requireError(t, time.Second, 0, maxWallError)
}
