package wire

import (
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// ClockSample is the part of a heartbeat from which clocks and delays follow.
type ClockSample struct {
	Boot      uint64        // Identifies the sender's monotonic clock.
	Monotonic time.Duration // The sender's monotonic clock.
	// The sender's wall clock, base clock and measurement of the reference time at
	// the same instant. Each is 0 if it is unknown or the receiver does not use it.
	Wall, Base, Reference time.Duration
	Settled               bool // Base has ended its start-up and no longer steps to wall clocks.
	// MinTransit is the recent minimum of receive time minus send time, in the
	// two monotonic clocks, of heartbeats from the receiver's boot PeerBoot.
	PeerBoot   uint64
	MinTransit time.Duration
	// Delay and Jitter describe frames from the receiver to the sender, in
	// cluster time. They are valid if HasDelay.
	HasDelay      bool
	Delay, Jitter time.Duration
}

// Progress is the position of a replica in its group's slots.
type Progress struct {
	Delivered state.Slot // Decided and passed to execution.
	Executed  state.Slot // Every attempt up to here has all its reports.
	Applied   state.Slot // Visible in the store, slot records included.
	Durable   state.Slot
	// Backlogged is set if execution holds too much to accept new requests.
	Backlogged bool
	// Saturated is set if execution was short of CPU since the last heartbeat.
	Saturated bool
}

// GroupStatus is what a region knows about one replica group.
type GroupStatus struct {
	MajorityDurable state.Slot // A majority of the replicas has durably applied it.
	Blocked         bool       // It has no quorum or a backlogged majority.
	Saturated       bool       // A majority of the replicas is saturated.
}

// Heartbeat is sent periodically within a group and within a region.
type Heartbeat struct {
	Clock    ClockSample
	Progress Progress
	// RoundTrips, by region, and CloseDelay are as in protocol.Peers.
	RoundTrips [topology.MaxRegionCount]time.Duration
	CloseDelay time.Duration
	// Groups has one element per group for a peer in the sender's group, and
	// otherwise only the sender's own group.
	Groups []GroupStatus
}

func (*Heartbeat) getKind() messageKind { return kindHeartbeat }

func (m *Heartbeat) code(c *coder) {
	codec.Fixed64(&c.Coder, &m.Clock.Boot)
	codec.Fixed64(&c.Coder, &m.Clock.PeerBoot)
	codec.Bool(&c.Coder, &m.Clock.HasDelay)
	codec.Bool(&c.Coder, &m.Clock.Settled)
	for _, duration := range [...]*time.Duration{
		&m.Clock.Monotonic, &m.Clock.Wall, &m.Clock.Base, &m.Clock.Reference, &m.Clock.MinTransit, &m.Clock.Delay, &m.Clock.Jitter,
	} {
		codec.Varint(&c.Coder, duration)
	}
	for _, slot := range [...]*state.Slot{&m.Progress.Delivered, &m.Progress.Executed, &m.Progress.Applied, &m.Progress.Durable} {
		c.codeSlot(slot)
	}
	codec.Bool(&c.Coder, &m.Progress.Backlogged)
	codec.Bool(&c.Coder, &m.Progress.Saturated)
	for i := range m.RoundTrips {
		codec.Uvarint(&c.Coder, &m.RoundTrips[i])
	}
	codec.Uvarint(&c.Coder, &m.CloseDelay)
	codec.Length(&c.Coder, &m.Groups)
	c.Require(len(m.Groups) == 1 || len(m.Groups) == c.layout.GroupCount, "heartbeat has the wrong number of groups")
	for i := range m.Groups {
		c.codeSlot(&m.Groups[i].MajorityDurable)
		codec.Bool(&c.Coder, &m.Groups[i].Blocked)
		codec.Bool(&c.Coder, &m.Groups[i].Saturated)
	}
}
