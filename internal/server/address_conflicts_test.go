package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/transport"
)

func TestAlternativeAddressIsUsedOnlyIfTheNodeIsNotAtThePreferredOne(t *testing.T) {
	hosts, listeners := hosttest.NewGroup(t)
	var nodes []config.Node
	for index, h := range hosts {
		hosttest.OpenTransport(t, h, transport.Config{Listener: listeners[index]})
		nodes = append(nodes, config.Node{PeerAddress: listeners[index].Addr().String()})
	}
	for _, isInUse := range []bool{false, true} {
		choose := func(preferred, alternative config.Node) bool {
			return shouldUseAlternative(hosts[0], config.AddressConflict{ID: 1, Preferred: preferred, Alternative: alternative}, isInUse)
		}
		require.False(t, choose(nodes[1], nodes[1]))
		for _, incorrect := range []config.Node{{PeerAddress: "127.0.0.1:0"}, nodes[0], nodes[2]} {
			require.True(t, choose(incorrect, nodes[1]))
			require.False(t, choose(nodes[1], incorrect))
			require.Equal(t, isInUse, choose(incorrect, incorrect))
		}
	}
}
