package versioning

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var earlierRelease, laterRelease = upgrade.Range{Min: 5, Max: 5}, upgrade.Range{Min: 5, Max: 6}

// memoryStore is the cluster state of all nodes of a test.
type memoryStore struct {
	mutex sync.Mutex
	state atomic.Pointer[cluster.State]
	// beforeUpdate, if set, receives the index of each UpdateState. Its error is that of the update.
	beforeUpdate func(index int) error
	updateCount  int
}

func (s *memoryStore) GetCachedState() *cluster.State { return s.state.Load() }

func (s *memoryStore) UpdateState(_ context.Context, update func(*cluster.State) error) (*cluster.State, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateCount++; s.beforeUpdate != nil {
		if err := s.beforeUpdate(s.updateCount - 1); err != nil {
			return nil, err
		}
	}
	return s.applyUpdate(update)
}

func (s *memoryStore) applyUpdate(update func(*cluster.State) error) (*cluster.State, error) {
	next, _, err := cluster.PrepareUpdate(s.state.Load(), 0, update)
	if err == nil {
		s.state.Store(next)
	}
	return next, err
}

type offsetClock struct {
	host.Clock
	offset *atomic.Int64
}

func (c offsetClock) GetMonotonic() time.Duration {
	return c.Clock.GetMonotonic() + time.Duration(c.offset.Load())
}

// testGroup is three nodes of the later release.
type testGroup struct {
	*testing.T
	memoryStore
	trackers    []*Tracker
	clockOffset atomic.Int64
	// beforeRequest, if set, runs before each request that node 2 answers.
	beforeRequest func()
}

func startGroup(t *testing.T) *testGroup {
	hosts, listeners := hosttest.NewGroup(t)
	g := &testGroup{T: t}
	g.state.Store(cluster.NewFirstState(hosts[0].Layout))
	for index, h := range hosts {
		h.Clock = offsetClock{h.Clock, &g.clockOffset}
		tracker := NewTracker(h, &g.memoryStore, laterRelease)
		hosttest.OpenStorage(t, h, storage.Options{CheckVersionFile: tracker.LoadRecord})
		hosttest.OpenTransport(t, h, transport.Config{
			Listener: listeners[index], GetVersions: tracker.GetVersions, CheckVersions: tracker.CheckVersions,
			HandleStream: func(_ topology.NodeID, stream net.Conn) {
				if index == 2 && g.beforeRequest != nil {
					g.beforeRequest()
				}
				if _, stream, err := host.AcceptStream(stream); err == nil {
					_ = tracker.ServeStream(stream) // The other end fails too.
				}
			},
		})
		t.Cleanup(func() {
			h.Fail(nil)
			h.Background.Wait()
		})
		g.trackers = append(g.trackers, tracker)
	}
	return g
}

func (g *testGroup) setRelease(index int, supported upgrade.Range) {
	_ = g.trackers[index].changeNode(func(node *upgrade.Node) error {
		node.Supported = supported
		return nil
	})
}

// checkRollback returns the error with which the earlier release would refuse the data directory of a node.
func (g *testGroup) checkRollback(index int) error {
	data, err := g.trackers[index].Storage.ReadVersionFile()
	require.NoError(g, err)
	return NewTracker(new(host.Host), nil, earlierRelease).LoadRecord(data)
}

func TestPromisesAreDurableBeforeTheVersionRises(t *testing.T) {
	g := startGroup(t)
	require.Equal(t, txn.CodeInvalid, g.trackers[1].RequireVersion(6).Code)
	g.beforeUpdate = func(index int) error {
		for member := 0; index == 1 && member < len(g.trackers); member++ {
			require.ErrorContains(t, g.checkRollback(member), "has begun for version 6")
			require.Equal(t, txn.CodeUnavailable, g.trackers[member].RequireVersion(6).Code)
			require.Equal(t, 5, g.trackers[member].GetActiveVersion())
		}
		return nil
	}
	for _, previousVersion := range []uint32{5, 6} {
		response, err := g.trackers[0].FinalizeUpgrade()
		require.NoError(t, err)
		require.Equal(t, []uint32{previousVersion, 6}, []uint32{response.PreviousVersion, response.ActiveVersion})
	}
	for index, tracker := range g.trackers {
		require.Nil(t, tracker.RequireVersion(6))
		require.ErrorContains(t, g.checkRollback(index), "the upgrade is finalized")
	}
}

func TestRollbackDuringFinalizeCancelsIt(t *testing.T) {
	g := startGroup(t)
	var requestCount atomic.Int32
	g.beforeRequest = func() {
		if requestCount.Add(1) == 2 { // The node has reported the later release, and is now asked for its promise.
			g.setRelease(2, earlierRelease)
		}
	}
	_, err := g.trackers[0].FinalizeUpgrade()
	require.ErrorContains(t, err, "the active version is still 5")
	require.ErrorContains(t, err, "node c refuses: its release supports only version 5")
	require.EqualValues(t, 5, g.GetCachedState().ActiveVersion)
	for index := range g.trackers {
		require.NoError(t, g.checkRollback(index))
	}
}

func TestOnlyARemovedNodeOfTheEarlierReleaseMayBeUnreachable(t *testing.T) {
	g := startGroup(t)
	tracker := g.trackers[0]
	require.NoError(t, tracker.CheckVersions(tracker.Layout.GetNode(0, 1), upgrade.Versions{Supported: earlierRelease}))
	tracker.SetLayout(tracker.Layout.WithChanges(1, []topology.GroupPhase{topology.Active, topology.Active}, nil))
	_, err := tracker.FinalizeUpgrade()
	require.ErrorContains(t, err, "ran an earlier release when it last reached them: the node of group 1 in ")
	tracker.SetLayout(tracker.Layout.WithChanges(1, []topology.GroupPhase{topology.Active, topology.Removed}, nil))
	response, err := tracker.FinalizeUpgrade()
	require.NoError(t, err)
	require.EqualValues(t, 6, response.ActiveVersion)
}

func TestUnreachablePeerOfAnUnknownGroupIsNotTakenForRemoved(t *testing.T) {
	tracker := startGroup(t).trackers[0]
	tracker.SetLayout(tracker.Layout.WithChanges(1, []topology.GroupPhase{topology.Active, topology.Removed}, nil))
	require.NoError(t, tracker.CheckVersions(tracker.Layout.GetNode(0, 2), upgrade.Versions{Supported: earlierRelease}))
	_, err := tracker.FinalizeUpgrade()
	require.ErrorContains(t, err, "ran an earlier release")
}

func TestFinalizeStartsAgainAfterAnUnrelatedChangeOfTheState(t *testing.T) {
	g := startGroup(t)
	g.beforeUpdate = func(index int) (err error) {
		if index == 1 {
			_, err = g.applyUpdate(func(next *cluster.State) error { return cluster.AcquireLease(next, "scope", "holder", 0, time.Minute) })
		}
		return err
	}
	response, err := g.trackers[0].FinalizeUpgrade()
	require.NoError(t, err)
	require.EqualValues(t, 6, response.ActiveVersion)
	require.Greater(t, g.updateCount, 3)
}

func TestNodesCancelAnAttemptWhoseCoordinatorHasStopped(t *testing.T) {
	g := startGroup(t)
	g.beforeUpdate = func(index int) error {
		if index == 1 || index == 2 { // The coordinator neither commits nor cancels.
			return errors.New("the process has stopped")
		}
		return nil
	}
	_, err := g.trackers[0].FinalizeUpgrade()
	require.ErrorContains(t, err, "whether version 6 is active is unknown")
	for _, tracker := range g.trackers[1:] {
		tracker.Background.Go(tracker.FollowState)
	}
	require.Never(t, func() bool { return g.checkRollback(1) == nil }, 5*host.PollInterval, host.PollInterval/10)
	require.Eventually(t, func() bool {
		g.clockOffset.Add(int64(promiseTimeout))
		return g.checkRollback(1) == nil && g.checkRollback(2) == nil
	}, time.Minute, host.PollInterval)
	require.EqualValues(t, 5, g.GetCachedState().ActiveVersion)
}

func TestFinalizeRepeatsTheHandshakeWithAPeerThatWasUpgradedSince(t *testing.T) {
	g := startGroup(t)
	g.setRelease(2, earlierRelease)
	require.NoError(t, g.trackers[1].Transport.Probe(t.Context(), 2))
	g.setRelease(2, laterRelease)
	_, err := g.trackers[0].FinalizeUpgrade()
	require.NoError(t, err)
}

// Node 0 stops with a promise, and the others roll back. It then refuses them, so it can neither read nor change the cluster state.
func TestNodeDropsItsPromiseAlthoughAllPeersHaveRolledBack(t *testing.T) {
	for name, isCanceled := range map[string]bool{"canceled attempt": true, "attempt that no peer knows": false} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t)
			require.Empty(t, g.trackers[0].answerRequest(memberRequest{Epoch: g.GetCachedState().Epoch, ActiveVersion: 5, PromisedVersion: 6}).Refusal)
			g.setRelease(1, earlierRelease)
			require.Error(t, g.trackers[0].Transport.Probe(t.Context(), 1))
			if isCanceled {
				_, err := g.trackers[1].endAttempt(g.trackers[0].getNode().Record.Promise)
				require.NoError(t, err)
			}
			g.trackers[1].Background.Go(g.trackers[1].FollowState)
			require.Eventually(t, func() bool {
				if !isCanceled {
					g.clockOffset.Add(int64(promiseTimeout))
				}
				return g.trackers[1].Transport.Probe(t.Context(), 0) == nil
			}, 20*time.Second, host.PollInterval)
			require.NoError(t, g.trackers[0].writeRecord())
			require.NoError(t, g.checkRollback(0))
			require.EqualValues(t, 1, g.GetCachedState().CanceledUpgradeCount)
		})
	}
}
