package replica

import (
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/topology"
)

// GetGroup implements admin.Backend.
func (d *Driver) GetGroup() (group int, layout topology.Layout) {
	return d.Layout.GetGroup(d.Self), d.GetLayout()
}

// ListKeys implements mover.Backend, outside the roles. A replica whose store is unconfirmed, discarded or quarantined returns an error.
func (d *Driver) ListKeys(request *placement.KeyRequest) (*placement.KeyPage, error) {
	r := d.replica.Load()
	if r == nil || d.ReplicaContext.Err() != nil {
		return nil, ErrNotRunning
	}
	page, err := d.Storage.Store.ListKeys(request)
	if d.ReplicaContext.Err() != nil {
		return nil, ErrNotRunning
	}
	if page == nil && err == nil && !r.stopping.Load() {
		r.postInput(protocol.RoleExecution, protocol.ProgressRequest{})
	}
	return page, err
}
