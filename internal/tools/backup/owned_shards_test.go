package backup_test

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// Group 1 is removed, group 3 has no shard yet, and the status has an outdated map. In the first cut, two groups own shard 0.
func TestBackupAndExportHaveEachShardOnceAfterMoves(t *testing.T) {
	layout := topology.Layout{RegionCount: 1, GroupCount: 4, ShardCount: 8}
	source, replicas := startMockLayout(t, layout)
	source.Status.ShardMap = &clusterv1.ShardMap{ShardCount: 8, InitialGroupCount: 1, Revision: 9}
	for _, phase := range []clusterv1.Group_Phase{clusterv1.Group_ACTIVE, clusterv1.Group_REMOVED, clusterv1.Group_DRAINING, clusterv1.Group_ACTIVE} {
		source.Status.Groups = append(source.Status.Groups, &adminv1.GroupStatus{Phase: phase})
	}
	source.Status.Members = append(source.Status.Members[:1], source.Status.Members[2:]...)
	var cutCount atomic.Int32
	replicas[0].ownedShards.Store(&cluster.ShardSet{0b00001111})
	replicas[3].ownedShards.Store(&cluster.ShardSet{0})
	replicas[2].beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
		if request.IsNew {
			replicas[2].ownedShards.Store(&cluster.ShardSet{0b11110000 | byte(1/cutCount.Add(1))})
		}
		return nil
	}))

	directory, keyCounts := t.TempDir(), map[string]int{}
	_, err := source.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 2, cutCount.Load())
	countRow := func(row txn.Row) error {
		keyCounts[row.Key]++
		return nil
	}
	_, err = backup.VisitBackupRows(t.Context(), directory, nil, io.Discard, countRow)
	require.NoError(t, err)
	_, err = source.VisitRows(t.Context(), nil, 0, io.Discard, countRow)
	require.NoError(t, err)
	require.Len(t, keyCounts, mockKeyCount)
	for key, count := range keyCounts {
		require.Equal(t, 2, count, key)
	}
}

// A command with Options.Groups cannot check that the groups list all shards.
func TestBackupOfAGroupThatWasRemovedAfterTheCutFails(t *testing.T) {
	source, _ := startMockLayout(t, topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 8})
	slot, err := source.PrepareCut(t.Context(), backup.DefaultLease)
	require.NoError(t, err)
	removed := &adminv1.GroupStatus{Phase: clusterv1.Group_REMOVED, LastSlot: uint64(slot) + 1}
	source.Status.Groups, source.Status.Members = []*adminv1.GroupStatus{{Phase: clusterv1.Group_ACTIVE}, removed}, source.Status.Members[:1]
	options := backup.Options{Slot: slot, Groups: []int{1}}
	_, err = source.Create(t.Context(), t.TempDir(), options)
	require.ErrorIs(t, err, backup.ErrCutLost)
	require.ErrorContains(t, err, "group 1 was removed after the cut")

	removed.LastSlot = uint64(slot) - 1
	manifest, err := source.Create(t.Context(), t.TempDir(), options)
	require.NoError(t, err)
	require.True(t, manifest.Groups[0].IsEmpty)
}
