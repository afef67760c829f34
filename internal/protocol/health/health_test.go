package health_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/health"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// localTime is enough for an opinion to form in a region, and clusterTime for it to reach all.
	localTime   = 50 * time.Millisecond
	clusterTime = 250 * time.Millisecond
	// silenceTime is enough for all to notice that frames are lost.
	silenceTime = time.Second
)

type opinions = map[topology.NodeID]wire.Health

// listUnhealthy returns the nodes that observer does not find healthy.
func listUnhealthy(observer *protocoltest.GridNode) opinions {
	unhealthy := opinions{}
	for node, opinion := range observer.View.Health {
		if opinion != wire.Healthy {
			unhealthy[topology.NodeID(node)] = opinion
		}
	}
	return unhealthy
}

// requireOpinions requires that all running nodes agree on expected, throughout duration.
func requireOpinions(t *testing.T, g *protocoltest.Grid, duration time.Duration, expected opinions) {
	t.Helper()
	for end := g.Now + duration; g.Now <= end; g.RunFor(10 * time.Millisecond) {
		for _, n := range g.Nodes {
			if !n.IsPaused {
				require.Equal(t, expected, listUnhealthy(n), "opinions of node %d, %v before the end", n.Self, end-g.Now)
			}
		}
	}
}

func TestNodeThatTrailsIsSlowUntilItHasKeptUpForTheHoldTime(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 3)
	requireOpinions(t, g, time.Second, opinions{})
	slow, observer := g.GetNode(1, 1), g.GetNode(1, 0)
	slow.ExecutionLag = health.DefaultTuning.SlowLag / 2
	requireOpinions(t, g, time.Second, opinions{})

	waitForOpinion := func(lag time.Duration, expected wire.Health, timeout time.Duration) {
		slow.ExecutionLag = lag
		g.RunUntil("the local opinion", timeout, func() bool { return observer.View.Health[slow.Self] == expected })
		g.RunFor(clusterTime)
	}
	waitForOpinion(60*time.Millisecond, wire.Slow, localTime)
	waitForOpinion(0, wire.Healthy, 2*localTime) // The hold is short until a relapse.
	waitForOpinion(60*time.Millisecond, wire.Slow, localTime)
	foundCount := observer.Counters[protocol.NodesFoundSlow]
	for range 3 {
		for _, slow.ExecutionLag = range []time.Duration{60 * time.Millisecond, 0} {
			requireOpinions(t, g, health.DefaultTuning.SlowHold/2, opinions{slow.Self: wire.Slow})
		}
	}
	require.Equal(t, foundCount, observer.Counters[protocol.NodesFoundSlow])
	g.RunFor(health.DefaultTuning.SlowHold/2 + clusterTime)
	requireOpinions(t, g, time.Second, opinions{})
}

func TestPausedNodeIsSlowLongBeforeItIsSilent(t *testing.T) {
	for _, groupCount := range []int{2, 3} {
		g := protocoltest.StartGrid(t, 5, groupCount)
		paused, observer := g.GetNode(1, 1), g.GetNode(1, 0)
		paused.IsPaused = true
		g.RunUntil("the local opinion", localTime, func() bool { return observer.View.Health[paused.Self] == wire.Slow })
		g.RunFor(silenceTime)
		requireOpinions(t, g, time.Second, opinions{paused.Self: wire.Silent})
		paused.IsPaused = false
		g.RunFor(health.DefaultTuning.SlowHold + silenceTime)
		requireOpinions(t, g, time.Second, opinions{})
	}
}

// A substitute would be no faster, and would add to the overload.
func TestOverloadOfAllReplicasMakesNoneSlow(t *testing.T) {
	for name, isOverloaded := range map[string]func(group int) bool{"cluster": func(int) bool { return true }, "group": func(group int) bool { return group == 1 }} {
		g := protocoltest.StartGrid(t, 5, 3)
		const finalLag = 400 * time.Millisecond
		for lag := time.Duration(0); lag <= finalLag; lag += 2 * time.Millisecond {
			for _, n := range g.Nodes {
				if isOverloaded(n.Group) {
					n.ExecutionLag = lag + lag*time.Duration(n.Self%4)/16
				}
			}
			requireOpinions(t, g, 10*time.Millisecond, opinions{})
		}
		for _, n := range g.Nodes {
			for group, status := range n.View.Groups {
				require.Equal(t, isOverloaded(group), status.Lag > finalLag*9/10, "%s: node %d has lag %v for group %d", name, n.Self, status.Lag, group)
			}
		}
	}
}

func TestLagOfOneReplicaIsNotTheLagOfItsGroup(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 3)
	g.GetNode(0, 1).ExecutionLag, g.GetNode(3, 1).IsStalled = time.Second, true
	g.RunFor(2 * time.Second)
	for _, n := range g.Nodes {
		require.Zero(t, n.View.Groups[1].Lag)
		require.False(t, n.IsGroupBlocked(1))
	}
}

func TestNodeThatCannotSendIsNotConnected(t *testing.T) {
	for name, isBlocked := range map[string]func(isFromNode, isToNode bool) bool{
		"cannot send": func(isFromNode, _ bool) bool { return isFromNode }, "cannot receive": func(_, isToNode bool) bool { return isToNode },
	} {
		g := protocoltest.StartGrid(t, 5, 2)
		isolated := g.GetNode(2, 1)
		g.BlockLinks(func(from, to topology.NodeID) bool { return isBlocked(from == isolated.Self, to == isolated.Self) })
		g.RunFor(silenceTime)
		for _, n := range g.Nodes {
			require.Equal(t, n != isolated, n.View.Connected, "%s: node %d", name, n.Self)
			require.Equal(t, n != isolated, n.View.Health[isolated.Self] == wire.Silent, "%s: node %d", name, n.Self)
		}
	}
}

func TestOneWayLinkIsSilentAtBothEndsAndNowhereElse(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 1)
	g.BlockLinks(func(from, to topology.NodeID) bool { return from == 0 && to == 3 })
	g.RunFor(silenceTime)
	for node, expected := range []opinions{{3: wire.Silent}, {}, {}, {0: wire.Silent}, {}} {
		require.Equal(t, expected, listUnhealthy(g.Nodes[node]))
		require.True(t, g.Nodes[node].View.Connected)
	}
}

func TestGroupWithoutAQuorumIsBlockedInEveryRegion(t *testing.T) {
	const group = 1
	g := protocoltest.StartGrid(t, 5, 3)
	requireBlocked := func(expected bool) {
		t.Helper()
		for _, n := range g.Nodes {
			if !n.IsPaused {
				require.Equal(t, []bool{false, expected, false}, []bool{n.IsGroupBlocked(0), n.IsGroupBlocked(group), n.IsGroupBlocked(2)}, "node %d", n.Self)
			}
		}
	}
	g.GetNode(0, group).IsPaused, g.GetNode(1, group).IsPaused = true, true
	g.RunFor(3 * time.Second)
	requireBlocked(false)

	g.GetNode(2, group).IsPaused, g.GetNode(3, group).IsStalled, g.GetNode(4, group).IsStalled = true, true, true
	g.RunFor(g.Nodes[0].View.GetBlockedLag())
	for range 20 { // The nodes keep relaying the last status to each other.
		g.RunFor(100 * time.Millisecond)
		requireBlocked(true)
	}

	g.GetNode(2, group).IsPaused, g.GetNode(3, group).IsStalled, g.GetNode(4, group).IsStalled = false, false, false
	g.RunFor(silenceTime)
	requireBlocked(false)
}

func TestDeletionRateOfAMajorityReachesEveryNode(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	finalized := cluster.NewFirstState(g.Layout)
	finalized.Epoch, finalized.ActiveVersion = finalized.Epoch+1, wire.Version6
	data, err := cluster.EncodeState(finalized)
	require.NoError(t, err)
	for _, n := range g.Nodes {
		n.HandleInput(protocol.Envelope{Body: protocol.CommittedState(data)})
	}
	requireRate := func(expected wire.DeletionRate, rates ...protocol.DeletionRate) {
		t.Helper()
		for region, rate := range rates {
			g.GetNode(region, 1).HandleInput(protocol.Envelope{Body: rate})
		}
		g.RunFor(2 * silenceTime)
		for _, n := range g.Nodes {
			require.True(t, n.IsPaused || n.View.Groups[1].DeletionRate == expected && n.View.Groups[0].DeletionRate == 0, "node %d has %+v", n.Self, n.View.Groups)
		}
	}
	requireRate(0, 0, 10, 0, 20, 0)
	requireRate(30, 0, 10, 0, 20, 30)
	g.GetNode(0, 1).IsPaused = true // The other node of its region needs the relayed status.
	requireRate(20)
	requireRate(0, 0, 0, 0, 0, 0)
}

func TestVersion5TakesTheDeletionRateOfAFullGroupFromTheOwnDisk(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 1)
	own := g.GetNode(0, 0)
	own.HandleInput(protocol.Envelope{Body: protocol.DeletionRate(10)})
	g.RunFor(silenceTime)
	require.Zero(t, own.View.Groups[0].DeletionRate)
	for _, n := range g.Nodes {
		n.HandleInput(protocol.Envelope{Body: protocol.LowOnSpace(true)})
	}
	g.RunFor(silenceTime)
	require.EqualValues(t, 10, own.View.Groups[0].DeletionRate)
}

func TestMajorityDurableSlotOfAGroupReachesEveryNode(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	for region, durable := range []protocol.MajorityDurable{0, 10, 0, 20, 30} {
		g.GetNode(region, 1).HandleInput(protocol.Envelope{Body: durable})
	}
	requireDurable := func(expected state.Slot) {
		t.Helper()
		g.RunFor(silenceTime)
		for _, n := range g.Nodes {
			require.True(t, n.IsPaused || n.View.Groups[1].MajorityDurable == expected, "node %d has %+v", n.Self, n.View.Groups[1])
		}
	}
	requireDurable(30)
	for _, region := range []int{1, 3, 4} {
		g.GetNode(region, 1).IsPaused = true
	}
	requireDurable(30)
}

func TestRegionAgreesOnAHealthyEvaluatorAndKeepsIt(t *testing.T) {
	const groupCount = 4
	g := protocoltest.StartGrid(t, 3, groupCount)
	getEvaluator := func() int {
		t.Helper()
		var choices []int
		for group := range groupCount {
			if n := g.GetNode(0, group); !n.IsPaused {
				choices = append(choices, n.View.EvaluatorGroup)
			}
		}
		require.Len(t, slices.Compact(slices.Clone(choices)), 1, "choices are %v", choices)
		return choices[0]
	}
	first, remote := g.GetNode(0, getEvaluator()), g.GetNode(1, 0).View.EvaluatorGroup
	first.ExecutionLag = 100 * time.Millisecond
	g.RunFor(localTime)
	second := g.GetNode(0, getEvaluator())
	require.NotEqual(t, first.Group, second.Group)

	second.IsPaused = true
	g.RunFor(clusterTime)
	third := getEvaluator()
	require.NotContains(t, []int{first.Group, second.Group}, third)

	first.ExecutionLag, second.IsPaused = 0, false
	g.RunFor(2 * time.Second)
	require.Equal(t, third, getEvaluator(), "the choice lasts when earlier ones recover")
	require.Equal(t, remote, g.GetNode(1, 0).View.EvaluatorGroup)
}

func TestPartitionIsCongestedOnlyIfMostReplicasFindItSo(t *testing.T) {
	const group, everywhere, inOneRegion = 1, 7, 8
	g := protocoltest.StartGrid(t, 5, 2)
	for range 6 {
		for region := range g.Layout.RegionCount {
			congestion := &protocol.Congestion{Partitions: []wire.PartitionDelay{{Partition: everywhere, Delay: time.Duration(1+region) * time.Second}}}
			if region == 0 {
				congestion.Partitions = append(congestion.Partitions, wire.PartitionDelay{Partition: inOneRegion, Delay: time.Minute})
			}
			g.GetNode(region, group).HandleInput(protocol.Envelope{Body: congestion})
		}
		g.RunFor(50 * time.Millisecond)
	}
	for _, n := range g.Nodes {
		require.Equal(t, []*wire.Congestion{nil, {Partitions: []wire.PartitionDelay{{Partition: everywhere, Delay: 3 * time.Second}}}}, n.View.Congestion, "node %d", n.Self)
	}
	g.RunFor(3 * time.Second)
	for _, n := range g.Nodes {
		require.Nil(t, n.View.Congestion[group], "a list that is not repeated expires")
	}
}

func TestListOfAnAbsentReplicaKeepsOnlyItsBlockedPartitions(t *testing.T) {
	const group = 1
	overdue, blocked := wire.PartitionDelay{Partition: 7, Delay: 400 * time.Millisecond}, wire.PartitionDelay{Partition: 8, Delay: time.Minute}
	g := protocoltest.StartGrid(t, 5, 2)
	for range 6 {
		for region := range g.Layout.RegionCount {
			g.GetNode(region, group).HandleInput(protocol.Envelope{Body: &protocol.Congestion{Partitions: []wire.PartitionDelay{overdue, blocked}}})
		}
		g.RunFor(50 * time.Millisecond)
	}
	require.Equal(t, []wire.PartitionDelay{overdue, blocked}, g.GetNode(0, 0).View.Congestion[group].Partitions)
	g.GetNode(0, group).IsPaused = true
	g.RunFor(500 * time.Millisecond)
	require.Equal(t, []wire.PartitionDelay{blocked}, g.GetNode(0, 0).View.Congestion[group].Partitions)
}

func TestClockIsConfirmedOnlyByAMajority(t *testing.T) {
	const interval = 100 * time.Millisecond
	layout := protocoltest.NewLayout(5, 1)
	context := protocol.NewContext(protocoltest.NewParameters(layout, 0), 0)
	monitor := health.NewMonitor(context, health.DefaultTuning, clock.New(layout, 0, 1, 0, protocoltest.StartTime, 0), 0, wire.Progress{})
	isConfirmed := func() bool {
		monitor.AdvanceClock(context.Now+interval, protocoltest.StartTime+context.Now+interval)
		monitor.Poll(func(topology.NodeID, protocol.Route, wire.Message) {})
		context.View.Synchronized = true
		return context.IsClockConfirmed()
	}
	reportTime := func(peer topology.NodeID, lag time.Duration) {
		monitor.ObserveFrame(peer, context.ClusterTime+interval-lag, &protocol.Frame{ReceivedAt: context.Now})
		monitor.HandleHeartbeat(peer, &wire.Heartbeat{Health: make([]wire.Health, 1), Groups: make([]wire.GroupStatus, 1)}, context.Now)
	}
	require.False(t, isConfirmed())
	reportTime(1, 0)
	require.False(t, isConfirmed())
	reportTime(2, protocol.MaxClockLead)
	require.True(t, isConfirmed())
	reportTime(1, 0)
	reportTime(2, protocol.MaxClockLead+1)
	require.False(t, isConfirmed())
	reportTime(2, 0)
	require.True(t, isConfirmed())
	context.SetTime(context.Now + time.Hour)
	require.False(t, context.IsClockConfirmed(), "a step of the monotonic clock before the next view")
	require.False(t, isConfirmed())
}

func TestQueueOnTheLinkToASilentPeerLengthensNoTimeout(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, 700 * time.Millisecond} {
		g := protocoltest.NewGrid(t, protocoltest.NewLayout(5, 1))
		g.GetDelay = func(from, to topology.NodeID) time.Duration {
			if from == 4 || to == 4 {
				return g.GetBaseDelay(from, to) + queueDelay
			}
			return g.GetBaseDelay(from, to)
		}
		observer, roundTrip := g.Nodes[0], 2*g.GetDelay(0, 4)
		g.RunFor(20 * time.Second)
		require.Equal(t, roundTrip, observer.View.GetMaxRoundTrip())
		g.Nodes[4].IsPaused = true
		g.RunFor(queueDelay + silenceTime)
		require.Equal(t, min(roundTrip, 480*time.Millisecond), observer.View.GetMaxRoundTrip())
	}
}

func TestViewIsUnreliableOnlyInANodeThatWasJustPaused(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	paused, observer := g.GetNode(1, 1), g.GetNode(0, 1)
	g.RunFor(2 * paused.View.GetBlockedLag())
	require.True(t, paused.View.IsReliable(paused.ClusterTime))
	paused.IsPaused = true
	g.RunFor(paused.View.GetBlockedLag())
	paused.IsPaused = false
	g.RunFor(clusterTime)
	require.False(t, paused.View.IsOutdated(paused.ClusterTime))
	require.False(t, paused.View.IsReliable(paused.ClusterTime))
	require.True(t, observer.View.IsReliable(observer.ClusterTime))
	g.RunFor(paused.View.GetBlockedLag())
	require.True(t, paused.View.IsReliable(paused.ClusterTime))
}
