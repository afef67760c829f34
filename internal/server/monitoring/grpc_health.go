package monitoring

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/forestamp/forestamp/internal/server/host"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// livenessServiceName answers as /healthz does. The empty name and that of the API answer as /readyz does.
const livenessServiceName = "liveness"

// healthService implements grpc.health.v1.
type healthService struct {
	*health.Server
	monitor *Monitor
}

func (m *Monitor) RegisterHealthService(grpcServer *grpc.Server) {
	service := healthService{health.NewServer(), m}
	service.updateStatuses()
	healthv1.RegisterHealthServer(grpcServer, service)
	m.Background.Go(func() {
		defer service.Shutdown()
		for host.SleepContext(m.Context, host.PollInterval) {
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
	setStatus("", h.monitor.isReady())
	setStatus(pb.Forestamp_ServiceDesc.ServiceName, h.monitor.isReady())
	setStatus(livenessServiceName, h.monitor.checkLiveness() == nil)
}

// Watch also ends when the server stops, which would otherwise wait for it.
func (h healthService) Watch(request *healthv1.HealthCheckRequest, stream healthv1.Health_WatchServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(h.monitor.Context, cancel)()
	return h.Server.Watch(request, &watchStream{stream, ctx})
}

type watchStream struct {
	healthv1.Health_WatchServer
	ctx context.Context
}

func (w *watchStream) Context() context.Context { return w.ctx }
