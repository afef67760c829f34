package admin

import (
	"context"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/txn"
)

// readOwnedShards returns the shards that this node's group owns in the slot of view. The view may also hold
// rows of others: those of an unfinished copy, and those that the group has yet to drop.
func (s *Service) readOwnedShards(ctx context.Context, view *storage.View) (cluster.ShardSet, error) {
	group, layout := s.backend.GetGroup()
	row, err := view.ReadRow(ctx, cluster.NewOwnershipKey(group))
	if err != nil {
		return nil, err
	}
	schedule, err := cluster.DecodeOwnership(txn.KeyState{Value: row.Value, Version: row.Version}, group, layout)
	if err != nil {
		return nil, err
	}
	placement := schedule.GetPlacement(view.GetSlot())
	return cluster.NewShardSet(layout.ShardCount, func(shard int) bool { return int(placement.Shards[shard].Owner) == group }), nil
}
