package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// expectContractMiss marks a test whose slowest call, of maxRatio, exceeds contractRatio because of the open bug name.
func expectContractMiss(t *testing.T, name string, maxRatio float64) {
	t.Helper()
	var violation error
	if maxRatio > contractRatio {
		violation = fmt.Errorf("a call took %.2f round trips", maxRatio)
	}
	knownbug.ExpectFailure(t, name, violation)
}

// crashTwoRegions leaves a cluster of one group with three voters, and returns them.
func (s *script) crashTwoRegions() []*host {
	s.crashHost(s.hosts[0], 0)
	s.crashHost(s.hosts[2], 0)
	s.runFor(2 * time.Second)
	return s.getHostsOutsideRegions(0, 2)
}

func TestLateBatchAmongThreeVotersKeepsTheContract(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		splitRatio, _ := s.measureSplitVotes(s.crashTwoRegions(), 1, minSplitVoteLateness)
		expectContractMiss(t, "late_batch_among_three_voters", splitRatio)
	})
}

func TestSlowFsyncAmongThreeVotersKeepsTheContract(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		voters := s.crashTwoRegions()
		s.requireWithin(contractRatio, s.startLoad(voters, 300, 500*millisecond, s.drawTrade).summarizeCalls())
		trades := s.startLoad(voters, 300, 500*millisecond, s.drawTrade)
		s.runFor(250 * millisecond)
		voters[1].disk.stalledUntil = s.now + 150*millisecond
		summary := trades.summarizeCalls()
		require.Zero(t, summary.ErrorCount)
		expectContractMiss(t, "slow_fsync_among_three_voters", summary.MaxRatio)
	})
}

// measureCallsBehindALateBatch makes a batch of coordinator late at two voters, and pauses a third for pauseTime just before
// it votes. It returns the highest ratio of the calls for the same account that follow in region 0, whose round trip is the shortest.
func (s *script) measureCallsBehindALateBatch(coordinator *host, lateHosts []*host, paused *host, pauseTime time.Duration) float64 {
	account := s.drawAccount(0)
	s.startLoad(s.excludeHosts(paused), 400, 200*millisecond, s.drawTrade) // Idle slots would close later.
	remove := s.delayFirstBatch(coordinator, account, lateHosts, minSplitVoteLateness)
	s.sendCall(coordinator, &call{request: s.newRequest(newTransfer(account), coordinator)})
	s.scheduleEvent(70*millisecond, func() { paused.process.pausedUntil = s.now + pauseTime })
	summary := s.startLoad(s.hosts[:1], 1000, 80*millisecond, func() txn.Request { return newTransfer(account) }).summarizeCalls()
	require.Zero(s.t, summary.ErrorCount)
	remove()
	s.runFor(3 * time.Second) // The coordinator's margin from lateness decays.
	return summary.MaxRatio
}

// All five replicas are up. The fifth vote would decide a split of 2:2, but its replica pauses too late to be named as absent.
func TestSecondPhaseOfAVoteKeepsTheContractOfAHotAccount(t *testing.T) {
	t.Parallel()
	world := newWorldProfile(1)
	world.Jitter, world.FsyncLatency = 0.1, 2*millisecond // The stamps then have the headroom of those on shared servers.
	runScript(t, world, func(s *script) {
		s.warmUp()
		coordinator, paused, maxRatio := s.hosts[3], s.hosts[1], 0.0
		for _, timely := range s.excludeHosts(coordinator, paused) {
			lateHosts, unsureCount := s.excludeHosts(coordinator, paused, timely), s.sumCounter("unsure_confirms")
			require.Less(t, s.measureCallsBehindALateBatch(coordinator, lateHosts, paused, 0), 2.0, "limit exceeded: latency without the pause")
			require.Equal(t, unsureCount, s.sumCounter("unsure_confirms"), "limit exceeded: a second phase without the pause")
			if ratio := s.measureCallsBehindALateBatch(coordinator, lateHosts, paused, 300*millisecond); s.sumCounter("unsure_confirms") > unsureCount {
				maxRatio = max(maxRatio, ratio)
			}
		}
		expectContractMiss(t, "second_phase_delays_hot_account", maxRatio)
	})
}

// Each call with the clients' default timeout is sent together with one whose timeout is long, and which measures the latency.
func TestCallsWithTheDefaultTimeoutCommitBesideASlowMajority(t *testing.T) {
	runWorldScript(t, 1, func(s *script) {
		const syncLatency, defaultTimeout, callCount = 500 * millisecond, 2 * time.Second, 30
		voters := s.crashTwoRegions()
		for _, h := range voters {
			h.disk.minSyncLatency = syncLatency
			defer func() { h.disk.minSyncLatency = 0 }()
		}
		s.runFor(6 * time.Second)
		var calls, longCalls []*call
		for index := range callCount {
			h := voters[index%len(voters)]
			calls = append(calls, s.sendCall(h, &call{request: s.newRequest(s.drawTrade(), h), timeout: defaultTimeout}))
			longCalls = append(longCalls, s.sendCall(h, &call{request: s.newRequest(s.drawTrade(), h), timeout: 5 * defaultTimeout}))
			s.runFor(100 * millisecond)
		}
		var violation error
		for index, longCall := range longCalls {
			require.Nil(t, s.waitForReply(longCall).Err, "index=%d", index)
			if failure := s.waitForReply(calls[index]).Err; failure != nil {
				require.Equal(t, txn.CodeUnavailable, failure.Code, "index=%d", index)
				if latency := longCall.replyTime - longCall.request.invokeTime; latency < defaultTimeout {
					violation = fmt.Errorf("a call with a timeout of %v was refused, while the other committed in %v", defaultTimeout, latency)
				}
			}
		}
		knownbug.ExpectFailure(t, "slow_majority_is_refused", violation)
	})
}

// A write of the store takes 100 ms. The same replica catches up once with the default queues and once with the least that a seed draws.
func TestReplicaWithTinyQueuesCatchesUpWithinTheProgressTimeout(t *testing.T) {
	t.Parallel()
	slow := newScriptProfile(3, 1)
	slow.CompactionRate, slow.WriteLatency = 0, 50*millisecond
	runScript(t, slow, func(s *script) {
		restarted := s.hosts[0]
		measureCatchUp := func(queueBytes int) time.Duration {
			s.crashHost(restarted, 0)
			require.Zero(t, s.startLoad(s.hosts[1:], 300, 10*time.Second, s.drawTrade).summarizeCalls().ErrorCount)
			s.profile.Settings.QueueBytes = queueBytes
			s.restartHost(restarted)
			startTime := s.now
			require.True(t, s.runUntil(10*progressTimeout, func() bool { return restarted.process.node.GetStatus().Ready }), "limit exceeded: the replica is stuck")
			return s.now - startTime
		}
		require.Less(t, measureCatchUp(protocol.DefaultQueueBytes), progressTimeout/6, "limit exceeded: time to catch up with the default queues")
		var violation error
		if duration := measureCatchUp(16 << 10); duration > progressTimeout {
			violation = fmt.Errorf("the replica was ready after %v", duration)
		}
		knownbug.ExpectFailure(t, "tiny_queues_catch_up_slowly", violation)
	})
}
