package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/txn"
)

func getCounter(h *host, name string) uint64 { return h.process.node.GetStatus().Counters[name] }

// getMaxVoteWait returns the longest time from the end of a call's slot until its delivery.
func (l *load) getMaxVoteWait() (maxWait time.Duration) {
	l.requireWithin(contractRatio, l.summarizeCalls())
	for _, sent := range l.calls {
		maxWait = max(maxWait, sent.reply.Trace.VoteWait)
	}
	l.t.Logf("longest wait for votes: %v", maxWait)
	return maxWait
}

// measureVoteWaitWithout returns the longest wait for votes once h has been down for some time.
func (s *script) measureVoteWaitWithout(h *host) time.Duration {
	s.crashHost(h, 0)
	s.startLoad(s.excludeHosts(h), 200, 2*time.Second, s.drawTrade).summarizeCalls()
	maxWait := s.startLoad(s.excludeHosts(h), 200, 2*time.Second, s.drawTrade).getMaxVoteWait()
	s.restartHost(h)
	s.waitUntilReady()
	return maxWait
}

func TestCrashAndRejoinDelayNoDecision(t *testing.T) {
	restarts := map[string]func(s *script, h *host, old *disk){
		"intact disk": func(s *script, h *host, _ *disk) { s.crashHost(h, 0) },
		"empty disk":  func(s *script, h *host, _ *disk) { s.replaceDisk(h, newDisk(), emptyDisk) },
		"old disk":    func(s *script, h *host, old *disk) { s.replaceDisk(h, old, oldDisk) },
		"second process": func(s *script, h *host, _ *disk) {
			s.profile.FaultDuration = 2 * time.Second
			require.True(s.t, (&faultInjector{cluster: s.cluster}).injectReplacedProcess(h))
			h.replacedShare = 0.5
		},
	}
	for _, regionCount := range []int{3, 5} {
		for name, stop := range restarts {
			t.Run(fmt.Sprintf("%d regions, %s", regionCount, name), func(t *testing.T) {
				t.Parallel()
				world := newWorldProfile(1)
				world.Layout.RegionCount = regionCount
				runScript(t, world, func(s *script) {
					restarted, old := s.hosts[1], s.hosts[1].disk.cloneDurable()
					s.warmUp()
					changeCount := getCounter(s.hosts[0], "generation_changes")
					maxVoteWait := s.measureVoteWaitWithout(restarted) + 10*millisecond
					trades := s.startLoad(s.excludeHosts(restarted), 200, 10*time.Second, s.drawTrade)
					s.runFor(500 * millisecond)
					stop(s, restarted, old)
					s.scheduleEvent(500*millisecond, func() { s.restartHost(restarted) })
					require.Less(t, trades.getMaxVoteWait(), maxVoteWait, "limit exceeded: wait for votes")
					require.True(t, isEveryHost(s.hosts, func(status node.Status) bool { return status.Voting && !status.Rebuilding }))
					require.Equal(t, changeCount, getCounter(s.hosts[0], "generation_changes"))
				})
			})
		}
	}
}

func TestOverlappingRestartsOfEveryReplicaStartNoGeneration(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		for round := range 5 {
			pair := []*host{s.hosts[2*round%5], s.hosts[(2*round+1)%5]}
			others := s.excludeHosts(pair...)
			changeCount := getCounter(others[0], "generation_changes")
			for _, h := range pair {
				s.replaceDisk(h, newDisk(), emptyDisk)
				s.restartHost(h)
				s.commitOnce(others[0], s.newRequest(s.newCounterRequest(txn.Add), others[0]))
			}
			s.waitUntilReady()
			require.Equal(t, changeCount, getCounter(others[0], "generation_changes"))
		}
		require.Equal(t, 10, s.readCounter(s.hosts[0]))
	})
}
