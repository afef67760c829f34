package cluster_test

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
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

// addJoiningGroup starts the change that adds group 3, with activeVersion.
func addJoiningGroup(t *testing.T, store *cluster.Store, activeVersion uint32) {
	_, err := store.UpdateState(t.Context(), func(state *cluster.State) error {
		state.ActiveVersion = activeVersion
		return cluster.StartChange(state, []int{0, 1, 2, 3})
	})
	require.NoError(t, err)
}

func setFrozen(ctx context.Context, store *cluster.Store, isFrozen bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	versions, err := store.ReadGateVersions(ctx)
	if err != nil {
		return err
	}
	return store.SetFrozen(ctx, versions, isFrozen)
}

func TestFreezeNeedsNoJoiningGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := cluster.NewStore(outageCoordinator{newMockCoordinator(0), cluster.NewGateKey(3)}, layout)
		addJoiningGroup(t, store, wire.Version6)
		require.NoError(t, setFrozen(t.Context(), store, true))
		require.NoError(t, setFrozen(t.Context(), store, false))
	})
}

func TestFreezeSkipsNoJoiningGroupThatAnEarlierReleaseMayActivate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := cluster.NewStore(outageCoordinator{newMockCoordinator(0), cluster.NewGateKey(3)}, layout)
		addJoiningGroup(t, store, cluster.FirstVersion)
		require.ErrorContains(t, setFrozen(t.Context(), store, true), "group 3: the group is down")
		_, err := store.UpdateState(t.Context(), func(state *cluster.State) error {
			require.NoError(t, cluster.CancelChange(state))
			cluster.AdvanceChange(state)
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, setFrozen(t.Context(), store, true), "the change that adds group 3 is canceled")
	})
}

// delayingCoordinator delays each request by a random time, and some by far more.
type delayingCoordinator struct {
	*mockCoordinator
}

func (d delayingCoordinator) SubmitRequest(ctx context.Context, request *txn.Request) txn.Reply {
	d.mutex.Lock()
	delay := time.Duration(math.Pow(d.random.Float64(), 6) * float64(300*time.Millisecond))
	d.mutex.Unlock()
	time.Sleep(delay)
	return d.mockCoordinator.SubmitRequest(ctx, request)
}

func TestActivatedGroupHasTheStateOfTheLastFreezeCommand(t *testing.T) {
	for seed := range uint64(3000) {
		synctest.Test(t, func(t *testing.T) {
			coordinator := delayingCoordinator{newMockCoordinator(0)}
			coordinator.random, coordinator.readSlot = rand.New(rand.NewPCG(seed, 0)), 1
			store, isFrozen := cluster.NewStore(coordinator, layout), seed%2 == 0
			addJoiningGroup(t, store, wire.Version6)
			var drivers sync.WaitGroup
			for range 2 {
				drivers.Go(func() {
					for state := store.GetCachedState(); state.Groups[3].Phase == clusterv1.Group_JOINING; {
						skippedFreezeCount, err := store.PrepareJoiningGroup(t.Context(), 3)
						assert.NoError(t, err)
						state, err = store.UpdateState(t.Context(), func(next *cluster.State) error {
							cluster.ActivateGroup(next, 3, skippedFreezeCount)
							return nil
						})
						assert.NoError(t, err)
					}
				})
			}
			for range 1 + seed%3 {
				for isFrozen = !isFrozen; setFrozen(t.Context(), store, isFrozen) != nil; { // A command that has failed is run again.
				}
			}
			drivers.Wait()
			gate, err := cluster.DecodeGate(coordinator.rows[cluster.NewGateKey(3)].Value)
			require.NoError(t, err)
			require.Equal(t, isFrozen, gate.IsFrozen, "seed %d", seed)
		})
	}
}
