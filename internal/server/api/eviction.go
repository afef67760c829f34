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
	stallCheckCount      = 5
	evictionPollInterval = readerStallTime / stallCheckCount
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

// evictStalledReaders runs until Close. It measures readerStallTime in its own checks, so that a pause of this process counts against no client.
func (s *Service) evictStalledReaders(closeStalledConnections func(map[ConnectionID]bool, time.Time)) {
	pools := []*memoryPool{s.memory.calls, s.memory.largeCalls, s.memory.results, s.memory.smallResults}
	var checkTimes [stallCheckCount]time.Time
	for index := 0; ; index = (index + 1) % stallCheckCount {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(evictionPollInterval):
		}
		cutoff := checkTimes[index]
		checkTimes[index] = time.Now()
		if !slices.ContainsFunc(pools, func(pool *memoryPool) bool { return pool.blockedCount.Load() > 0 }) {
			continue
		}
		if ids := s.findEvictableConnections(cutoff); len(ids) > 0 {
			closeStalledConnections(ids, cutoff)
		}
	}
}

// findEvictableConnections returns those with a reply that was queued before cutoff, except the one with
// the oldest. Behind a proxy a slow reader can seem stalled, and such readers must not evict each other forever.
func (s *Service) findEvictableConnections(cutoff time.Time) map[ConnectionID]bool {
	ids, oldestID, oldestTime := map[ConnectionID]bool{}, ConnectionID{}, time.Now()
	for sender, id := range s.replySenders.Range {
		if queuedAt := sender.(replySender).getOldestReplyTime(); !queuedAt.IsZero() && queuedAt.Before(cutoff) {
			if ids[id.(ConnectionID)] = true; queuedAt.Before(oldestTime) {
				oldestID, oldestTime = id.(ConnectionID), queuedAt
			}
		}
	}
	delete(ids, oldestID)
	return ids
}
