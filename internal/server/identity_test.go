package server

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faultfs"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func newTestCluster() *config.Cluster {
	cluster := config.NewCluster()
	cluster.Regions = []string{"a"}
	cluster.Nodes = []config.Node{
		{Name: "a0", Region: "a", Group: 0, PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", HTTPAddress: "127.0.0.1:3"},
		{Name: "a1", Region: "a", Group: 1, PeerAddress: "127.0.0.1:4", ClientAddress: "127.0.0.1:5", HTTPAddress: "127.0.0.1:6"},
	}
	return cluster
}

// openOffline returns a Server that has storage but no sockets. The caller closes the storage.
func openOffline(t *testing.T, directory string, cluster *config.Cluster, self topology.NodeID) (*Server, error) {
	s := newServer(Options{DataDirectory: directory, NodeName: cluster.Nodes[self].Name, Logger: slog.New(slog.DiscardHandler)}, cluster, self)
	require.NoError(t, s.openStorage(cluster))
	t.Cleanup(func() { require.NoError(t, s.storage.Close()) })
	return s, s.loadIdentity()
}

func prepareIdentity(t *testing.T, s *Server) *adminv1.Identity {
	identity := admin.NewIdentity(s.cluster.Load())
	nonce, err := s.PrepareInit(s.bindIdentity(identity))
	require.NoError(t, err)
	identity.Nonces[s.self] = nonce
	return identity
}

func encodeIdentity(t *testing.T, identity *adminv1.Identity) []byte {
	data, err := proto.Marshal(identity)
	require.NoError(t, err)
	return data
}

func TestOnlyTheProcessThatTookPartInInitIsTrusted(t *testing.T) {
	requireTrusted := func(s *Server, expected bool) {
		t.Helper()
		trusted, err := s.waitForIdentity(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, trusted)
		require.NoError(t, s.storage.Close())
	}
	directory := t.TempDir()
	original, err := openOffline(t, directory, newTestCluster(), 0)
	require.NoError(t, err)
	identity := prepareIdentity(t, original)
	require.NoError(t, original.checkPeerIdentity(1, encodeIdentity(t, identity)))
	require.NoError(t, original.AdoptIdentity(identity), "init arrives after the peer's handshake")
	requireTrusted(original, true)

	restarted, err := openOffline(t, directory, newTestCluster(), 0)
	require.NoError(t, err)
	requireTrusted(restarted, false)

	replacement, err := openOffline(t, t.TempDir(), newTestCluster(), 0)
	require.NoError(t, err)
	require.NoError(t, replacement.AdoptIdentity(identity), "a delayed init reaches an empty disk")
	requireTrusted(replacement, false)
}

func TestNodeRefusesOtherClusters(t *testing.T) {
	s, err := openOffline(t, t.TempDir(), newTestCluster(), 0)
	require.NoError(t, err)
	other := admin.NewIdentity(newTestCluster())
	other.ShardCount++
	require.ErrorContains(t, s.checkPeerIdentity(1, encodeIdentity(t, other)), "shard_count is 4000 in this node's cluster file")
	require.Error(t, s.checkPeerIdentity(1, nil))
	require.Error(t, s.checkPeerIdentity(1, []byte("garbage")))
	require.Error(t, s.AdoptIdentity(nil))
	_, err = s.PrepareInit(nil)
	require.Error(t, err)
	require.Empty(t, s.getClusterID())

	identity := prepareIdentity(t, s)
	require.NoError(t, s.AdoptIdentity(identity))
	other = admin.NewIdentity(newTestCluster())
	require.ErrorContains(t, s.checkPeerIdentity(1, encodeIdentity(t, other)), "differs from "+identity.ClusterId)
	_, err = s.PrepareInit(s.bindIdentity(other))
	require.ErrorContains(t, err, "already belongs to cluster "+identity.ClusterId)
}

func TestNodeRefusesClusterFileThatContradictsItsDisk(t *testing.T) {
	directory := t.TempDir()
	s, err := openOffline(t, directory, newTestCluster(), 0)
	require.NoError(t, err)
	require.NoError(t, s.AdoptIdentity(prepareIdentity(t, s)))
	require.NoError(t, s.storage.Close())
	for _, test := range []struct {
		self     topology.NodeID
		edit     func(*config.Cluster)
		expected string
	}{
		{1, func(*config.Cluster) {}, `expected node "a0", but this process is node "a1"`},
		{1, func(c *config.Cluster) { c.Nodes[1].Name = "a0" }, "expected node a0 in region a and group 0, but its cluster file has region a and group 1"},
		{0, func(c *config.Cluster) { c.Regions[0] = "b" }, "regions is [b]"},
		{0, func(c *config.Cluster) { c.Nodes = c.Nodes[:1] }, "the number of groups is 1"},
		{0, func(c *config.Cluster) { c.RequestWindowSeconds = 10 }, "request_window_s is 10"},
	} {
		cluster := newTestCluster()
		test.edit(cluster)
		s, err := openOffline(t, directory, cluster, test.self)
		require.ErrorContains(t, err, test.expected)
		require.NoError(t, s.storage.Close())
	}
}

func TestAddressesOtherThanLoopbackNeedTLSOrInsecure(t *testing.T) {
	cluster := newTestCluster()
	cluster.Nodes[1].HTTPAddress = "a1.forestamp.example:7600"
	options := Options{ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), NodeName: "a0"}
	loadFile := func() error {
		require.NoError(t, cluster.Save(options.ClusterFile))
		_, _, err := loadClusterFile(options)
		return err
	}
	require.ErrorContains(t, loadFile(), "http_address a1.forestamp.example:7600 of node a1 is not a loopback address: set tls_directory")
	options.Insecure = true
	require.NoError(t, loadFile())
	options.Insecure, cluster.TLSDirectory = false, "certs"
	require.NoError(t, loadFile())
	options.FS = &faultfs.FS{}
	require.ErrorContains(t, loadFile(), "fault injection needs a cluster on loopback")
}
