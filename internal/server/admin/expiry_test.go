package admin

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// expiryBackend stores a set of expired requests, and loses it after each of the first lossCount responses.
type expiryBackend struct {
	Backend
	mutex     sync.Mutex
	expired   *adminv1.RequestSet
	lossCount int
}

func (b *expiryBackend) GetExpiredRequests() *adminv1.RequestSet { return b.expired }

func (b *expiryBackend) ExpireRequests(_ string, requests *adminv1.RequestSet) error {
	b.expired = MergeRequestSets(b.expired, requests)
	return nil
}

func (b *expiryBackend) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	response, err := handle(ctx, request)
	if b.lossCount--; b.lossCount >= 0 {
		b.expired = nil
	}
	return response, err
}

// A node that loses its disk during a round takes its identity from peers that the round may not have reached.
func TestExpiryReachesANodeThatLosesItsDiskDuringTheRound(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	backend := &expiryBackend{lossCount: 2}
	server := grpc.NewServer(grpc.UnaryInterceptor(backend.interceptCall))
	NewService(backend).Register(server)
	go func() { _ = server.Serve(listener) }() // The call reports any failure.
	defer server.Stop()
	nodes, err := DialCluster("cluster", []*adminv1.Member{{Name: "node", ClientAddress: listener.Addr().String()}}, nil)
	require.NoError(t, err)
	defer nodes.Close()

	_, err = nodes.ExpireRequests(t.Context(), "cluster", &adminv1.RequestSet{BeforeMs: 5})
	require.NoError(t, err)
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	require.EqualValues(t, 5, backend.expired.GetBeforeMs())
}
