package listener

import (
	"cmp"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minEvictionIdleTime is how long a connection must have carried no data to be
	// closed in favor of a new one.
	minEvictionIdleTime = time.Second
	// evictionSampleCount bounds the system calls that choosing that connection takes.
	evictionSampleCount = 64
)

// Limiter bounds the open connections of several listeners. At the
// bound it closes an idle connection, or else the new one.
//
// It does not wrap connections, because gRPC sets socket options only on a
// *net.TCPConn. It asks the socket whether it is closed or idle.
type Limiter struct {
	refusedCount, evictedCount atomic.Uint64

	mutex                        sync.Mutex
	maxCount                     int // The lower of configuredCount and memoryCount.
	configuredCount, memoryCount int
	connections                  map[*net.TCPConn]*limitedListener // Includes closed ones until the next sweep.
	sweepCount                   int                               // The size of connections that triggers a sweep.
	stalls                       map[*net.TCPConn]stall            // Those that the last CloseStalledConnections has listed and left open.
}

// limitedListener is a listener whose connections count against a Limiter.
type limitedListener struct {
	net.Listener
	limiter   *Limiter
	openCount int // Guarded by limiter.mutex.
}

func NewLimiter(maxCount int) *Limiter {
	return &Limiter{maxCount: maxCount, configuredCount: maxCount, memoryCount: math.MaxInt, connections: map[*net.TCPConn]*limitedListener{}}
}

func (c *Limiter) OpenListener(address string) (net.Listener, error) {
	listener, err := ListenOnAddress(address)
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

func (c *Limiter) admitConnection(connection *net.TCPConn, listener *limitedListener) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasFullShare := func() bool { return listener.openCount >= c.getListenerShare() }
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

func (c *Limiter) removeClosed() {
	for connection := range c.connections {
		if socket, err := connection.SyscallConn(); err != nil || socket.Control(func(uintptr) {}) != nil {
			c.closeConnection(connection)
		}
	}
	c.sweepCount = 2*len(c.connections) + evictionSampleCount
}

// findIdlest returns the connection to evict among a random sample, or nil. It
// prefers one that has never sent anything.
func (c *Limiter) findIdlest(isEligible func(owner *limitedListener) bool) (idlest *net.TCPConn) {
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

func (c *Limiter) closeConnection(connection *net.TCPConn) {
	_ = connection.Close() // Its server may have closed it already.
	c.connections[connection].openCount--
	delete(c.connections, connection)
}

// CloseConnectionFrom closes the connection whose RemoteAddr returned remote.
func (c *Limiter) CloseConnectionFrom(remote net.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection := range c.connections {
		if connection.RemoteAddr() == remote {
			c.closeConnection(connection)
		}
	}
}

// CloseConnections closes all connections, or only those that have sent nothing.
func (c *Limiter) CloseConnections(onlyUnused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for connection := range c.connections {
		if _, isUnused := getIdleTime(connection); isUnused || !onlyUnused {
			c.closeConnection(connection)
		}
	}
}

// GetMaxCount returns the bound on open connections.
func (c *Limiter) GetMaxCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxCount
}

// SetMaxCount replaces the bound, and closes the connections that exceed it, the idlest first.
func (c *Limiter) SetMaxCount(maxCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.configuredCount = maxCount
	c.applyMaxCount()
}

// GetOpenCount returns the number of open connections.
func (c *Limiter) GetOpenCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeClosed()
	return len(c.connections)
}

// SetMemoryBound is a second SetMaxCount. The room for health checks is in addition to count.
func (c *Limiter) SetMemoryBound(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memoryCount = count + (count+6)/7
	c.applyMaxCount()
}

func (c *Limiter) applyMaxCount() {
	maxCount := min(c.configuredCount, c.memoryCount)
	if c.maxCount = maxCount; len(c.connections) <= c.getListenerShare() {
		return
	}
	c.removeClosed()
	idleTimes := make(map[*net.TCPConn]time.Duration, len(c.connections))
	for connection := range c.connections {
		idleTimes[connection], _ = getIdleTime(connection)
	}
	idlestFirst := slices.SortedFunc(maps.Keys(idleTimes), func(a, b *net.TCPConn) int { return cmp.Compare(idleTimes[b], idleTimes[a]) })
	evictWhile := func(isExcess func(owner *limitedListener) bool) {
		for _, connection := range idlestFirst {
			if owner := c.connections[connection]; owner != nil && isExcess(owner) {
				c.evictedCount.Add(1)
				c.closeConnection(connection)
			}
		}
	}
	evictWhile(func(owner *limitedListener) bool { return owner.openCount > c.getListenerShare() })
	evictWhile(func(*limitedListener) bool { return len(c.connections) > maxCount })
}

// getListenerShare keeps the last eighth from any one listener, so that busy clients leave room for health checks.
func (c *Limiter) getListenerShare() int { return c.maxCount * 7 / 8 }

// GetCloseCounts returns how many new connections were refused at the bound, and how many idle ones were evicted.
func (c *Limiter) GetCloseCounts() (refusedCount, evictedCount uint64) {
	return c.refusedCount.Load(), c.evictedCount.Load()
}
