// Package transport carries frames between nodes over TCP.
//
// Delivery is best effort: a frame may be lost, reordered or duplicated, but is
// never altered. Connections are dialed on the first Send and carry frames in one
// direction, except for one between each pair of neighbors; see duplex.go. A node that observes packet loss asks its peers in other regions to
// send each frame on several connections; see rotation and lossDetector.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/dialer"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

// warningInterval is the minimum time between two logged warnings.
const warningInterval = 5 * time.Second

// Transport is one node's set of peer connections. It is safe for concurrent use.
type Transport struct {
	config       Config
	processID    uint64
	peers        atomic.Pointer[[]*peer] // Indexed by NodeID. SetAddress appends, under peersMutex.
	peersMutex   sync.Mutex
	dialer       dialer.Dialer
	poller       *poller
	lossDetector lossDetector
	counters     counters
	nextWarning  atomic.Int64
	// maxConnectionCount is Redundancy.MaxConnectionCount, or its replacement by SetMaxConnectionCount.
	maxConnectionCount atomic.Int64

	ctx    context.Context // Canceled by Close.
	cancel context.CancelFunc
	// startMutex orders the additions to goroutines before the Wait in Close.
	startMutex sync.Mutex
	goroutines sync.WaitGroup
	// deliveryMutex lets Close wait for deliveries on the Emulator's goroutine.
	deliveryMutex sync.RWMutex
}

type counters struct {
	sentFrames, sentBytes, receivedFrames, receivedBytes            atomic.Uint64
	droppedFrames, duplicateFrames, corruptFrames, failedHandshakes atomic.Uint64
	remoteSentBytes                                                 atomic.Uint64
	connectionCount, queuedBytes                                    atomic.Int64
}

// New starts accepting connections on config.Listener. The functions in config
// may be called before New returns.
func New(config Config) (*Transport, error) {
	redundancy := &config.Redundancy
	redundancy.CopyCount = cmp.Or(redundancy.CopyCount, defaultCopyCount)
	redundancy.MaxConnectionCount = cmp.Or(redundancy.MaxConnectionCount, DefaultMaxConnectionCount)
	config.MaxHandshakeCount = cmp.Or(config.MaxHandshakeCount, DefaultMaxHandshakeCount)
	config.QueueBytes = max(config.QueueBytes, 2*maxQueuedBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	switch nodeCount := config.Layout.NodeCount(); {
	case config.Listener == nil || config.HandleFrame == nil || config.GetIdentity == nil || config.CheckIdentity == nil:
		return nil, errors.New("the fields Listener, HandleFrame, GetIdentity and CheckIdentity are required")
	case len(config.Addresses) != nodeCount:
		return nil, fmt.Errorf("address count is %d, expected %d", len(config.Addresses), nodeCount)
	case redundancy.CopyCount < 1 || redundancy.CopyCount > redundancy.MaxConnectionCount:
		return nil, fmt.Errorf("copy count is %d, expected 1 to %d", redundancy.CopyCount, redundancy.MaxConnectionCount)
	}
	t := &Transport{config: config, processID: rand.Uint64()}
	t.peers.Store(new([]*peer))
	t.SetMaxConnectionCount(redundancy.MaxConnectionCount)
	for id, address := range config.Addresses {
		t.SetAddress(topology.NodeID(id), address)
	}
	if err := t.validateNode(config.Self); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	var err error
	if t.poller, err = startPoller(t); err != nil {
		t.cancel()
		return nil, err
	}
	t.goroutines.Go(t.acceptConnections)
	return t, nil
}

// Send transmits a frame or drops it, and never blocks. It usually writes to the
// socket before it returns, and otherwise copies data, or retains it if it exceeds
// wire.MaxReusedFrameBytes. Bulk frames use their own connection, so they delay no others,
// and it drops copies; see hasCopyInFlight.
func (t *Transport) Send(to topology.NodeID, data []byte, bulk bool) {
	if len(data) > wire.MaxFrameBytes {
		t.counters.droppedFrames.Add(1)
		t.logWarning("frame dropped", nil, fmt.Errorf("frame has %d bytes, expected at most %d", len(data), wire.MaxFrameBytes))
		return
	}
	peers := t.listPeers()
	if int(to) >= len(peers) { // The roles may learn of a node before its address is set.
		t.counters.droppedFrames.Add(1)
		return
	}
	// TLS does not hide sizes, and that of a compressed frame shows whether its requests hold the same bytes.
	// It makes a checksum needless, except that a bulk connection recognizes its frames by that.
	if t.config.Credentials != nil && !bulk {
		peers[to].sendFrame(frame{payload: data}, false)
		return
	}
	if bulk || !peers[to].isRemote {
		peers[to].sendFrame(newFrame(data), bulk)
		return
	}
	buffer := compressionBuffers.Get().(*[]byte)
	peers[to].sendFrame(newCompressedFrame(data, buffer), false)
	compressionBuffers.Put(buffer)
}

// DialBulkConnections opens the bulk connection to each connected peer in another region, because
// the stamp of a large batch leaves no time for a dial. It never blocks.
func (t *Transport) DialBulkConnections() {
	now := hrtimer.Now()
	for _, p := range t.listPeers() {
		p.mutex.Lock()
		if p.isRemote && p.primary.socket != nil {
			p.bulk.startDial(now)
		}
		p.mutex.Unlock()
	}
}

// GetSendBacklog returns, by region, the size of the longest queue of frames that are not bulk, or 0 if all are
// short. It ignores a stalled connection, for which no sender should wait.
func (t *Transport) GetSendBacklog() (backlogBytes [topology.MaxRegionCount]int) {
	if t.counters.queuedBytes.Load() < maxBatchBytes {
		return backlogBytes
	}
	now := hrtimer.Now()
	for id, p := range t.listPeers() {
		region := t.config.Layout.GetRegion(topology.NodeID(id))
		p.mutex.Lock()
		for _, c := range p.rotation.connections {
			if c.socket != nil && len(c.queue) > 0 && now-c.queue[0].queuedAt < maxQueueAge/2 {
				backlogBytes[region] = max(backlogBytes[region], c.queuedBytes)
			}
		}
		p.mutex.Unlock()
	}
	return backlogBytes
}

// SetManualPolling selects whether the caller undertakes to call Poll at short
// intervals. While it does, an arriving frame wakes no thread. Bulk frames, and
// all frames on other systems than Linux, may still be delivered in the background.
func (t *Transport) SetManualPolling(isManual bool) {
	t.poller.setManual(isManual)
	if t.config.Emulator != nil {
		t.config.Emulator.SetManualDelivery(isManual)
	}
}

// Poll passes the frames that have arrived to Config.HandleFrame, on the calling
// goroutine. It does not wait for any.
func (t *Transport) Poll() {
	t.poller.pollSockets()
	if t.config.Emulator != nil {
		t.config.Emulator.DeliverDueFrames()
	}
}

// SetAddress adds a peer, or changes its address and closes the frame connections to
// the previous one. A peer with an empty address is not dialed.
func (t *Transport) SetAddress(node topology.NodeID, address string) {
	t.peersMutex.Lock()
	defer t.peersMutex.Unlock()
	peers := t.listPeers()
	for len(peers) <= int(node) {
		peers = append(peers, newPeer(t, topology.NodeID(len(peers))))
	}
	peers[node].setAddress(address)
	t.peers.Store(&peers)
}

func (t *Transport) listPeers() []*peer { return *t.peers.Load() }

// Probe performs one handshake with a peer, so that Config.CheckIdentity runs on
// both ends. It returns nil if both accept.
func (t *Transport) Probe(ctx context.Context, to topology.NodeID) error {
	if err := t.validateNode(to); err != nil {
		return err
	}
	return t.probePeer(ctx, t.listPeers()[to])
}

// ProbeAddress is Probe at address, which need not be the one in use for the peer.
func (t *Transport) ProbeAddress(ctx context.Context, to topology.NodeID, address string) error {
	if err := t.validateNode(to); err != nil {
		return err
	}
	return t.probePeer(ctx, &peer{transport: t, id: to, address: address})
}

func (t *Transport) probePeer(ctx context.Context, peer *peer) error {
	socket, err := t.dialPeer(ctx, peer, hello{kind: kindProbe})
	if err == nil {
		socket.close()
	}
	return err
}

// GetStats returns the current counters.
func (t *Transport) GetStats() Stats {
	c := &t.counters
	return Stats{
		SentFrames: c.sentFrames.Load(), SentBytes: c.sentBytes.Load(), RemoteSentBytes: c.remoteSentBytes.Load(),
		ReceivedFrames: c.receivedFrames.Load(), ReceivedBytes: c.receivedBytes.Load(),
		DroppedFrames: c.droppedFrames.Load(), DuplicateFrames: c.duplicateFrames.Load(),
		CorruptFrames: c.corruptFrames.Load(), FailedHandshakes: c.failedHandshakes.Load(),
		LossStalls:         t.lossDetector.getStallCount(),
		ConnectionCount:    int(c.connectionCount.Load()),
		RequestsRedundancy: t.lossDetector.isActive(hrtimer.Now()),
	}
}

// Close closes the listener and all connections, streams included. No handler is
// running or called after it returns.
func (t *Transport) Close() error {
	t.startMutex.Lock()
	t.cancel()
	t.startMutex.Unlock()
	err := t.config.Listener.Close()
	t.goroutines.Wait()
	t.deliveryMutex.Lock()
	defer t.deliveryMutex.Unlock()
	return err
}

// startGoroutine runs function unless the Transport is closed.
func (t *Transport) startGoroutine(function func()) bool {
	t.startMutex.Lock()
	defer t.startMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}

func (t *Transport) validateNode(node topology.NodeID) error {
	if node < 0 || int(node) >= len(t.listPeers()) {
		return fmt.Errorf("node is %d, expected 0 to %d", node, len(t.listPeers())-1)
	}
	return nil
}

// logWarning logs at most once per warningInterval. socket may be nil.
func (t *Transport) logWarning(message string, socket *socket, err error) {
	now, next := int64(hrtimer.Now()), t.nextWarning.Load()
	if t.ctx.Err() != nil || now < next || !t.nextWarning.CompareAndSwap(next, now+int64(warningInterval)) {
		return
	}
	logger := t.config.Logger
	if socket != nil {
		logger = logger.With("remote_address", socket.RemoteAddr().String())
	}
	logger.Warn(message, "error", err)
}
