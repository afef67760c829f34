package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Run("plaintext", func(t *testing.T) { test(t, newTestCluster(t, 3, 1)) })
	t.Run("tls", func(t *testing.T) {
		cluster := newTestCluster(t, 3, 1)
		cluster.addCredentials()
		test(t, cluster)
	})
}

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		transports := cluster.startNodes()
		random := rand.NewChaCha8([32]byte{1})
		// The first pass is queued during the dial; later ones mix inline and queued writes.
		for _, bulk := range []bool{false, false, true, false} {
			var expected [][]byte
			for _, size := range []int{0, 1, 20_000, maxBatchBytes, maxBatchBytes + 1, 100, 3<<20 + 7, 100} {
				data := make([]byte, size)
				_, _ = random.Read(data)
				transports[0].Send(1, data, bulk)
				expected = append(expected, data)
			}
			for _, data := range expected {
				received := cluster.receiveFrame(1)
				require.Equal(t, topology.NodeID(0), received.from)
				require.True(t, bytes.Equal(data, received.data), "frame of %d bytes", len(data))
			}
		}
		require.Equal(t, 2, transports[0].GetStats().ConnectionCount)
		require.Zero(t, transports[2].GetStats().ConnectionCount)
	})
}

func TestNoFrameIsLostWhenPollingChanges(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		cluster.addEmulators(newUniformSettings(4*time.Millisecond, 0))
		transports := cluster.startNodes()
		for index := range byte(20) {
			transports[0].Send(1, []byte{index}, false)
			transports[1].SetManualPolling(index%2 == 1)
			waitUntil(t, func() bool {
				if index%2 == 1 {
					transports[1].Poll()
				}
				return len(cluster.frames[1]) > 0
			})
			require.Equal(t, []byte{index}, cluster.receiveFrame(1).data)
		}
	})
}

func TestRemoteSentBytesCountOnlyOtherRegions(t *testing.T) {
	cluster := newTestCluster(t, 3, 2)
	layout := cluster.configs[0].Layout
	peers := []topology.NodeID{layout.GetNode(0, 1), layout.GetNode(1, 0)}
	for _, peer := range peers {
		cluster.configs[peer].HandleStream = func(_ topology.NodeID, stream net.Conn) { _, _ = io.Copy(io.Discard, stream) }
	}
	sender := cluster.startNodes()[0]
	for _, peer := range peers {
		sender.Send(peer, make([]byte, 100), false)
		cluster.receiveFrame(int(peer))
		stream, err := sender.OpenStream(t.Context(), peer)
		require.NoError(t, err)
		_, err = stream.Write(make([]byte, 1000))
		require.NoError(t, err)
		require.NoError(t, stream.Close())
	}
	require.EqualValues(t, 2*(headerBytes+100), sender.GetStats().SentBytes)
	require.EqualValues(t, headerBytes+100+1000, sender.GetStats().RemoteSentBytes)
}

func TestFrameSizeLimit(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNodes()[0]
	data := make([]byte, wire.MaxFrameBytes+1)
	sender.Send(1, data, true)
	require.EqualValues(t, 1, sender.GetStats().DroppedFrames)
	sender.Send(1, data[1:], true)
	require.Equal(t, wire.MaxFrameBytes, len(cluster.receiveFrame(1).data))
}

func TestBlockedReceiverCausesDropsOnOneConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		unblocked := make(chan struct{})
		unblock := sync.OnceFunc(func() { close(unblocked) })
		defer unblock()
		handleFrame := cluster.configs[1].HandleFrame
		cluster.configs[1].HandleFrame = func(from topology.NodeID, data []byte) {
			if len(data) > 100 {
				<-unblocked
				return
			}
			handleFrame(from, data)
		}
		transports := cluster.startNodes()
		sender, data := transports[0], newIncompressibleData(100_000)
		cluster.sendUntilReceived(sender, 1, "before")
		for range 2000 {
			sender.Send(1, data, false)
		}
		require.Positive(t, sender.GetStats().DroppedFrames)
		sender.Send(1, []byte("bulk"), true)
		require.Equal(t, "bulk", receiveOtherText(cluster, 1, "before"))
		cluster.sendUntilReceived(sender, 2, "other peer")
		unblock()
		cluster.sendUntilReceived(sender, 1, "after")
		require.Zero(t, transports[1].GetStats().CorruptFrames)
	})
}

// receiveOtherText returns the first frame for node index that differs from skipped.
func receiveOtherText(cluster *testCluster, index int, skipped string) string {
	for {
		if text := string(cluster.receiveFrame(index).data); text != skipped {
			return text
		}
	}
}

// The frames pass through the dial's queue, partial writes and the backlog.
func TestSendDoesNotRetainData(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		const frameCount, frameBytes = 60, 200_000
		transports, data := cluster.startNodes(), newIncompressibleData(frameBytes)
		for range 2 {
			transports[1].SetManualPolling(true)
			for index := range frameCount {
				data[0], data[frameBytes-1] = byte(index), byte(index)
				transports[0].Send(1, data, false)
			}
			transports[1].SetManualPolling(false)
			for index := range frameCount {
				received := cluster.receiveFrame(1).data
				require.Equal(t, []byte{byte(index), byte(index)}, []byte{received[0], received[frameBytes-1]})
			}
		}
	})
}

func TestQueuedFramesExpire(t *testing.T) {
	transport := newTestCluster(t, 3, 1).startNode(0)
	c := &connection{peer: transport.listPeers()[1], isDialing: true}
	c.sendFrame(newFrame([]byte("old")), 0)
	c.sendFrame(newFrame([]byte("new")), maxQueueAge+1)
	require.Len(t, c.queue, 1)
	require.Equal(t, "new", string(c.popFrame().payload))
	require.Zero(t, c.queuedBytes)
}

func TestSendBacklogIgnoresAStalledConnection(t *testing.T) {
	transport := newTestCluster(t, 3, 1).startNode(0)
	c := &transport.listPeers()[1].primary
	c.socket, c.isWriting = new(socket), true
	defer func() { c.socket = nil }()
	c.sendFrame(newFrame(make([]byte, 1<<20)), 0)
	c.queue[0].queuedAt = hrtimer.Now() + time.Hour
	backlog := transport.GetSendBacklog()
	require.Greater(t, slices.Max(backlog[:]), 1<<20)
	c.queue[0].queuedAt = hrtimer.Now() - maxQueueAge
	require.Zero(t, transport.GetSendBacklog())
}

func TestTrafficResumesAfterRestartAtNewAddress(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		sender, receiver := cluster.startNode(0), cluster.startNode(1)
		cluster.sendUntilReceived(sender, 1, "first process")
		cluster.configs[1].Listener = openListener(t)
		require.NoError(t, receiver.Close())
		require.Zero(t, receiver.GetStats().ConnectionCount)
		waitUntil(t, func() bool { return sender.GetStats().ConnectionCount == 0 })
		cluster.startNode(1)
		sender.SetAddress(1, cluster.configs[1].Listener.Addr().String())
		cluster.sendUntilReceived(sender, 1, "second process")
	})
}

func TestSilentPeerIsRedialed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNode(0)
	sender.Send(1, nil, false)
	silent, err := cluster.configs[1].Listener.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, silent.Close()) }()
	cluster.startNode(1)
	cluster.sendUntilReceived(sender, 1, "second connection")
	require.Positive(t, sender.GetStats().FailedHandshakes)
}

// acceptWithoutReading completes the handshake of sender on behalf of node 1.
func (c *testCluster) acceptWithoutReading(sender *Transport) net.Conn {
	sender.Send(1, nil, false)
	conn, err := c.configs[1].Listener.Accept()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write(hello{kind: kindFrames, from: 1, identity: testIdentity}.encodePayload())
	require.NoError(c.t, err)
	waitUntil(c.t, func() bool { return sender.GetStats().SentFrames > 0 })
	return conn
}

func TestConnectionWithoutProgressIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNode(0)
	cluster.acceptWithoutReading(sender)
	receiver, data := cluster.startNode(1), newIncompressibleData(20_000)
	waitUntil(t, func() bool {
		sender.Send(1, data, false)
		return receiver.GetStats().ReceivedFrames > 0
	})
}

// After a partition, its retransmission timer would delay large batches for as long again.
// TestBusyBulkConnectionOutlastsTheConnectionForFramesOnlyIfItIsAcknowledged has the case in which it stays open.
func TestBulkConnectionEndsIfItIsIdleOrThePrimaryOneCannotBeDialed(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNodes()[0]
	for _, isBulk := range []bool{false, true} {
		sender.Send(1, []byte("x"), isBulk)
		cluster.receiveFrame(1)
	}
	peer := sender.listPeers()[1]
	isBulkClosed := func() bool {
		_, bulk := peer.getSockets()
		return bulk == nil
	}
	primary, bulk := peer.getSockets()
	waitUntil(t, func() bool {
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		return !peer.bulk.isWriting && bulk.countUnacknowledgedBytes() == 0
	})
	primary.close()
	waitUntil(t, isBulkClosed)

	waitUntil(t, func() bool {
		sender.Send(1, []byte("y"), true)
		return !isBulkClosed()
	})
	require.NoError(t, cluster.configs[1].Listener.Close())
	waitUntil(t, func() bool {
		sender.Send(1, []byte("z"), false)
		return isBulkClosed()
	})
}

func TestCorruptFrameClosesConnection(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	receiver := cluster.startNode(1)
	conn, err := net.Dial("tcp", cluster.configs[1].Addresses[1])
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close()) }()
	encoded := encodeFrame(newFrame([]byte("payload")))
	encoded[len(encoded)-1] ^= 1
	_, err = conn.Write(append(hello{to: 1, identity: testIdentity}.encodePayload(), encoded...))
	require.NoError(t, err)
	_, err = io.ReadAll(conn)
	require.NoError(t, err)
	require.EqualValues(t, 1, receiver.GetStats().CorruptFrames)
	require.Empty(t, cluster.frames[1])
}

func TestStreamCarriesBothDirections(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		expected := bytes.Repeat([]byte("snapshot"), 1<<18)
		cluster.configs[1].HandleStream = func(from topology.NodeID, stream net.Conn) {
			request := make([]byte, 1)
			if _, err := io.ReadFull(stream, request); err == nil && request[0] == 7 && from == 2 {
				_, _ = stream.Write(expected)
			}
		}
		transport := cluster.startNodes()[2]
		stream, err := transport.OpenStream(t.Context(), 1)
		require.NoError(t, err)
		_, err = stream.Write([]byte{7})
		require.NoError(t, err)
		received, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received))
		_ = stream.Close()
		require.Zero(t, transport.GetStats().ConnectionCount)
	})
}

func TestEmulatedDelayAndPartition(t *testing.T) {
	const rtt = 40 * time.Millisecond
	cluster := newTestCluster(t, 3, 1)
	settings := newUniformSettings(rtt, 0)
	emulators := cluster.addEmulators(settings)
	cluster.configs[1].HandleStream = func(_ topology.NodeID, stream net.Conn) { _, _ = io.Copy(stream, stream) }
	transports := cluster.startNodes()
	updateEmulators := func() {
		for _, emulator := range emulators {
			require.NoError(t, emulator.Update(settings))
		}
	}
	for range 2 {
		sentAt := hrtimer.Now()
		transports[0].Send(1, nil, false)
		transports[1].Send(0, nil, false)
		cluster.receiveFrame(1)
		require.GreaterOrEqual(t, hrtimer.Now()-sentAt, rtt/2)
		cluster.receiveFrame(0)
	}
	stream, err := transports[0].OpenStream(t.Context(), 1)
	require.NoError(t, err)

	settings.Network.AddPartition([]int{0}, []int{1}, true)
	updateEmulators()
	transports[0].Send(1, []byte("dropped"), false)
	cluster.sendUntilReceived(transports[1], 0, "reverse direction")
	require.Error(t, transports[0].Probe(t.Context(), 1))
	_, err = stream.Write([]byte{1})
	require.NoError(t, err)
	_, err = stream.Read(make([]byte, 1))
	require.ErrorIs(t, err, errPartitioned)
	require.Empty(t, cluster.frames[1])

	settings.Network.RemovePartition([]int{0}, []int{1}, true)
	updateEmulators()
	cluster.sendUntilReceived(transports[0], 1, "healed")
}

func TestBulkConnectionOpensBeforeItsFirstFrame(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	transports := cluster.startNodes()
	cluster.sendUntilReceived(transports[0], 1, "vote")
	waitUntil(t, func() bool {
		transports[0].DialBulkConnections()
		return transports[1].GetStats().ConnectionCount == 2
	})
	require.Zero(t, transports[2].GetStats().ConnectionCount)
}
