package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func (s *script) waitForClaim(p *process) {
	previousClaim := p.claimedIncarnation
	s.requireProgress("a claim", func() bool { return p.claimedIncarnation != previousClaim })
}

func (s *script) waitForAttestation(h *host, acceptsDataLoss bool) {
	s.requireProgress("the node to hear its group", func() bool { return h.process.node.GetStatus().Membership.HasHeardGroup })
	s.attestNode(h, acceptsDataLoss)
	s.requireProgress("a durable attestation", func() bool {
		report := h.process.node.GetStatus().Membership
		return report.IsAttested || report.IsComplete
	})
}

// requireWaitForOperator requires that nothing commits, and that exactly the nodes of expected ask for an attestation.
func (s *script) requireWaitForOperator(expected ...*host) {
	require.Nil(s.t, s.commitWithRetries(s.newCounterRequest(txn.Get), s.hosts[len(s.hosts)-1], 10*time.Second, true))
	var actual []*host
	for _, h := range s.hosts {
		if h.process.node.GetStatus().Membership.NeedsAttestation {
			actual = append(actual, h)
		}
	}
	require.True(s.t, slices.Equal(expected, actual), "%d nodes ask for an attestation, expected %d", len(actual), len(expected))
	require.True(s.t, s.mayWaitForOperator(0))
}

// startEmptyMinority commits an increment, and returns the largest minority of hosts, which have just started on empty disks.
func (s replacementScript) startEmptyMinority() []*host {
	s.initializeCluster()
	s.commitOnce(s.hosts[0], s.newIncrement())
	emptied := s.hosts[:len(s.hosts)/2]
	for _, h := range emptied {
		s.replaceDisk(h, newDisk(), emptyDisk)
		s.restartHost(h)
	}
	return emptied
}

func (s *script) restartAllHosts() {
	for _, h := range s.hosts {
		s.crashHost(h, 0)
	}
	s.healCluster()
}

func TestPowerLossDuringARebuildWaitsForTheAttestation(t *testing.T) {
	runReplacementScripts(t, 2, func(s replacementScript) {
		emptied := s.startEmptyMinority()
		s.waitForClaim(emptied[0].process)
		s.restartAllHosts()
		for len(emptied) > 0 {
			s.requireWaitForOperator(emptied...)
			s.waitForAttestation(emptied[0], false)
			emptied = emptied[1:]
		}
		require.Equal(s.t, 1, s.readCounter(s.hosts[0]))
	})
}

func TestAttestationOutlastsAPowerLoss(t *testing.T) {
	runReplacementScripts(t, 2, func(s replacementScript) {
		emptied := s.startEmptyMinority()
		for _, h := range emptied {
			h.process.runners[protocol.RoleExecution].starvedUntil = s.now + time.Hour
		}
		for _, h := range emptied {
			s.waitForAttestation(h, false)
			require.False(s.t, isRebuilt(h))
		}
		s.restartAllHosts()
		require.Equal(s.t, 1, s.readCounter(s.hosts[0]))
	})
}

func TestOneLostDiskOfFiveAndAPowerLossNeedNoOperator(t *testing.T) {
	for name, loss := range map[string]writeLoss{"empty": emptyDisk, "old": oldDisk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, newScriptProfile(5, 1), func(s *script) {
				h, lostDisk := s.hosts[0], newDisk()
				if loss == oldDisk {
					lostDisk = h.disk.cloneDurable()
				}
				s.crashHost(h, 0)
				s.restartHost(h)
				s.waitUntilReady()
				s.commitOnce(h, s.newIncrement())
				s.replaceDisk(h, lostDisk, loss)
				s.restartAllHosts()
				require.Equal(t, 1, s.readCounter(h))
			})
		})
	}
}

// The log of region 0 holds the last claim, and all nodes crash before its rebuild ends.
func TestAttestedDiskCompletesTheQuorumOnSlowLinks(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.commitOnce(h, s.newIncrement())
		s.replaceDisk(h, newDisk(), emptyDisk)
		s.restartHost(h)
		s.waitForClaim(h.process)
		s.runFor(20 * millisecond)
		s.restartAllHosts()
		s.network.addLinkFault(800*millisecond, func(from, to topology.NodeID) bool { return from == h.id || to == h.id })
		s.startOperator()
		require.Equal(t, 1, s.readCounter(s.hosts[1]))
	})
}

// The claim of the earlier process retires its replacement's disk, although the claimant never votes.
func TestGroupResumesAfterAClaimOfAReplacedProcessAndLostDisks(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			t.Parallel()
			runScript(t, newScriptProfile(regionCount, 1), func(base *script) {
				s, h := replacementScript{script: base}, base.hosts[0]
				s.startReplacement(h, newDisk(), emptyDisk)
				s.connectAllExcept(h.replaced)
				s.waitUntilReady()
				require.NotNil(t, s.commitWithRetries(s.newCounterRequest(txn.Add), s.hosts[1], progressTimeout, false))
				s.connectAllExcept(h.process)
				s.waitForClaim(h.replaced)
				s.runFor(200 * millisecond) // The peers log the claim.
				require.False(t, h.replaced.node.GetStatus().Voting)
				(&faultInjector{cluster: s.cluster}).stopReplacedProcess(h)
				incomplete := s.hosts[:regionCount/2+1]
				for _, peer := range incomplete[1:] {
					s.replaceDisk(peer, newDisk(), emptyDisk)
				}
				s.network.processLinks = nil
				s.healCluster()
				s.requireWaitForOperator(incomplete...)
				s.attestWaitingNodes(false) // The claimant may have voted.
				s.requireWaitForOperator(incomplete...)
				s.attestWaitingNodes(true)
				require.Equal(t, 1, s.readCounter(h))
			})
		})
	}
}
