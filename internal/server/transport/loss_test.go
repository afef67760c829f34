package transport

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

// detectLoss feeds a lossDetector 3 s of frames on two links, one per millisecond
// and link. getArrival maps a link and a send time to an arrival time.
func detectLoss(getArrival func(linkIndex int, sentAt time.Duration) time.Duration) *lossDetector {
	const start, end = time.Hour, time.Hour + 3*time.Second
	detector, peers := new(lossDetector), [2]peer{{isRemote: true}, {isRemote: true}}
	sentAt := [2]time.Duration{}
	for now := start; now < end; now += time.Millisecond {
		for index := range peers {
			peers[index].roundTrip.Store(int64(100 * time.Millisecond))
			for ; start+getArrival(index, sentAt[index]) <= now; sentAt[index] += time.Millisecond {
				detector.observeFrame(&peers[index], sentAt[index], now, nil)
			}
		}
	}
	return detector
}

// applyPeriodicStall holds the first stall of every 400 ms until its end.
func applyPeriodicStall(arrival, stall time.Duration) time.Duration {
	return max(arrival, arrival.Truncate(400*time.Millisecond)+stall)
}

func TestLossDetectorDistinguishesLossFromPausesAndJitter(t *testing.T) {
	const end = time.Hour + 3*time.Second
	loss := detectLoss(func(linkIndex int, sentAt time.Duration) time.Duration {
		return applyPeriodicStall(sentAt, time.Duration(linkIndex)*125*time.Millisecond)
	})
	require.EqualValues(t, 7, loss.getStallCount())
	require.True(t, loss.isActive(end))
	require.False(t, loss.isActive(end+requestDuration))

	receiverPause := detectLoss(func(_ int, sentAt time.Duration) time.Duration {
		return applyPeriodicStall(sentAt, 300*time.Millisecond)
	})
	require.Zero(t, receiverPause.getStallCount())

	jitter := detectLoss(func(linkIndex int, sentAt time.Duration) time.Duration {
		return applyPeriodicStall(sentAt, time.Duration(linkIndex)*50*time.Millisecond)
	})
	require.Zero(t, jitter.getStallCount())

	routeChange := detectLoss(func(linkIndex int, sentAt time.Duration) time.Duration {
		return sentAt + time.Duration(linkIndex)*min(sentAt.Truncate(time.Second), time.Second)/10
	})
	require.EqualValues(t, 1, routeChange.getStallCount())
	require.False(t, routeChange.isActive(end))
}

func TestLossDetectorCountsOnlyConfirmedStalls(t *testing.T) {
	for isConfirmed, expectedCount := range map[bool]uint64{false: 0, true: 1} {
		detector, from, confirmLoss := new(lossDetector), &peer{isRemote: true}, func() bool { return isConfirmed }
		for now := time.Hour; now < time.Hour+time.Second; now += time.Millisecond {
			detector.observeFrame(from, now, now, confirmLoss)
		}
		detector.observeFrame(from, time.Hour+time.Second-2*maxStallDuration, time.Hour+time.Second, confirmLoss)
		require.Equal(t, expectedCount, detector.getStallCount())
	}
}

func TestDuplicateFilter(t *testing.T) {
	var filter duplicateFilter
	for _, sequence := range []uint32{math.MaxUint32, 0, 2, 1, 1 + duplicateWindow} {
		require.True(t, filter.markReceived(sequence), sequence)
		require.False(t, filter.markReceived(sequence), sequence)
	}
	require.False(t, filter.markReceived(2))
}

func TestRotationReusesOnlyRecoveredConnections(t *testing.T) {
	p := &peer{transport: &Transport{config: Config{Redundancy: Redundancy{2, 4}}}}
	p.roundTrip.Store(int64(80 * time.Millisecond))
	r := rotation{peer: p}
	for _, lastUsedMilliseconds := range []time.Duration{0, 50, 20, 10} {
		r.connections = append(r.connections, &connection{socket: new(socket), lastUsedAt: lastUsedMilliseconds * time.Millisecond})
	}
	r.current = r.connections[:1]
	require.Same(t, r.connections[3], r.selectConnection(60*time.Millisecond), "none has recovered")
	require.Same(t, r.connections[2], r.selectConnection(120*time.Millisecond))
	require.Same(t, r.connections[1], r.selectConnection(150*time.Millisecond))
}

func TestRequestedRedundancyDeliversEachFrameOnce(t *testing.T) {
	const frameCount, maxConnectionCount = 1000, 6
	cluster := newTestCluster(t, 3, 2)
	cluster.addEmulators(newUniformSettings(40*time.Millisecond, 0.02))
	cluster.configs[0].Redundancy.MaxConnectionCount = maxConnectionCount
	transports := cluster.startNodes()
	sender := transports[0]
	for _, requester := range []*Transport{transports[1], transports[3]} {
		requester.lossDetector.activeUntil.Store(math.MaxInt64)
		cluster.sendUntilReceived(requester, 0, "request")
	}
	require.Zero(t, sender.listPeers()[3].redundantUntil.Load(), "node 3 is in the sender's region")

	for index := range uint32(frameCount) {
		sender.Send(1, binary.LittleEndian.AppendUint32(nil, index), false)
		time.Sleep(200 * time.Microsecond)
	}
	waitUntil(t, func() bool {
		stats := transports[1].GetStats()
		return stats.ReceivedFrames == sender.GetStats().SentFrames && stats.ReceivedFrames-stats.DuplicateFrames == frameCount
	})
	received := map[string]bool{}
	for range frameCount {
		received[string(cluster.receiveFrame(1).data)] = true
	}
	require.Len(t, received, frameCount)
	require.Positive(t, transports[1].GetStats().DuplicateFrames)
	require.LessOrEqual(t, sender.GetStats().ConnectionCount, maxConnectionCount+2)
}

func TestCopiesOfFramesStayWithinTheirBudget(t *testing.T) {
	const frameCount, frameBytes = 400, 32 << 10
	cluster := newTestCluster(t, 3, 1)
	transports := cluster.startNodes()
	sender, receiver := transports[0], transports[1]
	sender.listPeers()[1].redundantUntil.Store(math.MaxInt64)
	waitUntil(t, func() bool {
		cluster.sendUntilReceived(sender, 1, "dial")
		return receiver.GetStats().DuplicateFrames > 0
	})
	incompressible := make([]byte, frameBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	startTime, before := time.Now(), sender.GetStats().SentBytes
	for range frameCount {
		sender.Send(1, incompressible, false)
		for len(cluster.receiveFrame(1).data) != frameBytes {
		}
	}
	copiedBytes := float64(sender.GetStats().SentBytes-before) - 1.01*frameCount*frameBytes
	require.Less(t, copiedBytes, copyBurstBytes+frameBytes+copyBytesPerSecond*time.Since(startTime).Seconds())
}

func TestLowerMaxConnectionCountClosesTheSurplus(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNodes()[0]
	cluster.sendUntilReceived(sender, 1, "before")
	p := sender.listPeers()[1]
	countOpen := func(connections []*connection) int {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(slices.DeleteFunc(slices.Clone(connections), func(c *connection) bool { return c.socket == nil && !c.isDialing }))
	}
	dialConnections := func() []*connection {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for range 4 {
			p.rotation.dialConnection(hrtimer.Now())
		}
		return slices.Clone(p.rotation.connections)
	}
	connections := dialConnections()
	require.Greater(t, len(connections), 2)
	sender.SetMaxConnectionCount(2)
	waitUntil(t, func() bool { return countOpen(connections[2:]) == 0 })
	require.Len(t, dialConnections(), 2)
}
