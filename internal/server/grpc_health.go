package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// livenessServiceName answers as /healthz does. The empty name and that of the API answer as /readyz does.
const livenessServiceName = "liveness"

// healthService implements grpc.health.v1.
type healthService struct {
	*health.Server
	server *Server
}

func registerHealthService(s *Server, grpcServer *grpc.Server) {
	service := healthService{health.NewServer(), s}
	service.updateStatuses()
	healthv1.RegisterHealthServer(grpcServer, service)
	s.background.Go(func() {
		defer service.Shutdown()
		for sleepContext(s.ctx, statusInterval) {
			service.updateStatuses()
		}
	})
}

func (h healthService) updateStatuses() {
	setStatus := func(name string, isServing bool) {
		status := healthv1.HealthCheckResponse_NOT_SERVING
		if isServing {
			status = healthv1.HealthCheckResponse_SERVING
		}
		h.SetServingStatus(name, status)
	}
	setStatus("", h.server.isReady())
	setStatus(pb.Forestamp_ServiceDesc.ServiceName, h.server.isReady())
	setStatus(livenessServiceName, h.server.checkLiveness() == nil)
}

// Watch also ends when the server stops, which would otherwise wait for it.
func (h healthService) Watch(request *healthv1.HealthCheckRequest, stream healthv1.Health_WatchServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(h.server.ctx, cancel)()
	return h.Server.Watch(request, &watchStream{stream, ctx})
}

type watchStream struct {
	healthv1.Health_WatchServer
	ctx context.Context
}

func (w *watchStream) Context() context.Context { return w.ctx }
