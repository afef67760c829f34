package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

func (s *script) setLowOnSpace(isLow bool, hosts ...*host) {
	for _, h := range hosts {
		h.process.postInput(protocol.RoleNetwork, protocol.LowOnSpace(isLow))
	}
	s.runFor(2 * time.Second)
}

func (s *script) requireLowSpaceRefusal(h *host) {
	refusal := s.waitForReply(s.sendCall(h, &call{request: s.newIncrement()})).Err
	require.NotNil(s.t, refusal)
	require.Contains(s.t, refusal.Message, "nearly full")
}

// The links from replica 0 to peers are blocked after replicas 0 and 1 have filled their disks.
func TestPutsResumeWhenSpaceIsFreedBehindBlockedLinks(t *testing.T) {
	for name, peers := range map[string][]topology.NodeID{"one peer": {1}, "all peers": {1, 2}} {
		runCase(t, name, func(t *testing.T) {
			runScript(t, newScriptProfile(3, 2), func(s *script) {
				s.setLowOnSpace(true, s.hosts[:2]...)
				s.network.blockLinks(func(from, to topology.NodeID) bool {
					return min(from, to) == 0 && slices.Contains(peers, max(from, to))
				})
				s.runFor(5 * time.Second)
				s.requireLowSpaceRefusal(s.hosts[2])
				s.setLowOnSpace(false, s.hosts[1])
				s.measureMaxLatency(s.hosts, 100*millisecond, 4*time.Second)
			})
		})
	}
}

// Each replica hears only the two adjacent ones in a ring, so none hears all three that are full.
func TestPutsAreRefusedWhenDisksFillBehindBlockedLinks(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		s.network.blockLinks(func(from, to topology.NodeID) bool { return (from+2)%5 == to || (to+2)%5 == from })
		s.runFor(2 * time.Second)
		s.setLowOnSpace(true, s.hosts[0], s.hosts[1], s.hosts[3])
		s.requireLowSpaceRefusal(s.hosts[2])
		s.setLowOnSpace(false, s.hosts[3])
		s.commitOnce(s.hosts[2], s.newIncrement())
	})
}

// Replica 2 still has relay paths through group 1, but those carry no heartbeats.
func TestPutsAreRefusedWhileOneReplicaIsFullAndAnotherHasNoLinkToItsGroup(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.setLowOnSpace(true, s.hosts[1])
		unblockLinks := s.blockPairs([2]*host{s.hosts[2], s.hosts[0]}, [2]*host{s.hosts[2], s.hosts[1]})
		s.runFor(5 * time.Second)
		s.requireLowSpaceRefusal(s.hosts[0])
		s.readCounter(s.hosts[0])
		unblockLinks()
		s.runFor(3 * time.Second)
		s.commitOnce(s.hosts[0], s.newIncrement())
	})
}

func TestBlockedLinksOfAFullReplicaCauseNoRefusal(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.setLowOnSpace(true, s.hosts[1])
		s.scheduleEvent(6*time.Second, s.blockPairs([2]*host{s.hosts[1], s.hosts[0]}))
		s.runFor(500 * millisecond)
		s.blockPairs([2]*host{s.hosts[1], s.hosts[2]})
		s.measureMaxLatency(s.getHostsOutsideRegions(1), 100*millisecond, 12*time.Second)
	})
}

func TestFullReplicaAndABlockedLinkCauseNoRefusalBesideAnotherGroup(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.setLowOnSpace(true, s.hosts[1])
		s.blockPairs([2]*host{s.hosts[1], s.hosts[2]})
		s.measureMaxLatency(s.hosts[:1], 100*millisecond, 8*time.Second)
	})
}

func TestPutsStayRefusedAfterAPauseOfTheFullReplicaOfABareMajority(t *testing.T) {
	for _, pauseTime := range []time.Duration{2 * time.Second, 5 * time.Second} {
		runCase(t, pauseTime.String(), func(t *testing.T) {
			runScript(t, newScriptProfile(3, 1), func(s *script) {
				s.setLowOnSpace(true, s.hosts[1])
				s.blockPairs([2]*host{s.hosts[2], s.hosts[0]}, [2]*host{s.hosts[2], s.hosts[1]})
				s.runFor(6 * time.Second)
				s.hosts[1].process.pausedUntil = s.now + pauseTime
				s.runFor(pauseTime + time.Second)
				for range 40 {
					s.requireLowSpaceRefusal(s.hosts[0])
					s.runFor(100 * millisecond)
				}
			})
		})
	}
}

func TestIsolatedFullReplicaCausesNoRefusalAfterADownPeerReturns(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.setLowOnSpace(true, s.hosts[1])
		s.blockPairs([2]*host{s.hosts[2], s.hosts[1]})
		unblockLink := s.blockPairs([2]*host{s.hosts[2], s.hosts[0]})
		s.runFor(6 * time.Second)
		s.blockPairs([2]*host{s.hosts[1], s.hosts[0]})
		s.runFor(4 * time.Second)
		unblockLink()
		s.runFor(5 * time.Second)
		s.measureMaxLatency(s.getHostsOutsideRegions(1), 100*millisecond, 4*time.Second)
	})
}
