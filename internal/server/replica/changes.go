package replica

import (
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/feed"
)

// ReadChanges reads the changes of this replica's group, outside the roles. A replica whose store is
// unconfirmed, discarded or quarantined returns ErrNotRunning, as does one that is behind and has no slot of request.
func (d *Driver) ReadChanges(request feed.Request) (*feed.Page, error) {
	r, store := d.replica.Load(), d.Storage.Store
	if r == nil || d.ReplicaContext.Err() != nil {
		return nil, ErrNotRunning
	}
	page, err := feed.ReadChanges(store, request, d.GetLayout(), d.Layout.GetGroup(d.Self))
	switch {
	case d.ReplicaContext.Err() != nil || store.IsDiscarded():
		return nil, ErrNotRunning
	case err != nil:
		return nil, err
	case page.AppliedSlot <= request.After && !d.GetStatus().IsCaughtUp():
		return nil, ErrNotRunning
	case !page.IsFull && !page.IsCompacted && !r.stopping.Load():
		r.postInput(protocol.RoleExecution, protocol.ProgressRequest{})
	}
	return page, nil
}
