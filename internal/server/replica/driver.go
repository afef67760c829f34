package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Scrubber is the Driver's view of the comparison of its group's replicas.
type Scrubber interface {
	// IsStoreDisputed reports whether the store may hold the only correct copy of a row.
	IsStoreDisputed() bool
	// GetContradictedRegions returns the regions of the replicas that a majority is known to contradict.
	GetContradictedRegions() protocol.ContradictedRegions
	// HandleContradiction and HandleDispute take effect at once, and do not wait for the disk.
	HandleContradiction(divergence.Contradiction)
	HandleDispute(divergence.Dispute)
	// GetMaxIndependence returns how far the digests of the store's effects count as evidence.
	GetMaxIndependence() divergence.MaxIndependence
	// ResetFirstSlot precedes the replacement of the store by a peer's copy.
	ResetFirstSlot() error
	// AcceptVerifiedSnapshot follows that replacement if a second peer has confirmed every row.
	AcceptVerifiedSnapshot()
}

// Driver runs one replica after another on the node's store. It is safe for concurrent use.
type Driver struct {
	*host.Host
	// Scrubber must be set before Run.
	Scrubber Scrubber

	clusterStore      *cluster.Store
	replica           atomic.Pointer[replica] // Nil until Run.
	view              atomic.Pointer[protocol.View]
	published         atomic.Pointer[Status]
	durableSlot       atomic.Uint64
	resolvedSlot      atomic.Uint64
	draining          atomic.Bool
	receivingSnapshot atomic.Bool
	catchUp           catchUpState
}

// NewDriver returns a Driver that refuses calls until Run.
func NewDriver(h *host.Host) *Driver {
	d := &Driver{Host: h}
	d.clusterStore = cluster.NewStore(d, h.Layout)
	d.published.Store(&Status{Status: node.Status{Rebuilding: true}})
	return d
}

// Run runs the replica until the ReplicaContext ends. isTrusted is node.Config.Trusted.
func (d *Driver) Run(isTrusted bool) error {
	err := d.runReplicas(d.ReplicaContext, isTrusted)
	last := d.published.Load()
	d.published.Store(&Status{Status: node.Status{Rebuilding: last.Rebuilding, Counters: last.Counters}})
	return err
}

// SetDurableSlot implements storage.Options.OnDurable.
func (d *Driver) SetDurableSlot(slot state.Slot) { d.durableSlot.Store(uint64(slot)) }

// Submit queues all calls for the coordinator, or none.
func (d *Driver) Submit(calls []txn.Call) *txn.Error {
	if r := d.replica.Load(); r != nil {
		return r.submitCalls(calls)
	}
	return ErrNotRunning
}

// HandleFrame queues a frame for the network role.
func (d *Driver) HandleFrame(from topology.NodeID, data []byte) {
	if r := d.replica.Load(); r != nil {
		r.receiveFrame(from, data)
	} else {
		d.Metrics.DroppedFrames.Inc()
	}
}

// GetClusterTime implements api.Backend.
func (d *Driver) GetClusterTime() time.Duration {
	if status := d.published.Load(); status.ClusterTime != 0 {
		return status.ClusterTime + d.Clock.GetMonotonic() - status.PublishedAt
	}
	return d.Clock.GetWall()
}

// ReportMemoryShortages tells the coordinator when calls of service wait for memory, until the server stops.
func (d *Driver) ReportMemoryShortages(service *api.Service) {
	for host.SleepContext(d.Context, host.PollInterval) {
		if r, byteCount := d.replica.Load(), service.TakeMemoryShortage(); r != nil && byteCount > 0 {
			r.postInput(protocol.RoleCoordinator, protocol.MemoryShortage(byteCount))
		}
	}
}

// Drain implements admin.Backend.
func (d *Driver) Drain(ctx context.Context) error {
	if !d.draining.Swap(true) {
		d.Logger.Info("draining")
	}
	for status := d.published.Load(); status.IsRunning && (!status.Draining || status.InFlightCount > 0); status = d.published.Load() {
		if !d.draining.Load() {
			return errors.New("the drain was canceled")
		}
		if !host.SleepContext(ctx, host.PollInterval/4) {
			return ctx.Err()
		}
	}
	return nil
}

// CancelDrain implements admin.Backend.
func (d *Driver) CancelDrain() {
	if d.draining.Swap(false) {
		d.Logger.Info("drain canceled")
	}
}

// AnnounceStop returns the time by which the other nodes will no longer depend on this one.
func (d *Driver) AnnounceStop() time.Time {
	status := d.published.Load()
	if !status.IsRunning || status.Stage != wire.Active {
		return time.Now()
	}
	d.replica.Load().postInput(protocol.RoleNetwork, protocol.Stopping{})
	return time.Now().Add(status.WarmUpTime)
}
