package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// runAvailabilityScript runs body with the requirement of an availability seed. No snapshot ends meanwhile.
func runAvailabilityScript(t *testing.T, regionCount int, body func(s *script, f *availabilityInjector)) {
	t.Helper()
	scriptProfile := newScriptProfile(regionCount, 1)
	scriptProfile.UnrequestedSyncRate, scriptProfile.Settings.QueueBytes = 1, 2<<20
	scriptProfile.Delays = newWorldProfile(1).Delays
	runScript(t, scriptProfile, func(s *script) {
		s.activateMaxVersion()
		f := newAvailabilityInjector(s.cluster, 0)
		body(s, f)
		require.True(t, f.checkCommits(), "the script ends without a quorum")
		f.endFaults()
	})
}

// startCopies stops behind until their records are deleted, and starts them together with restarted.
func (s *script) startCopies(f *availabilityInjector, behind, restarted []*host) {
	for _, h := range behind {
		f.stopReplica(h)
	}
	require.True(s.t, f.checkCommits())
	f.restartReplicas(slices.Concat(restarted, behind))
	require.True(s.t, f.checkCommits())
	require.True(s.t, behind[0].process.snapshotPending)
}

func TestCopyingReplicaReplacesACrashedOneAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 3, func(s *script, f *availabilityInjector) {
		s.startCopies(f, s.hosts[2:], s.hosts[:2])
		f.stopReplica(s.hosts[1])
	})
}

func TestCopyingReplicasReplaceOneWithAStalledDisk(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		runCase(t, fmt.Sprint("regions=", regionCount), func(t *testing.T) {
			runAvailabilityScript(t, regionCount, func(s *script, f *availabilityInjector) {
				s.startCopies(f, s.hosts[regionCount/2+1:], nil)
				s.hosts[1].disk.stalledUntil = s.now + time.Hour
			})
		})
	}
}

func TestLinkBetweenTheSourcesOfACopyingReplicaMayBeBlocked(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 3, func(s *script, f *availabilityInjector) {
		s.startCopies(f, s.hosts[2:], nil)
		f.blockPair(s.hosts[0], s.hosts[1])
	})
}

func TestCopyingReplicaWithOneLinkCompletesAMajority(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 5, func(s *script, f *availabilityInjector) {
		s.startCopies(f, s.hosts[4:], nil)
		f.blockPair(s.hosts[4], s.hosts[1])
		f.stopReplica(s.hosts[2])
		f.stopReplica(s.hosts[3])
	})
}

func TestQuorumWithTwoCopyingReplicasCommitsAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 5, func(s *script, f *availabilityInjector) {
		f.stopReplica(s.hosts[3])
		f.stopReplica(s.hosts[4])
		require.True(t, f.checkCommits())
		f.stopReplica(s.hosts[2])
		f.restartReplicas([]*host{s.hosts[0], s.hosts[1], s.hosts[3], s.hosts[4]})
	})
}

func TestGroupResumesAfterAStallWhileANodeHasTwoProcesses(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		runCase(t, fmt.Sprint("regions=", regionCount), func(t *testing.T) {
			runAvailabilityScript(t, regionCount, func(s *script, f *availabilityInjector) {
				f.startSecondProcess(s.hosts[0], true)
				require.True(t, f.checkCommits())
				for _, h := range s.hosts[regionCount/2+1:] {
					h.process.pausedUntil = s.now + 3*time.Second
				}
				s.runFor(3 * time.Second)
			})
		})
	}
}

// The memory of replica 2 is full, so it votes NO in time. Only the late YES of replica 1 can complete a majority.
func TestSlowDiskAndStalledExecutionExcludeNotEveryBatch(t *testing.T) {
	t.Parallel()
	scriptProfile := newScriptProfile(3, 1)
	scriptProfile.Settings.QueueBytes = 2 << 20
	runScript(t, scriptProfile, func(s *script) {
		s.hosts[2].process.runners[protocol.RoleExecution].starvedUntil = s.now + time.Hour
		s.startLoad(s.hosts[:1], 10, 4*time.Second, func() txn.Request { return newLargePut(s.drawAccount(0), 20<<10) }).summarizeCalls()
		s.hosts[1].disk.minSyncLatency = 300 * millisecond
		s.runFor(time.Second)
		require.Zero(t, s.startLoad(s.hosts[:1], 5, 4*time.Second, s.drawTrade).summarizeCalls().ErrorCount)
		s.hosts[2].process.resumeRoles()
		s.hosts[1].disk.minSyncLatency = 0
	})
}

func TestPutsAreRefusedWhileOneReplicaIsFullAndAnotherHasAStalledDisk(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.setLowOnSpace(true, s.hosts[1])
		s.commitOnce(s.hosts[0], s.newIncrement())
		s.hosts[2].disk.stalledUntil = s.now + time.Hour
		s.runFor(6 * time.Second)
		s.requireLowSpaceRefusal(s.hosts[0])
		s.readCounter(s.hosts[0])
		s.hosts[2].disk.stalledUntil = 0
		s.runFor(5 * time.Second)
		s.commitOnce(s.hosts[0], s.newIncrement())
	})
}

// Replica 3 restarts with a link to replica 0 alone, and so never gets cluster time.
func TestPeerWithoutClusterTimeStopsNoMemberOfABareMajority(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 5, func(s *script, f *availabilityInjector) {
		f.stopReplica(s.hosts[1])
		f.blockPair(s.hosts[0], s.hosts[2])
		f.blockPair(s.hosts[3], s.hosts[2])
		f.blockPair(s.hosts[3], s.hosts[4])
		f.restartReplicas(s.hosts[3:4])
	})
}

func TestRebuildCopiesASnapshotWhileThePeerWithTheOldestRecordsHasAStalledDisk(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 5, func(s *script, f *availabilityInjector) {
		s.hosts[1].disk.stalledUntil = s.now + time.Hour
		s.replaceDisk(s.hosts[4], newDisk(), emptyDisk)
		f.restartReplicas(s.hosts[4:])
		require.True(t, s.runUntil(2*time.Minute, func() bool { return s.hosts[4].process.snapshotPending }))
	})
}

// Of the working replicas, only the vote log of the copying one has the slots that replica 1 has missed.
func TestRecordsComeFromAVoteLogWhileTheOnlyStoreWithThemIsStalled(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 3, func(s *script, f *availabilityInjector) {
		s.startCopies(f, s.hosts[2:], nil)
		reconnectRegion := s.isolateRegions(1)
		s.runFor(5 * time.Second)
		s.commitOnce(s.hosts[0], s.newIncrement())
		s.runFor(5 * time.Second)
		s.hosts[0].disk.stalledUntil = s.now + time.Hour
		reconnectRegion()
	})
}
