package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/config"
)

// disconnectTimeout bounds how long a stopping server waits for clients to take their replies.
const disconnectTimeout = 2 * time.Second

// listeners serves the client address (gRPC) and the HTTP address.
type listeners struct {
	clients     *connectionLimiter
	service     *api.Service
	grpcServer  *grpc.Server
	httpServer  *http.Server
	httpHandler atomic.Pointer[http.Handler]
}

func (s *Server) getListenAddresses() config.ListenAddresses {
	self, listen := s.cluster.Load().Nodes[s.self], s.options.Listen
	return config.ListenAddresses{
		Peer: cmp.Or(listen.Peer, self.PeerAddress), Client: cmp.Or(listen.Client, self.ClientAddress), HTTP: cmp.Or(listen.HTTP, self.HTTPAddress),
	}
}

func (l *listeners) startServices(s *Server) error {
	grpcListener, err := s.clients.openListener(s.getListenAddresses().Client)
	if err != nil {
		return fmt.Errorf("client_address: %w", err)
	}
	options := append(api.GetServerOptions(), grpc.ChainStreamInterceptor(s.guardAdminStream))
	options = append(options, admin.GetRecipientOptions(func() admin.Recipient {
		return admin.Recipient{ClusterID: s.getClusterID(), Node: s.options.NodeName, Group: s.layout.GetGroup(s.self)}
	})...)
	if s.credentials != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(s.credentials.GetServerConfig())))
		// TLS has its own buffer, and keeps gRPC from releasing this one while a connection is idle.
		options = append(options, grpc.ReadBufferSize(2<<10))
		options = append(options, admin.GetAuthorizationOptions()...)
	}
	l.service = api.NewService(expiringBackend{s}, s.getAPIOptions())
	l.grpcServer = grpc.NewServer(options...)
	admin.NewService(s).Register(l.grpcServer)
	registerHealthService(s, l.grpcServer)
	l.service.Register(l.grpcServer)
	s.background.Go(func() { s.reportMemoryShortages(l.service) })
	l.httpHandler.Store(new(s.newHTTPHandler(l.service.NewHTTPHandler())))
	// Serve returns early only after a failure; once s.ctx has ended, fail does nothing.
	go func() { s.fail(fmt.Errorf("serve client_address: %w", l.grpcServer.Serve(grpcListener))) }()
	return nil
}

// stopServing delivers the outstanding replies and closes all connections, within
// disconnectTimeout.
func (l *listeners) stopServing() {
	ctx, cancel := context.WithTimeout(context.Background(), disconnectTimeout)
	defer cancel()
	// Both servers would wait for the first bytes of such a connection.
	l.clients.closeConnections(true)
	l.service.Close()
	go func() {
		var servers sync.WaitGroup
		servers.Go(l.grpcServer.GracefulStop)
		servers.Go(func() { _ = l.httpServer.Shutdown(ctx) }) // It fails only when ctx ends.
		servers.Wait()
		cancel()
	}()
	<-ctx.Done()
	l.clients.closeConnections(false)
}
