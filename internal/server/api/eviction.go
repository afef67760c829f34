package api

import (
	"net"
	"slices"
	"time"
)

// A reply that is partly sent keeps its memory until its client reads or its connection closes. Shares
// of a pool cannot help against any number of clients that stop reading, so those lose their connections.

const (
	// readerStallTime is how long a connection with an unsent reply may send nothing while others wait for memory.
	readerStallTime      = 500 * time.Millisecond
	evictionPollInterval = readerStallTime / 5
)

// ConnectionID identifies a TCP connection by the String of each of its addresses.
type ConnectionID struct{ localAddress, remoteAddress string }

// GetConnectionID returns the ID of conn.
func GetConnectionID(conn net.Conn) ConnectionID {
	return ConnectionID{conn.LocalAddr().String(), conn.RemoteAddr().String()}
}

// replySender is a gRPC connection or an httpReply.
type replySender interface {
	// getOldestReplyTime returns when the oldest message that is not completely sent was queued, or the zero Time.
	getOldestReplyTime() time.Time
}

// httpReply is a response that a handler is writing.
type httpReply struct{ startedAt time.Time }

func (r *httpReply) getOldestReplyTime() time.Time { return r.startedAt }

// evictStalledReaders runs until Close.
func (s *Service) evictStalledReaders(closeStalledConnections func(map[ConnectionID]bool, time.Duration)) {
	pools := []*memoryPool{s.memory.calls, s.memory.largeCalls, s.memory.results, s.memory.smallResults}
	for ticks := time.Tick(evictionPollInterval); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
		}
		if !slices.ContainsFunc(pools, func(pool *memoryPool) bool { return pool.blockedCount.Load() > 0 }) {
			continue
		}
		if ids := s.findEvictableConnections(); len(ids) > 0 {
			closeStalledConnections(ids, readerStallTime)
		}
	}
}

// findEvictableConnections returns those with a reply that is older than readerStallTime, except the one with
// the oldest. Behind a proxy a slow reader can seem stalled, and such readers must not evict each other forever.
func (s *Service) findEvictableConnections() map[ConnectionID]bool {
	ids, oldestID, oldestTime := map[ConnectionID]bool{}, ConnectionID{}, time.Now()
	for sender, id := range s.replySenders.Range {
		if queuedAt := sender.(replySender).getOldestReplyTime(); !queuedAt.IsZero() && time.Since(queuedAt) >= readerStallTime {
			if ids[id.(ConnectionID)] = true; queuedAt.Before(oldestTime) {
				oldestID, oldestTime = id.(ConnectionID), queuedAt
			}
		}
	}
	delete(ids, oldestID)
	return ids
}
