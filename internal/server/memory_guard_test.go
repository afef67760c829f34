package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/forestamp/forestamp/internal/server/config"
)

// blockingConnections keeps the memory guard from opening its gate until isReleased is closed.
type blockingConnections struct{ isBlocked, isReleased chan struct{} }

func (blockingConnections) SetMemoryBound(int) {}

func (c blockingConnections) GetOpenCount() int {
	select {
	case c.isBlocked <- struct{}{}:
	case <-c.isReleased:
	}
	<-c.isReleased
	return 0
}

func openOnFreePorts(t *testing.T) (*Server, config.ListenAddresses) {
	options, _ := newStartupOptions(t, vfs.NewMem())
	for {
		for _, address := range []*string{&options.Listen.Peer, &options.Listen.Client, &options.Listen.HTTP} {
			socket, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			*address = socket.Addr().String()
			require.NoError(t, socket.Close())
		}
		if s, err := Open(options); !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			return s, options.Listen
		}
	}
}

func TestMemoryGuardHoldsBackTheClientsOfBothAddresses(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	s, addresses := openOnFreePorts(t)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- s.Run(ctx) }()
	defer func() {
		cancel()
		require.NoError(t, <-stopped)
	}()
	connections := blockingConnections{make(chan struct{}), make(chan struct{})}
	s.memoryGuard.ConfigureGC(s.Host, connections)
	<-connections.isBlocked
	for readCount := 0; s.memoryGuard.StartRead() == nil; readCount++ { // Unfinished reads count as memory.
		require.Less(t, readCount, 100_000)
	}

	channel, err := grpc.NewClient(addresses.Client, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer func() { require.NoError(t, channel.Close()) }()
	results := make(chan error, 2)
	go func() {
		_, err := grpc_health_v1.NewHealthClient(channel).Check(ctx, new(grpc_health_v1.HealthCheckRequest))
		results <- err
	}()
	go func() {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addresses.HTTP+"/v1/commit", strings.NewReader("{}"))
		response, err := new(http.Transport).RoundTrip(request)
		if err == nil {
			err = response.Body.Close()
		}
		results <- err
	}()
	time.Sleep(300 * time.Millisecond)
	earlyCount := len(results)
	close(connections.isReleased)
	require.Zero(t, earlyCount)
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}
