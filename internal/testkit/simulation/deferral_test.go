package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
)

// starveExecution stops the execution role of hosts, which keep voting, until resume is called.
func (s *script) starveExecution(hosts ...*host) (resume func()) {
	var processes []*process
	for _, h := range hosts {
		h.process.runners[protocol.RoleExecution].starvedUntil, processes = s.now+time.Hour, append(processes, h.process)
	}
	return func() {
		for _, p := range processes {
			p.resumeRoles()
		}
	}
}

// deferIncrement returns an increment that every replica of group 0 has durably deferred, because
// group 1 executes nothing until resume is called.
func (s *script) deferIncrement() (increment *request, resume func()) {
	increment, resume = s.newIncrement(), s.starveExecution(s.getReplicas(1)...)
	s.sendCall(s.hosts[0], &call{request: increment})
	s.requireProgress("every replica to defer the attempt", func() bool {
		return !slices.ContainsFunc(s.getReplicas(0), func(h *host) bool { return len(h.disk.durable.pending) == 0 })
	})
	return increment, resume
}

func newSyncingProfile(regionCount int) profile {
	syncing := newScriptProfile(regionCount, 2)
	syncing.UnrequestedSyncRate = 1
	return syncing
}

// Two of three replicas resolve an attempt, so the other group deletes its report. Each then loses its
// writes as soon as the fault model allows, while the third still has the attempt deferred.
func TestEffectsOfDeferredAttemptSurviveSuccessiveDiskLosses(t *testing.T) {
	t.Parallel()
	runScript(t, newSyncingProfile(3), func(s *script) {
		first, second, third := s.getHost(0, 0), s.getHost(1, 0), s.getHost(2, 0)
		increment, resumeOtherGroup := s.deferIncrement()
		deferredSlot, old := first.disk.durable.pending[0].Slot, first.disk.cloneDurable()
		s.starveExecution(third)
		resumeOtherGroup()
		s.requireProgress("the other group to delete its report", func() bool {
			return !slices.ContainsFunc(s.getReplicas(1), func(h *host) bool { return h.disk.durable.compactedSlot < deferredSlot })
		})
		resumeSecond := s.starveExecution(second)
		for _, h := range s.excludeHosts(first, second) { // They still have the report in memory.
			s.crashHost(h, 0)
			s.restartHost(h)
		}

		s.replaceDisk(first, old, oldDisk)
		s.restartHost(first)
		s.scheduleEvent(15*time.Second, resumeSecond)
		s.requireProgress("the end of the rebuild", func() bool { return isRebuilt(first) })
		require.True(t, s.canLoseWrites(second, emptyDisk))
		s.replaceDisk(second, newDisk(), emptyDisk)

		s.healCluster()
		s.startOperator() // The third may not have regained its trust before this loss. The group then needs an attestation.
		s.waitUntilReady()
		require.Zero(t, s.counters["simulator_attestation_accepts_data_loss"], "two disks are complete")
		require.Equal(t, 1, s.readCounter(first))
		s.commitOnce(first, increment)
		require.Equal(t, 1, s.readCounter(third))
	})
}

func TestRebuildEndsWhileAnotherGroupIsDown(t *testing.T) {
	t.Parallel()
	for _, regionCount := range []int{3, 5} {
		runScript(t, newSyncingProfile(regionCount), func(s *script) {
			_, resumeOtherGroup := s.deferIncrement()
			for _, h := range s.getReplicas(0) {
				s.replaceDisk(h, newDisk(), emptyDisk)
				s.restartHost(h)
				s.requireProgress("the end of the rebuild", func() bool { return isRebuilt(h) })
				require.NotEmpty(t, h.disk.durable.pending)
			}
			resumeOtherGroup()
			require.Equal(t, 1, s.readCounter(s.hosts[0]))
		})
	}
}
