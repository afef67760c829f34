package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func TestPeerThatHasLostItsDiskMakesNoStoreRedundant(t *testing.T) {
	layout := protocoltest.NewLayout(3, 1)
	view := protocoltest.NewContext(layout, 2).View
	view.Groups[0].MajorityDurable, view.Peers[0] = 100, wire.Progress{Delivered: 200, Durable: 100}
	for _, test := range []struct {
		secondPeer wire.Progress
		expected   state.Slot
	}{{wire.Progress{Delivered: 200, Durable: 100}, 100}, {wire.Progress{}, 99}, {wire.Progress{Awaited: 1}, 0}} {
		view.Peers[1] = test.secondPeer
		require.Equal(t, test.expected, view.GetRedundantSlot(layout, 2), "%+v", test.secondPeer)
	}
}

func TestJoiningGroupKeepsNoRecordsFromVersion6(t *testing.T) {
	view := protocoltest.NewContext(protocoltest.NewLayout(3, 2), 0).View
	view.ClusterState, view.StateSlot, view.Groups[1].MajorityDurable = cluster.NewFirstState(view.Layout), 100, 7
	view.ClusterState.Groups[1].Phase = clusterv1.Group_JOINING
	require.EqualValues(t, 7, view.GetPulledRecordsBound(0))
	view.ClusterState.ActiveVersion = wire.Version6
	require.EqualValues(t, 100, view.GetPulledRecordsBound(0))
	view.ClusterState.Groups[1].Phase = clusterv1.Group_ACTIVE
	require.EqualValues(t, 7, view.GetPulledRecordsBound(0))
}

// A store that was copied from a peer can name a group that the node's cached state lacks.
func TestGroupThatTheClusterStateLacksKeepsRecords(t *testing.T) {
	view := protocoltest.NewContext(protocoltest.NewLayout(3, 1), 0).View
	view.ClusterState, view.StateSlot = cluster.NewFirstState(view.Layout), 100
	view.ClusterState.ActiveVersion = wire.Version6
	view = view.WithLayout(view.Layout.WithGroupCount(2))
	view.Groups[1].MajorityDurable = 7
	require.EqualValues(t, 7, view.GetPulledRecordsBound(0))
}
