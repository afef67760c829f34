package cluster

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// The ownership row of a group decides which attempts on a shard it accepts. It is that group's part of a committed shard
// map, as an integer value: the map's revision, with a clusterv1.Ownership as the payload. Any node may thus bring it
// up to date with one write, and a delayed write has no effect. As for a Gate, that request must name no other key.

// ShardSet has bit s mod 8 of byte s / 8 set for each shard s that it holds.
type ShardSet []byte

// NewShardSet returns the set of the shards below shardCount that isMember selects.
func NewShardSet(shardCount int, isMember func(shard int) bool) ShardSet {
	set := make(ShardSet, (shardCount+7)/8)
	for shard := range shardCount {
		if isMember(shard) {
			set[shard/8] |= 1 << (shard % 8)
		}
	}
	return set
}

// HasShard reports whether the set holds shard, which must not be negative.
func (s ShardSet) HasShard(shard int) bool { return shard/8 < len(s) && s[shard/8]>>(shard%8)&1 != 0 }

// NewOwnershipKey returns the key of the ownership row of group.
func NewOwnershipKey(group int) string { return topology.NewSystemKey(group, "ownership") }

// NewOwnershipRequest returns a request without an ID that makes group follow the shard map of state, unless it has that or a later one.
func NewOwnershipRequest(state *State, group int) txn.Request {
	shardMap := state.ShardMap
	owned := NewShardSet(int(shardMap.ShardCount), func(shard int) bool { return GetShardGroup(state, shard) == group })
	ownership := &clusterv1.Ownership{OwnedShards: owned, Move: proto.CloneOf(shardMap.Move)}
	if move := ownership.Move; move != nil {
		move.Routes = slices.DeleteFunc(move.Routes, func(route *clusterv1.Route) bool {
			return int(route.Source) != group && int(route.Destination) != group
		})
	}
	value, err := proto.MarshalOptions{}.MarshalAppend(append(strconv.AppendUint(nil, shardMap.Revision, 10), ' '), ownership)
	if err != nil {
		panic(fmt.Sprintf("encode the ownership of group %d: %v", group, err))
	}
	key := NewOwnershipKey(group)
	return txn.Request{
		Conditions: []txn.Condition{{Kind: txn.IntegerAtMost, Key: key, Integer: int64(shardMap.Revision) - 1}},
		Operations: []txn.Operation{{Kind: txn.Put, Key: key, Value: value}},
	}
}

// DecodeOwnership returns the schedule of group whose ownership row is row. It names other groups only for the shards that move from or to group.
func DecodeOwnership(row txn.KeyState, group int, layout topology.Layout) (*Schedule, error) {
	if row.Version == 0 {
		return newSchedule(layout.ShardCount, func(shard int) int { return shard % layout.GetInitialGroupCount() }, nil), nil
	}
	var ownership clusterv1.Ownership
	_, payload, _ := bytes.Cut(row.Value, []byte{' '})
	if err := proto.Unmarshal(payload, &ownership); err != nil {
		return nil, fmt.Errorf("ownership: %w", err)
	}
	if expected := (layout.ShardCount + 7) / 8; len(ownership.OwnedShards) != expected {
		return nil, fmt.Errorf("ownership has a set of %d bytes, expected %d", len(ownership.OwnedShards), expected)
	}
	return newSchedule(layout.ShardCount, func(shard int) int {
		if ShardSet(ownership.OwnedShards).HasShard(shard) {
			return group
		}
		return topology.NoGroup
	}, ownership.Move), nil
}

// ListMoveGroups returns the sources and destinations of move, ascending.
func ListMoveGroups(move *Move) (groups []int) {
	for _, route := range move.GetRoutes() {
		groups = append(groups, int(route.Source), int(route.Destination))
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
