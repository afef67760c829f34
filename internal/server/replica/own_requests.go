package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const readSlotTimeout = 30 * time.Second

var errCanceled = &txn.Error{Code: txn.CodeUnknown, Message: "the call has no result yet"}

// SubmitRequest implements cluster.Coordinator.
func (d *Driver) SubmitRequest(ctx context.Context, request *txn.Request) txn.Reply {
	replies := make(replyChannel, 1)
	if err := d.Submit([]txn.Call{{Token: replies, Request: request}}); err != nil {
		return txn.Reply{Err: err}
	}
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return txn.Reply{Err: errCanceled}
	}
}

// GetReadSlot implements admin.Backend.
func (d *Driver) GetReadSlot(ctx context.Context) (state.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, readSlotTimeout)
	defer cancel()
	group := d.Layout.GetGroup(d.Self)
	result, err := d.clusterStore.CommitRequest(ctx, cluster.NewReadRequest(topology.NewSystemKey(group, "absent")))
	if err != nil {
		return 0, fmt.Errorf("read in group %d: %w", group, err)
	}
	return state.Slot(result.Position.GetSlot()), nil
}
