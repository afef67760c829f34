package api

import (
	"io"
	"net"
	"sync/atomic"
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
	// getStalledReplyTime returns when the oldest unsent message without progress since cutoff was queued, or the zero Time.
	getStalledReplyTime(cutoff time.Time) time.Time
}

// httpReply is the io.Writer of a response that a handler is writing.
type httpReply struct {
	destination io.Writer
	startedAt   time.Time
	// progressOffset is the time.Duration from startedAt to the end of the last write.
	progressOffset atomic.Int64
}

func (r *httpReply) Write(chunk []byte) (int, error) {
	defer func() { r.progressOffset.Store(int64(time.Since(r.startedAt))) }()
	return r.destination.Write(chunk)
}

func (r *httpReply) getStalledReplyTime(cutoff time.Time) time.Time {
	if r.startedAt.Add(time.Duration(r.progressOffset.Load())).Before(cutoff) {
		return r.startedAt
	}
	return time.Time{}
}

// evictStalledReaders runs until Close. It measures readerStallTime in its own checks, so that a pause of this process counts against no client.
func (s *Service) evictStalledReaders(closeStalledConnections func(map[ConnectionID]bool, time.Time)) {
	var checkTimes [stallCheckCount]time.Time
	for index := 0; ; index = (index + 1) % stallCheckCount {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(evictionPollInterval):
		}
		cutoff := checkTimes[index]
		checkTimes[index] = time.Now()
		if time.Since(checkTimes[(index+stallCheckCount-1)%stallCheckCount]) > 2*evictionPollInterval {
			continue // Sockets may have drained during a pause, and their writers have not run yet.
		}
		if !s.memory.hasBlockedCall() {
			continue
		}
		if ids := s.findEvictableConnections(cutoff); len(ids) > 0 {
			closeStalledConnections(ids, cutoff)
		}
	}
}

// findEvictableConnections returns those with a reply without progress since cutoff, except the one with
// the oldest. Behind a proxy a slow reader can seem stalled, and such readers must not evict each other forever.
func (s *Service) findEvictableConnections(cutoff time.Time) map[ConnectionID]bool {
	ids, oldestID, oldestTime := map[ConnectionID]bool{}, ConnectionID{}, time.Now()
	for sender, id := range s.replySenders.Range {
		if queuedAt := sender.(replySender).getStalledReplyTime(cutoff); !queuedAt.IsZero() {
			if ids[id.(ConnectionID)] = true; queuedAt.Before(oldestTime) {
				oldestID, oldestTime = id.(ConnectionID), queuedAt
			}
		}
	}
	delete(ids, oldestID)
	return ids
}
