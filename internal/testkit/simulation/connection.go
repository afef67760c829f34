package simulation

import (
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// dialRoundTripCount covers the handshakes of TCP, TLS and package transport.
const dialRoundTripCount = 3

// windowLimits bounds the unacknowledged bytes of a connection.
type windowLimits struct{ InitialBytes, MaxBytes int }

// connectionKey names processes and not nodes, so a restart of either end needs a new connection.
type connectionKey struct {
	from, to *process
	isBulk   bool
}

// connection models package transport on TCP without packet loss: frames queue during the dial,
// arrive in order, and are limited by a congestion window in slow start.
type connection struct {
	connectionKey
	isOpen bool
	queue  [][]byte
	// sentBytes of the first frame in queue have left.
	sentBytes, inFlightBytes, maxInFlightBytes, windowBytes int
	lastArrivalTime                                         time.Duration
}

// sendOnConnection dials if necessary. It drops the frame if no process listens.
func (n *network) sendOnConnection(from *process, to topology.NodeID, data []byte, isBulk bool) {
	key := connectionKey{from, n.cluster.chooseReceiver(from, to), isBulk}
	if key.to == nil {
		return
	}
	c := n.getOrDialConnection(key)
	c.queue = append(c.queue, data)
	c.sendSegments()
}

func (n *network) getOrDialConnection(key connectionKey) *connection {
	c, from := n.connections[key], key.from
	if c == nil {
		c = &connection{connectionKey: key, windowBytes: n.cluster.profile.Window.InitialBytes}
		n.connections[key] = c
		from.scheduleEvent(2*dialRoundTripCount*c.getDelay(), func() {
			c.isOpen = true
			if c.sendSegments(); from.layout.GetRegion(from.id) != from.layout.GetRegion(key.to.id) {
				n.getOrDialConnection(connectionKey{from, key.to, true})
			}
		})
	}
	return c
}

func (c *connection) getDelay() time.Duration { return c.from.network.getDelay(c.from.id, c.to.id) }

func (c *connection) sendSegments() {
	for p := c.from; c.isOpen && len(c.queue) > 0 && c.inFlightBytes < c.windowBytes && !p.stopped; {
		data, delay := c.queue[0], c.getDelay()
		size := min(len(data)-c.sentBytes, c.windowBytes-c.inFlightBytes)
		c.sentBytes, c.inFlightBytes = c.sentBytes+size, c.inFlightBytes+size
		c.maxInFlightBytes = max(c.maxInFlightBytes, c.inFlightBytes)
		c.lastArrivalTime = max(c.lastArrivalTime, p.now+p.network.addJitter(delay))
		if c.sentBytes == len(data) {
			c.queue, c.sentBytes = c.queue[1:], 0
			p.scheduleEvent(c.lastArrivalTime-p.now, func() {
				if !c.to.stopped && p.network.canReach(p, c.to) {
					c.to.receiveFrame(p.id, data)
				}
			})
		}
		if p.layout.GetRegion(p.id) == p.layout.GetRegion(c.to.id) { // No window limits such a short link.
			c.inFlightBytes = 0
			continue
		}
		p.scheduleEvent(c.lastArrivalTime+delay-p.now, func() { c.acknowledgeSegment(size) })
	}
}

// acknowledgeSegment grows the window as Linux does: only to twice what the sender has used.
func (c *connection) acknowledgeSegment(size int) {
	if c.inFlightBytes -= size; c.windowBytes < 2*c.maxInFlightBytes {
		c.windowBytes = min(c.windowBytes+size, c.from.profile.Window.MaxBytes)
	}
	c.sendSegments()
}
