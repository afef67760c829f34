package emulation

import (
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// Emulator applies Settings to one node. It implements transport.Emulator and is
// safe for concurrent use.
type Emulator struct {
	layout    topology.Layout
	self      topology.NodeID
	clock     *Clock
	scheduler *scheduler
	settings  atomic.Pointer[Settings]
	linkCount atomic.Uint64
}

// New returns the Emulator of node self. The caller must Close it.
func New(layout topology.Layout, self topology.NodeID, settings Settings) (*Emulator, error) {
	emulator := &Emulator{layout: layout, self: self, clock: NewClock(ClockError{})}
	err := emulator.Update(settings)
	if err != nil {
		return nil, err
	}
	if emulator.scheduler, err = startScheduler(); err != nil {
		return nil, err
	}
	return emulator, nil
}

// Update replaces the settings. Frames in flight keep their arrival time.
func (e *Emulator) Update(settings Settings) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	var clockError ClockError
	if int(e.self) < len(settings.Clocks) {
		clockError = settings.Clocks[e.self]
	}
	e.clock.SetError(clockError)
	e.settings.Store(new(settings.Clone()))
	return nil
}

// GetClock returns the node's clock, which follows every Update.
func (e *Emulator) GetClock() *Clock { return e.clock }

// SetManualDelivery selects whether frames wait for DeliverDueFrames instead of
// being delivered by a timer.
func (e *Emulator) SetManualDelivery(isManual bool) { e.scheduler.setManual(isManual) }

// DeliverDueFrames delivers the frames whose arrival time has passed.
func (e *Emulator) DeliverDueFrames() { e.scheduler.deliverDue() }

// IsPartitioned reports whether either direction between this node and peer is dropped.
func (e *Emulator) IsPartitioned(peer topology.NodeID) bool {
	network := &e.settings.Load().Network
	local, remote := e.layout.GetRegion(e.self), e.layout.GetRegion(peer)
	return network.isPartitioned(local, remote) || network.isPartitioned(remote, local)
}

// FrameHandler takes a frame with its hrtimer.Now at the sender. tag is opaque.
type FrameHandler = func(sentAt time.Duration, tag uint64, payload []byte)

// OpenLink models the receiving end of one TCP connection from a peer, on which
// each payload has a header of headerBytes. The result takes the connection's
// frames in order, and passes each to deliver at its arrival time, or never if a
// partition drops it. The deliver calls of an Emulator run one at a time.
func (e *Emulator) OpenLink(from topology.NodeID, headerBytes int, deliver FrameHandler) FrameHandler {
	l := e.newLink(from)
	l.headerBytes, l.queue.deliver = headerBytes, deliver
	return l.scheduleFrame
}

// Close discards the frames in flight.
func (e *Emulator) Close() { e.scheduler.close() }
