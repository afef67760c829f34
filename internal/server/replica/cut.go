package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/admin"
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
	slot       state.Slot
	accepted   chan error         // Receives one value.
	views      chan *storage.View // After a nil in accepted, receives one value or is closed.
	isAnswered bool
	err        error // Why views is closed.
}

// CutState implements admin.Backend.
func (d *Driver) CutState(ctx context.Context, slot state.Slot, onAccepted func()) (*storage.View, error) {
	if limit := state.GetEndedSlot(d.GetClusterTime() + maxCutLead); slot > limit {
		return nil, fmt.Errorf("slot %d is more than %v ahead of cluster time", slot, maxCutLead)
	}
	c := &cut{slot: slot, accepted: make(chan error, 1), views: make(chan *storage.View, 1)}
	if r := d.replica.Load(); r == nil {
		return nil, ErrNotRunning
	} else if err := r.startCut(c); err != nil {
		return nil, err
	}
	if err := <-c.accepted; err != nil {
		return nil, err
	}
	onAccepted()
	select {
	case view, ok := <-c.views:
		if !ok {
			return nil, c.err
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

// cutTable holds the cuts that the execution role has not finished.
type cutTable struct {
	mutex  sync.Mutex
	bySlot map[state.Slot]*cut // Nil once the replica has stopped.
}

func (r *replica) startCut(c *cut) error {
	t := &r.cuts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.bySlot == nil:
		return ErrNotRunning
	case t.bySlot[c.slot] != nil:
		return fmt.Errorf("slot %d: %w", c.slot, admin.ErrSlotInUse)
	case len(t.bySlot) >= maxPendingCuts:
		return fmt.Errorf("%d checksums or backups wait for their slots; retry", maxPendingCuts)
	}
	t.bySlot[c.slot] = c
	r.postInput(protocol.RoleExecution, protocol.CutRequest(c.slot))
	return nil
}

func (t *cutTable) answerCut(answer protocol.CutAnswer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bySlot[answer.Slot].setAnswer(answer.Err); answer.Err != nil {
		delete(t.bySlot, answer.Slot)
	}
}

func (c *cut) setAnswer(err error) {
	if !c.isAnswered {
		c.isAnswered = true
		c.accepted <- err
	} else if c.err = err; err != nil {
		close(c.views)
	}
}

func (t *cutTable) finishCut(view *storage.View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bySlot[view.GetSlot()].views <- view
	delete(t.bySlot, view.GetSlot())
}

// failCuts follows the last step of the execution role and its last write.
func (t *cutTable) failCuts() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range t.bySlot {
		c.setAnswer(ErrNotRunning)
	}
	t.bySlot = nil
}
