package transport

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/dialer"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// A peer is logged once its dials have failed for longer than a usual restart takes, and then at an interval.
	firstDialWarningDelay = 10 * time.Second
	dialWarningInterval   = time.Minute
)

// peer holds the state for one other node.
type peer struct {
	transport *Transport
	id        topology.NodeID
	isRemote  bool // In another region.

	roundTrip atomic.Int64 // Nanoseconds, from the last handshake.
	// redundantUntil is the hrtimer.Now until which frames are sent with copies.
	redundantUntil atomic.Int64
	duplicates     duplicateFilter
	processes      processTracker
	delays         delayHistory // Guarded by lossDetector.mutex.

	mutex         sync.Mutex
	address       string
	primary, bulk connection
	rotation      rotation
	sequence      uint32
	// duplexSocket is the latest accepted duplex socket, until it closes or primary adopts it.
	duplexSocket *socket
	// nextDialWarningAt is 0 unless the last dial has failed.
	nextDialWarningAt time.Duration
}

func newPeer(transport *Transport, id topology.NodeID) *peer {
	config := &transport.config
	p := &peer{
		transport: transport, id: id,
		isRemote: config.Layout.GetRegion(id) != config.Layout.GetRegion(config.Self),
		// The receiver may remember sequence numbers from this node's previous process.
		sequence: rand.Uint32(),
	}
	p.primary = p.newConnection(kindFrames)
	p.bulk = p.newConnection(kindBulk)
	p.rotation = rotation{peer: p, connections: []*connection{&p.primary}}
	return p
}

func (p *peer) newConnection(kind connectionKind) connection {
	return connection{peer: p, kind: kind, backoff: dialer.Backoff{Min: minRedialDelay, Max: maxRedialDelay}}
}

func (p *peer) sendFrame(f frame, bulk bool) {
	now := hrtimer.Now()
	if p.isRemote && p.transport.lossDetector.isActive(now) {
		f.flags |= flagRequestsRedundancy
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case bulk:
		p.bulk.sendFrame(f, now)
	case p.primary.socket == nil || now >= time.Duration(p.redundantUntil.Load()):
		p.primary.sendFrame(f, now)
	default:
		p.sequence++
		f.flags, f.sequence = f.flags|flagHasCopies, p.sequence
		p.rotation.sendFrame(f, now)
	}
}

func (p *peer) getAddress() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.address
}

func (p *peer) setAddress(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if address == p.address {
		return
	}
	p.address = address
	for _, c := range append([]*connection{&p.bulk}, p.rotation.connections...) {
		c.redialAt = 0
		if c.socket != nil {
			c.socket.close()
		}
	}
}

// recordDial logs a lasting failure to resolve or connect to the peer's address. err is nil after a success.
func (p *peer) recordDial(err error, now time.Duration) {
	p.mutex.Lock()
	isWarningDue := false
	switch {
	case err == nil:
		p.nextDialWarningAt = 0
	case p.nextDialWarningAt == 0:
		p.nextDialWarningAt = now + firstDialWarningDelay
	case now >= p.nextDialWarningAt:
		p.nextDialWarningAt, isWarningDue = now+dialWarningInterval, true
	}
	p.mutex.Unlock()
	if isWarningDue {
		p.transport.config.Logger.Warn("peer dial failed", "peer_address", p.getAddress(), "error", err)
	}
}

// resetBackoff permits an immediate dial, because the peer is known to be up.
func (p *peer) resetBackoff() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.primary.redialAt, p.bulk.redialAt = 0, 0
}

// confirmBulkConnection follows a failure of the primary connection. The caller holds p.mutex.
//
// After a failed dial, the bulk connection would outlast a partition, and then wait for a retransmission timer that has
// backed off. After a broken connection, a firewall may have dropped both flows. An idle one is cheap
// to replace, but a busy one may hold a frame that a slow link has carried for seconds.
func (p *peer) confirmBulkConnection() {
	switch bulk := &p.bulk; {
	case bulk.socket == nil:
	case p.primary.socket == nil || !bulk.isWriting && bulk.socket.countUnacknowledgedBytes() == 0:
		bulk.socket.close()
	default:
		bulk.socket.closeUnlessAcknowledged(bulkConfirmationTimeout)
	}
}
