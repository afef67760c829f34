package clock_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	tickInterval = 5 * time.Millisecond
	settlingTime = 10 * time.Second
	// maxSpread is the tolerated difference between two nodes' cluster times.
	maxSpread = 3 * time.Millisecond
)

// host is a node with erroneous clocks.
type host struct {
	*clock.Clock
	monotonicOrigin, wallError time.Duration
	driftPPM                   time.Duration
	silent                     bool
}

func (h *host) readClocks(now time.Duration) (monotonic, wall time.Duration) {
	elapsed := now + now*h.driftPPM/1e6
	return h.monotonicOrigin + elapsed, protocoltest.StartTime + elapsed + h.wallError
}

type heartbeat struct {
	from, to            topology.NodeID
	sample              wire.ClockSample
	sendTime, arrivalAt time.Duration
}

// network exchanges heartbeats among two groups in five regions, in true time.
type network struct {
	random     *rand.Rand
	layout     topology.Layout
	hosts      []*host
	now        time.Duration
	inFlight   []heartbeat
	extraDelay time.Duration
}

// newNetwork returns hosts whose clocks are 50 ms off in alternating directions
// and drift by up to 100 ppm.
func newNetwork() *network {
	n := &network{random: rand.New(rand.NewPCG(1, 2)), layout: protocoltest.NewLayout(5, 2)}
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
	h.Clock = clock.New(n.layout, node, n.random.Uint64()|1, monotonic, wall, 0)
}

func (n *network) getBaseDelay(from, to topology.NodeID) time.Duration {
	return time.Duration(n.layout.GetRegion(from)-n.layout.GetRegion(to)).Abs()*24*time.Millisecond + 100*time.Microsecond
}

func (n *network) runTick() {
	n.now += tickInterval
	for _, h := range n.hosts {
		h.Advance(h.readClocks(n.now))
	}
	n.inFlight = slices.DeleteFunc(n.inFlight, func(message heartbeat) bool {
		if receiver := n.hosts[message.to]; message.arrivalAt <= n.now {
			receivedAt, _ := receiver.readClocks(message.arrivalAt)
			receiver.AddSample(message.from, message.sample, receivedAt)
			receiver.AddFrame(message.from, message.sendTime, receivedAt)
		}
		return message.arrivalAt <= n.now
	})
	for from := topology.NodeID(0); n.now%protocol.GroupHeartbeatInterval == 0 && int(from) < len(n.hosts); from++ {
		for to := range topology.NodeID(len(n.hosts)) {
			if sender := n.hosts[from]; from != to && !sender.silent {
				delay := n.getBaseDelay(from, to) + n.extraDelay + time.Duration(n.random.ExpFloat64()*float64(time.Millisecond))
				message := heartbeat{from: from, to: to, sample: sender.NewSample(to), arrivalAt: n.now + delay}
				if sender.IsSynchronized() {
					message.sendTime = sender.GetClusterTime()
				}
				n.inFlight = append(n.inFlight, message)
			}
		}
	}
}

func (n *network) runFor(duration time.Duration) {
	for range duration / tickInterval {
		n.runTick()
	}
}

func (n *network) listClusterTimes() (times []time.Duration) {
	for _, h := range n.hosts {
		times = append(times, h.GetClusterTime())
	}
	return times
}

// requireAgreement runs for duration and requires at every tick that all cluster
// times increase and agree.
func (n *network) requireAgreement(t *testing.T, duration time.Duration) {
	t.Helper()
	for range duration / tickInterval {
		before := n.listClusterTimes()
		n.runTick()
		after := n.listClusterTimes()
		require.LessOrEqual(t, slices.Max(after)-slices.Min(after), maxSpread, "at %v", n.now)
		for node, h := range n.hosts {
			require.True(t, h.IsSynchronized() && after[node] > before[node], "node %d at %v", node, n.now)
		}
	}
}

func (n *network) getClusterError() time.Duration {
	return (n.hosts[0].GetClusterTime() - protocoltest.StartTime - n.now).Abs()
}

func TestClocksConvergeDespiteOffsetAndDrift(t *testing.T) {
	n := newNetwork()
	n.runFor(settlingTime)
	n.requireAgreement(t, time.Minute)
	require.Less(t, n.getClusterError(), 60*time.Millisecond)
}

func TestClocksAgreeWhileEveryWallClockSteps(t *testing.T) {
	n := newNetwork()
	n.runFor(settlingTime)
	for range 4 {
		for _, h := range n.hosts {
			h.wallError = -h.wallError
		}
		n.requireAgreement(t, 20*time.Second)
	}
}

func TestOneClockThatIsHoursWrongIsOutvoted(t *testing.T) {
	for _, wallError := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		for _, node := range []topology.NodeID{0, 3, 7} {
			n := newNetwork()
			n.runFor(settlingTime)
			n.hosts[node].wallError = wallError
			for range 2 {
				for range settlingTime / tickInterval {
					n.runTick()
					require.Less(t, n.getClusterError(), 200*time.Millisecond)
				}
				n.requireAgreement(t, time.Second)
				require.InDelta(t, -wallError, n.hosts[node].GetWallOffset(), float64(time.Second))
				n.restartHost(node)
				for !n.hosts[node].IsSynchronized() {
					n.runTick()
				}
			}
		}
	}
}

func TestDelayBurstMovesNeitherClocksNorDelayEstimates(t *testing.T) {
	n := newNetwork()
	n.runFor(settlingTime)
	n.extraDelay = 300 * time.Millisecond
	n.requireAgreement(t, 300*time.Millisecond)
	n.extraDelay = 0
	n.requireAgreement(t, time.Second)
	for peer := topology.NodeID(1); int(peer) < len(n.hosts); peer++ {
		roundTrip, known := n.hosts[0].GetRoundTrip(peer)
		require.True(t, known)
		require.InDelta(t, 2*n.getBaseDelay(0, peer), roundTrip, float64(maxSpread))
		delay, jitter, known := n.hosts[0].GetDelay(peer)
		require.True(t, known)
		require.InDelta(t, n.getBaseDelay(0, peer), delay, float64(maxSpread))
		require.Less(t, jitter, 10*time.Millisecond)
	}
}

func TestMinorityIsNeverSynchronized(t *testing.T) {
	n := newNetwork()
	for node, h := range n.hosts {
		h.silent = n.layout.GetRegion(topology.NodeID(node)) >= 2
	}
	n.runFor(settlingTime)
	for _, h := range n.hosts {
		require.False(t, h.IsSynchronized())
	}
}

func TestGroupFollowsItsOwnClocksWithoutTheReferences(t *testing.T) {
	n := newNetwork()
	for _, reference := range n.hosts[:5] {
		reference.silent = true
	}
	n.runFor(settlingTime)
	times := n.listClusterTimes()[5:]
	require.LessOrEqual(t, slices.Max(times)-slices.Min(times), maxSpread)
}

func TestTimeContinuesFromDecidedSlotsWhenEveryWallClockIsSetBack(t *testing.T) {
	n := newNetwork()
	n.runFor(settlingTime)
	decidedTime := n.hosts[0].GetClusterTime()
	for _, h := range n.hosts {
		h.RaiseFloor(decidedTime)
		h.wallError = -5 * time.Hour
	}
	n.runFor(settlingTime)
	n.requireAgreement(t, time.Second)
	require.Less(t, n.getClusterError(), time.Second)

	restarted := clock.New(n.layout, 0, 1, 0, protocoltest.StartTime-5*time.Hour, decidedTime)
	require.Equal(t, decidedTime, restarted.GetClusterTime())
}
