package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

func newLargePut(key string, valueBytes int) txn.Request {
	return txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: key, Value: make([]byte, valueBytes)}}}
}

func TestLargeWriteDelaysNoSmallOneOnLimitedLinks(t *testing.T) {
	t.Parallel()
	limited := newWorldProfile(1)
	limited.Window = windowLimits{InitialBytes: 256 << 10, MaxBytes: 256 << 10}
	runScript(t, limited, func(s *script) {
		s.warmUp()
		h := s.hosts[0]
		trades := s.startLoad([]*host{h}, 50, 3*time.Second, s.drawTrade)
		s.runFor(time.Second)
		large := s.sendCall(h, &call{request: s.newRequest(newLargePut("large", txn.MaxValueBytes), h)})
		require.Nil(t, s.waitForReply(large).Err)
		var violation error
		if summary := trades.summarizeCalls(); summary.MaxRatio > contractRatio {
			violation = fmt.Errorf("a trade beside the large write took %.1f round trips", summary.MaxRatio)
		}
		knownbug.ExpectFailure(t, "large_write_delays_votes", violation)
	})
}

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
		var violation error
		if summary := writes.summarizeCalls(); summary.ErrorCount > 0 {
			violation = fmt.Errorf("%d writes failed after %d had committed", summary.ErrorCount, summary.ResultCount)
		}
		knownbug.ExpectFailure(t, "snapshot_copy_stops_majority", violation)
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
		var violation error
		if summary := s.startLoad(s.hosts[:1], 400, 12*time.Second, s.drawTrade).summarizeCalls(); summary.ErrorCount > 0 {
			violation = fmt.Errorf("%d trades failed after %d had committed", summary.ErrorCount, summary.ResultCount)
		}
		knownbug.ExpectFailure(t, "snapshot_copy_stops_majority", violation)
		s.profile.MinSnapshotLatency = 0
	})
}
