package server

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/server/config"
)

// A process that forgot WasRebuilt would stand for its replica again after its replacement.
func TestStandingOutlastsTheInstallationOfASnapshot(t *testing.T) {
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
