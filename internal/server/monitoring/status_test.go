package monitoring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/identity"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/server/scrub"
	"github.com/forestamp/forestamp/internal/server/storage"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

type manualClock struct {
	host.Clock
	monotonic time.Duration
}

func (c *manualClock) GetMonotonic() time.Duration { return c.monotonic }

// readyReplica has last published its status at publishedAt.
type readyReplica struct {
	Replica
	publishedAt time.Duration
}

func (r *readyReplica) GetStatus() *replica.Status {
	return &replica.Status{Status: node.Status{Ready: true}, IsRunning: true, PublishedAt: r.publishedAt}
}
func (*readyReplica) GetHealth() api.Health { return api.Health{} }
func (*readyReplica) IsDraining() bool      { return false }

func newMonitor(h *host.Host, source Replica) *Monitor {
	return New(h, Sources{Replica: source, Identity: identity.NewManager(h), Scrubber: scrub.New(replica.NewDriver(h))})
}

func TestNodeIsUnavailableBetweenAMonotonicStepAndItsNextStatus(t *testing.T) {
	clock, source := &manualClock{monotonic: time.Second}, &readyReplica{}
	m := newMonitor(hosttest.NewHost("", hosttest.NewCluster(), 0), source)
	m.Clock = clock
	require.False(t, m.GetHealth().IsUnavailable)

	clock.monotonic += 240 * time.Hour
	require.True(t, m.GetHealth().IsUnavailable)

	source.publishedAt = clock.monotonic
	require.False(t, m.GetHealth().IsUnavailable)
}

func TestNodeIsNotReadyUntilItsIdentityIsCurrent(t *testing.T) {
	hosts, _ := hosttest.NewGroup(t)
	m := newMonitor(hosts[0], &readyReplica{})
	m.Clock = &manualClock{}
	hosttest.OpenStorage(t, m.Host, storage.Options{})
	require.NoError(t, m.sources.Identity.AdoptIdentity(admin.NewIdentity(m.GetCluster())))
	require.False(t, m.isReady())
	require.NoError(t, m.sources.Identity.CheckPeerIdentity(1, m.sources.Identity.GetEncodedIdentity()))
	require.True(t, m.isReady())
}

func TestStatusHasAFailureRateOnlyFromVersion6(t *testing.T) {
	latency := &adminv1.Latency{ResultsPerS: 1, FailuresPerS: 2}
	require.EqualExportedValues(t, &adminv1.Latency{ResultsPerS: 1}, convertLatency(latency, wire.Version6-1))
	require.EqualValues(t, 2, convertLatency(latency, wire.Version6).FailuresPerS)
}
