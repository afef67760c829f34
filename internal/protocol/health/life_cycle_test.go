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

// startWithout returns a settled Grid of 5 regions and 2 groups, and one node that starts only then.
func startWithout(t *testing.T, region, group int, downRegions ...int) (*protocoltest.Grid, *protocoltest.GridNode) {
	g := protocoltest.NewGrid(t, protocoltest.NewLayout(5, 2))
	starting := g.GetNode(region, group)
	for _, n := range g.Nodes {
		n.WallError = time.Duration(n.Region) * 10 * time.Millisecond
	}
	g.GetNode(region, 1-group).View.CloseDelay = 5 * time.Millisecond // As the previous process had chosen.
	for _, region := range append(downRegions, region) {
		g.GetNode(region, group).IsPaused = true
	}
	g.BlockLinks(func(_, to topology.NodeID) bool { return g.Nodes[to].IsPaused })
	g.RunFor(4 * time.Second)
	starting.IsPaused, starting.View.Stage = false, wire.Joining
	return g, starting
}

func TestReplicaIsInactiveUntilItsLinksAreWarmAndItExecutesLiveSlots(t *testing.T) {
	g, starting := startWithout(t, 1, 1)
	g.RunFor(800 * time.Millisecond)
	require.Equal(t, wire.Joining, starting.View.Stage)

	starting.ExecutionLag = 500 * time.Millisecond
	requireOpinions(t, g, 2*time.Second, opinions{starting.Self: wire.Inactive})
	require.Equal(t, wire.CatchingUp, starting.View.Stage)

	// It has queued the live slots, but not resolved those before them.
	for _, n := range g.Nodes {
		n.Progress.Resolved = n.Progress.Delivered
	}
	g.RunFor(clusterTime)
	starting.ExecutionLag = 0
	requireOpinions(t, g, time.Second, opinions{starting.Self: wire.Inactive})

	starting.Progress.Resolved = starting.Progress.Delivered
	g.RunFor(clusterTime)
	requireOpinions(t, g, time.Second, opinions{})
}

func TestReplicaIsActiveAtOnceOnlyIfItsGroupLacksAMajority(t *testing.T) {
	for expected, downRegions := range map[wire.Stage][]int{wire.Joining: {4}, wire.Active: {3, 4}} {
		g, starting := startWithout(t, 1, 1, downRegions...)
		starting.ExecutionLag = time.Minute
		g.RunFor(400 * time.Millisecond)
		require.Equal(t, expected, starting.View.Stage)
	}
}

func TestAtMostAMinorityIsDeactivated(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 1)
	for behindCount, expected := range []wire.Stage{wire.CatchingUp, wire.CatchingUp, wire.Active} {
		g.Nodes[behindCount].ExecutionLag = 5 * time.Second
		g.RunFor(time.Second)
		for range 100 {
			g.RunFor(10 * time.Millisecond)
			for _, n := range g.Nodes[:behindCount+1] {
				require.Equal(t, expected, n.View.Stage)
			}
		}
	}
}

// Its frames wait as they do during a dial and slow start, and its execution reports a backlog.
func TestInactiveReplicaChangesNoViewButItsHealth(t *testing.T) {
	for group := range 2 {
		g, starting := startWithout(t, 4, group)
		var before []*protocol.View
		for _, n := range g.Nodes {
			before = append(before, n.View)
		}
		starting.ExecutionLag, starting.WallError = time.Minute, time.Second
		g.GetDelay = func(from, to topology.NodeID) time.Duration {
			if from == starting.Self && g.Layout.GetRegion(to) != starting.Region {
				return g.GetBaseDelay(from, to) + 500*time.Millisecond
			}
			return g.GetBaseDelay(from, to)
		}
		for range 100 {
			starting.HandleInput(protocol.Envelope{Body: &protocol.Congestion{Partitions: []wire.PartitionDelay{{Delay: time.Second}}}})
			g.RunFor(50 * time.Millisecond)
			for _, n := range g.Nodes {
				if view, expected := n.View, before[n.Self]; n != starting {
					const tolerance = float64(2 * time.Millisecond)
					require.InDelta(t, expected.ClockOffset, view.ClockOffset, tolerance)
					require.InDelta(t, expected.Headroom, view.Headroom, tolerance)
					require.InDelta(t, expected.Groups[group].Lag, view.Groups[group].Lag, tolerance)
					require.InDeltaSlice(t, expected.RoundTrips[:], view.RoundTrips[:], tolerance)
					require.Equal(t, expected.CloseDelay, view.CloseDelay)
					require.Equal(t, expected.EvaluatorGroup, view.EvaluatorGroup)
					require.Nil(t, view.Congestion[group])
				}
			}
		}
		require.Equal(t, wire.Inactive, g.Nodes[0].View.Health[starting.Self])
	}
}

// The links to the other regions open one after another, or are still open after a snapshot.
func TestReplicaThatHearsOnlyAPartOfTheActiveMajorityStaysInactive(t *testing.T) {
	g, starting := startWithout(t, 0, 1)
	g.BlockLinks(func(from, to topology.NodeID) bool { return from == starting.Self && g.Layout.GetRegion(to) > 2 })
	starting.ExecutionLag = time.Minute
	g.RunFor(5 * time.Second)
	require.Equal(t, wire.CatchingUp, starting.View.Stage)
	starting.ExecutionLag = 0
	g.RunFor(clusterTime)
	require.Equal(t, wire.CatchingUp, starting.View.Stage, "a moment without lag proves nothing")
	g.RunFor(clusterTime)
	require.Equal(t, wire.Active, starting.View.Stage)
}

// Its region gives it cluster time and the health of all other nodes at once.
func TestReplicaWaitsForItsDialsButNotForAGroupThatIsDown(t *testing.T) {
	g := protocoltest.NewGrid(t, protocoltest.NewLayout(5, 2))
	starting := g.GetNode(1, 1)
	starting.View.Stage = wire.Joining
	for _, n := range g.Nodes {
		n.IsPaused = n.Group == starting.Group && n != starting
	}
	g.RunFor(1800 * time.Millisecond)
	require.Equal(t, wire.Joining, starting.View.Stage)
	g.RunFor(2 * time.Second)
	require.Equal(t, wire.Active, starting.View.Stage)
}

func TestClockIsRightOnActivationAlthoughTheFirstHeartbeatsHaveWaited(t *testing.T) {
	g, starting := startWithout(t, 4, 0)
	warmAt := g.Now + 2500*time.Millisecond
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		if to == starting.Self && g.Now < warmAt {
			return g.GetBaseDelay(from, to) + 300*time.Millisecond
		}
		return g.GetBaseDelay(from, to)
	}
	g.RunUntil("the activation", 10*time.Second, func() bool { return starting.View.Stage == wire.Active })
	g.RunFor(clusterTime)
	require.InDelta(t, g.Nodes[0].View.ClockOffset, starting.View.ClockOffset, float64(5*time.Millisecond))
}

func TestDelaysFromBeforeADeactivationAreForgotten(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 1)
	n := g.Nodes[4]
	expected := n.View.Headroom
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		if from == n.Self && n.ExecutionLag == 0 {
			return g.GetBaseDelay(from, to) + 200*time.Millisecond
		}
		return g.GetBaseDelay(from, to)
	}
	g.RunFor(2 * time.Second)
	n.ExecutionLag = time.Minute
	g.RunFor(15 * time.Second)
	g.GetDelay, n.ExecutionLag = g.GetBaseDelay, 0
	g.RunUntil("the activation", time.Second, func() bool { return n.View.Stage == wire.Active })
	require.InDelta(t, expected, n.View.Headroom, float64(20*time.Millisecond))
}

func TestFirstDelaysAfterActivationMoveNoHeadroom(t *testing.T) {
	g, starting := startWithout(t, 1, 1)
	n := g.GetNode(2, 1)
	starting.ExecutionLag = time.Minute
	g.RunFor(3 * time.Second)
	starting.ExecutionLag = 0
	g.RunFor(300 * time.Millisecond)
	addDelay(g, func(fromRegion, toRegion int) time.Duration {
		if fromRegion == n.Region && toRegion == starting.Region && starting.View.Stage != wire.Active {
			return 60 * time.Millisecond
		}
		return 0
	})
	g.RunUntil("the activation", 10*time.Second, func() bool { return starting.View.Stage == wire.Active })
	expected := n.View.Headroom
	for range 100 {
		g.RunFor(10 * time.Millisecond)
		require.Less(t, n.View.Headroom, expected+maxQuietMargin)
	}
}

// Node 0 hears a majority first, so it is active while its peers are still joining. If it started its base clock at the last
// decided slot, conditions on time and the bounds of snapshots would be wrong by the whole outage.
func TestClusterTimeStartsAtTheWallClocksIfOneReplicaIsActiveFirst(t *testing.T) {
	g := protocoltest.NewGrid(t, protocoltest.NewLayout(5, 1))
	for _, n := range g.Nodes {
		n.IsStalled, n.View.Stage = true, wire.Joining
	}
	g.BlockLinks(func(from, to topology.NodeID) bool { return from != 0 && to != 0 })
	g.RunFor(time.Second)
	require.Equal(t, []wire.Stage{wire.Active, wire.Joining}, []wire.Stage{g.Nodes[0].View.Stage, g.Nodes[1].View.Stage})
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		switch {
		case from > 2 || to > 2:
			return protocol.Never
		case to == 0:
			return 900 * time.Millisecond
		}
		return g.GetBaseDelay(from, to)
	}
	for range 300 {
		g.RunFor(10 * time.Millisecond)
		for _, n := range g.Nodes {
			require.InDelta(t, protocoltest.StartTime+g.Now, n.ClusterTime, float64(time.Second), "node %d at %v", n.Self, g.Now)
		}
	}
	require.True(t, g.Nodes[1].View.Synchronized)
}

func TestReplicaThatIsFarBehindSendsNoPadding(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 1)
	n := g.Nodes[4]
	countPaddedFrames := func(lag time.Duration) (count int) {
		n.ExecutionLag = lag
		g.RunFor(time.Second)
		require.Equal(t, wire.CatchingUp, n.View.Stage)
		g.Frames = []protocoltest.SentFrame{}
		g.Nodes[0].HandleInput(protocol.Envelope{Route: protocol.RouteUrgent, Peer: n.Self, Body: &wire.Padding{Data: make([]byte, 20_000)}})
		g.RunFor(300 * time.Millisecond)
		for _, frame := range g.Frames {
			if frame.From == n.Self && len(frame.Data) >= 4000 {
				count++
			}
		}
		return count
	}
	require.Zero(t, countPaddedFrames(20*time.Second))
	require.Equal(t, 4, countPaddedFrames(3*time.Second))
}
