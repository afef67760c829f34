package clock_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	tickInterval = time.Millisecond
	settlingTime = 10 * time.Second
	// maxSpread is the tolerated difference between two nodes' cluster times.
	maxSpread = time.Millisecond
	// maxShift is the tolerated change of cluster time relative to true time in
	// one minute, in which the clocks drift by up to 6 ms.
	maxShift = 8 * time.Millisecond
	// decisionDelay is how far the decided slots trail cluster time.
	decisionDelay     = 200 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond
	year              = 365 * 24 * time.Hour
)

// host is a node with erroneous clocks.
type host struct {
	*clock.Clock
	monotonicOrigin, wallError time.Duration
	driftPPM                   time.Duration
	// A silent host sends nothing and is not checked. A paused one also handles no
	// input, and a throttled one runs for 1 ms in 16.
	silent, paused, throttled bool
	decidedTime               time.Duration // Survives a restart.
	heartbeatAt               time.Duration
	inbox                     []heartbeat
}

func (h *host) readClocks(now time.Duration) (monotonic, wall time.Duration) {
	elapsed := now + now*h.driftPPM/1e6
	return h.monotonicOrigin + elapsed, protocoltest.StartTime + elapsed + h.wallError
}

type heartbeat struct {
	from        topology.NodeID
	decidedTime time.Duration
	sample      wire.ClockSample
	arrivalAt   time.Duration
}

// network exchanges heartbeats within three groups and within five regions, in true time.
type network struct {
	random     *rand.Rand
	layout     topology.Layout
	hosts      []*host
	now        time.Duration
	tick       time.Duration
	downtime   time.Duration // True time is StartTime + downtime + now.
	extraDelay time.Duration
	linkDelays map[[2]topology.NodeID]time.Duration // Additional one-way delay by sender and receiver.
	isVersion5 bool                                 // Heartbeats lack the fields of version 6.
}

// newNetwork returns hosts whose clocks are 50 ms off in alternating directions
// and drift by up to 100 ppm.
func newNetwork() *network {
	n := &network{random: rand.New(rand.NewPCG(1, 2)), layout: protocoltest.NewLayout(5, 3), tick: tickInterval}
	for node := range topology.NodeID(n.layout.NodeCount()) {
		n.hosts = append(n.hosts, &host{wallError: time.Duration(node%2*100-50) * time.Millisecond, driftPPM: time.Duration(n.random.IntN(201) - 100)})
		n.restartHost(node)
	}
	return n
}

func (n *network) restartHost(node topology.NodeID) {
	h := n.hosts[node]
	h.monotonicOrigin = time.Duration(n.random.Int64N(int64(time.Hour)))
	monotonic, wall := h.readClocks(n.now)
	h.Clock = clock.New(n.layout, node, n.random.Uint64()|1, monotonic, wall, h.decidedTime)
	h.inbox, h.heartbeatAt = nil, n.now+time.Duration(n.random.Int64N(int64(heartbeatInterval)))
}

// restartAllHosts stops every host for downtime.
func (n *network) restartAllHosts(downtime time.Duration) {
	for node, h := range n.hosts {
		h.wallError += downtime
		n.restartHost(topology.NodeID(node))
	}
	n.downtime += downtime
}

// setRegionsSilent cuts off or reconnects all hosts of regions.
func (n *network) setRegionsSilent(silent bool, regions ...int) {
	for node, h := range n.hosts {
		if slices.Contains(regions, n.layout.GetRegion(topology.NodeID(node))) {
			h.silent = silent
		}
	}
}

// setDrift changes the rate of the oscillator of node without a step of its clocks.
func (n *network) setDrift(node topology.NodeID, driftPPM time.Duration) {
	h := n.hosts[node]
	accumulated := n.now * (h.driftPPM - driftPPM) / 1e6
	h.monotonicOrigin, h.wallError, h.driftPPM = h.monotonicOrigin+accumulated, h.wallError+accumulated, driftPPM
}

// stepWalls adds step to the wall clocks of nodes.
func (n *network) stepWalls(step time.Duration, nodes ...topology.NodeID) {
	for _, node := range nodes {
		n.hosts[node].wallError += step
	}
}

func (n *network) getBaseDelay(from, to topology.NodeID) time.Duration {
	return time.Duration(n.layout.GetRegion(from)-n.layout.GetRegion(to)).Abs()*24*time.Millisecond + 100*time.Microsecond
}

func (n *network) runTick() {
	n.now += n.tick
	for node, h := range n.hosts {
		if h.paused || h.throttled && n.now%(16*time.Millisecond) != 0 {
			continue
		}
		h.Advance(h.readClocks(n.now))
		n.deliverHeartbeats(h)
		if n.now >= h.heartbeatAt && !h.silent {
			h.heartbeatAt = n.now + heartbeatInterval
			n.sendHeartbeats(topology.NodeID(node))
		}
	}
}

func (n *network) deliverHeartbeats(receiver *host) {
	receiver.inbox = slices.DeleteFunc(receiver.inbox, func(message heartbeat) bool {
		if message.arrivalAt <= n.now {
			// A host that was not running learns of the arrival late.
			receivedAt, _ := receiver.readClocks(max(message.arrivalAt, n.now-n.tick))
			receiver.AddSample(message.from, message.sample, receivedAt)
			receiver.RaiseFloor(message.decidedTime)
		}
		return message.arrivalAt <= n.now
	})
}

func (n *network) isNeighbor(first, second topology.NodeID) bool {
	return (n.layout.GetGroup(first) == n.layout.GetGroup(second)) != (n.layout.GetRegion(first) == n.layout.GetRegion(second))
}

// sendHeartbeats also decides the slots that a majority of the sender's group has passed.
func (n *network) sendHeartbeats(from topology.NodeID) {
	sender := n.hosts[from]
	var times []time.Duration
	for region := range n.layout.RegionCount {
		if h := n.hosts[n.layout.GetNode(region, n.layout.GetGroup(from))]; h.IsSynchronized() && !h.silent && !h.paused {
			times = append(times, h.GetClusterTime())
		}
	}
	if slices.Sort(times); len(times) >= 3 {
		sender.decidedTime = max(sender.decidedTime, times[len(times)-3]-decisionDelay)
		sender.RaiseFloor(sender.decidedTime)
	}
	for to := range topology.NodeID(len(n.hosts)) {
		if n.isNeighbor(from, to) {
			delay := n.getBaseDelay(from, to) + n.extraDelay + n.linkDelays[[2]topology.NodeID{from, to}] + time.Duration(n.random.ExpFloat64()*float64(time.Millisecond))
			message := heartbeat{from: from, decidedTime: sender.decidedTime, sample: sender.NewSample(to), arrivalAt: n.now + delay}
			if n.isVersion5 {
				message.sample.GroupsVerdict = 0
			}
			n.hosts[to].inbox = append(n.hosts[to].inbox, message)
		}
	}
}

func (n *network) runFor(duration time.Duration) {
	for range duration / n.tick {
		n.runTick()
	}
}

// runCoarselyFor is runFor with one tick and heartbeat per second, for long durations.
func (n *network) runCoarselyFor(duration time.Duration) {
	n.tick = time.Second
	n.runFor(duration)
	n.tick = tickInterval
}

// listErrors returns cluster time minus true time for each synchronized host without a fault.
func (n *network) listErrors() (errors []time.Duration) {
	for _, h := range n.hosts {
		if h.IsSynchronized() && !h.silent && !h.paused && !h.throttled {
			errors = append(errors, h.GetClusterTime()-protocoltest.StartTime-n.downtime-n.now)
		}
	}
	return errors
}

func (n *network) isSynchronized() bool {
	return !slices.ContainsFunc(n.hosts, func(h *host) bool { return !h.silent && !h.IsSynchronized() })
}

// requireAgreement runs for duration and requires at every tick that all cluster
// times increase and agree.
func (n *network) requireAgreement(t *testing.T, duration time.Duration) {
	t.Helper()
	require.True(t, n.isSynchronized())
	var largestSpread time.Duration
	for before, end := n.listErrors(), n.now+duration; n.now < end; {
		n.runTick()
		after := n.listErrors()
		largestSpread = max(largestSpread, slices.Max(after)-slices.Min(after))
		for i := range after {
			if after[i] <= before[i]-n.tick {
				require.Failf(t, "cluster time did not increase", "at %v", n.now)
			}
		}
		before = after
	}
	t.Logf("largest spread %v", largestSpread)
	require.LessOrEqual(t, largestSpread, maxSpread)
}

// requireError runs for duration and requires at every tick that each synchronized
// cluster time is within tolerance of true time plus expected.
func (n *network) requireError(t *testing.T, duration, expected, tolerance time.Duration) {
	t.Helper()
	for range duration / n.tick {
		n.runTick()
		for _, actual := range n.listErrors() {
			if (actual - expected).Abs() > tolerance {
				require.Failf(t, "cluster time moved", "error is %v at %v, expected %v within %v", actual, n.now, expected, tolerance)
			}
		}
	}
	require.True(t, n.isSynchronized())
}

// startNetwork returns a settled network and the error of its cluster time.
func startNetwork(t *testing.T) (*network, time.Duration) {
	t.Parallel()
	n := newNetwork()
	n.runFor(settlingTime)
	return n, n.listErrors()[0]
}
