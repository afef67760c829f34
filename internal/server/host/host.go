// Package host holds what all parts of a server share: the node's configuration, clock,
// lifetime, storage and transport.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/metrics"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/topology"
)

// PollInterval is the period at which the replica publishes its status, and at which other parts read that.
const PollInterval = 100 * time.Millisecond

// Host is the environment of one node's process. Its fields do not change once the server is open.
type Host struct {
	Name          string
	DataDirectory string
	Logger        *slog.Logger
	// Layout is that of the cluster file. Its groups and placement may be wrong: use GetLayout for those.
	Layout  topology.Layout
	Self    topology.NodeID
	Clock   Clock
	Metrics *metrics.Set
	// DescriptorLimit is the limit on open files of the process.
	DescriptorLimit int

	Context        context.Context // Ends when the server must stop.
	Fail           context.CancelCauseFunc
	ReplicaContext context.Context // Ends with Context, or when the replica is quarantined.
	StopReplica    context.CancelFunc
	Background     sync.WaitGroup

	Credentials *security.NodeCredentials // Nil without TLS.
	Storage     *storage.Storage
	Transport   *transport.Transport

	cluster           atomic.Pointer[config.Cluster]
	layout            atomic.Pointer[topology.Layout]
	nextPeerWarningAt [topology.MaxNodeCount]atomic.Int64 // By NodeID, in monotonic time.
}

// New returns the Host of node self, with the system's clock and without storage or transport.
func New(cluster *config.Cluster, self topology.NodeID, dataDirectory string, logger *slog.Logger) *Host {
	name := cluster.Nodes[self].Name
	h := &Host{
		Name: name, DataDirectory: dataDirectory, Logger: logger.With("node", name), Layout: cluster.GetLayout(), Self: self,
		Clock: NewSystemClock(), Metrics: metrics.NewSet(),
	}
	h.Context, h.Fail = context.WithCancelCause(context.Background())
	h.ReplicaContext, h.StopReplica = context.WithCancel(h.Context)
	h.SetCluster(cluster)
	h.SetLayout(h.Layout)
	return h
}

// GetCluster returns the cluster file with the nodes of the cluster state merged in. It must not be modified.
func (h *Host) GetCluster() *config.Cluster { return h.cluster.Load() }

// SetCluster replaces the result of GetCluster.
func (h *Host) SetCluster(cluster *config.Cluster) { h.cluster.Store(cluster) }

// GetLayout returns the layout of the latest cluster state that the replica knows.
func (h *Host) GetLayout() topology.Layout { return *h.layout.Load() }

// SetLayout replaces the result of GetLayout.
func (h *Host) SetLayout(layout topology.Layout) { h.layout.Store(&layout) }

// IsRemoved reports whether this node's group has been removed from the cluster.
func (h *Host) IsRemoved() bool { return h.GetLayout().IsGroupRemoved(h.Layout.GetGroup(h.Self)) }

// GetNode describes a node. Its name and addresses are empty while they are unknown.
func (h *Host) GetNode(id topology.NodeID) config.Node {
	cluster := h.GetCluster()
	if int(id) < len(cluster.Nodes) {
		return cluster.Nodes[id]
	}
	return config.Node{Region: cluster.Regions[h.Layout.GetRegion(id)], Group: h.Layout.GetGroup(id)}
}

func (h *Host) GetName(id topology.NodeID) string { return h.GetNode(id).Name }

func (h *Host) ReadClocks() node.Time {
	return node.Time{Monotonic: h.Clock.GetMonotonic(), Wall: h.Clock.GetWall()}
}

func (h *Host) DescribeStorageError(err error) error {
	if errors.Is(err, storage.ErrDirectoryInUse) || errors.Is(err, storage.ErrInsufficientSpace) || errors.Is(err, storage.ErrForeignFiles) ||
		errors.Is(err, upgrade.ErrWrongRelease) {
		return err
	}
	return fmt.Errorf("storage failure: %w. Correct the cause and restart. If the data is damaged, move %s away and "+
		"restart: the node rebuilds from its peers, provided that they are healthy", err, h.DataDirectory)
}

func (h *Host) ListGroupPeers() (peers []topology.NodeID) {
	for region := range h.Layout.RegionCount {
		if peer := h.Layout.GetNode(region, h.Layout.GetGroup(h.Self)); peer != h.Self {
			peers = append(peers, peer)
		}
	}
	return peers
}

// SleepContext returns true after duration, or false as soon as ctx ends.
func SleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
