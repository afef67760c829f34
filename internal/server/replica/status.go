package replica

import (
	"maps"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Status is the immutable copy of the roles' state that other goroutines read.
type Status struct {
	node.Status
	PublishedAt   time.Duration // Monotonic.
	IsRunning     bool          // The roles are running.
	IsDiskStalled bool
}

func (r *replica) publishStatus() node.Status {
	status := &Status{Status: node.NewStatus(), IsRunning: true}
	maps.Copy(status.Counters, r.baseCounters)
	for _, runner := range r.runners {
		runner.stepMutex.Lock()
		r.node.AddStatus(runner.role, &status.Status)
		if runner.role == protocol.RoleNetwork {
			status.PublishedAt = runner.steppedAt
		}
		runner.stepMutex.Unlock()
	}
	if status.IsDiskStalled = r.diskStall.isStalled(hrtimer.Now()); status.IsDiskStalled {
		status.Voting, status.Ready = false, false
	}
	r.driver.published.Store(status)
	return status.Status
}

// publishStopped marks the last published status as that of a discarded Node.
func (d *Driver) publishStopped() {
	status := *d.published.Load()
	status.IsRunning, status.Ready, status.Voting, status.InFlightCount = false, false, false, 0
	d.published.Store(&status)
}

// GetDecisionLag returns the cluster time since the end of the last decided slot.
func (p *Status) GetDecisionLag() time.Duration {
	if p.DecidedSlot == 0 {
		return 0
	}
	return max(p.ClusterTime-p.DecidedSlot.GetEndTime(), 0)
}

// IsCaughtUp reports whether the replica follows its group's decisions, whether or not the node admits requests.
func (p *Status) IsCaughtUp() bool {
	return p.Voting && p.Stage == wire.Active && p.CatchUpLag == 0 && p.GetDecisionLag() <= admin.MaxLag
}

// GetStatus returns the last published Status, which must not be modified.
func (d *Driver) GetStatus() *Status { return d.published.Load() }

// IsDraining reports whether the node refuses new calls because of Drain.
func (d *Driver) IsDraining() bool { return d.draining.Load() }

// IsReceivingSnapshot reports whether a snapshot is being copied or installed.
func (d *Driver) IsReceivingSnapshot() bool { return d.receivingSnapshot.Load() }

// GetCatchUpProgress returns nil unless the replica is behind.
func (d *Driver) GetCatchUpProgress() *adminv1.CatchUpProgress { return d.catchUp.progress.Load() }

// HasRefusedSnapshot reports whether the replica needs a snapshot that its disputed store prevents.
func (d *Driver) HasRefusedSnapshot() bool { return d.catchUp.hasRefusedSnapshot.Load() }

// GetHealth returns the replica's part of api.Backend.GetHealth.
func (d *Driver) GetHealth() api.Health {
	r := d.replica.Load()
	if r == nil {
		return api.Health{IsLagging: true, IsUnavailable: true}
	}
	return api.Health{IsLagging: r.isLagging.Load(), CommitLatency: time.Duration(r.commitLatency.Load())}
}
