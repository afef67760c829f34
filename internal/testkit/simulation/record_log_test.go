package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// crashPeerOfCopyingReplica makes region 2 copy a snapshot, and crashes region 1 meanwhile.
func (s *script) crashPeerOfCopyingReplica() {
	s.isolateRegions(2)
	s.startLoad(s.hosts[:1], 20, 5*time.Second, s.drawTrade).summarizeCalls()
	s.network.linkFaults = nil
	s.runFor(4 * time.Second)
	s.crashHost(s.hosts[1], 0)
}

func TestBareMajorityCommitsWhileAMemberCopiesASnapshot(t *testing.T) {
	t.Parallel()
	slow := newScriptProfile(3, 1)
	slow.UnrequestedSyncRate, slow.CompactionRate, slow.MinSnapshotLatency, slow.Settings.QueueBytes = 1, 1, 20*time.Second, 2<<20
	runScript(t, slow, func(s *script) {
		s.crashPeerOfCopyingReplica()
		writes := s.startLoad(s.hosts[:1], 20, 5*time.Second, func() txn.Request { return newLargePut(s.drawAccount(0), 20<<10) })
		// The mean number of writes in 500 ms. A random burst, with its repeated attempts, can reach the limit sooner.
		s.requireProgress("ten writes", func() bool { return len(writes.calls) >= 10 })
		for _, write := range writes.calls[:10] {
			require.Nil(t, s.waitForReply(write).Err)
		}
		require.Zero(t, writes.summarizeCalls().ErrorCount)
		s.profile.MinSnapshotLatency = 0
	})
}

// The trades take far less than the memory for batches.
func TestBareMajorityCommitsInManySlotsWhileAMemberCopiesASnapshot(t *testing.T) {
	t.Parallel()
	slow := newScriptProfile(3, 1)
	slow.UnrequestedSyncRate, slow.CompactionRate, slow.MinSnapshotLatency = 1, 1, 30*time.Second
	runScript(t, slow, func(s *script) {
		s.crashPeerOfCopyingReplica()
		require.Zero(t, s.startLoad(s.hosts[:1], 400, 12*time.Second, s.drawTrade).summarizeCalls().ErrorCount)
		s.profile.MinSnapshotLatency = 0
	})
}

// startCopyInBareMajority gives the last region, after a restart on its old disk or an empty one, a snapshot that takes copyTime.
// Once that has begun, it crashes the regions from 1 on until a bare majority is left.
func (s *script) startCopyInBareMajority(isDiskEmpty bool, copyTime time.Duration) (copying *host, crashed []*host) {
	last := s.layout.RegionCount - 1
	copying, s.profile.MinSnapshotLatency = s.getHost(last, 0), copyTime
	if s.crashHost(copying, 0); isDiskEmpty {
		s.replaceDisk(copying, newDisk(), emptyDisk)
	}
	s.startLoad(s.hosts[:1], 20, 4*time.Second, s.drawTrade).summarizeCalls()
	s.restartHost(copying)
	s.requireProgress("a snapshot request", func() bool { return copying.process.snapshotPending })
	s.profile.MinSnapshotLatency = 0 // For later copies.
	s.runFor(2 * time.Second)        // A start needs a quorum of the others.
	for region := 1; region <= last/2; region++ {
		crashed = append(crashed, s.getHost(region, 0))
		s.crashHost(s.getHost(region, 0), 0)
	}
	s.requireCommit("with a bare majority", s.hosts[0])
	return copying, crashed
}

func runCopyScripts(t *testing.T, body func(s *script, isDiskEmpty bool)) {
	for _, regionCount := range []int{3, 5} {
		for _, isDiskEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("regions=%d,empty=%v", regionCount, isDiskEmpty), func(t *testing.T) {
				t.Parallel()
				slow := newScriptProfile(regionCount, 2)
				slow.UnrequestedSyncRate, slow.CompactionRate, slow.TruncatesLog = 1, 1, true
				runScript(t, slow, func(s *script) { body(s, isDiskEmpty) })
			})
		}
	}
}

func TestBareMajorityOutlastsTheSnapshotOfARebuildingMember(t *testing.T) {
	t.Parallel()
	runCopyScripts(t, func(s *script, isDiskEmpty bool) {
		copying, _ := s.startCopyInBareMajority(isDiskEmpty, 30*time.Second)
		require.Zero(s.t, s.startLoad(s.hosts[:1], 50, 20*time.Second, s.drawTrade).summarizeCalls().ErrorCount)
		require.Zero(s.t, s.counters["simulator_snapshot_installed"])
		s.requireProgress("the end of the rebuild", func() bool { return !copying.process.node.GetStatus().Rebuilding })
		require.Positive(s.t, s.counters["simulator_snapshot_installed"])
		s.requireCommit("after the installation", s.hosts[0])
		require.Zero(s.t, s.startLoad(s.hosts[:1], 50, 2*time.Second, s.drawTrade).summarizeCalls().ErrorCount)
	})
}

// Only the vote log of the copying replica is left of the commits.
func TestCommitsDuringASnapshotSurviveTheLossOfEveryStoreThatHasThem(t *testing.T) {
	t.Parallel()
	runCopyScripts(t, func(s *script, isDiskEmpty bool) {
		copying, crashed := s.startCopyInBareMajority(isDiskEmpty, 30*time.Second)
		const incrementCount = 30
		initialCount := s.readCounter(s.hosts[0])
		for range incrementCount {
			s.commitOnce(s.hosts[0], s.newIncrement())
		}
		var floor state.Slot
		for _, chunk := range copying.disk.log {
			floor, _ = catchup.GetLogFloor(chunk.Data, s.layout, 0)
		}
		require.Less(s.t, len(copying.disk.getRecoveredState(s.layout, 0).LogChunks), len(copying.disk.log)/4, "a start reads most of the log")
		require.Greater(s.t, floor, crashed[0].disk.durable.appliedSlot)
		// Beside an empty disk, those losses would exceed the fault model, so the stores are only down.
		for _, h := range s.getReplicas(0) {
			if h != copying && h.process != nil && !isDiskEmpty {
				s.replaceDisk(h, newDisk(), emptyDisk)
			} else if h != copying {
				s.crashHost(h, 0)
			}
		}
		if !isDiskEmpty {
			s.crashHost(copying, 0)
			s.restartHost(copying)
		}
		for _, h := range crashed {
			s.restartHost(h)
		}
		s.requireProgress("the records of the log in a store", func() bool { return crashed[0].disk.visible.appliedSlot >= floor })
		require.Zero(s.t, s.counters["simulator_snapshot_installed"])
		s.healCluster()
		s.startOperator()
		s.waitUntilReady()
		require.Equal(s.t, initialCount+incrementCount, s.readCounter(s.hosts[0]))
	})
}
