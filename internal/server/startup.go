package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"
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

// serveDuringStartup answers on address until stop is called, so that a supervisor does not
// kill a node that is migrating its data directory. Only /healthz succeeds.
func (s *Server) serveDuringStartup(address string) (stop func()) {
	listener, err := s.clients.openListener(address)
	if err != nil {
		return func() {} // startListeners reports it, unless the data directory is also in use.
	}
	if s.credentials != nil {
		listener = tls.NewListener(listener, s.credentials.GetHTTPServerConfig())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", s.serveLiveness)
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "starting", http.StatusServiceUnavailable)
	})
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn)}
	server.SetKeepAlivesEnabled(false)
	go func() { _ = server.Serve(listener) }() // It fails when the listener is closed.
	return func() { _ = listener.Close() }
}
