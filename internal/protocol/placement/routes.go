package placement

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

type shardMap = clusterv1.ShardMap

// chooseRoutes returns the routes of the next move, or none if the goal is reached. It takes shards from all pairs
// of groups in turn, which divides the reads among the sources.
func (m *Mover) chooseRoutes() (routes []*clusterv1.Route, _ error) {
	if m.Goal.IsCanceled {
		return nil, nil
	}
	for _, shard := range slices.Sorted(maps.Keys(m.Goal.Destinations)) {
		if shard < 0 || shard >= m.Layout.ShardCount {
			return nil, fmt.Errorf("shard is %d, expected 0 to %d", shard, m.Layout.ShardCount-1)
		}
		source, destination := cluster.GetShardGroup(m.state, shard), m.Goal.Destinations[shard]
		if source == destination {
			continue
		}
		if destination < 0 || destination >= len(m.state.Groups) || m.state.Groups[destination].Phase != clusterv1.Group_ACTIVE {
			return nil, fmt.Errorf("the destination of shard %d is group %d, which is not active", shard, destination)
		}
		index := slices.IndexFunc(routes, func(route *clusterv1.Route) bool {
			return int(route.Source) == source && int(route.Destination) == destination
		})
		if index < 0 {
			index, routes = len(routes), append(routes, &clusterv1.Route{Source: uint32(source), Destination: uint32(destination)})
		}
		routes[index].Shards = append(routes[index].Shards, uint32(shard))
	}
	takenCounts, countByDestination := make([]int, len(routes)), map[uint32]int64{}
	maxDestinationCount := max(m.Tuning.MoveBytes/max(m.Goal.ShardBytes, 1), 1)
	for totalCount, previousCount := 0, -1; totalCount > previousCount; {
		previousCount = totalCount
		for index, route := range routes {
			if takenCounts[index] < len(route.Shards) && countByDestination[route.Destination] < maxDestinationCount && totalCount < m.Tuning.MaxMoveShardCount {
				takenCounts[index]++
				countByDestination[route.Destination]++
				totalCount++
			}
		}
	}
	for index, route := range routes {
		route.Shards = route.Shards[:takenCounts[index]]
	}
	return slices.DeleteFunc(routes, func(route *clusterv1.Route) bool { return len(route.Shards) == 0 }), nil
}

// mayStartMove reports whether the groups of routes make progress and have space. Otherwise the move would only block its shards.
func (m *Mover) mayStartMove(routes []*clusterv1.Route) bool {
	for _, group := range cluster.ListMoveGroups(&cluster.Move{Routes: routes}) {
		if group >= len(m.view.Groups) || isGroupBlocked(group, m.view, m.clusterTime) {
			m.Progress.LastError = newBlockedGroupError(group)
			return false
		}
	}
	return m.findFullDestination(routes) == nil
}

// isGroupBlocked reports whether coordinators refuse the calls for group.
func isGroupBlocked(group int, view *protocol.View, clusterTime time.Duration) bool {
	return clusterTime-view.Groups[group].Frontier.GetEndTime() > view.GetBlockedLag()
}

func newBlockedGroupError(group int) error {
	return fmt.Errorf("group %d has no reachable quorum or is backlogged", group)
}

// FindBlockedDestination returns the destination of one of routes that is blocked while its source could serve the shards.
func FindBlockedDestination(routes []*clusterv1.Route, view *protocol.View, clusterTime time.Duration) (group int, found bool) {
	if !view.IsReliable(clusterTime) {
		return 0, false
	}
	for _, route := range routes {
		source, destination := int(route.Source), int(route.Destination)
		if max(source, destination) < len(view.Groups) && isGroupBlocked(destination, view, clusterTime) && !isGroupBlocked(source, view, clusterTime) {
			return destination, true
		}
	}
	return 0, false
}

// hasBlockedDestination reports, and records, the result of FindBlockedDestination.
func (m *Mover) hasBlockedDestination(routes []*clusterv1.Route) bool {
	group, found := FindBlockedDestination(routes, m.view, m.clusterTime)
	if found {
		m.Progress.LastError = newBlockedGroupError(group)
	}
	return found
}

// findFullDestination returns, and records, an error if a destination of routes refuses writes for lack of disk space.
func (m *Mover) findFullDestination(routes []*clusterv1.Route) error {
	for _, route := range routes {
		if group := int(route.Destination); group < len(m.view.Groups) && m.view.IsLowOnSpace(group) {
			m.Progress.LastError = fmt.Errorf("the disks of group %d are nearly full", group)
			return m.Progress.LastError
		}
	}
	return nil
}

// abortMove returns the shards to their sources after endSlot. next has the revision after the current one.
func abortMove(next *shardMap, endSlot uint64) {
	next.Move.EndAfterSlot, next.Move.IsAborted = endSlot, true
	next.Revision += cluster.AbortRevisionStep - 1
}

// finishMove enters the outcome of the move in the map, and removes the move.
func finishMove(next *shardMap) {
	for _, route := range next.Move.Routes {
		owner := uint32(cluster.GetFinalOwner(next.Move, route))
		for _, shard := range route.Shards {
			if delete(next.MovedShards, shard); owner == shard%next.InitialGroupCount {
				continue
			}
			if next.MovedShards == nil {
				next.MovedShards = map[uint32]uint32{}
			}
			next.MovedShards[shard] = owner
		}
	}
	next.Move = nil
}
