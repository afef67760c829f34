package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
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
	clients    *connectionLimiter
	service    *api.Service
	grpcServer *grpc.Server
	httpServer *http.Server
}

func (s *Server) getListenAddresses() config.ListenAddresses {
	self, listen := s.cluster.Load().Nodes[s.self], s.options.Listen
	return config.ListenAddresses{
		Peer: cmp.Or(listen.Peer, self.PeerAddress), Client: cmp.Or(listen.Client, self.ClientAddress), HTTP: cmp.Or(listen.HTTP, self.HTTPAddress),
	}
}

func startListeners(s *Server) (*listeners, error) {
	grpcListener, err := s.clients.openListener(s.getListenAddresses().Client)
	if err != nil {
		return nil, fmt.Errorf("client_address: %w", err)
	}
	httpListener, err := s.clients.openListener(s.getListenAddresses().HTTP)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("http_address: %w", err), grpcListener.Close())
	}
	options := append(api.GetServerOptions(), grpc.ChainStreamInterceptor(s.guardAdminStream))
	if s.credentials != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(s.credentials.GetServerConfig())))
		// TLS has its own buffer, and keeps gRPC from releasing this one while a connection is idle.
		options = append(options, grpc.ReadBufferSize(2<<10))
		options = append(options, admin.GetAuthorizationOptions()...)
		httpListener = tls.NewListener(httpListener, s.credentials.GetHTTPServerConfig())
	}
	service := api.NewService(expiringBackend{s}, s.getAPIOptions())
	l := &listeners{clients: s.clients, service: service, grpcServer: grpc.NewServer(options...)}
	admin.NewService(s).Register(l.grpcServer)
	registerHealthService(s, l.grpcServer)
	l.service.Register(l.grpcServer)
	l.httpServer = &http.Server{
		Handler:           s.newHTTPHandler(l.service.NewHTTPHandler()),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	// Serve returns early only after a failure; once s.ctx has ended, fail does nothing.
	go func() { s.fail(fmt.Errorf("serve client_address: %w", l.grpcServer.Serve(grpcListener))) }()
	go func() { s.fail(fmt.Errorf("serve http_address: %w", l.httpServer.Serve(httpListener))) }()
	return l, nil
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
