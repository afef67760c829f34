package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// frameFaults holds the probability of each fault per frame.
type frameFaults struct {
	Loss      float64
	Duplicate float64
	// LongDelay delays a frame by up to maxFrameDelay, long enough to outlive
	// the incarnation that sent it.
	LongDelay float64
}

const maxFrameDelay = 4 * time.Second

// linkFault blocks or delays the directed links that it matches.
type linkFault struct {
	matches func(from, to topology.NodeID) bool
	delay   time.Duration // 0 drops the frames.
}

// network carries frames between hosts.
type network struct {
	cluster     *cluster
	frameFaults frameFaults
	linkFaults  []*linkFault
	connections map[connectionKey]*connection
	// processLinks, if not nil, are the only links that deliver frames.
	processLinks processLinks
	// uninformedHosts get no heartbeats from any other host.
	uninformedHosts []*host
	// observeFrame, if set, is called for every frame that a process sends.
	observeFrame func(from, to topology.NodeID, data []byte)
}

func (n *network) addLinkFault(delay time.Duration, matches func(from, to topology.NodeID) bool) (remove func()) {
	fault := &linkFault{matches, delay}
	n.linkFaults = append(n.linkFaults, fault)
	return func() {
		for i, other := range n.linkFaults {
			if other == fault {
				n.linkFaults = append(n.linkFaults[:i], n.linkFaults[i+1:]...)
				return
			}
		}
	}
}

// blockLinks drops the frames of the matching links until remove is called.
func (n *network) blockLinks(matches func(from, to topology.NodeID) bool) (remove func()) {
	return n.addLinkFault(0, matches)
}

// getLinkState returns whether the link carries frames, and its injected delay.
func (n *network) getLinkState(from, to topology.NodeID) (open bool, delay time.Duration) {
	for _, fault := range n.linkFaults {
		if fault.matches(from, to) {
			if fault.delay == 0 {
				return false, 0
			}
			delay += fault.delay
		}
	}
	return true, delay
}

func (n *network) isConnected(first, second topology.NodeID) bool {
	forward, _ := n.getLinkState(first, second)
	backward, _ := n.getLinkState(second, first)
	firstProcess, secondProcess := n.cluster.hosts[first].process, n.cluster.hosts[second].process
	return forward && backward && n.canReach(firstProcess, secondProcess) && n.canReach(secondProcess, firstProcess)
}

// canReach reports whether processLinks permits a frame from sender to receiver.
func (n *network) canReach(sender, receiver *process) bool {
	return n.processLinks == nil || n.processLinks.findReceiver(sender, n.cluster.hosts[receiver.id]) == receiver
}

func (n *network) sendFrame(sender *process, to topology.NodeID, data []byte, isBulk bool) {
	c, from := n.cluster, sender.id
	if n.observeFrame != nil {
		n.observeFrame(from, to, data)
	}
	if open, _ := n.getLinkState(from, to); !open || c.drawBool(n.frameFaults.Loss) {
		return
	}
	if h := c.hosts[from]; h.replacedPeers != nil && !h.sendsToAllPeers && slices.Contains(h.replacedPeers, c.hosts[to]) != (sender == h.replaced) {
		return
	}
	if slices.Contains(n.uninformedHosts, c.hosts[to]) && !slices.Contains(n.uninformedHosts, c.hosts[from]) {
		if data = c.removeHeartbeats(data); data == nil {
			return
		}
	}
	if c.profile.Window.MaxBytes > 0 {
		n.sendOnConnection(sender, to, data, isBulk)
		return
	}
	delay := n.getDelay(from, to)
	n.scheduleDelivery(sender, to, data, delay, n.frameFaults.LongDelay)
	if c.drawBool(n.frameFaults.Duplicate) {
		n.scheduleDelivery(sender, to, data, delay, 0.3)
	}
}

func (n *network) scheduleDelivery(sender *process, to topology.NodeID, data []byte, delay time.Duration, longDelayProbability float64) {
	c := n.cluster
	if delay = n.addJitter(delay); sender.threads != nil {
		delay = sender.threads.tunnel.getFrameDelay(c.now, to, delay)
	}
	if c.drawBool(longDelayProbability) {
		delay += c.drawLogUniform(10*time.Millisecond, maxFrameDelay)
	}
	c.scheduleEvent(delay, func() {
		if receiver := c.chooseReceiver(sender, to); receiver != nil {
			receiver.receiveFrame(sender.id, data)
		}
	})
}

// getDelay returns the one-way delay of a link, without jitter.
func (n *network) getDelay(from, to topology.NodeID) time.Duration {
	_, injected := n.getLinkState(from, to)
	return injected + n.cluster.profile.Delays[n.cluster.layout.GetRegion(from)][n.cluster.layout.GetRegion(to)]
}

func (n *network) addJitter(delay time.Duration) time.Duration {
	return delay + n.cluster.drawExponential(time.Duration(float64(delay)*n.cluster.profile.Jitter))
}

// chooseReceiver returns the process that gets a frame for id, or nil. While a replaced process
// still runs, each frame reaches one of the two.
func (c *cluster) chooseReceiver(sender *process, id topology.NodeID) *process {
	if links := c.network.processLinks; links != nil {
		return links.findReceiver(sender, c.hosts[id])
	}
	if h := c.hosts[id]; h.replaced != nil && (slices.Contains(h.replacedPeers, c.hosts[sender.id]) || c.drawBool(h.replacedShare)) {
		return h.replaced
	}
	return c.hosts[id].process
}
