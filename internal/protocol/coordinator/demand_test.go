package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestOutageBudgetFollowsTheCoordinatorsFractionOfTheLoad(t *testing.T) {
	// The calls have 2.5 MiB. An equal share of the budget is 32 KiB, and a fifth is 6.4 MiB.
	const callCount = 800
	for _, test := range []struct {
		groupLoad  int64
		health     wire.Health // Of the replicas that announce groupLoad.
		isAdmitted bool
	}{{callCount / 4, wire.Healthy, true}, {100 * callCount, wire.Healthy, false}, {0, wire.Silent, false}} {
		h := newHarness(t)
		view := h.context.View
		view.CoordinatorCount = 1000
		for range callCount {
			require.True(t, h.isAdmitted(homeKey, otherKey))
		}
		h.startPolling()
		for _, group := range []int{homeGroup, otherGroup} {
			view.Groups[group].Load, view.Health[h.context.GetLocalReplica(group)] = test.groupLoad, test.health
		}
		h.runFor(400 * time.Millisecond)
		protocoltest.AdvanceTime(h.context, 100*time.Millisecond)
		view.Groups[otherGroup].Frontier = state.GetEndedSlot(h.context.ClusterTime - time.Second)
		require.Equal(t, test.isAdmitted, h.isAdmitted(homeKey, otherKey), "%+v", test)
	}
}
