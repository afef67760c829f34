// Package hosttest sets up a host.Host for the tests of a server's parts.
package hosttest

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/topology"
)

// NewCluster returns a cluster file with two groups in one region.
func NewCluster() *config.Cluster {
	cluster := config.NewCluster()
	cluster.Regions = []string{"a"}
	cluster.Nodes = []config.Node{
		{Name: "a0", Region: "a", Group: 0, PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", HTTPAddress: "127.0.0.1:3"},
		{Name: "a1", Region: "a", Group: 1, PeerAddress: "127.0.0.1:4", ClientAddress: "127.0.0.1:5", HTTPAddress: "127.0.0.1:6"},
	}
	return cluster
}

// NewHost returns a Host that logs nothing, and has no storage or transport yet.
func NewHost(directory string, cluster *config.Cluster, self topology.NodeID) *host.Host {
	return host.New(cluster, self, directory, slog.New(slog.DiscardHandler))
}

// NewGroup returns the nodes a, b and c of one group, and the listeners of their peer addresses.
func NewGroup(t *testing.T) (hosts []*host.Host, listeners []net.Listener) {
	cluster := config.NewCluster()
	cluster.Regions = []string{"a", "b", "c"}
	for _, region := range cluster.Regions {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() }) // A transport may have closed it.
		listeners = append(listeners, socket)
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: region, Region: region, PeerAddress: socket.Addr().String()})
	}
	for index := range cluster.Nodes {
		hosts = append(hosts, NewHost(t.TempDir(), cluster, topology.NodeID(index)))
	}
	return hosts, listeners
}

// OpenStorage completes options, and opens the storage of h until the test ends.
func OpenStorage(t testing.TB, h *host.Host, options storage.Options) {
	options.ShardCount, options.Logger = h.Layout.ShardCount, h.Logger
	options.MemoryBytes = budget.NewTable(h.GetCluster().MemoryBudgetMiB).StorageBytes
	var err error
	h.Storage, err = storage.Open(h.DataDirectory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Storage.Close()) })
}

// OpenTransport completes settings, and runs the transport of h until the test ends. It accepts every peer.
func OpenTransport(t testing.TB, h *host.Host, settings transport.Config) {
	settings.Layout, settings.Self, settings.Logger = h.Layout, h.Self, h.Logger
	settings.GetIdentity, settings.CheckIdentity = func() []byte { return nil }, func(topology.NodeID, []byte) error { return nil }
	if settings.HandleFrame == nil {
		settings.HandleFrame = func(topology.NodeID, []byte) {}
	}
	if settings.HandleStream == nil {
		settings.HandleStream = func(topology.NodeID, net.Conn) {}
	}
	for _, n := range h.GetCluster().Nodes {
		settings.Addresses = append(settings.Addresses, n.PeerAddress)
	}
	var err error
	h.Transport, err = transport.New(settings)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Transport.Close()) })
}
