package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// GroupHeartbeatInterval is the period of heartbeats within a group.
	GroupHeartbeatInterval = 100 * time.Millisecond
	// MaxClockLead bounds how far ahead of a majority of its group a replica
	// closes slots. A closed slot stays closed when the clock is corrected.
	MaxClockLead = 2 * time.Second
	// missedHeartbeatLimit is the number of periods after which a peer is silent.
	missedHeartbeatLimit = 3
	// maxHealthyLag is how far a replica may trail before others stand in for it.
	maxHealthyLag = 400 * time.Millisecond
)

// Peer is what a node has last heard from another.
type Peer struct {
	HeardAt  time.Duration // The last frame of any kind; valid if Heard.
	Heard    bool
	Progress wire.Progress
	// Lag is how far Progress.Delivered trailed that of this node when it arrived;
	// for this node, that of its group peers. Overload of all nodes adds no lag.
	Lag time.Duration
	// ClockOffset is the peer's cluster time minus the local monotonic time, as
	// of its last synchronized frame, or 0.
	ClockOffset time.Duration
}

// Peers is a node's view of the other nodes.
type Peers struct {
	context *Context
	Nodes   []Peer             // By NodeID.
	Groups  []wire.GroupStatus // By group.
	// RoundTrips holds the round trip to each region, 0 if unknown.
	RoundTrips [topology.MaxRegionCount]time.Duration
	// Delays holds the least time, by region, from stamping an attempt until the
	// end of a slot for which it arrives in time. Delay is the longest that counts.
	Delays [topology.MaxRegionCount]time.Duration
	Delay  time.Duration
	// Headroom is Delay with a margin for the usual jitter, and MaxJitter is how
	// much longer than usual a frame may take before its sender counts as paused.
	Headroom, MaxJitter time.Duration
	// CloseDelay is how long after its end this region closes a slot.
	CloseDelay time.Duration
}

func (p *Peers) initTables(c *Context) {
	p.context, p.Nodes, p.Groups = c, make([]Peer, c.Layout.NodeCount()), make([]wire.GroupStatus, c.Layout.GroupCount)
}

// GetHeartbeatInterval returns the period of heartbeats to and from peer.
// Outside the group it grows with the cluster, which keeps the rate per node
// at about 200 per second.
func (p *Peers) GetHeartbeatInterval(peer topology.NodeID) time.Duration {
	if p.context.Layout.GetGroup(peer) == p.context.Group {
		return GroupHeartbeatInterval
	}
	return min(max(GroupHeartbeatInterval, time.Duration(p.context.Layout.GroupCount)*5*time.Millisecond), time.Second)
}

// IsSilentFor reports whether no frame of peer arrived during the last duration.
func (p *Peers) IsSilentFor(peer topology.NodeID, duration time.Duration) bool {
	node := &p.Nodes[peer]
	return peer != p.context.Self && (!node.Heard || p.context.Now-node.HeardAt >= duration)
}

// IsResponsive reports whether the heartbeats of peer are arriving.
func (p *Peers) IsResponsive(peer topology.NodeID) bool {
	return !p.IsSilentFor(peer, missedHeartbeatLimit*p.GetHeartbeatInterval(peer))
}

// IsHealthy reports whether peer is responsive and not catching up.
func (p *Peers) IsHealthy(peer topology.NodeID) bool {
	return p.IsResponsive(peer) && p.Nodes[peer].Lag < maxHealthyLag
}

// IsClockConfirmed reports whether this node's cluster time is at most
// MaxClockLead ahead of that of a majority of its group.
func (p *Peers) IsClockConfirmed() bool {
	c, count := p.context, 1
	for region := range c.Layout.RegionCount {
		if region != c.Region && c.ClusterTime <= c.Now+p.Nodes[c.GetGroupPeer(region)].ClockOffset+MaxClockLead {
			count++
		}
	}
	return count > c.Layout.RegionCount/2
}

// GetMaxRoundTrip returns the round trip to the farthest region.
func (p *Peers) GetMaxRoundTrip() time.Duration { return slices.Max(p.RoundTrips[:]) }

// AppendNearestRegions appends the other regions in which this node's group
// peer is responsive, nearest first.
func (p *Peers) AppendNearestRegions(regions []int) []int {
	start := len(regions)
	for region := range p.context.Layout.RegionCount {
		if region != p.context.Region && p.IsResponsive(p.context.GetGroupPeer(region)) {
			regions = append(regions, region)
		}
	}
	slices.SortStableFunc(regions[start:], func(a, b int) int { return cmp.Compare(p.RoundTrips[a], p.RoundTrips[b]) })
	return regions
}
