package simulation

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var returnSeedCount = flag.Uint64("return-seeds", 3, "number of seeds of each test in return_test.go")

// groupRate trades per second stand for 15,000. Queues and windows are divided alike.
const (
	groupRate   = 400
	returnScale = 15_000 / groupRate
)

// newReturnProfile describes servers with the default memory budget at the peak rate.
func newReturnProfile(groupCount int) profile {
	world := newWorldProfile(groupCount)
	world.AttemptCost, world.Jitter, world.ClockError = 400*microsecond, 0.01, 47*millisecond
	world.CompactionRate, world.UnrequestedSyncRate = 0, 0.005
	world.Settings.QueueBytes = 176 << 20 / returnScale
	world.Window = windowLimits{InitialBytes: 1 << 10, MaxBytes: 8 << 20 / returnScale}
	return world
}

// outage is a cluster under the load of an exchange, of which some hosts are down or return.
type outage struct {
	*script
	affected, others []*host
	trades           *load // Through the other hosts.
	startTime        time.Duration
	hotAccounts      [2]string
	valueBytes       int
	// onPoll, if set, is called every 20 ms from restartHosts until the hosts are healthy.
	onPoll func()
}

// runOutages runs body for several seeds, on warm connections.
func runOutages(t *testing.T, outageProfile profile, body func(o *outage)) {
	t.Parallel()
	for seed := range *returnSeedCount {
		runCase(t, fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			if seed > 0 && testing.Short() {
				t.Skip("simulates ten thousand trades")
			}
			c := newCluster(newScheduler(seed+1), outageProfile, Options{})
			require.NoError(t, c.catchFailure(func() {
				o := &outage{script: &script{c, t}, valueBytes: 160}
				o.hotAccounts, c.profile.Window.InitialBytes = [...]string{o.drawAccount(0), o.drawAccount(1)}, c.profile.Window.MaxBytes
				c.initializeCluster()
				o.runFor(6 * time.Second) // The frames that waited for the dials must leave the estimates.
				o.warmUp()
				c.profile.Window = outageProfile.Window
				body(o)
				c.healCluster()
				c.checkRecovery()
			}))
		})
	}
}

// startExchange sends their share of the trades through coordinators. Accounts are unevenly popular,
// and two hot ones also trade with each other.
func (o *outage) startExchange(coordinators []*host, duration time.Duration) *load {
	value, hot := make([]byte, o.valueBytes), o.hotAccounts
	drawTag := func() string { return fmt.Sprintf("{trader%d}/", int(math.Pow(o.Float64(), 1/0.3)*1e6/returnScale)) }
	rate := float64(groupRate*len(coordinators)) / float64(o.layout.RegionCount)
	return o.startLoad(coordinators, rate, duration, func() txn.Request {
		buyer, seller, item := drawTag()+"balance", drawTag()+"savings", drawTag()+"item"
		if first := o.IntN(2); o.drawBool(0.1) {
			if buyer = hot[first]; o.drawBool(0.5) {
				seller = hot[1-first]
			}
		}
		trade := newTransfer(buyer, seller)
		trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Put, Key: item, Value: value})
		return trade
	})
}

// crashHosts keeps affected down for duration. The load on the others lasts until finishLoad.
func (o *outage) crashHosts(duration time.Duration, affected ...*host) {
	o.affected, o.others = affected, o.excludeHosts(affected...)
	for _, h := range affected {
		o.crashHost(h, 0)
	}
	o.trades = o.startExchange(o.others, time.Hour)
	o.runFor(duration)
}

// restartHosts returns the time until all affected hosts are healthy.
func (o *outage) restartHosts() time.Duration {
	o.startTime = o.now
	for _, h := range o.affected {
		o.scheduleEvent(o.drawUniform(0, 300*millisecond), func() { o.restartHost(h) })
	}
	isHealthy := o.runUntil(progressTimeout, func() bool {
		if o.onPoll != nil {
			o.onPoll()
		}
		return isEveryHost(o.affected, func(status node.Status) bool { return status.Ready && !status.Rebuilding })
	})
	require.True(o.t, isHealthy, "limit exceeded: time until the hosts are healthy")
	o.t.Logf("healthy after %v", o.now-o.startTime)
	return o.now - o.startTime
}

// finishLoad also sends trades through the affected hosts. It summarizes the other hosts' since the
// restart, and those.
func (o *outage) finishLoad() (others, affected loadSummary) {
	returned := o.startExchange(o.affected, 2*time.Second)
	o.trades.endTime = returned.endTime
	return o.trades.summarizeInterval(o.startTime, returned.endTime), returned.summarizeCalls()
}

func (o *outage) getRegion(region int) []*host {
	return o.excludeHosts(o.getHostsOutsideRegions(region)...)
}

// requireCheapReturn has the limits of an outage of up to 10 s. It returns the time until the hosts are healthy.
func (o *outage) requireCheapReturn(downtime time.Duration, affected ...*host) time.Duration {
	o.crashHosts(downtime, affected...)
	recoveryTime := o.restartHosts()
	require.Less(o.t, recoveryTime, 8*time.Second, "limit exceeded: time until the hosts are healthy")
	others, returned := o.finishLoad()
	o.requireWithin(maxReturnRatio, others)
	o.requireWithin(maxReturnRatio, returned)
	return recoveryTime
}

const maxReturnRatio = 1.8

func TestReturnOfANodeKeepsLatency(t *testing.T) {
	runOutages(t, newReturnProfile(2), func(o *outage) {
		recoveryTime := o.requireCheapReturn(10*time.Second, drawElement(o.scheduler, o.hosts...))
		require.Less(o.t, recoveryTime, 6*time.Second, "limit exceeded: time until the host is healthy") // One fetch at a time takes 7 s.
	})
}

// Catching up takes less time than slow start. Heartbeats and votes are as large as on a server, so
// here the trades are large instead of the windows small.
func TestImmediateRestartOfARegionKeepsLatency(t *testing.T) {
	unscaled := newReturnProfile(2)
	unscaled.UnrequestedSyncRate, unscaled.Settings.QueueBytes = 1, 176<<20
	unscaled.Window = windowLimits{InitialBytes: 14 << 10, MaxBytes: 8 << 20}
	runOutages(t, unscaled, func(o *outage) {
		o.valueBytes *= returnScale
		o.requireCheapReturn(0, o.getRegion(o.IntN(o.layout.RegionCount))...)
	})
}

func TestReturnOfARegionKeepsLatency(t *testing.T) {
	runOutages(t, newReturnProfile(3), func(o *outage) { o.requireCheapReturn(10*time.Second, o.getRegion(o.IntN(o.layout.RegionCount))...) })
}

func TestInactiveReplicasAffectNoOtherNode(t *testing.T) {
	runOutages(t, newReturnProfile(3), func(o *outage) {
		// One node of the region may stay up.
		o.crashHosts(9*time.Second, o.getRegion(o.IntN(o.layout.RegionCount))[:2+o.IntN(2)]...)
		before := map[*host]*protocol.View{}
		for _, h := range o.others {
			before[h] = h.process.view
		}
		uselessPrefetchCount := 0
		o.observeEnvelope = func(p *process, output *protocol.Envelope) {
			if p.view.Stage == wire.Active || output.To != protocol.RoleNetwork && output.To != protocol.RoleDriver {
				return
			}
			switch body := output.Body.(type) {
			case *protocol.Prefetch:
				if p.view.GetPeerSlot().GetEndTime()-p.disk.visible.appliedSlot.GetEndTime() > 9*time.Second {
					uselessPrefetchCount++
				}
			case *wire.BodyRequest:
				require.Less(o.t, p.view.GetPeerSlot().GetEndTime()-body.Slot.GetEndTime(), time.Second, "limit exceeded: age of a requested batch")
			case *wire.Pull, *wire.Subscription, *wire.Dependencies, *wire.LateNotice:
				o.failf("limit exceeded: inactive node %d sends a %T", p.id, body)
			case *wire.Reports:
				var report wire.Report
				if reader := wire.NewReader(body.Data); reader.ReadReport(&report) && report.Data.GetVerdict() != txn.VerdictExcluded {
					require.Less(o.t, p.getClusterTime()-report.Slot.GetEndTime(), 2*time.Second, "limit exceeded: age of a report of an inactive node")
				}
			}
		}
		var refused []*call
		o.onPoll = func() {
			if !isEveryHost(o.affected, func(status node.Status) bool { return status.Stage != wire.Active }) {
				return
			}
			refused = append(refused, o.sendCall(o.affected[0], &call{request: o.newRequest(o.drawTrade(), o.others[0])}))
			for _, h := range o.others {
				const tolerance = 5 * millisecond
				view, expected := h.process.view, before[h]
				require.Less(o.t, view.Headroom, expected.Headroom+tolerance, "limit exceeded: headroom")
				require.Less(o.t, view.GetMaxRoundTrip(), expected.GetMaxRoundTrip()+tolerance, "limit exceeded: round trip")
				require.Equal(o.t, expected.CloseDelay, view.CloseDelay, "limit exceeded: close delay")
				require.False(o.t, slices.Contains(o.affected, o.getHost(o.layout.GetRegion(h.id), view.EvaluatorGroup)), "limit exceeded: evaluator")
			}
		}
		o.restartHosts()
		require.LessOrEqual(o.t, uselessPrefetchCount, len(o.affected), "limit exceeded: prefetches, beyond one that precedes the view")
		require.Greater(o.t, len(refused), 50, "limit exceeded: the hosts are active at once")
		for _, sent := range refused[:len(refused)-1] {
			require.NotNil(o.t, o.waitForReply(sent).Err, "limit exceeded: an inactive node admits a call")
		}
		o.finishLoad()
	})
}

// The region of the stopped node reaches the other one only through the slow node, or directly. That link
// needs a dial and slow start.
func TestStopBesideASlowRelayKeepsTheFastPath(t *testing.T) {
	runOutages(t, newReturnProfile(2), func(o *outage) {
		relay, neighbor := o.getHost(4, 0), o.getHost(4, 1)
		o.network.addLinkFault(100*millisecond, func(from, to topology.NodeID) bool { return from == relay.id && to == neighbor.id })
		stopped, trades := o.getHost(0, 1), o.startExchange(o.hosts, time.Hour)
		o.runFor(2 * time.Second)
		before := neighbor.process.node.GetStatus().Counters["slots_decided_slow"]
		stopped.process.postInput(protocol.RoleNetwork, protocol.Stopping{})
		o.runFor(stopped.process.node.GetStatus().WarmUpTime)
		trades.endTime = o.now
		o.crashHosts(time.Second, stopped)
		require.Equal(o.t, before, neighbor.process.node.GetStatus().Counters["slots_decided_slow"], "limit exceeded: slots on the slow path")
		o.trades.endTime = o.now
	})
}

// The counter late_batches would include copies that waited for a dial, of batches that came in time.
func TestAbsentNodeAndSlowRelayKeepTheFastPath(t *testing.T) {
	runOutages(t, newReturnProfile(2), func(o *outage) {
		relay, neighbor := o.getHost(4, 0), o.getHost(4, 1)
		o.network.addLinkFault(100*millisecond, func(from, to topology.NodeID) bool { return from == relay.id && to == neighbor.id })
		o.startExchange(o.hosts, 2*time.Second)
		o.runFor(2 * time.Second)
		o.crashHosts(2*time.Second, o.getHost(0, 1)) // The direct link needs a dial and slow start.
		before := neighbor.process.node.GetStatus().Counters["slots_decided_slow"]
		o.runFor(3 * time.Second)
		require.Equal(o.t, before, neighbor.process.node.GetStatus().Counters["slots_decided_slow"], "limit exceeded: slots on the slow path")
		o.trades.endTime = o.now
	})
}

// Two other replicas are down, so the group commits nothing until the returning one votes.
func TestReplicaThatItsGroupNeedsIsActiveAtOnce(t *testing.T) {
	runOutages(t, newReturnProfile(2), func(o *outage) {
		needed := o.getHost(0, 1)
		for region := range 3 {
			o.crashHost(o.getHost(region, 1), 0)
		}
		o.runFor(time.Second)
		o.restartHost(needed)
		// The farther peer is 150 ms away. A dial takes 3 round trips, and heartbeats in both directions 1.
		isActive := o.runUntil(time.Second, func() bool { return needed.process.node.GetStatus().Stage == wire.Active })
		require.True(o.t, isActive, "limit exceeded: time until the replica is active")
	})
}

// The replica that resumes holds the slots that it missed, but nobody has the reports any more.
func TestSlowSnapshotOfAPausedReplicaIsInstalled(t *testing.T) {
	t.Parallel()
	slow := newSyncingProfile(3)
	slow.MinSnapshotLatency = 25 * time.Second
	runScript(t, slow, func(s *script) {
		others := s.getHostsOutsideRegions(2)
		paused := s.excludeHosts(others...)
		trades := s.startLoad(others, 20, time.Hour, s.drawTrade)
		paused[0].process.pausedUntil = s.now + 5*time.Second
		s.crashHost(paused[1], 0)
		s.runFor(5 * time.Second)
		isInstalled := s.runUntil(3*slow.MinSnapshotLatency, func() bool { return s.counters["simulator_snapshot_installed"] > 0 })
		require.True(t, isInstalled, "limit exceeded: execution overtakes every snapshot")
		trades.endTime, s.profile.MinSnapshotLatency = s.now, 0
	})
}
