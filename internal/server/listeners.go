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
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/listener"
)

// disconnectTimeout bounds how long a stopping server waits for clients to take their replies.
const disconnectTimeout = 2 * time.Second

// listeners serves the client address (gRPC) and the HTTP address.
type listeners struct {
	clients     *listener.Limiter
	service     *api.Service
	grpcServer  *grpc.Server
	httpServer  *http.Server
	httpHandler atomic.Pointer[http.Handler]
}

func (s *Server) getListenAddresses() config.ListenAddresses {
	self, listen := s.GetCluster().Nodes[s.Self], s.options.Listen
	return config.ListenAddresses{
		Peer: cmp.Or(listen.Peer, self.PeerAddress), Client: cmp.Or(listen.Client, self.ClientAddress), HTTP: cmp.Or(listen.HTTP, self.HTTPAddress),
	}
}

func (l *listeners) startServices(s *Server) error {
	grpcListener, err := s.clients.OpenListener(s.getListenAddresses().Client)
	if err != nil {
		return fmt.Errorf("client_address: %w", err)
	}
	listener.LogBoundAddresses(s.Logger, grpcListener, s.getListenAddresses().Client, "--listen-client")
	options := append(api.GetServerOptions(), grpc.ChainStreamInterceptor(s.scrubber.GuardAdminStream))
	options = append(options, admin.GetRecipientOptions(func() admin.Recipient {
		return admin.Recipient{ClusterID: s.identity.GetClusterID(), Node: s.Name, Group: s.Layout.GetGroup(s.Self)}
	})...)
	transportCredentials := insecure.NewCredentials()
	if s.Credentials != nil {
		transportCredentials = credentials.NewTLS(s.Credentials.GetServerConfig())
		// TLS has its own buffer, and keeps gRPC from releasing this one while a connection is idle.
		options = append(options, grpc.ReadBufferSize(2<<10))
		options = append(options, admin.GetAuthorizationOptions()...)
	}
	options = append(options, grpc.Creds(listener.GateCredentials(transportCredentials, s.memoryGuard)))
	memory := budget.NewTable(s.GetCluster().MemoryBudgetMiB)
	apiOptions := api.Options{MemoryBytes: memory.APIBytes, MaxHandlerCount: memory.HandlerCount}
	apiOptions.CloseConnection, apiOptions.CloseStalledConnections = s.clients.CloseConnectionFrom, s.clients.CloseStalledConnections
	apiOptions.ObserveLatency, apiOptions.Loads = s.Metrics.ObserveClientLatency, &s.monitor.ClientLoads
	apiOptions.Watch, apiOptions.IsHeapShort = s.feed.Watch, s.memoryGuard.IsHeapShort
	l.service = api.NewService(clientBackend{s}, apiOptions)
	l.grpcServer = grpc.NewServer(options...)
	adminService := admin.NewService(adminBackend{s.identity, s.driver, s.scrubber, s.monitor, s.versions, &s.isLeaseReleaseDue})
	adminService.ServeChanges = s.feed.ServeChanges
	adminService.Register(l.grpcServer)
	s.resharding.Register(l.grpcServer)
	s.monitor.RegisterHealthService(l.grpcServer)
	l.service.Register(l.grpcServer)
	s.Background.Go(func() { s.driver.ReportMemoryShortages(l.service) })
	l.httpHandler.Store(new(s.monitor.NewHTTPHandler(l.service.NewHTTPHandler())))
	// Serve returns early only after a failure; once s.Context has ended, fail does nothing.
	go func() { s.Fail(fmt.Errorf("serve client_address: %w", l.grpcServer.Serve(grpcListener))) }()
	return nil
}

// stopServing delivers the outstanding replies and closes all connections, within
// disconnectTimeout.
func (l *listeners) stopServing() {
	ctx, cancel := context.WithTimeout(context.Background(), disconnectTimeout)
	defer cancel()
	// Both servers would wait for the first bytes of such a connection.
	l.clients.CloseConnections(true)
	l.service.Close()
	go func() {
		var servers sync.WaitGroup
		servers.Go(l.grpcServer.GracefulStop)
		servers.Go(func() { _ = l.httpServer.Shutdown(ctx) }) // It fails only when ctx ends.
		servers.Wait()
		cancel()
	}()
	<-ctx.Done()
	l.clients.CloseConnections(false)
}
