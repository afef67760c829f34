package transport

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/dialer"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

const (
	// maxQueuedBytes is the queue size from which new frames are dropped.
	maxQueuedBytes = 16 << 20
	// Config.QueueBytes drops no frame up to maxSmallFrameBytes, as those of votes are, and none from a queue below minQueuedBytes.
	maxSmallFrameBytes, minQueuedBytes = 32 << 10, 256 << 10
	// maxQueueAge is the time after which a queued frame is dropped.
	maxQueueAge = 2 * time.Second
	// These bound the delay between failed dials, which a connection from the peer ends.
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// idleTimeout is the time after which an unused additional connection closes.
	idleTimeout = 30 * time.Second
)

type queuedFrame struct {
	frame
	queuedAt time.Duration
}

// connection is the sending end of one TCP connection, which it dials on demand.
// The caller of send writes to the socket itself while the kernel accepts all
// data; a writer goroutine exists only during a backlog. peer.mutex guards all
// mutable fields.
type connection struct {
	peer         *peer
	kind         connectionKind
	isAdditional bool // Opened for redundancy; closes after idleTimeout.

	// socket is dialedSocket or an accepted duplex socket. Both are nil while disconnected.
	socket, dialedSocket *socket

	isRemoved   bool // From the rotation. A dial that is in progress closes its socket.
	isDialing   bool
	isWriting   bool // The writer goroutine owns socket.
	redialAt    time.Duration
	backoff     dialer.Backoff
	queue       []queuedFrame
	queuedBytes int
	takenAt     time.Duration   // When the writer goroutine last took frames from queue.
	inFlight    []inFlightFrame // Of socket, oldest first.

	lastUsedAt  time.Duration
	packetCount int // Since the rotation last selected this connection.
}

func (c *connection) sendFrame(f frame, now time.Duration) {
	c.lastUsedAt = now
	c.startDial(now)
	if c.socket != nil && !c.isWriting && c.kind == kindFrames && len(f.payload) <= maxBatchBytes {
		if c.countFrame(f); !c.socket.tryWriteFrame(f) {
			c.startWriter()
		}
		return
	}
	c.dropExpiredFrames(now)
	if c.socket == nil && !c.isDialing || c.queuedBytes >= c.getQueueLimit(f) {
		c.peer.transport.counters.droppedFrames.Add(1)
		return
	}
	if c.hasCopyInFlight(f) {
		return
	}
	if len(f.payload) <= wire.MaxReusedFrameBytes {
		f.payload = slices.Clone(f.payload)
	}
	c.queue = append(c.queue, queuedFrame{f, now})
	c.addQueuedBytes(f.getWireBytes())
	c.startWriter()
}

// getQueueLimit returns the queue size from which f is dropped. No queue takes more than
// all leave unused, so any number of stalled peers leave memory for the others.
func (c *connection) getQueueLimit(f frame) int {
	t := c.peer.transport
	if len(f.payload) <= maxSmallFrameBytes {
		return maxQueuedBytes
	}
	return min(max(t.config.QueueBytes-int(t.counters.queuedBytes.Load()), minQueuedBytes), maxQueuedBytes)
}

func (c *connection) countFrame(f frame) {
	counters := &c.peer.transport.counters
	counters.sentFrames.Add(1)
	counters.sentBytes.Add(uint64(f.getWireBytes()))
	if c.peer.isRemote {
		counters.remoteSentBytes.Add(uint64(f.getWireBytes()))
	}
}

func (c *connection) addQueuedBytes(count int) {
	c.queuedBytes += count
	c.peer.transport.counters.queuedBytes.Add(int64(count))
}

func (c *connection) popFrame() frame {
	first := c.queue[0].frame
	c.queue[0] = queuedFrame{}
	c.queue = c.queue[1:]
	c.addQueuedBytes(-first.getWireBytes())
	return first
}

func (c *connection) dropExpiredFrames(now time.Duration) {
	if c.kind == kindBulk && now-c.takenAt <= maxQueueAge { // A slow link loses nothing while it makes progress.
		return
	}
	for len(c.queue) > 0 && now-c.queue[0].queuedAt > maxQueueAge {
		c.popFrame()
		c.peer.transport.counters.droppedFrames.Add(1)
	}
}

// startDial dials unless the connection is open, dialing or backing off.
func (c *connection) startDial(now time.Duration) {
	if c.socket == nil && !c.isDialing && now >= c.redialAt {
		c.isDialing = c.peer.transport.startGoroutine(c.runConnection)
	}
}

// runConnection dials, and resets the state when the dial or the socket fails.
func (c *connection) runConnection() {
	transport, mutex := c.peer.transport, &c.peer.mutex
	if socket, err := transport.dialPeer(transport.ctx, c.peer, hello{kind: c.kind, isDuplex: c.offersDuplex()}); err == nil {
		c.serveSocket(socket)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if c.socket != nil {
		c.socket.close()
	}
	if c == &c.peer.primary {
		c.peer.confirmBulkConnection()
	}
	transport.counters.droppedFrames.Add(uint64(len(c.queue)))
	c.addQueuedBytes(-c.queuedBytes)
	c.socket, c.dialedSocket, c.isDialing, c.isWriting, c.queue, c.inFlight = nil, nil, false, false, nil, nil
	c.redialAt = hrtimer.Now() + c.backoff.GetNextDelay()
}

// serveSocket sends on a dialed socket until that closes.
func (c *connection) serveSocket(socket *socket) {
	p := c.peer
	defer func() { _ = socket.Close() }()
	var closed <-chan struct{}
	if socket.isDuplex {
		if closed = p.transport.poller.addReceiver(p.transport.newReceiver(socket, p, c.kind)); closed == nil {
			return
		}
	}
	p.mutex.Lock()
	c.socket, c.dialedSocket, c.isDialing = socket, socket, false
	c.backoff.Reset()
	if p.adoptDuplexSocket(); c.isRemoved {
		socket.close()
	} else if len(c.queue) > 0 {
		c.startWriter()
	}
	p.mutex.Unlock()
	if socket.isDuplex {
		<-closed
	} else {
		c.waitUntilClosed(socket)
	}
}

// waitUntilClosed relies on the accepting end sending nothing after its hello.
func (c *connection) waitUntilClosed(socket *socket) {
	for isIdle := false; !isIdle; {
		if c.isAdditional && socket.SetReadDeadline(time.Now().Add(idleTimeout)) != nil {
			return
		}
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		c.peer.mutex.Lock()
		isIdle = hrtimer.Now()-c.lastUsedAt >= idleTimeout
		c.peer.mutex.Unlock()
	}
}

func (c *connection) startWriter() {
	if socket := c.socket; socket != nil && !c.isWriting {
		c.isWriting = true
		c.peer.transport.startGoroutine(func() { c.writeBacklog(socket) })
	}
}

func (c *connection) writeBacklog(socket *socket) {
	for socket.flushPending() == nil {
		batch := c.takeBatch(socket)
		if len(batch) == 0 {
			return
		}
		for _, f := range batch {
			if c.countFrame(f); socket.appendFrame(f) != nil {
				socket.close()
				return
			}
		}
	}
	socket.close()
}

// takeBatch dequeues frames for socket. If it returns none, the writer goroutine
// no longer owns socket.
func (c *connection) takeBatch(socket *socket) (batch []frame) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	if c.socket != socket {
		return nil
	}
	now := hrtimer.Now()
	c.dropExpiredFrames(now)
	c.takenAt = now
	for initialBytes := c.queuedBytes; len(c.queue) > 0 && initialBytes-c.queuedBytes < maxBatchBytes; {
		batch = append(batch, c.popFrame())
	}
	if c.trackBatch(batch); len(batch) == 0 {
		c.isWriting, c.queue = false, nil
	}
	return batch
}
