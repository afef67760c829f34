package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestMonotonicStepOfOneNodeDoesNotMoveClusterTime(t *testing.T) {
	t.Parallel()
	for _, regionCount := range []int{3, 5} {
		for _, step := range []time.Duration{300 * millisecond, 1500 * millisecond, 5 * time.Second, time.Hour, year} {
			t.Run(fmt.Sprint(regionCount, " regions ", step), func(t *testing.T) {
				for group := range 2 {
					runScript(t, newScriptProfile(regionCount, 2), func(s *script) {
						s.runFor(2 * time.Second)
						stepped := s.getHost(1, group)
						s.stepMonotonicClock(stepped, step)
						reply := s.waitForReply(s.sendCall(stepped, &call{request: s.newIncrement()}))
						require.True(t, reply.Err == nil || reply.Err.Code == txn.CodeUnavailable, "the call ends with %v", reply.Err)
						s.measureMaxLatency(s.excludeHosts(stepped), 100*millisecond, 6*time.Second)
						s.requireClusterError(0, 20*millisecond, s.excludeHosts(stepped)...)
						s.requireClusterError(0, 250*millisecond, stepped)
						s.commitOnce(stepped, s.newIncrement())
					})
				}
			})
		}
	}
}

// Ordering then reads the stepped clock with a view from before the step.
func TestMonotonicStepWhileTheNetworkRoleIsStarvedClosesNoFutureSlot(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		s.runFor(2 * time.Second)
		s.hosts[0].process.runners[protocol.RoleNetwork].starvedUntil = s.now + 500*millisecond
		s.stepMonotonicClock(s.hosts[0], time.Hour)
		s.runFor(5 * time.Second)
		s.requireClusterError(0, 20*millisecond, s.hosts...)
	})
}

// The stepped replica hears too few peers to be outvoted, and is the first that the returning one hears.
func TestReturningReplicaDoesNotAdoptASteppedClock(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.runFor(2 * time.Second)
		s.crashHost(s.hosts[0], 0)
		s.stepMonotonicClock(s.hosts[1], time.Hour)
		s.runFor(6 * time.Second)
		remove := s.blockPairs([2]*host{s.hosts[0], s.hosts[2]})
		s.restartHost(s.hosts[0])
		s.runFor(3 * time.Second)
		remove()
		s.runFor(time.Second)
		s.requireClusterError(0, 20*millisecond, s.hosts...)
	})
}

// The last frames of the first replica carry its stepped time.
func TestMonotonicStepsOfTwoNodesInTurnAreNoMajority(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.runFor(2 * time.Second)
		s.stepMonotonicClock(s.hosts[0], 2*time.Hour)
		s.runFor(20 * millisecond)
		s.crashHost(s.hosts[0], 0)
		s.runFor(time.Second)
		s.stepMonotonicClock(s.hosts[1], time.Hour)
		s.runFor(5 * time.Second)
		s.requireClusterError(0, 20*millisecond, s.hosts[1:]...)
	})
}

// No other replica has a running base clock with which the stepped one could compare its own.
func TestRestartedMajorityDoesNotAdoptASteppedClock(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.runFor(2 * time.Second)
		for _, h := range s.hosts[1:] {
			s.crashHost(h, 0)
			s.scheduleEvent(time.Second, func() { s.restartHost(h) })
		}
		s.runFor(500 * millisecond)
		s.stepMonotonicClock(s.hosts[0], time.Hour)
		s.runFor(5 * time.Second)
		s.requireClusterError(0, 20*millisecond, s.hosts...)
	})
}

// Each step is too short to be told from a pause, and no peer runs to outvote it.
func TestRestartedMajorityDoesNotAdoptSmallStepsOfTheOnlyRunningClock(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.runFor(2 * time.Second)
		for _, h := range s.hosts[1:] {
			s.crashHost(h, 0)
		}
		for range 5 {
			s.stepMonotonicClock(s.hosts[0], 1500*millisecond)
			s.runFor(200 * millisecond)
		}
		s.restartTogether(s.hosts[1:]...)
		s.runFor(5 * time.Second)
		s.requireClusterError(0, 20*millisecond, s.hosts[1:]...)
	})
}
