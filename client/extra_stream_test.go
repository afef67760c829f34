package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
)

func TestExtraStreamToAnotherClusterEndsTheSession(t *testing.T) {
	var addresses []string
	for _, clusterID := range []string{"first", "second"} {
		backend := &apitest.Backend{Identity: api.Identity{Name: "a", ClusterID: clusterID}, Handle: apitest.CommitCall}
		addresses = append(addresses, apitest.StartServer(t, apitest.Listen(t), backend).Address)
	}
	var dialCount atomic.Int32
	c, err := newDisconnectedClient(Options{Endpoints: []string{"listed:1"}, Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addresses[dialCount.Add(1)-1])
	}})
	require.NoError(t, err)
	defer c.Close()
	sessionErrors := make(chan error, 1)
	go func() { sessionErrors <- c.runSession(c.endpoints[0]) }()
	require.NoError(t, c.WaitUntilConnected(t.Context()))
	c.mutex.Lock()
	c.endpoints[0].session.addStream()
	c.mutex.Unlock()
	select {
	case err := <-sessionErrors:
		require.ErrorContains(t, err, `"second"`)
	case <-time.After(20 * time.Second):
		require.Fail(t, "the session has streams to two clusters")
	}
}
