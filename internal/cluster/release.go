package cluster

import (
	"bytes"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// While group 0 has failed, no move can be aborted in the shard map. A source can then be released from a move that is still copying: its
// ownership row gets the next revision, without the routes from it. That write and the adoption of the revision with CopiedSlot exclude
// each other, and a mover reads which has won before it hands any shard over. A mover of version 5 does not, so a release requires the active
// version 6. An abort raises the revision by AbortRevisionStep, and so replaces a release.

// AbortRevisionStep skips the revision that a release may have used.
const AbortRevisionStep = 2

// IsMoveSource reports whether group is the source of a route of move.
func IsMoveSource(move *Move, group int) bool {
	return slices.ContainsFunc(move.GetRoutes(), func(route *clusterv1.Route) bool { return int(route.Source) == group })
}

// MayBeReleased reports whether group is a source of the move of state that may have been released, and that no abort has covered yet.
func MayBeReleased(state *State, group int) bool {
	move := state.GetShardMap().GetMove()
	return state.GetActiveVersion() >= wire.Version6 && move.GetEndAfterSlot() == 0 && IsMoveSource(move, group)
}

// MayRelease reports whether state permits NewReleaseRequest for group.
func MayRelease(state *State, group int) bool {
	return MayBeReleased(state, group) && state.ShardMap.Move.CopiedSlot == 0
}

// OmitRoutes returns a state with only the shard map of state, whose move lacks the routes from the groups that isReleased selects.
func OmitRoutes(state *State, isReleased func(source int) bool) *State {
	shardMap := proto.CloneOf(state.ShardMap)
	shardMap.Move.Routes = slices.DeleteFunc(shardMap.Move.Routes, func(route *clusterv1.Route) bool { return isReleased(int(route.Source)) })
	return &State{ShardMap: shardMap}
}

// NewReleaseRequest returns a request without an ID that releases group, unless that has a later revision than state. It requires MayRelease.
func NewReleaseRequest(state *State, group int) txn.Request {
	released := OmitRoutes(state, func(source int) bool { return source == group })
	released.ShardMap.Revision++
	return NewOwnershipRequest(released, group)
}

// IsReleased reports whether value, the ownership row of a source of the move of state, has left that move. A malformed one has.
func IsReleased(value []byte, state *State, group int) bool {
	var ownership clusterv1.Ownership
	digits, payload, _ := bytes.Cut(value, []byte{' '})
	revision, _ := strconv.ParseUint(string(digits), 10, 64) // An absent row has revision 0.
	return revision >= state.ShardMap.Revision && (proto.Unmarshal(payload, &ownership) != nil || !IsMoveSource(ownership.Move, group))
}
