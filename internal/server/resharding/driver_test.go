package resharding

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/state"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

type viewBackend struct {
	Backend
	view *protocol.View
}

func (b viewBackend) GetView() *protocol.View       { return b.view }
func (b viewBackend) GetClusterTime() time.Duration { return time.Hour }

func TestLeaseIsTakenOverOnlyFromASilentHolderWhoseMoveNeedsAnAbort(t *testing.T) {
	file, latest := newFile(12, 0, 1), wire.GroupStatus{Frontier: state.GetEndedSlot(time.Hour)}
	view := &protocol.View{Health: slices.Repeat([]wire.Health{wire.Healthy}, len(file.Nodes)), Groups: []wire.GroupStatus{latest, {}}}
	s, current := NewService(hosttest.NewHost(t.TempDir(), file, 0), viewBackend{view: view}), cluster.NewFirstState(file.GetLayout())
	current.ShardMap.Move = &cluster.Move{Routes: []*clusterv1.Route{{Source: 0, Destination: 1}}}
	lease := &cluster.Lease{Holder: "b0"}
	require.False(t, s.mayTakeOverLease(current, lease))
	view.Health[1] = wire.Silent
	require.True(t, s.mayTakeOverLease(current, lease))
	view.Groups[1] = latest
	require.False(t, s.mayTakeOverLease(current, lease))
}
