package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	listedGroup     = 1
	listedPartition = 8
	listInterval    = 50 * time.Millisecond
)

var blockedEntry = wire.PartitionDelay{Partition: listedPartition, Delay: time.Minute}

// reportOutsideRegionZero makes the other replicas of listedGroup report partitions once per listInterval for duration.
func reportOutsideRegionZero(g *protocoltest.Grid, duration time.Duration, partitions ...wire.PartitionDelay) {
	for end := g.Now + duration; g.Now < end; g.RunFor(listInterval) {
		for region := 1; region < g.Layout.RegionCount; region++ {
			g.GetNode(region, listedGroup).HandleInput(protocol.Envelope{Body: &protocol.Congestion{Partitions: partitions}})
		}
	}
}

func getListedDelay(n *protocoltest.GridNode) time.Duration {
	return n.View.Congestion[listedGroup].FindDelay(listedPartition)
}

// startRelay returns a grid in which region 0 has blockedEntry from the other regions, because its replica is paused.
func startRelay(t *testing.T) *protocoltest.Grid {
	g := protocoltest.StartGrid(t, 3, 3)
	g.GetNode(0, listedGroup).IsPaused = true
	reportOutsideRegionZero(g, silenceTime, blockedEntry)
	require.Equal(t, blockedEntry.Delay, getListedDelay(g.GetNode(0, 0)))
	return g
}

func TestRelayedListEndsWhenItsPartitionsAreUnblocked(t *testing.T) {
	g := startRelay(t)
	reportOutsideRegionZero(g, listInterval)
	g.RunFor(2 * clusterTime)
	require.Zero(t, getListedDelay(g.GetNode(0, 0)))
}

func TestRelayedListEndsWhenTheLocalReplicaReturnsWithoutAList(t *testing.T) {
	g := startRelay(t)
	replica, observer := g.GetNode(0, listedGroup), g.GetNode(0, 0)
	replica.IsPaused = false
	g.RunUntil("the return of the replica", 5*time.Second, func() bool {
		reportOutsideRegionZero(g, listInterval, blockedEntry)
		return observer.View.Health[replica.Self] < wire.Inactive
	})
	reportOutsideRegionZero(g, 2*clusterTime, blockedEntry)
	reportOutsideRegionZero(g, listInterval)
	g.RunFor(clusterTime)
	for group := range g.Layout.GroupCount {
		require.Zero(t, getListedDelay(g.GetNode(0, group)), "node of group %d", group)
	}
}

func TestListIsRelayedAroundABlockedLink(t *testing.T) {
	for _, region := range []int{1, 2} {
		g := startRelay(t)
		observer, peer := g.GetNode(0, 0), g.GetNode(region, 0)
		g.BlockLinks(func(from, to topology.NodeID) bool {
			return from == observer.Self && to == peer.Self || from == peer.Self && to == observer.Self
		})
		reportOutsideRegionZero(g, 5*time.Second, blockedEntry)
		require.Equal(t, blockedEntry.Delay, getListedDelay(observer), "blocked link to region %d", region)
	}
}
