package health_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

// maxQuietMargin bounds what the headroom adds to the delay of links without jitter.
const maxQuietMargin = 6 * time.Millisecond

// requireHeadroom requires that a batch of n reaches the given regions just before they close its slot.
func requireHeadroom(t *testing.T, g *protocoltest.Grid, n *protocoltest.GridNode, regions ...int) {
	t.Helper()
	var needed time.Duration
	for _, region := range regions {
		peer := g.GetNode(region, n.Group)
		needed = max(needed, g.GetBaseDelay(n.Self, peer.Self)-peer.View.CloseDelay)
	}
	require.True(t, needed < n.View.Headroom && n.View.Headroom <= needed+maxQuietMargin, "node %d has headroom %v for a delay of %v", n.Self, n.View.Headroom, needed)
}

func requireBaseEstimates(t *testing.T, g *protocoltest.Grid) {
	t.Helper()
	for _, n := range g.Nodes {
		for region := range g.Layout.RegionCount {
			expected := 2 * g.GetBaseDelay(n.Self, n.GetGroupPeer(region))
			require.InDelta(t, expected, n.View.RoundTrips[region], float64(3*time.Millisecond), "node %d, region %d", n.Self, region)
		}
		requireHeadroom(t, g, n, 0, 1, 2, 3, 4)
	}
}

// addDelay lengthens the frames between regions for which getExtra is positive.
func addDelay(g *protocoltest.Grid, getExtra func(fromRegion, toRegion int) time.Duration) {
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		if fromRegion, toRegion := g.Layout.GetRegion(from), g.Layout.GetRegion(to); fromRegion != toRegion {
			return g.GetBaseDelay(from, to) + getExtra(fromRegion, toRegion)
		}
		return g.GetBaseDelay(from, to)
	}
}

func TestEstimatesFollowTheLinks(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	g.RunFor(4 * time.Second)
	requireBaseEstimates(t, g)
	require.Equal(t, []int{3, 2, 1, 0}, g.GetNode(4, 1).View.NearestRegions)
}

func TestDelayBurstMovesNoEstimate(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	g.RunFor(4 * time.Second)
	addDelay(g, func(int, int) time.Duration { return 300 * time.Millisecond })
	g.RunFor(300 * time.Millisecond)
	g.GetDelay = g.GetBaseDelay
	g.RunFor(time.Second)
	requireBaseEstimates(t, g)
}

func TestPauseOfAReceiverAddsNoMargin(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	g.RunFor(4 * time.Second)
	for range 20 {
		for _, g.GetNode(4, 1).IsPaused = range []bool{true, false} {
			g.RunFor(100 * time.Millisecond)
		}
	}
	requireHeadroom(t, g, g.GetNode(0, 1), 0, 1, 2, 3, 4)
}

func TestMarginCoversJitterUpToItsBound(t *testing.T) {
	for _, jitter := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		g, random := protocoltest.StartGrid(t, 5, 1), rand.New(rand.NewPCG(1, 1))
		addDelay(g, func(int, int) time.Duration { return jitter * time.Duration(random.IntN(4)/3) })
		g.RunFor(8 * time.Second)
		view := g.Nodes[0].View
		margin := view.Headroom - (g.GetBaseDelay(0, 4) - g.Nodes[4].View.CloseDelay)
		require.GreaterOrEqual(t, margin, min(jitter, view.MaxMargin))
		require.LessOrEqual(t, margin, min(2*jitter, g.GetBaseDelay(0, 4)/3)+maxQuietMargin+8*time.Millisecond)
	}
}

func TestOneOutlyingRegionDoesNotDelayTheStamps(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	addDelay(g, func(fromRegion, toRegion int) time.Duration {
		return 500 * time.Millisecond * time.Duration(max(fromRegion, toRegion)/4)
	})
	g.RunFor(10 * time.Second)
	requireHeadroom(t, g, g.GetNode(0, 1), 0, 1, 2, 3)
}

func TestLastDelayOfASilentRegionIsIgnored(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	addDelay(g, func(_, toRegion int) time.Duration { return 2 * time.Second * time.Duration(toRegion/3) })
	n := g.GetNode(0, 1)
	g.RunUntil("the long delay", 10*time.Second, func() bool { return n.View.Headroom > time.Second })
	for _, other := range g.Nodes {
		other.IsPaused = other.Region >= 3
	}
	g.RunFor(silenceTime)
	requireHeadroom(t, g, n, 0, 1, 2)
}

func TestOutlyingRegionThatTheMajorityNeedsDelaysTheStamps(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	addDelay(g, func(fromRegion, toRegion int) time.Duration {
		return 500 * time.Millisecond * time.Duration(max(fromRegion, toRegion)/4)
	})
	g.RunFor(10 * time.Second)
	for _, other := range g.Nodes {
		other.IsPaused = other.Region == 2 || other.Region == 3
	}
	g.RunFor(2 * silenceTime)
	require.Greater(t, g.GetNode(0, 1).View.Headroom, 500*time.Millisecond)
}

func TestCongestedLinkToTheStandbyLengthensNoTimeout(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	g.RunFor(4 * time.Second)
	n := g.GetNode(4, 1)
	expected := n.View.GetMaxRoundTrip()
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		if to == n.Self && from == g.Layout.GetStandby(n.Self) {
			return time.Second
		}
		return g.GetBaseDelay(from, to)
	}
	g.RunFor(20 * time.Second)
	require.InDelta(t, expected, n.View.GetMaxRoundTrip(), float64(3*time.Millisecond))
}
