package simulation

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// serverTunnel is the network stack of a virtual machine. It passes all traffic in order, and stalls independently
// of the server's threads, so the server cannot tell its stalls from those of a peer.
type serverTunnel struct {
	stalledUntil time.Duration
	// lastArrivalTimes is by receiver.
	lastArrivalTimes map[topology.NodeID]time.Duration
	// These have arrived, and await a tick.
	unreadFrames []protocol.Envelope
	unreadCalls  []*call
}

// getSendDelay returns the time after which data that is sent now has crossed a link with linkDelay.
func (t *serverTunnel) getSendDelay(now, linkDelay time.Duration) time.Duration {
	return max(t.stalledUntil-now, 0) + linkDelay
}

// getFrameDelay is getSendDelay for a frame, which passes no earlier one.
func (t *serverTunnel) getFrameDelay(now time.Duration, to topology.NodeID, linkDelay time.Duration) time.Duration {
	arrivalTime := max(t.lastArrivalTimes[to], now+t.getSendDelay(now, linkDelay))
	t.lastArrivalTimes[to] = arrivalTime
	return arrivalTime - now
}

// getClientDelay returns the one-way delay between the process and a client in its region.
func (p *process) getClientDelay() time.Duration {
	region := p.layout.GetRegion(p.id)
	return p.profile.Delays[region][region]
}
