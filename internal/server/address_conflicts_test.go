package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
)

func TestAlternativeAddressIsUsedOnlyIfThePreferredOneIsClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	open, closed := config.Node{PeerAddress: listener.Addr().String()}, config.Node{PeerAddress: "127.0.0.1:0"}
	for _, isInUse := range []bool{false, true} {
		choose := func(preferred, alternative config.Node) bool {
			return shouldUseAlternative(t.Context(), config.AddressConflict{Preferred: preferred, Alternative: alternative}, isInUse)
		}
		require.True(t, choose(closed, open))
		require.False(t, choose(open, closed))
		require.False(t, choose(open, open))
		require.Equal(t, isInUse, choose(closed, closed))
	}
}
