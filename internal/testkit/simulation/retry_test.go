package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestRetryAfterCoordinatorCrash(t *testing.T) {
	t.Parallel()
	for _, crashDelay := range []time.Duration{10 * millisecond, 100 * millisecond, 400 * millisecond} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			runScript(t, newScriptProfile(5, 2), func(s *script) {
				increment := s.newIncrement()
				s.sendCall(s.hosts[0], &call{request: increment})
				s.runFor(crashDelay)
				s.crashHost(s.hosts[0], 0)
				first := s.sendCall(s.getHost(2, 0), &call{request: increment})
				second := s.sendCall(s.getHost(4, 1), &call{request: increment})
				for _, reply := range []*txn.Reply{s.waitForReply(first), s.waitForReply(second), s.commitOnce(s.getHost(1, 1), increment)} {
					require.Nil(t, reply.Err)
					require.Equal(t, increment.result.Versions, reply.Result.Versions)
					require.EqualValues(t, 1, reply.Result.Operations[0].Integer)
				}
				require.Equal(t, 1, s.readCounter(s.getHost(3, 0)))
			})
		})
	}
}

func TestHedgeReturnsResultOfPausedCoordinator(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		increment := s.newIncrement()
		primary := s.sendCall(s.hosts[0], &call{request: increment})
		s.runFor(10 * millisecond)
		s.hosts[0].process.pausedUntil = s.now + time.Second
		s.runFor(100 * millisecond)
		hedge := s.sendCall(s.hosts[s.layout.GetStandby(0)], &call{request: increment, hedge: true})
		require.Nil(t, s.waitForReply(hedge).Err)
		require.Nil(t, primary.reply)
		require.Equal(t, 1, s.readCounter(s.hosts[1]))
	})
}

// The first attempt is delayed until just after its slot, until after the
// second attempt, and until after the request window.
func TestOriginalAndRestampedAttemptApplyOnce(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{120 * millisecond, time.Second, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			shortProfile := newScriptProfile(5, 2)
			shortProfile.RequestWindow = 3 * time.Second
			runScript(t, shortProfile, func(s *script) {
				increment := s.newIncrement()
				s.scheduleEvent(20*millisecond, s.network.addLinkFault(delay, func(from, _ topology.NodeID) bool { return from == 0 }))
				require.Greater(t, s.commitOnce(s.hosts[0], increment).Trace.AttemptCount, 1)
				s.runFor(5 * time.Second)
				reply := s.waitForReply(s.sendCall(s.hosts[1], &call{request: increment}))
				require.NotNil(t, reply.Err)
				require.Equal(t, txn.CodeExpired, reply.Err.Code)
				require.Equal(t, 1, s.readCounter(s.hosts[2]))
			})
		})
	}
}

// The groups are cut apart before the attempt leaves, or after it has arrived.
func TestTimeoutWithLostReportIsNeverWrong(t *testing.T) {
	t.Parallel()
	for cutDelay, expectedCount := range map[time.Duration]int{0: 0, 50 * millisecond: 1} {
		t.Run(cutDelay.String(), func(t *testing.T) {
			runScript(t, newScriptProfile(5, 2), func(s *script) {
				sent := s.sendCall(s.hosts[0], &call{request: s.newIncrement(), timeout: 500 * millisecond})
				s.runFor(cutDelay)
				s.network.blockLinks(func(from, to topology.NodeID) bool { return s.layout.GetGroup(from) != s.layout.GetGroup(to) })
				reply := s.waitForReply(sent)
				require.NotNil(t, reply.Err)
				s.healCluster()
				require.Equal(t, expectedCount, s.readCounter(s.hosts[1]))
				require.True(t, expectedCount == 0 || reply.Err.IsOutcomeUnknown())
			})
		})
	}
}

func TestResumedReplicaReadsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{300 * millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			runScript(t, newScriptProfile(5, 2), func(s *script) {
				s.network.frameFaults = frameFaults{Duplicate: 0.3, LongDelay: 0.01}
				paused := s.getHost(4, 0)
				paused.process.pausedUntil = s.now + pause
				commitCount := 0
				for ; s.now < paused.process.pausedUntil; commitCount++ {
					require.NotNil(t, s.commitWithRetries(s.newCounterRequest(txn.Add), s.hosts[0], progressTimeout, false))
				}
				require.Equal(t, commitCount, s.readCounter(paused))
			})
		})
	}
}
