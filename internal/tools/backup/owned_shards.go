package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// errOwnersDisagree follows a cut between the moments at which two groups adopt the end of a move.
var errOwnersDisagree = errors.New("a shard is changing its group; retry")

// listOwnedShards returns the shards that group owns at the held cut of slot, ascending, or replicaErrors.
// Only its replicas know them: the shard map of a status may be older or newer than the cut.
func (c Cluster) listOwnedShards(ctx context.Context, group int, slot state.Slot) ([]uint32, error) {
	shards, replicas := []uint32{}, c.listReplicas(group)
	if len(replicas) == 0 {
		return shards, nil
	}
	owned, err := c.readOwnedShards(ctx, replicas, slot)
	if err != nil {
		return nil, err
	}
	for shard := range c.Status.ShardCount {
		if owned.HasShard(int(shard)) {
			shards = append(shards, shard)
		}
	}
	return shards, nil
}

// readOwnedShards returns the answer of the first of replicas that holds the cut.
func (c Cluster) readOwnedShards(ctx context.Context, replicas []*adminv1.Member, slot state.Slot) (cluster.ShardSet, error) {
	var failures replicaErrors
	for _, replica := range replicas {
		client, err := admin.DialMember(c.Status.ClusterId, replica, c.TLS)
		if err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(ctx, readinessTimeout)
		response, err := client.HoldCut(callContext, &adminv1.HoldCutRequest{Slot: uint64(slot), LeaseS: 1, ListsShards: true})
		cancel()
		if client.Close(); err == nil {
			return response.OwnedShards, nil
		}
		failures = append(failures, &replicaError{replica.Name, status.Convert(err).Message(), !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded}, status.Code(err))})
	}
	return nil, failures
}

// listShardsByGroup returns listOwnedShards of all groups, or errOwnersDisagree unless each shard is in exactly one.
func (c Cluster) listShardsByGroup(ctx context.Context, slot state.Slot) ([][]uint32, error) {
	var workers errgroup.Group
	shardsByGroup := make([][]uint32, c.Status.GroupCount)
	for group := range shardsByGroup {
		workers.Go(func() (err error) {
			if shardsByGroup[group], err = c.listOwnedShards(ctx, group, slot); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	all := slices.Sorted(slices.Values(slices.Concat(shardsByGroup...)))
	if len(all) != int(c.Status.ShardCount) || len(slices.Compact(all)) != int(c.Status.ShardCount) {
		return nil, errOwnersDisagree
	}
	return shardsByGroup, nil
}
