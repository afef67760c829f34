package server

import (
	"context"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// Bounds on the cuts that wait for their slot.
const (
	maxPendingCuts = 16
	maxCutLead     = time.Minute
)

// cut is a request for the state as of a future slot.
type cut struct {
	slot     state.Slot
	accepted chan error         // Receives one value.
	views    chan *storage.View // After a nil in accepted, receives one value or is closed.
}

// CutState implements admin.Backend.
func (s *Server) CutState(ctx context.Context, slot state.Slot, onAccepted func()) (*storage.View, error) {
	if limit := state.GetEndedSlot(s.GetClusterTime() + maxCutLead); slot > limit {
		return nil, fmt.Errorf("slot %d is more than %v ahead of cluster time", slot, maxCutLead)
	}
	c := &cut{slot: slot, accepted: make(chan error, 1), views: make(chan *storage.View, 1)}
	if r := s.replica.Load(); r == nil || !r.inbox.pushEvent(event{cut: c}) {
		return nil, errNotRunning
	}
	if err := <-c.accepted; err != nil {
		return nil, err
	}
	onAccepted()
	select {
	case view, ok := <-c.views:
		if !ok {
			return nil, errNotRunning
		}
		return view, nil
	case <-ctx.Done():
		go func() {
			if view, ok := <-c.views; ok {
				view.Close()
			}
		}()
		return nil, ctx.Err()
	}
}

func (r *replica) startCut(c *cut) {
	switch {
	case r.cuts[c.slot] != nil || len(r.cuts) >= maxPendingCuts:
		c.accepted <- fmt.Errorf("another checksum or backup waits for slot %d, or %d of them are waiting; retry", c.slot, maxPendingCuts)
	case !r.node.RequestCut(c.slot):
		c.accepted <- fmt.Errorf("execution has already passed slot %d; retry", c.slot)
	default:
		r.cuts[c.slot] = c
		c.accepted <- nil
	}
}

func (r *replica) finishCut(view *storage.View) {
	slot := view.GetSlot()
	r.cuts[slot].views <- view
	delete(r.cuts, slot)
}
