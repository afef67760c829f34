package replica

import (
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
)

// confirmedStore hides the slots above confirmedSlot, in which a value that differs on this replica may still be undetected.
type confirmedStore struct {
	feed.Store
	confirmedSlot state.Slot
}

func (s confirmedStore) GetAppliedSlot() state.Slot {
	return min(s.Store.GetAppliedSlot(), s.confirmedSlot)
}

// ReadChanges reads the changes of this replica's group, outside the roles. A replica whose store is
// unconfirmed, discarded or quarantined returns ErrNotRunning, as does one that is behind and has no slot of request.
func (d *Driver) ReadChanges(request feed.Request) (*feed.Page, error) {
	r, store := d.replica.Load(), d.Storage.Store
	if r == nil || d.ReplicaContext.Err() != nil {
		return nil, ErrNotRunning
	}
	status, source := d.GetStatus(), feed.Store(store)
	if !d.IsRemoved() { // One node of a removed group suffices: its last writes precede the removal by a flush of every store.
		source = confirmedStore{store, status.ConfirmedSlot}
	}
	page, err := feed.ReadChanges(source, request, d.GetLayout(), d.Layout.GetGroup(d.Self))
	switch {
	case d.ReplicaContext.Err() != nil || store.IsDiscarded():
		return nil, ErrNotRunning
	case err != nil:
		return nil, err
	case page.AppliedSlot <= request.After && !status.IsCaughtUp():
		return nil, ErrNotRunning
	case request.After == feed.ProbeSlot:
		page.AppliedSlot = max(page.AppliedSlot, status.DecidedSlot)
	case !page.IsFull && !page.IsCompacted && !r.stopping.Load():
		r.postInput(protocol.RoleExecution, protocol.ProgressRequest{})
	}
	return page, nil
}
