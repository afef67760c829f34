package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
)

const (
	defaultCopyCount = 2
	// packetsPerTurn is the number of packets after which the rotation moves to
	// another connection. It equals TCP's initial congestion window.
	packetsPerTurn = 10
	packetBytes    = 1500
	// The second copies on a link have a budget. An overloaded receiver loses packets too, and twice the bytes would keep it overloaded.
	copyBytesPerSecond = 2 << 20
	copyBurstBytes     = copyBytesPerSecond / 8
	// maxConcurrentDials spreads the cost of a growing rotation over time.
	maxConcurrentDials = 8
	// duplicateWindow is the number of recent sequence numbers that a receiver
	// remembers. A copy that is later than that is delivered again.
	duplicateWindow = 2048
)

// rotation sends each frame on several of a peer's connections.
//
// A lost packet blocks everything behind it on its connection for more than a
// round trip. So a connection carries packetsPerTurn packets and then stays idle
// until any loss among them is repaired. A copy is then blocked only by the few
// packets of its own turn, and a frame only if all its copies are. The number of
// connections follows the link's packet rate. peer.mutex guards all fields.
type rotation struct {
	peer        *peer
	connections []*connection // The first is peer.primary.
	current     []*connection // One per copy; nil if too few are connected.
	copyBudget  protocol.TokenBucket
}

func (r *rotation) sendFrame(f frame, now time.Duration) {
	if r.current == nil {
		r.current = make([]*connection, r.peer.transport.config.Redundancy.CopyCount)
	}
	isSent := false
	for copyIndex, c := range r.current {
		if isSent && !r.copyBudget.Take(now, f.getWireBytes(), copyBytesPerSecond, copyBurstBytes) {
			return
		}
		if c == nil || c.socket == nil || c.packetCount >= packetsPerTurn {
			r.current[copyIndex] = nil
			if c = r.selectConnection(now); c == nil {
				continue
			}
			r.current[copyIndex], c.packetCount = c, 0
		}
		c.packetCount += (f.getWireBytes() + packetBytes - 1) / packetBytes
		c.sendFrame(f, now)
		isSent = true
	}
}

// selectConnection returns the first connection that has been idle for a loss
// recovery, so that surplus ones reach idleTimeout. If there is none, it dials
// another and returns the least recently used.
func (r *rotation) selectConnection(now time.Duration) (selected *connection) {
	recoveryTime := time.Duration(r.peer.roundTrip.Load()) * 5 / 4
	for _, c := range r.connections {
		switch {
		case c.socket == nil || slices.Contains(r.current, c):
		case !c.isWriting && now-c.lastUsedAt >= recoveryTime:
			return c
		case selected == nil || c.lastUsedAt < selected.lastUsedAt:
			selected = c
		}
	}
	r.dialConnection(now)
	return selected
}

func (r *rotation) dialConnection(now time.Duration) {
	var closed *connection
	dialCount := 0
	for _, c := range slices.Backward(r.connections) {
		if c.isDialing {
			dialCount++
		} else if c.socket == nil {
			closed = c
		}
	}
	if closed == nil && len(r.connections) < int(r.peer.transport.maxConnectionCount.Load()) {
		closed = new(r.peer.newConnection(kindFrames))
		closed.isAdditional = true
		r.connections = append(r.connections, closed)
	}
	if closed != nil && dialCount < maxConcurrentDials {
		closed.startDial(now)
	}
}

// SetMaxConnectionCount replaces Redundancy.MaxConnectionCount, and closes the connections beyond count, which must be positive.
func (t *Transport) SetMaxConnectionCount(count int) {
	t.maxConnectionCount.Store(int64(count))
	for _, p := range t.listPeers() {
		p.mutex.Lock()
		if r := &p.rotation; len(r.connections) > count {
			for _, c := range r.connections[count:] {
				if c.isRemoved = true; c.socket != nil {
					c.socket.close()
				}
			}
			r.connections, r.current = r.connections[:count], nil
		}
		p.mutex.Unlock()
	}
}

// duplicateFilter recognizes the copies of a peer's recent frames.
type duplicateFilter struct {
	mutex     sync.Mutex
	sequences *[duplicateWindow]uint32 // Allocated on first use.
}

// isReceived reports whether markReceived has recently recorded sequence.
func (d *duplicateFilter) isReceived(sequence uint32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sequences != nil && d.sequences[sequence%duplicateWindow] == sequence
}

// markReceived records sequence and reports whether it was new.
func (d *duplicateFilter) markReceived(sequence uint32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sequences == nil {
		// Only element 0 could mistake its zero value for a sequence number.
		d.sequences = &[duplicateWindow]uint32{0: 1}
	}
	element := &d.sequences[sequence%duplicateWindow]
	isNew := *element != sequence
	*element = sequence
	return isNew
}
