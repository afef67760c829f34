package listener

import (
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/server/api"
)

// sendState is the kernel's view of the outgoing direction of a connection.
type sendState struct {
	idleTime, roundTripTime time.Duration
	isQueueEmpty            bool
	// hasUnsentData means that the link, or the peer's TCP window, limits the connection.
	hasUnsentData bool
	// These count from the start of the connection. writtenBytes may be too high, but never too low.
	writtenBytes, acknowledgedBytes uint64
}

// isStalled reports whether the link cannot explain a reply without progress for stallTime. A client that reads at once
// extends its window one roundTripTime after a transmission, just after the acknowledgement that empties the queue.
func (s sendState) isStalled(stallTime time.Duration) bool {
	return s.idleTime >= stallTime+s.roundTripTime || s.isQueueEmpty && s.roundTripTime < stallTime/2
}

// stall describes consecutive checks at which a connection had a reply without progress.
type stall struct {
	// endOffset is writtenBytes at the first check, and so is past all of the reply that the socket has.
	endOffset uint64
	// acknowledgedAt is the first check at which the peer had acknowledged endOffset, or the zero Time.
	acknowledgedAt time.Time
	checkedAt      time.Time
}

// recordCheck reports whether the connection is stalled, given a reply without progress from cutoff to now.
// Later small replies can keep the socket busy, so it applies isStalled to the data before endOffset alone.
func (s *stall) recordCheck(state sendState, cutoff, now time.Time) bool {
	if !s.checkedAt.After(cutoff) || state.hasUnsentData { // The reply may have progressed since, or may not be in the socket yet.
		*s = stall{endOffset: state.writtenBytes}
	} else if state.acknowledgedBytes >= s.endOffset && s.endOffset > 0 { // It is 0 if the system has no such counts.
		if s.acknowledgedAt.IsZero() {
			s.acknowledgedAt = now
		}
		state.isQueueEmpty, state.idleTime = true, max(state.idleTime, now.Sub(s.acknowledgedAt)+state.roundTripTime)
	}
	s.checkedAt = now
	return state.isStalled(now.Sub(cutoff))
}

// CloseStalledConnections implements api.Options.CloseStalledConnections.
func (c *Limiter) CloseStalledConnections(ids map[api.ConnectionID]bool, cutoff time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stalls := map[*net.TCPConn]stall{}
	for connection := range c.connections {
		if !ids[api.GetConnectionID(connection)] {
			continue
		}
		if current := c.stalls[connection]; current.recordCheck(getSendState(connection), cutoff, time.Now()) {
			c.closeConnection(connection)
		} else {
			stalls[connection] = current
		}
	}
	c.stalls = stalls
}
