package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lostRegion is absent in these tests, so one late replica costs a confirm, and two exclude the batch. See journal/decision-tail.md.
const lostRegion = 3

// passiveGroup coordinates no call of runBusyScript.
const passiveGroup = 1

// runBusyScript runs body on 16 busy servers of four regions, under a load that lasts for duration.
func runBusyScript(t *testing.T, duration time.Duration, body func(s *script, voters []*host)) {
	const rate, adaptationTime = 3000, 600 * millisecond
	scenario := newFullSizeScenario()
	scenario.GroupCount = 4
	runScript(t, scenario.newProfile(), func(s *script) {
		voters := s.getHostsOutsideRegions(lostRegion)
		for _, h := range s.excludeHosts(voters...) {
			s.crashHost(h, 0)
		}
		s.runFor(700 * millisecond)
		coordinators := slices.DeleteFunc(slices.Clone(voters), func(h *host) bool { return s.layout.GetGroup(h.id) == passiveGroup })
		trades := s.startLoad(coordinators, rate, adaptationTime+duration, s.drawTrade)
		s.runFor(adaptationTime)
		body(s, voters)
		s.requireWithin(contractRatio, trades.summarizeCalls())
	})
}

func (s *script) stallInterface(h *host, duration time.Duration) {
	h.process.threads.tunnel.stalledUntil = s.now + duration
}

// countEvents runs body, and returns by how much it raises the sum of the counter name over hosts.
func countEvents(hosts []*host, name string, body func()) (count uint64) {
	for _, h := range hosts {
		count -= getCounter(h, name)
	}
	body()
	for _, h := range hosts {
		count += getCounter(h, name)
	}
	return count
}

func TestStalledInterfacesOfTwoReplicasMakeNoBatchLate(t *testing.T) {
	t.Parallel()
	runBusyScript(t, 200*millisecond, func(s *script, _ []*host) {
		stalled := []*host{s.getHost(0, passiveGroup), s.getHost(2, passiveGroup)}
		require.Zero(t, countEvents(stalled, "late_batches", func() {
			for _, h := range stalled {
				s.stallInterface(h, 70*millisecond)
			}
			s.runFor(200 * millisecond)
		}), "batches that arrived during the stall were late")
	})
}

func TestStalledInterfaceOfACoordinatorSplitsNoVote(t *testing.T) {
	t.Parallel()
	const stallCount, interval = 3, 300 * millisecond
	runBusyScript(t, (stallCount+1)*interval, func(s *script, voters []*host) {
		coordinator := s.getHost(4, 0)
		s.stallInterface(coordinator, 15*millisecond) // It makes the node prone to stalls.
		s.runFor(interval)
		require.Zero(t, countEvents(voters, "slots_delivered_undecided", func() {
			for index := range stallCount {
				sent := s.sendCall(coordinator, &call{request: s.newRequest(s.drawTrade(), coordinator)})
				for sent.process == nil {
					s.runNextEvent()
				}
				s.stallInterface(coordinator, time.Duration(40+20*index)*millisecond)
				s.runFor(interval)
			}
		}), "a batch was late at some replicas only")
	})
}

func TestBriefPauseOfAVoterBesideALateBatchAddsNoPhase(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		s.crashHost(s.hosts[lostRegion], 0)
		s.runFor(2 * time.Second)
		voters, account := s.getHostsOutsideRegions(lostRegion), s.drawAccount(0)
		coordinator, late, paused := s.hosts[0], s.hosts[1], s.hosts[4]
		s.startLoad(voters[:3], 400, time.Second, s.drawTrade) // Idle slots would close later.
		s.runFor(500 * millisecond)
		require.Zero(t, countEvents(voters, "later_phase_votes", func() {
			defer s.delayFirstBatch(coordinator, account, []*host{late}, minSplitVoteLateness)()
			split := s.sendCall(coordinator, &call{request: s.newRequest(newTransfer(account), coordinator)})
			s.runFor(85 * millisecond) // The batch has reached the paused replica, whose vote is due next.
			paused.process.pausedUntil = s.now + 60*millisecond
			require.Nil(t, s.waitForReply(split).Err)
			s.runFor(200 * millisecond)
		}))
	})
}
