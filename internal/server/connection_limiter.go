package server

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/api"
)

const (
	// minEvictionIdleTime is how long a connection must have carried no data to be
	// closed in favor of a new one.
	minEvictionIdleTime = time.Second
	// evictionSampleCount bounds the system calls that choosing that connection takes.
	evictionSampleCount = 64
)

// connectionLimiter bounds the open connections of several listeners. At the
// bound it closes an idle connection, or else the new one.
//
// It does not wrap connections, because gRPC sets socket options only on a
// *net.TCPConn. It asks the socket whether it is closed or idle.
type connectionLimiter struct {
	maxCount                   int
	refusedCount, evictedCount atomic.Uint64

	mutex       sync.Mutex
	connections map[*net.TCPConn]*limitedListener // Includes closed ones until the next sweep.
	sweepCount  int                               // The size of connections that triggers a sweep.
}

// limitedListener is a listener whose connections count against a connectionLimiter.
type limitedListener struct {
	net.Listener
	limiter   *connectionLimiter
	openCount int // Guarded by limiter.mutex.
}

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{maxCount: maxCount, connections: map[*net.TCPConn]*limitedListener{}}
}

func (c *connectionLimiter) openListener(address string) (net.Listener, error) {
	listener, err := listenOnAddress(address)
	if err != nil {
		return nil, err
	}
	return &limitedListener{Listener: listener, limiter: c}, nil
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.limiter.admitConnection(connection.(*net.TCPConn), l) {
			return connection, nil
		}
		l.limiter.refusedCount.Add(1)
		_ = connection.Close() // Nothing was written.
	}
}

func (c *connectionLimiter) admitConnection(connection *net.TCPConn, listener *limitedListener) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// No listener takes the last eighth, so that busy clients leave room for health checks.
	hasFullShare := func() bool { return listener.openCount >= c.maxCount*7/8 }
	isFull := func() bool { return hasFullShare() || len(c.connections) >= c.maxCount }
	if isFull() || len(c.connections) >= c.sweepCount {
		c.removeClosed()
	}
	if isFull() {
		idle := c.findIdlest(func(owner *limitedListener) bool { return owner == listener || !hasFullShare() })
		if idle == nil {
			return false
		}
		c.evictedCount.Add(1)
		c.closeConnection(idle)
	}
	c.connections[connection] = listener
	listener.openCount++
	return true
}

func (c *connectionLimiter) removeClosed() {
	for connection := range c.connections {
		if socket, err := connection.SyscallConn(); err != nil || socket.Control(func(uintptr) {}) != nil {
			c.closeConnection(connection)
		}
	}
	c.sweepCount = 2*len(c.connections) + evictionSampleCount
}

// findIdlest returns the connection to evict among a random sample, or nil. It
// prefers one that has never sent anything.
func (c *connectionLimiter) findIdlest(isEligible func(owner *limitedListener) bool) (idlest *net.TCPConn) {
	longest, sampleCount := minEvictionIdleTime, 0
	for connection, owner := range c.connections {
		if !isEligible(owner) {
			continue
		}
		if idleTime, isUnused := getIdleTime(connection); isUnused && idleTime >= minEvictionIdleTime {
			return connection
		} else if idleTime >= longest {
			idlest, longest = connection, idleTime
		}
		if sampleCount++; sampleCount == evictionSampleCount {
			break
		}
	}
	return idlest
}

func (c *connectionLimiter) closeConnection(connection *net.TCPConn) {
	_ = connection.Close() // Its server may have closed it already.
	c.connections[connection].openCount--
	delete(c.connections, connection)
}

// closeConnectionFrom closes the connection whose RemoteAddr returned remote.
func (c *connectionLimiter) closeConnectionFrom(remote net.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection := range c.connections {
		if connection.RemoteAddr() == remote {
			c.closeConnection(connection)
		}
	}
}

// sendState is the kernel's view of the outgoing direction of a connection.
type sendState struct {
	idleTime, roundTripTime time.Duration
	isQueueEmpty            bool
}

func getSendState(connection *net.TCPConn) sendState {
	return sendState{getSendIdleTime(connection), getRoundTripTime(connection), isSendQueueEmpty(connection)}
}

// isStalled reports whether the link cannot explain a reply without progress for stallTime. A client that reads at once
// extends its window one roundTripTime after a transmission, just after the acknowledgement that empties the queue.
func (s sendState) isStalled(stallTime time.Duration) bool {
	return s.idleTime >= stallTime+s.roundTripTime || s.isQueueEmpty && s.roundTripTime < stallTime/2
}

// closeStalledConnections implements api.Options.CloseStalledConnections.
func (c *connectionLimiter) closeStalledConnections(ids map[api.ConnectionID]bool, cutoff time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection := range c.connections {
		if ids[api.GetConnectionID(connection)] && getSendState(connection).isStalled(time.Since(cutoff)) {
			c.closeConnection(connection)
		}
	}
}

// closeConnections closes all connections, or only those that have sent nothing.
func (c *connectionLimiter) closeConnections(onlyUnused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection := range c.connections {
		if _, isUnused := getIdleTime(connection); isUnused || !onlyUnused {
			c.closeConnection(connection)
		}
	}
}
