package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// uptimeBeforeClaim is one at which a connected process has its fence and is about to claim.
const uptimeBeforeClaim = 740 * millisecond

// A step of the monotonic clock adds to the uptime, so the only process of region 0 seems to have started before its predecessor's admission.
func TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAMonotonicStep(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.crashHost(h, 0)
		s.restartHost(h)
		s.waitUntilReady()
		s.commitOnce(h, s.newIncrement())
		s.replaceDisk(h, newDisk(), emptyDisk)
		reconnect := s.isolateRegions(0)
		s.restartHost(h)
		s.runFor(time.Second)
		h.clock.stepMonotonic(s.now, time.Minute)
		for _, peer := range s.hosts[1:] {
			s.crashHost(peer, 0)
			s.restartHost(peer)
		}
		s.runFor(time.Second)
		reconnect()
		s.expectExclusionUntilRestart(h)
	})
}

// A starting bare majority measures its wall clocks through one-way delay, so cluster time settles
// 850 ms behind them. That outlasts the delay, and must not move the start of region 0 before its predecessor's claim.
func TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAStartDuringOneWayDelay(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.crashAllHostsAfterClaim(h, 200*millisecond)
		s.replaceDisk(h, newDisk(), emptyDisk)
		removeDelay := s.network.addLinkFault(1700*millisecond, func(_, to topology.NodeID) bool { return to == h.id })
		s.restartHost(h)
		s.restartHost(s.hosts[1])
		s.runFor(5 * time.Second)
		removeDelay()
		s.restartHost(s.hosts[2])
		require.Equal(t, 1, s.readCounter(s.hosts[1]))
	})
}

func TestWallClockOfAPeerDoesNotExcludeTheNextProcess(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.crashAllHostsAfterClaim(h, time.Second)
		s.hosts[1].clock.setWallError(s.now, time.Hour)
		s.restartHost(h)
		s.restartHost(s.hosts[1])
		s.runFor(3 * time.Second)
		s.restartHost(s.hosts[2])
		s.waitUntilReady()
		s.replaceDisk(h, newDisk(), emptyDisk)
		s.crashHost(s.hosts[2], 1)
		s.restartHost(h)
		s.restartHost(s.hosts[2])
		require.Equal(t, 1, s.readCounter(s.hosts[2]))
	})
}

// The peers hear the claim only after the next process has started.
func TestProcessWithAnEmptyDiskCompletesTheQuorumAfterADelayedClaim(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.commitOnce(h, s.newIncrement())
		s.crashHost(h, 1)
		removeDelay := s.network.addLinkFault(1500*millisecond, func(from, _ topology.NodeID) bool { return from == h.id })
		s.restartHost(h)
		s.waitForClaim(h.process)
		s.runFor(100 * millisecond)
		s.replaceDisk(h, newDisk(), emptyDisk)
		s.restartHost(h)
		h.process.pausedUntil = s.now + 3*time.Second
		s.runFor(2500 * millisecond)
		removeDelay()
		s.crashHost(s.hosts[2], 1)
		s.restartHost(s.hosts[2])
		s.expectExclusionUntilRestart(h)
	})
}

// This is seed 1000001105602, reduced: only a paused peer receives the claim, and reads it after the next process has started.
func TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAPausedPeerReadsAClaim(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		h, pausedPeer := s.hosts[0], s.hosts[1]
		s.commitOnce(h, s.newIncrement())
		s.crashHost(h, 1)
		s.restartHost(h)
		s.runFor(uptimeBeforeClaim)
		pausedPeer.process.pausedUntil = s.now + 2700*millisecond
		reconnect := s.network.addLinkFault(0, func(from, to topology.NodeID) bool { return from == h.id && to != pausedPeer.id })
		s.waitForClaim(h.process)
		s.runFor(300 * millisecond)
		reconnect()
		for _, emptied := range []*host{h, s.hosts[2]} {
			s.replaceDisk(emptied, newDisk(), emptyDisk)
			s.restartHost(emptied)
		}
		s.crashHost(s.hosts[3], 1)
		s.restartHost(s.hosts[3])
		s.expectExclusionUntilRestart(h)
	})
}

// This is seed 1000001119415, reduced: only one peer receives the claim, 3 s after the next process has started.
func TestProcessWithAnOldDiskCompletesTheQuorumAfterADelayedClaimToOnePeer(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h, copiedDisk := s.hosts[0], s.hosts[0].disk.cloneDurable()
		s.commitOnce(h, s.newIncrement())
		s.crashHost(h, 1)
		s.restartHost(h)
		s.runFor(uptimeBeforeClaim)
		s.crashHost(s.hosts[2], 1)
		removeDelay := s.network.addLinkFault(3600*millisecond, func(from, _ topology.NodeID) bool { return from == h.id })
		s.waitForClaim(h.process)
		s.runFor(600 * millisecond)
		removeDelay()
		s.replaceDisk(h, copiedDisk, oldDisk)
		s.restartHost(h)
		s.runFor(4 * time.Second)
		s.restartHost(s.hosts[2])
		s.expectExclusionUntilRestart(h)
	})
}

// The replacement cannot tell this from having been replaced by the process that claimed after its start.
func TestProcessWithAnEmptyDiskCompletesTheQuorumAfterALaterRestartOfItsPredecessor(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.commitOnce(h, s.newIncrement())
		s.crashHost(h, 1)
		originalDisk := h.disk
		s.replaceDisk(h, newDisk(), emptyDisk)
		s.restartHost(h)
		h.replacedPeers = []*host{}
		s.startReplacement(h, originalDisk, oldDisk)
		s.waitUntilReady()
		h.swapProcesses()
		(&faultInjector{cluster: s.cluster}).stopReplacedProcess(h)
		h.loss = emptyDisk
		s.crashHost(s.hosts[2], 1)
		s.restartHost(s.hosts[2])
		s.expectExclusionUntilRestart(h)
	})
}

// The log of region 0 holds the last claim, so the delay of messages does not matter.
func TestRestartAfterAClaimCompletesTheQuorumOnSlowLinks(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.crashAllHostsAfterClaim(h, 20*millisecond)
		s.network.addLinkFault(800*millisecond, func(from, to topology.NodeID) bool { return from == h.id || to == h.id })
		for _, crashed := range s.hosts {
			s.restartHost(crashed)
		}
		require.Equal(t, 1, s.readCounter(s.hosts[1]))
	})
}

// crashAllHostsAfterClaim commits once, restarts h with an empty disk, and crashes every host at delay after the claim of h.
func (s *script) crashAllHostsAfterClaim(h *host, delay time.Duration) {
	s.commitOnce(h, s.newIncrement())
	s.replaceDisk(h, newDisk(), emptyDisk)
	s.restartHost(h)
	s.waitForClaim(h.process)
	s.runFor(delay)
	for _, crashed := range s.hosts {
		s.crashHost(crashed, 1)
	}
}

func (s *script) waitForClaim(p *process) {
	previousClaim := p.node.GetStatus().ClaimedIncarnation
	s.requireProgress("a claim", func() bool { return p.node.GetStatus().ClaimedIncarnation != previousClaim })
}

// expectExclusionUntilRestart expects that the only process of h counts itself as replaced, and requires that its restart resumes the group.
func (s *script) expectExclusionUntilRestart(h *host) {
	var violation error
	if s.commitWithRetries(s.newCounterRequest(txn.Get), s.hosts[1], progressTimeout, true) == nil {
		violation = errors.New("the group has no quorum although all its replicas run")
		require.True(s.t, h.process.node.GetStatus().Replaced)
		s.crashHost(h, 0)
		s.restartHost(h)
	}
	require.Equal(s.t, 1, s.readCounter(h))
	knownbug.ExpectFailure(s.t, "clock_error_excludes_process", violation)
}
