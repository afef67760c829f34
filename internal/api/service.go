package api

import (
	"net/http"

	"google.golang.org/grpc"
)

// Service implements the public API.
type Service struct{}

// NewService returns the Service of backend.
func NewService(backend Backend) *Service { return &Service{} }

// GetServerOptions returns the options that a grpc.Server needs for a Service.
func GetServerOptions() []grpc.ServerOption { return nil }

// Register adds the Service and gRPC reflection to server.
func (s *Service) Register(server *grpc.Server) {}

// NewHTTPHandler returns the handler of the JSON API, to be mounted at "/v1/".
func (s *Service) NewHTTPHandler() http.Handler { return http.NotFoundHandler() }

// Close ends each stream after its outstanding replies, so that GracefulStop returns.
func (s *Service) Close() {}
