package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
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

func TestBareMajorityWithSlowSyncsCommits(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 3, func(s *script, f *availabilityInjector) {
		f.stopReplica(s.hosts[0])
		require.True(t, f.checkCommits())
		s.runWithSlowSyncs(s.hosts[1:], func() {
			s.runFor(10 * time.Second)
			var violation error
			if s.commitWithRetries(newTransfer(s.drawAccount(0), s.drawAccount(0)), s.hosts[1], 2*maxCommitGap, true) == nil {
				violation = errors.New("the group commits nothing although a majority votes")
			}
			knownbug.ExpectFailure(t, "slow_majority_is_refused", violation)
		})
	})
}
