package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const largestShardCount = 1 << 20

type manyShardsBackend struct{ mismatchBackend }

func (manyShardsBackend) GetGroup() (int, topology.Layout) {
	return 0, topology.Layout{RegionCount: 1, GroupCount: 1, ShardCount: largestShardCount}
}

// A backup of largestShardCount shards makes 64 such requests to its source, and 64 to a verifier.
func TestExportOfEmptyShardsTakesFewMessages(t *testing.T) {
	const requestShardCount = 16 << 10
	disk, err := storage.Open(t.TempDir(), storage.Options{ShardCount: largestShardCount})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	service, stream := NewService(manyShardsBackend{mismatchBackend{store: disk.Store}}), new(recordingStream)
	_, err = service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: 2, LeaseS: 3600, IsNew: true})
	require.NoError(t, err)
	held := &adminv1.HeldShards{AcceptsRepeats: true}
	for shard := range uint32(requestShardCount) {
		held.Shards = append(held.Shards, shard)
	}
	require.NoError(t, service.Export(&adminv1.ExportRequest{Slot: 2, HeldShards: held}, stream))
	_, err = service.HoldCut(t.Context(), &adminv1.HoldCutRequest{Slot: 2})
	require.NoError(t, err)
	require.Less(t, len(stream.responses), requestShardCount/16)
	var nextShard uint32
	for _, response := range stream.responses {
		if end := response.ShardEnd; end != nil {
			require.Equal(t, nextShard, end.Shard)
			nextShard += 1 + end.RepeatCount
		}
	}
	require.EqualValues(t, requestShardCount, nextShard)
}
