package monitoring

import (
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/security"
)

//go:embed page
var pageFiles embed.FS

// NewHTTPHandler routes the HTTP address. With TLS, the health checks need no
// client certificate, and apiHandler checks roles itself.
func (m *Monitor) NewHTTPHandler(apiHandler http.Handler) http.Handler {
	page, err := fs.Sub(pageFiles, "page")
	if err != nil {
		panic(err)
	}
	monitoring := http.NewServeMux()
	monitoring.Handle("GET /", http.FileServerFS(page))
	monitoring.Handle("GET /metrics", promhttp.HandlerFor(m.Metrics.Registry, promhttp.HandlerOpts{}))
	monitoring.HandleFunc("GET /status.json", m.serveClusterStatus)
	monitoring.HandleFunc("GET /debug/pprof/", refuseCrossOrigin(pprof.Index))
	monitoring.HandleFunc("GET /debug/pprof/profile", refuseCrossOrigin(pprof.Profile))

	mux := http.NewServeMux()
	mux.Handle("/v1/", apiHandler)
	mux.HandleFunc("GET /healthz", m.ServeLiveness)
	mux.HandleFunc("GET /readyz", m.serveReadiness)
	mux.HandleFunc("GET /restartz", m.serveRestartSafety)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if err := api.CheckOrigin(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		switch role, err := security.GetRole(request.TLS); {
		case m.Credentials == nil:
		case err != nil:
			http.Error(writer, "a client certificate is required: "+err.Error(), http.StatusUnauthorized)
			return
		case strings.HasPrefix(request.URL.Path, "/debug/") && !role.Allows(security.RoleAdmin):
			http.Error(writer, fmt.Sprintf("the client certificate has role %s, and profiles need role %s", role, security.RoleAdmin), http.StatusForbidden)
			return
		}
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
		monitoring.ServeHTTP(writer, request)
	})
	return mux
}

// refuseCrossOrigin guards a GET that has side effects, as a profile has. api.CheckOrigin exempts that method.
func refuseCrossOrigin(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		asPost := *request
		asPost.Method = http.MethodPost
		if err := api.CheckOrigin(&asPost); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		handler(writer, request)
	}
}

// checkLiveness fails only if a role is stuck, which a restart corrects.
func (m *Monitor) checkLiveness() error {
	status := m.sources.Replica.GetStatus()
	if age := m.Clock.GetMonotonic() - status.PublishedAt; status.IsRunning && age > maxStatusAge {
		return fmt.Errorf("a role has not run for %v", age)
	}
	return nil
}

func (m *Monitor) ServeLiveness(writer http.ResponseWriter, _ *http.Request) {
	if err := m.checkLiveness(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

// serveReadiness succeeds if the node admits requests. The body is its state.
func (m *Monitor) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	status := m.GetNodeStatus()
	if !status.Ready {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = fmt.Fprintln(writer, admin.DescribeState(status))
}

// serveRestartSafety succeeds if the node's group is whole, so that a rollout may go on to its next node. The body gives the reason otherwise.
func (m *Monitor) serveRestartSafety(writer http.ResponseWriter, _ *http.Request) {
	if err := admin.CheckGroupRestartable(m.getGroupMembers()); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

func (m *Monitor) serveClusterStatus(writer http.ResponseWriter, _ *http.Request) {
	document, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.GetClusterStatus())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(document)
}
