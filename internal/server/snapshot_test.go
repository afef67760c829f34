package server

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func openWithSilentPeers(t *testing.T) *Server {
	cluster := config.NewCluster()
	cluster.Regions = []string{"a", "b", "c"}
	for _, region := range cluster.Regions {
		silentPeer, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, silentPeer.Close()) })
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: region, Region: region, PeerAddress: silentPeer.Addr().String()})
	}
	s, err := openOffline(t, t.TempDir(), cluster, 0)
	require.NoError(t, err)
	s.options.Listen.Peer = "127.0.0.1:0"
	require.NoError(t, s.AdoptIdentity(prepareIdentity(t, s)))
	require.NoError(t, s.openTransport(cluster))
	return s
}

// A process that forgot WasRebuilt would stand for its replica again after its replacement.
func TestStandingOutlastsTheInstallationOfASnapshot(t *testing.T) {
	s := openWithSilentPeers(t)
	expected, stopped := ordering.Standing{WasRebuilt: true, StartedAt: time.Microsecond, ClaimedIncarnation: 7}, make(chan error, 1)
	go func() { stopped <- s.runReplicas(s.replicaContext, expected) }()
	var previous *replica
	for range 2 {
		require.Eventually(t, func() bool { return s.replica.Load() != previous }, time.Minute, time.Millisecond)
		previous = s.replica.Load()
		require.Equal(t, expected, previous.publishStatus().Standing)
		previous.requestStop()
	}
	s.fail(nil)
	require.NoError(t, <-stopped)
	s.background.Wait()
	require.NoError(t, s.transport.Close())
}

// On a full disk, a replica that stopped and then kept its store would have no successor until space was freed.
func TestRequestedDiscardIsFinal(t *testing.T) {
	s, stopped := openWithSilentPeers(t), make(chan error, 1)
	store := s.storage.Store
	_, err := store.Apply(&state.WriteBatch{AppliedSlot: 10})
	require.NoError(t, err)
	go func() { stopped <- s.runReplicas(s.replicaContext, ordering.Standing{}) }()
	require.Eventually(t, func() bool { return s.replica.Load() != nil }, time.Minute, time.Millisecond)

	r := s.replica.Load()
	execution, steppedAt := r.runners[protocol.RoleExecution], time.Duration(0)
	require.True(t, r.requestDiscard(func() bool { // The store is redundant only during this check.
		steppedAt = execution.steppedAt
		execution.wakeRole()
		time.Sleep(50 * time.Millisecond) // The role now waits for its next step.
		return true
	}))
	require.Eventually(t, func() bool { return s.replica.Load() != r }, time.Minute, time.Millisecond)
	s.fail(nil)
	require.NoError(t, <-stopped)
	s.background.Wait()
	require.NoError(t, s.transport.Close())
	require.Equal(t, steppedAt, execution.steppedAt, "a step after the check may write a slot that is not redundant")
	require.True(t, store.IsDiscarded())
	require.EqualValues(t, 10, store.GetAppliedSlot())
}

func disputeStore(s *Server) {
	s.changeScrubFile(func(file *scrubFile) {
		file.FirstSlot, file.Mismatches = 5, []shardMismatch{{Replicas: []string{s.options.NodeName}, Slot: 5}}
	})
}

// The redundant slot reflects a dispute only from the next view on.
func TestReplicaWithADisputedStoreDoesNotStopForADiscard(t *testing.T) {
	r := &replica{server: &Server{options: Options{NodeName: "a"}}}
	r.runners[protocol.RoleExecution] = new(roleRunner)
	r.server.scrub.file.Store(new(scrubFile))
	disputeStore(r.server)
	require.False(t, r.requestDiscard(func() bool { return true }))
	require.False(t, r.stopping.Load())
}

func TestReplicaHasASuccessorIfADisputeFollowsItsDiscardRequest(t *testing.T) {
	s, stopped := openWithSilentPeers(t), make(chan error, 1)
	_, err := s.storage.Store.Apply(&state.WriteBatch{AppliedSlot: 10})
	require.NoError(t, err)
	go func() { stopped <- s.runReplicas(s.replicaContext, ordering.Standing{}) }()
	require.Eventually(t, func() bool { return s.replica.Load() != nil }, time.Minute, time.Millisecond)

	r := s.replica.Load()
	r.storeWriter.workers.Add(1) // A write that waits for space.
	require.True(t, r.requestDiscard(func() bool {
		disputeStore(s)
		return true
	}))
	var violation error
	if time.Sleep(time.Second); s.replica.Load() == r {
		violation = errors.New("no replica runs while a write waits for space")
	}
	r.storeWriter.workers.Done()
	require.Eventually(t, func() bool { return s.replica.Load() != r }, time.Minute, time.Millisecond)
	s.fail(nil)
	require.NoError(t, <-stopped)
	s.background.Wait()
	require.NoError(t, s.transport.Close())
	require.False(t, s.storage.Store.IsDiscarded(), "the store may hold the only correct copy of a row")
	knownbug.ExpectFailure(t, "abandoned_discard", violation)
}
