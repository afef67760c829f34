package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func TestCutHasOnlyTheShardsThatTheGroupOwnsInItsSlot(t *testing.T) {
	const endAfterSlot = 20
	disk, err := storage.Open(t.TempDir(), storage.Options{ShardCount: 16})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	backend := mismatchBackend{store: disk.Store}
	_, layout := backend.GetGroup()
	moving, movedShard := cluster.NewFirstState(layout), layout.GetShard("key")
	moving.ShardMap.Revision = 3
	moving.ShardMap.Move = &cluster.Move{Routes: []*clusterv1.Route{{Destination: 1, Shards: []uint32{uint32(movedShard)}}}, MirrorAfterSlot: 5, EndAfterSlot: endAfterSlot}
	put := cluster.NewOwnershipRequest(moving, 0).Operations[0]
	_, err = disk.Store.Apply(&state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{{Key: put.Key, Value: put.Value, Version: 1}, {Key: "key", Version: 1}}})
	require.NoError(t, err)

	service := NewService(backend)
	for _, slot := range []uint64{endAfterSlot, endAfterSlot + 1} {
		isOwned, stream := slot <= endAfterSlot, new(recordingStream)
		require.NoError(t, service.Export(&adminv1.ExportRequest{Slot: slot}, stream))
		require.Equal(t, isOwned, len(stream.responses[0].Rows) == 1)

		_, err = service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: slot, LeaseS: 3600, IsNew: true})
		require.NoError(t, err)
		response, err := service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: slot, LeaseS: 1, ListsShards: true})
		require.NoError(t, err)
		require.EqualValues(t, cluster.NewShardSet(16, func(shard int) bool { return shard != movedShard || isOwned }), response.OwnedShards)
		if err = service.Export(&adminv1.ExportRequest{Slot: slot, HeldShards: &adminv1.HeldShards{Shards: []uint32{uint32(movedShard)}}}, stream); isOwned {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, fmt.Sprint("does not own shard ", movedShard))
		}
		_, err = service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: slot})
		require.NoError(t, err)
	}
	stream := new(recordingStream)
	require.NoError(t, service.Export(&adminv1.ExportRequest{Slot: endAfterSlot + 2, IncludesUnownedRows: true}, stream))
	require.Len(t, stream.responses[0].Rows, 1)
}
