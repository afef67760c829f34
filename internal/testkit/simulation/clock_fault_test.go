package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const year = 365 * 24 * time.Hour

func (s *script) setWallErrors(wallError time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.clock.setWallError(s.now, wallError)
	}
}

// restartTogether stops all of hosts before it starts any.
func (s *script) restartTogether(hosts ...*host) {
	for _, h := range hosts {
		s.crashHost(h, 0)
	}
	for _, h := range hosts {
		s.restartHost(h)
	}
	s.waitUntilReady()
}

// requireClusterError requires the cluster time of hosts to be true time plus expected.
func (s *script) requireClusterError(expected, tolerance time.Duration, hosts ...*host) {
	s.t.Helper()
	for _, h := range hosts {
		require.InDelta(s.t, expected, h.process.getClusterTime()-startTime-s.now, float64(tolerance), "node %d", h.id)
	}
}

// The request IDs come from a correct clock, so they expire if cluster time steps.
func TestMajorityOfClocksCenturiesAheadBlocksNoWrite(t *testing.T) {
	t.Parallel()
	for _, wallError := range []time.Duration{100 * year, 200 * year, 230 * year} {
		t.Run(wallError.String(), func(t *testing.T) {
			runScript(t, newScriptProfile(5, 2), func(s *script) {
				wrong, retried := s.getReplicas(0)[:3], s.newIncrement()
				first := s.commitOnce(s.hosts[0], retried).Result
				steps := []func(){
					func() { s.setWallErrors(wallError, wrong...) },
					func() { s.restartTogether(wrong...) },
					func() { s.restartTogether(s.hosts...) },
					func() { s.setWallErrors(0, wrong...) },
					func() { s.restartTogether(s.hosts...) },
				}
				for _, step := range steps {
					step()
					s.runFor(3 * time.Second)
					s.requireClusterError(0, time.Second, s.hosts...)
					s.commitOnce(s.hosts[0], s.newIncrement())
					require.Equal(t, first.Versions, s.commitOnce(s.hosts[7], retried).Result.Versions)
				}
				require.Equal(t, 1+len(steps), s.readCounter(s.hosts[0]))
			})
		})
	}
}

func TestTwoWrongClocksMoveNothingWhileTwoRegionsAreDown(t *testing.T) {
	t.Parallel()
	for _, wallError := range []time.Duration{time.Hour, -time.Hour} {
		runScript(t, newScriptProfile(5, 2), func(s *script) {
			s.runFor(2 * time.Second)
			for _, h := range s.getHostsOutsideRegions(0, 1, 2) {
				s.crashHost(h, 0)
			}
			s.setWallErrors(wallError, s.getHostsOutsideRegions(2, 3, 4)...)
			running := s.getHostsOutsideRegions(3, 4)
			s.measureMaxLatency(running, 100*millisecond, 15*time.Second)
			s.requireClusterError(0, 20*millisecond, running...)
		})
	}
}

func TestRestartAfterAMonthExpiresOldRequestsAndCommitsNewOnes(t *testing.T) {
	t.Parallel()
	const downtime = 30 * 24 * time.Hour
	scriptProfile := newScriptProfile(5, 2)
	scriptProfile.UsesClusterTime = true
	runScript(t, scriptProfile, func(s *script) {
		retried := s.newIncrement()
		s.commitOnce(s.hosts[0], retried)
		s.setWallErrors(downtime, s.hosts...)
		s.restartTogether(s.hosts...)
		s.requireClusterError(downtime, time.Second, s.hosts...)
		require.Equal(t, txn.CodeExpired, s.waitForReply(s.sendCall(s.hosts[0], &call{request: retried})).Err.Code)

		// Cluster time stays ahead of wall clocks that go back, and the request stays expired.
		s.setWallErrors(0, s.hosts...)
		s.restartTogether(s.hosts...)
		s.requireClusterError(downtime, 2*time.Second, s.hosts...)
		require.Equal(t, txn.CodeExpired, s.waitForReply(s.sendCall(s.hosts[0], &call{request: retried})).Err.Code)
		s.commitOnce(s.hosts[0], s.newIncrement())
		require.Equal(t, 2, s.readCounter(s.hosts[0]))
	})
}

func TestIdleNodeHearsOnlyItsGroupAndItsRegion(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 3), func(s *script) {
		remove := s.network.blockLinks(func(from, to topology.NodeID) bool {
			require.True(t, s.layout.GetGroup(from) == s.layout.GetGroup(to) || s.layout.GetRegion(from) == s.layout.GetRegion(to), "a frame from %d to %d", from, to)
			return false
		})
		s.runFor(3 * time.Second)
		s.requireClusterError(0, 20*millisecond, s.hosts...)
		remove()
	})
}
