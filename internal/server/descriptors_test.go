package server

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/listener"
	"github.com/forestamp/forestamp/internal/server/transport"
)

func TestAddedPeersTakeTheirDescriptorsFromTheClients(t *testing.T) {
	const addedCount = 10
	initial := hosttest.NewCluster()
	s := newServer(Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, initial, 0)
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	hosttest.OpenTransport(t, s.Host, transport.Config{Listener: socket})
	s.DescriptorLimit = 1024
	s.descriptors, err = s.splitDescriptors(initial)
	require.NoError(t, err)
	s.clients = listener.NewLimiter(s.descriptors.ClientCount)
	initialShares := s.descriptors

	grown := *initial
	grown.Nodes = slices.Clone(initial.Nodes)
	for range addedCount {
		grown.Nodes = append(grown.Nodes, config.Node{Name: fmt.Sprint("a", len(grown.Nodes)), Region: "a", Group: len(grown.Nodes)})
	}
	s.applyTopology(&grown)
	require.Less(t, s.clients.GetMaxCount(), initialShares.ClientCount-addedCount)
	require.Equal(t, initialShares.TableCount, s.descriptors.TableCount)

	shrunk := grown
	shrunk.Nodes = slices.Clone(grown.Nodes)
	for index := range addedCount {
		shrunk.Nodes[1+index].IsRemoved = true
	}
	s.applyTopology(&shrunk)
	require.Equal(t, initialShares.ClientCount, s.clients.GetMaxCount())
}
