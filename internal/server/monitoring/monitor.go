// Package monitoring reports a node's state: its status and that of its cluster, health checks,
// metrics and the status page.
package monitoring

import (
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/clientload"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/identity"
	"github.com/forestamp/forestamp/internal/server/listener"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/server/scrub"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/versioning"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Replica is the Monitor's view of a replica.Driver.
type Replica interface {
	GetStatus() *replica.Status
	GetHealth() api.Health
	GetClusterTime() time.Duration
	GetClusterStore() *cluster.Store
	GetCatchUpProgress() *adminv1.CatchUpProgress
	IsDraining() bool
	IsReceivingSnapshot() bool
}

// Sources holds the parts of a server on which a Monitor reports.
type Sources struct {
	Replica  Replica
	Identity *identity.Manager
	Scrubber *scrub.Scrubber
	Versions *versioning.Tracker
	Clients  *listener.Limiter
}

// Monitor only reads its sources. It is safe for concurrent use.
type Monitor struct {
	*host.Host
	sources Sources
	// ClientLoads is updated by the API.
	ClientLoads clientload.Table

	storageMetrics  atomic.Pointer[storage.Metrics]
	slowness        atomic.Pointer[adminv1.Slowness]
	storeStall      storeStallDetector
	isIndexRequired atomic.Bool // See monitorIndexBuild.
	clusterStatus   clusterStatusCache
	groupStatus     clusterStatusCache
}

// New returns a Monitor, whose metrics it adds to the registry of h.
func New(h *host.Host, sources Sources) *Monitor {
	m := &Monitor{Host: h, sources: sources}
	m.storageMetrics.Store(&storage.Metrics{})
	h.Metrics.Registry.MustRegister(statusCollector{m})
	return m
}

// StartSampling samples the node's state in the background until the server stops.
func (m *Monitor) StartSampling() {
	m.Background.Go(m.monitorHealth)
	m.Background.Go(m.monitorSlowness)
	m.isIndexRequired.Store(true)
	m.Background.Go(m.monitorIndexBuild)
}

// GetHealth implements api.Backend.
func (m *Monitor) GetHealth() api.Health {
	if !m.isReady() {
		return api.Health{IsLagging: true, IsUnavailable: true}
	}
	return m.sources.Replica.GetHealth()
}
