package identity

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func prepareIdentity(t *testing.T, m *Manager) *adminv1.Identity {
	identity := admin.NewIdentity(m.GetCluster())
	nonce, err := m.PrepareInit(m.bindIdentity(identity))
	require.NoError(t, err)
	identity.Nonces[m.Self] = nonce
	return identity
}

func encodeIdentity(t *testing.T, identity *adminv1.Identity) []byte {
	data, err := proto.Marshal(identity)
	require.NoError(t, err)
	return data
}

func TestOnlyTheProcessThatTookPartInInitIsTrusted(t *testing.T) {
	requireTrusted := func(m *Manager, expected bool) {
		t.Helper()
		trusted, err := m.WaitForIdentity(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, trusted)
		require.NoError(t, m.Storage.Close())
	}
	directory := t.TempDir()
	original, err := openOffline(t, directory, hosttest.NewCluster(), 0)
	require.NoError(t, err)
	identity := prepareIdentity(t, original)
	require.NoError(t, original.CheckPeerIdentity(1, encodeIdentity(t, identity)))
	require.NoError(t, original.AdoptIdentity(identity), "init arrives after the peer's handshake")
	requireTrusted(original, true)

	restarted, err := openOffline(t, directory, hosttest.NewCluster(), 0)
	require.NoError(t, err)
	requireTrusted(restarted, false)

	replacement, err := openOffline(t, t.TempDir(), hosttest.NewCluster(), 0)
	require.NoError(t, err)
	require.NoError(t, replacement.AdoptIdentity(identity), "a delayed init reaches an empty disk")
	requireTrusted(replacement, false)
}

func TestNodeRefusesOtherClusters(t *testing.T) {
	m, err := openOffline(t, t.TempDir(), hosttest.NewCluster(), 0)
	require.NoError(t, err)
	other := admin.NewIdentity(hosttest.NewCluster())
	other.ShardCount++
	require.ErrorContains(t, m.CheckPeerIdentity(1, encodeIdentity(t, other)), "shard_count is 4000 in this node's cluster file")
	require.Error(t, m.CheckPeerIdentity(1, nil))
	require.Error(t, m.CheckPeerIdentity(1, []byte("garbage")))
	require.Error(t, m.AdoptIdentity(nil))
	_, err = m.PrepareInit(nil)
	require.Error(t, err)
	require.Empty(t, m.GetClusterID())

	identity := prepareIdentity(t, m)
	require.NoError(t, m.AdoptIdentity(identity))
	other = admin.NewIdentity(hosttest.NewCluster())
	require.ErrorContains(t, m.CheckPeerIdentity(1, encodeIdentity(t, other)), "differs from "+identity.ClusterId)
	_, err = m.PrepareInit(m.bindIdentity(other))
	require.ErrorContains(t, err, "already belongs to cluster "+identity.ClusterId)
}

func TestNodeRefusesClusterFileThatContradictsItsDisk(t *testing.T) {
	directory := t.TempDir()
	m, err := openOffline(t, directory, hosttest.NewCluster(), 0)
	require.NoError(t, err)
	require.NoError(t, m.AdoptIdentity(prepareIdentity(t, m)))
	require.NoError(t, m.Storage.Close())
	for _, test := range []struct {
		self     topology.NodeID
		edit     func(*config.Cluster)
		expected string
	}{
		{1, func(*config.Cluster) {}, `expected node "a0", but this process is node "a1"`},
		{1, func(c *config.Cluster) { c.Nodes[1].Name = "a0" }, "expected node a0 in region a and group 0, but its cluster file has region a and group 1"},
		{0, func(c *config.Cluster) { c.Regions[0] = "b" }, "regions is [b]"},
		{0, func(c *config.Cluster) { c.RequestWindowSeconds = 10 }, "request_window_s is 10"},
	} {
		cluster := hosttest.NewCluster()
		test.edit(cluster)
		m, err := openOffline(t, directory, cluster, test.self)
		require.ErrorContains(t, err, test.expected)
		require.NoError(t, m.Storage.Close())
	}
}

func TestGroupsOfInitComeFromTheIdentityAndNotFromTheClusterFile(t *testing.T) {
	directory, shorter := t.TempDir(), hosttest.NewCluster()
	shorter.Nodes = shorter.Nodes[:1]
	m, err := openOffline(t, directory, hosttest.NewCluster(), 0)
	require.NoError(t, err)
	_, err = m.PrepareInit(m.bindIdentity(admin.NewIdentity(shorter)))
	require.ErrorContains(t, err, "the number of groups is 2 in this node's cluster file, but 1")
	require.NoError(t, m.AdoptIdentity(prepareIdentity(t, m)))
	require.NoError(t, m.Storage.Close())
	m, err = openOffline(t, directory, shorter, 0)
	require.NoError(t, err)
	require.Equal(t, hosttest.NewCluster().GetLayout(), m.GetInitialLayout())
	require.NoError(t, m.Storage.Close())
}

func TestNodeOfANewGroupAdoptsOnlyAnIdentityThatHasItsNonce(t *testing.T) {
	initial := hosttest.NewCluster()
	initial.Nodes = initial.Nodes[:1]
	member, err := openOffline(t, t.TempDir(), initial, 0)
	require.NoError(t, err)
	require.NoError(t, member.AdoptIdentity(admin.NewIdentity(initial)))
	added, err := openOffline(t, t.TempDir(), hosttest.NewCluster(), 1)
	require.NoError(t, err)
	nonce := prepareIdentity(t, added).Nonces[1]
	require.ErrorContains(t, added.CheckPeerIdentity(0, member.GetEncodedIdentity()), "has no group 1")

	member.AddNonces(&clusterv1.State{Groups: []*clusterv1.Group{{}, {Nodes: []*clusterv1.Node{{Nonce: nonce}}}}})
	require.NoError(t, added.CheckPeerIdentity(0, member.GetEncodedIdentity()))
	require.True(t, added.IsFirstProcess())
	require.Equal(t, initial.GetLayout(), added.GetInitialLayout())
	require.NoError(t, errors.Join(member.Storage.Close(), added.Storage.Close()))
}

// openOffline returns a Manager that has storage but no sockets.
func openOffline(t *testing.T, directory string, cluster *config.Cluster, self topology.NodeID) (*Manager, error) {
	m := NewManager(hosttest.NewHost(directory, cluster, self))
	hosttest.OpenStorage(t, m.Host, storage.Options{})
	return m, m.Load()
}
