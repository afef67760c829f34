package cluster_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// outageCoordinator refuses the requests for unavailableKey.
type outageCoordinator struct {
	*mockCoordinator
	unavailableKey string
}

func (o outageCoordinator) SubmitRequest(ctx context.Context, request *txn.Request) txn.Reply {
	if request.Operations[0].Key == o.unavailableKey {
		return txn.Reply{Err: &txn.Error{Code: txn.CodeUnavailable, Message: "the group is down"}}
	}
	return o.mockCoordinator.SubmitRequest(ctx, request)
}

func TestFreezeNeedsNoJoiningGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := cluster.NewStore(outageCoordinator{newMockCoordinator(0), cluster.NewGateKey(3)}, layout)
		freezeAfter := func(change func(*cluster.State) error) error {
			_, err := store.UpdateState(t.Context(), change)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			versions, err := store.ReadGateVersions(ctx)
			if err != nil {
				return err
			}
			return store.SetFrozen(ctx, versions, true)
		}
		knownbug.ExpectFailure(t, "joining_group_blocks_freeze", freezeAfter(func(state *cluster.State) error {
			return cluster.StartChange(state, []int{0, 1, 2, 3})
		}))
		require.NoError(t, freezeAfter(func(state *cluster.State) error {
			require.NoError(t, cluster.CancelChange(state))
			cluster.AdvanceChange(state)
			return nil
		}))
	})
}
