package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/listener"
	"github.com/forestamp/forestamp/internal/txn"
)

// openUntilCanceled is like Open, but returns no Server and no error as soon as ctx ends. The process
// must then exit. That is safe during a migration too, because storage survives a crash at any write.
func openUntilCanceled(ctx context.Context, options Options) (*Server, error) {
	var s *Server
	opened := make(chan error, 1)
	go func() {
		var err error
		s, err = Open(options)
		opened <- err
	}()
	select {
	case err := <-opened:
		return s, err
	case <-ctx.Done():
		options.Logger.Info("server stopped during its start", "node", options.NodeName)
		return nil, nil
	}
}

func (s *Server) reportBlockedStart() {
	s.Logger.Error("the start waits for a full disk; remove other programs' files, or enlarge the file system or quota", "data_directory", s.DataDirectory)
	s.isStartBlocked.Store(true)
}

// startHTTPServer serves the HTTP address, so that a supervisor does not kill a node that is
// migrating its data directory. Until startServices, only /healthz succeeds.
func startHTTPServer(s *Server) (*listeners, error) {
	socket, err := s.clients.OpenListener(s.getListenAddresses().HTTP)
	if err != nil {
		return nil, fmt.Errorf("http_address: %w", err)
	}
	listener.LogBoundAddresses(s.Logger, socket, s.getListenAddresses().HTTP, "--listen-http")
	if socket = listener.GateListener(socket, s.memoryGuard); s.Credentials != nil {
		socket = tls.NewListener(socket, s.Credentials.GetHTTPServerConfig())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", s.monitor.ServeLiveness)
	mux.Handle("/v1/", api.NewRefusalHandler(&txn.Error{Code: txn.CodeUnavailable, Message: "the node is starting"}))
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		message := "starting"
		if s.isStartBlocked.Load() {
			message += ": the disk is full"
		}
		http.Error(writer, message, http.StatusServiceUnavailable)
	})
	l := &listeners{clients: s.clients}
	l.httpHandler.Store(new(http.Handler(mux)))
	l.httpServer = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			(*l.httpHandler.Load()).ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          listener.NewHTTPErrorLog(s.Logger),
	}
	listener.GateRequests(l.httpServer)
	listener.LimitRequestMemory(l.httpServer) // Its limits also cover the requests that wait for the gate.
	go func() { s.Fail(fmt.Errorf("serve http_address: %w", l.httpServer.Serve(socket))) }()
	return l, nil
}
