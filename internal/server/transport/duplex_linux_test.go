package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

// getAdoptedSocket returns the accepted socket on which the primary connection sends, or nil.
func (p *peer) getAdoptedSocket() *socket {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.primary.socket == p.primary.dialedSocket {
		return nil
	}
	return p.primary.socket
}

// waitUntilAdopted exchanges frames until higher sends them on a socket that node 0 has dialed, other than previous.
func (c *testCluster) waitUntilAdopted(lower, higher *Transport, previous *socket) (adopted *socket) {
	waitUntil(c.t, func() bool {
		lower.Send(higher.config.Self, []byte("dial"), false)
		higher.Send(0, []byte("dial"), false)
		adopted = higher.listPeers()[0].getAdoptedSocket()
		dialed, _ := lower.listPeers()[higher.config.Self].getSockets()
		return adopted != nil && adopted != previous && dialed != nil
	})
	return adopted
}

func getReceivedBytes(t *testing.T, s *socket) (byteCount uint64) {
	require.NoError(t, s.descriptor.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		byteCount = info.Bytes_received
	}))
	return byteCount
}

func TestNeighborsSendBothDirectionsOnOneConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		transports := cluster.startNodes()
		cluster.waitUntilAdopted(transports[0], transports[1], nil)
		totalBytes := 0
		for _, size := range []int{5, 20_000, maxBatchBytes + 1, 3<<20 + 7, 100} { // The larger ones need the writer goroutine.
			data := newIncompressibleData(size)
			transports[0].Send(1, data, false)
			transports[1].Send(0, data, false)
			for index := range 2 {
				require.True(t, bytes.Equal(data, []byte(receiveOtherText(cluster, index, "dial"))), "frame of %d bytes for node %d", size, index)
			}
			totalBytes += size
		}
		dialed, _ := transports[0].listPeers()[1].getSockets()
		require.Greater(t, getReceivedBytes(t, dialed), uint64(totalBytes))
	})
}

func TestBrokenDuplexConnectionIsReplaced(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		transports := cluster.startNodes()
		adopted := cluster.waitUntilAdopted(transports[0], transports[1], nil)
		for index := range 2 {
			broken, _ := transports[index].listPeers()[1-index].getSockets()
			broken.close()
			adopted = cluster.waitUntilAdopted(transports[0], transports[1], adopted)
			cluster.sendUntilReceived(transports[0], 1, "forward")
			cluster.sendUntilReceived(transports[1], 0, "backward")
		}
	})
}

// Only missing acknowledgments reveal the failure, and only to the accepting end.
func TestBlackHoledDuplexConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	transports := cluster.startNodes()
	adopted := cluster.waitUntilAdopted(transports[0], transports[1], nil)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	dialed, _ := transports[0].listPeers()[1].getSockets()
	waitUntil(t, func() bool { return dialed.countUnacknowledgedBytes() == 0 })
	require.NoError(t, dialed.descriptor.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	cluster.sendUntilReceived(transports[1], 0, "backward")
	require.NotSame(t, adopted, transports[1].listPeers()[0].getAdoptedSocket())
}

// A process that has been replaced may still dial, but the frames for its node belong to the one at the node's address.
func TestFramesDoNotFollowTheConnectionOfAnotherProcess(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	transports := cluster.startNodes()
	cluster.sendUntilReceived(transports[1], 0, "before")
	config := cluster.configs[0]
	config.Listener, config.HandleFrame = openListener(t), func(topology.NodeID, []byte) {}
	replaced, err := New(config)
	require.NoError(t, err)
	defer func() { _ = replaced.Close() }()
	cluster.sendUntilReceived(replaced, 1, "from the replaced process")
	p := transports[1].listPeers()[0]
	waitUntil(t, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return p.duplexSocket != nil
	})
	cluster.sendUntilReceived(transports[1], 0, "after")
}

// The hello of the fifth release lacks isDuplex, and its dialing end takes any byte for the end of the connection.
func TestNoFrameIsSentToADialerThatDoesNotRead(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	transports := cluster.startNodes()
	conn, err := net.Dial("tcp", cluster.configs[1].Addresses[1])
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	request := hello{to: 1, identity: testIdentity, processID: transports[0].processID}
	_, err = conn.Write(append(request.encodePayload(), encodeFrame(newFrame([]byte("forward")))...))
	require.NoError(t, err)
	_, err = readHello(conn)
	require.NoError(t, err)
	cluster.receiveFrame(1)
	cluster.sendUntilReceived(transports[1], 0, "backward")
	require.NoError(t, transports[1].Close())
	received, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Empty(t, received)
}

// BenchmarkRegion has 22 nodes of one region exchange frames of 1 to 7 KB with TLS, at the pace of a busy server.
// One iteration is one second.
func BenchmarkRegion(b *testing.B) {
	const nodeCount, ticksPerFrame = 22, 6
	cluster := newTestCluster(b, 1, nodeCount)
	cluster.addCredentials()
	for index := range cluster.configs {
		cluster.configs[index].HandleFrame = func(topology.NodeID, []byte) {}
	}
	transports, data := cluster.startNodes(), newIncompressibleData(7000)
	ctx, stop := context.WithCancel(b.Context())
	var nodes sync.WaitGroup
	for from, transport := range transports {
		alarm, err := hrtimer.NewAlarm()
		require.NoError(b, err)
		context.AfterFunc(ctx, alarm.Close)
		transport.SetManualPolling(true)
		alarm.Reset(0)
		nodes.Go(func() {
			for tick := 0; alarm.Wait(); tick++ {
				alarm.Reset(time.Millisecond)
				transport.Poll()
				for to := tick % ticksPerFrame; to < nodeCount; to += ticksPerFrame {
					if to != from {
						transport.Send(topology.NodeID(to), data[:1000+rand.IntN(6000)], false)
					}
				}
			}
		})
	}
	count := func() (frameCount, packetCount float64) {
		for _, transport := range transports {
			frameCount += float64(transport.GetStats().SentFrames)
			transport.poller.mutex.Lock()
			for fd, polled := range transport.poller.sockets {
				info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
				require.NoError(b, err)
				if packetCount += float64(info.Segs_out); !polled.receiver.socket.isDuplex { // No poller has its other end.
					packetCount += float64(info.Segs_in)
				}
			}
			transport.poller.mutex.Unlock()
		}
		return frameCount, packetCount
	}
	time.Sleep(3 * time.Second)
	initialCPU := getCPUTime(b)
	initialFrameCount, initialPacketCount := count()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	frameCount, packetCount := count()
	b.ReportMetric((packetCount-initialPacketCount)/(frameCount-initialFrameCount), "packets/frame")
	b.ReportMetric(float64((getCPUTime(b)-initialCPU).Microseconds())/(frameCount-initialFrameCount), "cpu-µs/frame")
	stop()
	nodes.Wait()
}
