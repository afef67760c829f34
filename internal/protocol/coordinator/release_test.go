package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// In each case the coordinator has just sampled an unchanged, overdue frontier of group 0. A call without its mirror causes a release.
func TestMirrorIsOmittedOnlyIfAReliableViewShowsTheFailureOfGroup0(t *testing.T) {
	for name, test := range map[string]struct {
		isBlocked, isReliable bool
		expectedGroupCount    int
	}{
		"failure":                  {isBlocked: true, isReliable: true, expectedGroupCount: 1},
		"later view":               {isReliable: true, expectedGroupCount: 2},
		"view that is catching up": {isBlocked: true, expectedGroupCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			h, state := newHarness(t), cluster.NewFirstState(layout)
			route := &clusterv1.Route{Source: homeGroup, Destination: otherGroup, Shards: []uint32{uint32(layout.GetShard(homeKey))}}
			state.ActiveVersion, state.ShardMap.Move = wire.Version6, &cluster.Move{Routes: []*clusterv1.Route{route}, MirrorAfterSlot: 1}
			view := h.context.View
			view.ClusterState, h.downGroups = state, []int{0}
			h.runFor(view.GetBlockedLag() + time.Second)
			h.flushOutput()
			if !test.isReliable {
				view.ReliableAt = h.context.Now + view.GetBlockedLag()
			}
			if !test.isBlocked {
				h.downGroups = nil
				protocoltest.AdvanceTime(h.context, 0)
			}
			request := h.newRequest(txn.Add)
			request.Operations = request.Operations[:1]
			h.submitCall(txn.Call{Request: request})
			require.Len(t, decodeProgram(t, h.takeAttempt().program).Groups, test.expectedGroupCount)
		})
	}
}
