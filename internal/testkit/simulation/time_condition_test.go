package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// newTimedRequest returns a request with one operation of kind on each counter, if its commit time is before deadline.
func (s *script) newTimedRequest(kind txn.OperationKind, deadline time.Duration, snapshot *txn.SnapshotRead, h *host) *request {
	content := s.newCounterRequest(kind)
	content.Conditions, content.Snapshot = []txn.Condition{{Kind: txn.CommitBefore, Integer: deadline.Microseconds()}}, snapshot
	return s.newRequest(content, h)
}

// requireTimeRefusals requires that h decides nothing by cluster time, and serves all other requests.
func (s *script) requireTimeRefusals(h *host) {
	send := func(sent *request) *txn.Reply { return s.waitForReply(s.sendCall(h, &call{request: sent})) }
	deadline := startTime + s.now
	for _, timed := range []*request{
		s.newTimedRequest(txn.Add, deadline, nil, h), s.newTimedRequest(txn.Get, deadline, nil, h), s.newTimedRequest(txn.Get, deadline, &txn.SnapshotRead{}, h),
	} {
		err := send(timed).Err
		require.NotNil(s.t, err, "node %d decides a condition on time", h.id)
		require.Equal(s.t, txn.CodeUnavailable, err.Code)
		require.Contains(s.t, err.Message, "wall clocks")
	}
	newSnapshotRead := func(snapshot txn.SnapshotRead) *request {
		return s.newRequest(newRead(s.newCounterRequest(txn.Add), &snapshot), h)
	}
	require.Equal(s.t, txn.CodeTooStale, send(newSnapshotRead(txn.SnapshotRead{MaxStaleness: time.Minute, LocalOnly: true})).Err.Code)
	s.commitOnce(h, newSnapshotRead(txn.SnapshotRead{LocalOnly: true}))
	written := s.commitOnce(h, s.newRequest(s.newCounterRequest(txn.Add), h)).Result
	require.Equal(s.t, written.Versions[0].After, s.commitOnce(h, newSnapshotRead(txn.SnapshotRead{MaxStaleness: time.Minute})).Result.Versions[0].After)
}

func TestLateClockInABareMajorityStopsOnlyWhatDependsOnTime(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		retried := s.newTimedRequest(txn.Add, startTime+time.Hour, nil, s.hosts[0])
		original := s.commitOnce(s.hosts[0], retried).Result
		for _, h := range s.hosts {
			s.crashHost(h, 0)
		}
		s.runFor(5 * time.Second)
		s.setWallErrors(-1500*millisecond, s.hosts[0])
		// Commits need four replicas after such a start, but the clocks start from the first three.
		for _, h := range s.getHostsOutsideRegions(3, 4) {
			s.restartHost(h)
		}
		s.runFor(4 * time.Second)
		s.requireClusterError(-1500*millisecond, 100*millisecond, s.hosts[0])
		for _, h := range s.getHostsOutsideRegions(0, 1, 2) {
			s.restartHost(h)
		}
		s.waitUntilReady()
		s.runFor(3 * time.Second)
		s.requireClusterError(0, 100*millisecond, s.hosts...)
		s.commitOnce(s.hosts[0], s.newTimedRequest(txn.Add, startTime+time.Hour, nil, s.hosts[0]))

		for _, h := range s.getHostsOutsideRegions(0, 1, 2) {
			s.crashHost(h, 0)
		}
		s.runFor(5 * time.Second)
		s.requireTimeRefusals(s.hosts[0])
		require.Equal(t, original.Position, s.commitOnce(s.hosts[0], retried).Result.Position)
	})
}

func TestMostWallClocksThatContradictClusterTimeStopOnlyWhatDependsOnIt(t *testing.T) {
	t.Parallel()
	for _, wallError := range []time.Duration{-10 * time.Minute, -time.Second, time.Second, 10 * time.Minute} {
		runScript(t, newScriptProfile(3, 2), func(s *script) {
			s.runFor(4 * time.Second) // A starting clock would follow them.
			s.setWallErrors(wallError, s.getHostsOutsideRegions(0)...)
			s.runFor(time.Second)
			for _, h := range s.hosts {
				s.requireTimeRefusals(h)
			}
			s.setWallErrors(0, s.getHostsOutsideRegions(0, 2)...)
			s.runFor(2 * time.Second)
			for _, h := range s.hosts {
				s.commitOnce(h, s.newTimedRequest(txn.Add, startTime+time.Hour, nil, h))
			}
		})
	}
}

func TestSnapshotReadTestsNoTimeBeforeItsCall(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		h := s.getHost(2, 0)
		send := func() *txn.Reply {
			return s.waitForReply(s.sendCall(h, &call{request: s.newTimedRequest(txn.Get, h.process.getClusterTime(), &txn.SnapshotRead{LocalOnly: true}, h)}))
		}
		require.False(t, send().Result.IsCommitted())
		defer s.isolateRegions(2)()
		s.runFor(3 * time.Second)
		require.Equal(t, txn.CodeTooStale, send().Err.Code)
	})
}

// To the nodes, a suspension of their hosts is a step of the wall clocks.
func TestCallThatHasWaitedForTheEndOfASuspensionDecidesNothingByTime(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		h := s.hosts[0]
		s.runFor(4 * time.Second)
		s.setWallErrors(3*time.Second, s.hosts...)
		write := s.sendCall(h, &call{request: s.newTimedRequest(txn.Add, startTime+s.now+time.Second, nil, h)})
		read := s.sendCall(h, &call{request: s.newRequest(newRead(s.newCounterRequest(txn.Add), &txn.SnapshotRead{MaxStaleness: time.Second, LocalOnly: true}), h)})
		require.NotNil(t, s.waitForReply(write).Err)
		require.NotNil(t, s.waitForReply(read).Err)
		s.setWallErrors(0, s.hosts...)
	})
}

func TestMissingNodesOfTheGroupThatContradictsClusterTimeDoNotConfirmIt(t *testing.T) {
	t.Parallel()
	scriptProfile := newScriptProfile(3, 2)
	scriptProfile.ActivatesMaxVersion = true
	runScript(t, scriptProfile, func(s *script) {
		h, neighbor := s.getHost(0, 0), s.getHost(0, 1)
		requireRefusal := func() {
			err := s.waitForReply(s.sendCall(h, &call{request: s.newTimedRequest(txn.Add, startTime+time.Hour, nil, h)})).Err
			require.NotNil(t, err, "the condition on time is decided at %v", s.now)
			require.Contains(t, err.Message, "wall clocks")
		}
		s.runFor(4 * time.Second)
		s.setWallErrors(10*time.Minute, s.getHost(0, 1), s.getHost(1, 1), s.getHost(2, 1))
		s.runFor(time.Second)
		requireRefusal()
		s.crashHost(neighbor, 0)
		s.runFor(6 * time.Second)
		requireRefusal()
		s.crashHost(h, 0)
		s.restartHost(h)
		s.runFor(6 * time.Second)
		requireRefusal()

		s.setWallErrors(0, s.hosts...)
		s.runFor(2 * time.Second)
		s.commitOnce(h, s.newTimedRequest(txn.Add, startTime+time.Hour, nil, h))
	})
}
