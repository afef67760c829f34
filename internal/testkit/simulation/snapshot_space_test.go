package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With three regions, a group that has restarted needs the state of every replica.
func TestGroupRecoversFromPowerLossWhileAStoreIsDiscarded(t *testing.T) {
	t.Parallel()
	small := newSyncingProfile(3)
	small.LacksSnapshotSpace, small.MinSnapshotLatency = true, 10*time.Second
	runScript(t, small, func(s *script) {
		outdated := s.getHost(2, 0)
		s.runFor(2 * time.Second)
		s.crashHost(outdated, 0)
		for range 10 {
			s.commitOnce(s.hosts[0], s.newIncrement())
		}
		s.restartHost(outdated)
		s.requireProgress("the deletion of the store", func() bool { return outdated.disk.durable.isDiscarded })
		s.commitOnce(s.hosts[0], s.newIncrement())
		for _, h := range s.hosts {
			s.crashHost(h, 0)
			s.restartHost(h)
		}
		require.Equal(t, 11, s.readCounter(s.hosts[0]))
		require.True(t, outdated.disk.durable.isDiscarded, "the group waits for the snapshot")
		s.profile.MinSnapshotLatency = 0 // The simulated sources pin no records.
		require.Equal(t, 11, s.readCounter(outdated))
	})
}

// One replica deletes records that no majority has passed, as it does on a full disk. The other two
// need them, and are at the same slot.
func TestMajorityWithoutSpaceForASnapshotDiscardsItsStoresInTurn(t *testing.T) {
	t.Parallel()
	t.Run("sources pin their records", func(t *testing.T) { checkSuccessiveDiscards(t, true) })
	t.Run("sources delete their records", func(t *testing.T) { checkSuccessiveDiscards(t, false) })
}

// A server pins the records that follow its snapshot, unless its disk is nearly full. Their deletion can cause a further discard.
func checkSuccessiveDiscards(t *testing.T, pinsRecords bool) {
	small := newSyncingProfile(3)
	small.LacksSnapshotSpace = true
	runScript(t, small, func(s *script) {
		replicas := s.getReplicas(0)
		s.commitOnce(s.hosts[0], s.newIncrement())
		s.runFor(2 * time.Second)
		s.profile.UnrequestedSyncRate = 0
		s.runFor(2 * time.Second)
		common := replicas[0].disk.visible.cloneStore()
		for range 10 {
			s.commitOnce(s.hosts[0], s.newIncrement())
		}
		for _, h := range replicas[1:] {
			s.crashHost(h, 0)
			h.disk.replaceStore(common.cloneStore())
			h.disk.log = h.disk.log[len(h.disk.log)-1:] // A replay of the log could otherwise precede the request for a snapshot.
		}
		s.runFor(2 * time.Second)
		ahead := replicas[0].disk.visible
		ahead.compactedSlot, ahead.records = ahead.appliedSlot, nil
		s.crashHost(replicas[0], 0)
		replicas[0].disk.replaceStore(ahead)
		if pinsRecords {
			s.profile.CompactionRate = 0
		}
		s.profile.UnrequestedSyncRate = 1
		for _, h := range replicas {
			s.restartHost(h)
		}
		require.Equal(t, 11, s.readCounter(replicas[1]))
		s.waitUntilReady()
		discardCount := s.counters["simulator_store_discarded"]
		require.True(t, discardCount == 2 || !pinsRecords && discardCount > 2, "%d stores are discarded, expected 2", discardCount)
	})
}
