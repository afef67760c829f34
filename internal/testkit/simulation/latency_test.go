package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxLatency is 2.5 of the longest round trips of newCalmProfile. It is
// simulated time, so the speed of the test machine has no effect.
const maxLatency = 475 * millisecond

func TestClockStepOfHoursBlocksNoKey(t *testing.T) {
	t.Parallel()
	for _, wallError := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		t.Run(wallError.String(), func(t *testing.T) {
			runScript(t, newScriptProfile(5, 2), func(s *script) {
				stepped := s.hosts[0]
				restart := func() {
					s.crashHost(stepped, 0)
					s.restartHost(stepped)
					s.waitUntilReady()
				}
				for _, step := range []func(){
					func() { stepped.clock.setWallError(s.now, wallError) }, restart,
					func() { s.correctClock(stepped) }, restart,
				} {
					step()
					require.Less(t, s.measureMaxLatency(s.hosts, 50*millisecond, time.Second), maxLatency)
				}
			})
		})
	}
}

// The offset estimates of the nodes take seconds to follow a jump of monotonic
// clocks, so meanwhile the groups disagree on cluster time.
func TestGroupsWithDifferentClusterTimesCommit(t *testing.T) {
	t.Parallel()
	for group := range 2 {
		for _, drift := range []float64{-0.9, 1} {
			runScript(t, newScriptProfile(5, 2), func(s *script) {
				s.runFor(2 * time.Second)
				for _, h := range s.getReplicas(group) {
					h.clock.setDrift(s.now, drift)
					s.scheduleEvent(600*millisecond, func() { h.clock.setDrift(s.now, 0) })
				}
				s.measureMaxLatency(s.hosts, 50*millisecond, 5*time.Second)
			})
		}
	}
}

func TestPauseOfOneNodeKeepsLatency(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		for _, paused := range s.hosts {
			s.scheduleEvent(100*millisecond, func() { paused.process.pausedUntil = s.now + 300*millisecond })
			others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == paused })
			require.Less(t, s.measureMaxLatency(others, 20*millisecond, 600*millisecond), maxLatency)
		}
	})
}

func TestBlockedFsyncKeepsLatencyOfPeers(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		const stallDuration = 20 * time.Second
		s.hosts[0].disk.stalledUntil = s.now + stallDuration
		require.Less(t, s.measureMaxLatency(s.hosts[1:], 50*millisecond, stallDuration), maxLatency)
	})
}

// The test reads the heap size of the process, so it is not parallel.
func TestBlockedFsyncKeepsMemoryBounded(t *testing.T) {
	const writeCount, maxHeapBytes = 800, 500 << 20
	largeProfile := newScriptProfile(3, 1)
	largeProfile.UnrequestedSyncRate = 1
	runScript(t, largeProfile, func(s *script) {
		s.hosts[2].disk.stalledUntil = s.now + time.Hour
		put := txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: "large", Value: make([]byte, txn.MaxValueBytes)}}}
		for range writeCount {
			s.commitOnce(s.hosts[0], s.newRequest(put, s.hosts[0]))
		}
		require.Less(t, getHeapBytes(), uint64(maxHeapBytes))
		s.hosts[2].disk.stalledUntil = 0
	})
}

func TestBlockedRegionPairs(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		for first := range topology.NodeID(5) {
			for second := range first {
				removeForward := s.network.blockLinks(func(from, to topology.NodeID) bool { return from == first && to == second })
				s.measureMaxLatency(s.hosts, 100*millisecond, 500*millisecond)
				removeBackward := s.network.blockLinks(func(from, to topology.NodeID) bool { return from == second && to == first })
				s.measureMaxLatency(s.hosts, 100*millisecond, 500*millisecond)
				removeForward()
				removeBackward()
			}
		}
	})
}

func TestRestartWhileOnlyOneRegionReachesTheOthers(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		s.network.blockLinks(func(from, to topology.NodeID) bool { return from != 0 && to != 0 })
		s.crashHost(s.hosts[4], 0)
		s.restartHost(s.hosts[4])
		s.runFor(2 * time.Second)
		s.requireCommit("in a star", s.hosts[0])
	})
}

func TestMinorityRequestEndsAtItsDeadline(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		s.isolateRegions(3, 4)
		const timeout = time.Second
		minority := s.sendCall(s.getHost(4, 0), &call{request: s.newIncrement(), timeout: timeout})
		s.measureMaxLatency(s.getHostsOutsideRegions(3, 4), 100*millisecond, time.Second)
		require.NotNil(t, s.waitForReply(minority).Err)
		require.Less(t, minority.replyTime-minority.request.invokeTime, timeout+50*millisecond)
	})
}

func TestCatchUpAfterMinutesKeepsLatency(t *testing.T) {
	t.Parallel()
	for name, compactionRate := range map[string]float64{"records": 0, "snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			longProfile := newScriptProfile(5, 1)
			longProfile.CompactionRate = compactionRate
			runScript(t, longProfile, func(s *script) {
				s.crashHost(s.hosts[4], 0)
				require.Less(t, s.measureMaxLatency(s.hosts[:4], 100*millisecond, 2*time.Minute), maxLatency)
				s.restartHost(s.hosts[4])
				require.Less(t, s.measureMaxLatency(s.hosts[:4], 20*millisecond, 5*time.Second), maxLatency)
				s.waitUntilReady()
				require.Equal(t, compactionRate > 0, s.counters["simulator_snapshot_installed"] > 0)
			})
		})
	}
}
