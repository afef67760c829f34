package cluster

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// State describes the cluster. One that a function returns or a View holds must not be modified.
type State = clusterv1.State

const (
	// FirstEpoch and FirstVersion are those of the first state, in every release.
	FirstEpoch   = 1
	FirstVersion = 5
	// MaxStateBytes bounds an encoded State, which travels to every node in one frame.
	MaxStateBytes = 256 << 10
)

// StateKey is the key of the system row that holds the State.
var StateKey = topology.NewSystemKey(0, "state")

// NewFirstState returns the state of a cluster that was initialized with layout, for as long as the row
// StateKey is absent. A new and an upgraded cluster thus have one without any write.
func NewFirstState(layout topology.Layout) *State {
	layout = layout.GetInitial()
	first := &State{
		Epoch: FirstEpoch, ActiveVersion: FirstVersion,
		ShardMap: &clusterv1.ShardMap{ShardCount: uint32(layout.ShardCount), InitialGroupCount: uint32(layout.GroupCount)},
	}
	for range layout.GroupCount {
		first.Groups = append(first.Groups, &clusterv1.Group{Phase: clusterv1.Group_ACTIVE})
	}
	return first
}

// EncodeState returns the value of the row StateKey. Equal states have equal encodings.
func EncodeState(state *State) ([]byte, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(state)
	if err == nil && len(data) > MaxStateBytes {
		err = fmt.Errorf("cluster state has %d bytes, the limit is %d", len(data), MaxStateBytes)
	}
	return data, err
}

// DecodeState is the inverse of EncodeState.
func DecodeState(data []byte) (*State, error) {
	state := new(State)
	if err := proto.Unmarshal(data, state); err != nil {
		return nil, fmt.Errorf("cluster state: %w", err)
	}
	return state, nil
}

// GetShardGroup returns the group that owns shard.
func GetShardGroup(state *State, shard int) int {
	if group, isMoved := state.ShardMap.MovedShards[uint32(shard)]; isMoved {
		return int(group)
	}
	return shard % int(state.ShardMap.InitialGroupCount)
}

// ListGroups returns the IDs of the groups that are not removed.
func ListGroups(state *State) (ids []int) {
	for id, group := range state.Groups {
		if group.Phase != clusterv1.Group_REMOVED {
			ids = append(ids, id)
		}
	}
	return ids
}

// validateChange returns an error unless next may follow previous.
func validateChange(previous, next *State) error {
	before, after := previous.ShardMap, next.ShardMap
	switch {
	case next.ActiveVersion < previous.ActiveVersion:
		return fmt.Errorf("active version is %d, expected at least %d", next.ActiveVersion, previous.ActiveVersion)
	case len(next.Groups) < len(previous.Groups):
		return fmt.Errorf("group count is %d, expected at least %d", len(next.Groups), len(previous.Groups))
	case after.GetShardCount() != before.ShardCount || after.GetInitialGroupCount() != before.InitialGroupCount:
		return fmt.Errorf("shard map has %d shards and %d initial groups, expected %d and %d",
			after.GetShardCount(), after.GetInitialGroupCount(), before.ShardCount, before.InitialGroupCount)
	case next.Groups[0].Phase != clusterv1.Group_ACTIVE:
		return fmt.Errorf("group 0 is %v, but stores the cluster state and must stay active", next.Groups[0].Phase)
	}
	for id, group := range previous.Groups {
		if phase := next.Groups[id].Phase; phase < group.Phase && (phase != clusterv1.Group_ACTIVE || group.Phase != clusterv1.Group_DRAINING) {
			return fmt.Errorf("group %d is %v, which precedes %v", id, next.Groups[id].Phase, group.Phase)
		}
	}
	for shard, group := range after.MovedShards {
		if shard >= after.ShardCount || int(group) >= len(next.Groups) {
			return fmt.Errorf("shard map assigns shard %d to group %d, but there are %d shards and %d groups", shard, group, after.ShardCount, len(next.Groups))
		}
	}
	return nil
}
