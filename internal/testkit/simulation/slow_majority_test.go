package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// runWithSlowSyncs runs body while each log write of hosts takes 1.5 s.
func (s *script) runWithSlowSyncs(hosts []*host, body func()) {
	const syncLatency = 1500 * millisecond
	for _, h := range hosts {
		h.disk.minSyncLatency = syncLatency
	}
	body()
	for _, h := range hosts {
		h.disk.minSyncLatency = 0
	}
	s.runFor(syncLatency)
}

func TestSecondProcessesRepeatNoGenerationsBesideASlowMajority(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 5, func(s *script, f *availabilityInjector) {
		replaced, majority := s.hosts[:2], s.hosts[2:]
		for _, h := range replaced {
			f.startSecondProcess(h, true)
			h.replacedPeers = majority[:1]
		}
		require.True(t, f.checkCommits())
		countGenerations := func() int { return int(majority[0].process.node.GetStatus().Counters["generation_changes"]) }
		initialCount, startSlot := countGenerations(), majority[0].disk.visible.appliedSlot
		s.runWithSlowSyncs(majority, func() {
			for _, h := range majority[1:] {
				h.process.pausedUntil = s.now + 2*time.Second
			}
			s.runFor(30 * time.Second)
			require.LessOrEqual(t, countGenerations()-initialCount, 2*len(replaced), "expected at most one generation per process")
			require.Greater(t, (majority[0].disk.visible.appliedSlot - startSlot).GetEndTime(), 15*time.Second)
		})
	})
}

// A call takes three or four syncs. One whose timeout is shorter must be refused, and not be left with an unknown outcome.
func TestBareMajorityWithSlowSyncsCommits(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 3, func(s *script, f *availabilityInjector) {
		f.stopReplica(s.hosts[0])
		require.True(t, f.checkCommits())
		s.runWithSlowSyncs(s.hosts[1:], func() {
			s.runFor(10 * time.Second)
			sendTransfer := func(timeout time.Duration) *call {
				return s.sendCall(s.hosts[1], &call{request: s.newRequest(newTransfer(s.drawAccount(0), s.drawAccount(0)), s.hosts[1]), timeout: timeout})
			}
			var longCalls, shortCalls []*call
			for range 40 {
				longCalls, shortCalls = append(longCalls, sendTransfer(10*time.Second)), append(shortCalls, sendTransfer(2*time.Second))
				s.runFor(250 * millisecond)
			}
			for index := range longCalls {
				require.Nil(t, s.waitForReply(longCalls[index]).Err, "index=%d", index)
				require.Equal(t, txn.CodeUnavailable, s.waitForReply(shortCalls[index]).Err.Code, "index=%d", index)
			}

			s.hosts[2].disk.stalledUntil = s.now + 12*time.Second
			s.runFor(10 * time.Second)
			require.Equal(t, txn.CodeUnavailable, s.waitForReply(sendTransfer(time.Minute)).Err.Code, "the group has stopped")
			s.runFor(2 * time.Second)
		})
	})
}

func TestTradesOfTwoGroupsCommitWhileOneHasABareMajorityWithSlowSyncs(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		replicas := s.getReplicas(1)
		s.crashHost(replicas[0], 0)
		s.crashHost(replicas[1], 0)
		for _, h := range replicas[2:] {
			h.disk.minSyncLatency = 600 * millisecond
			defer func() { h.disk.minSyncLatency = 0 }()
		}
		s.runFor(5 * time.Second)
		require.Zero(t, s.startLoad(s.excludeHosts(replicas[:2]...), 100, 5*time.Second, s.drawTrade).summarizeCalls().ErrorCount, "limit exceeded: refused or failed calls")
	})
}
