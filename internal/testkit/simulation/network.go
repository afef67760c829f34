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
	return forward && backward
}

func (n *network) sendFrame(from, to topology.NodeID, data []byte) {
	c := n.cluster
	if n.observeFrame != nil {
		n.observeFrame(from, to, data)
	}
	open, delay := n.getLinkState(from, to)
	if !open || c.drawBool(n.frameFaults.Loss) {
		return
	}
	if slices.Contains(n.uninformedHosts, c.hosts[to]) && !slices.Contains(n.uninformedHosts, c.hosts[from]) {
		if data = c.removeHeartbeats(data); data == nil {
			return
		}
	}
	delay += c.profile.Delays[c.layout.GetRegion(from)][c.layout.GetRegion(to)]
	n.scheduleDelivery(from, to, data, delay, n.frameFaults.LongDelay)
	if c.drawBool(n.frameFaults.Duplicate) {
		n.scheduleDelivery(from, to, data, delay, 0.3)
	}
}

func (n *network) scheduleDelivery(from, to topology.NodeID, data []byte, delay time.Duration, longDelayProbability float64) {
	c := n.cluster
	delay += c.drawExponential(time.Duration(float64(delay) * c.profile.Jitter))
	if c.drawBool(longDelayProbability) {
		delay += c.drawLogUniform(10*time.Millisecond, maxFrameDelay)
	}
	c.scheduleEvent(delay, func() {
		receiver := c.hosts[to]
		// While a replaced process still runs, each frame reaches one of the two.
		if receiver.replaced != nil && c.drawBool(receiver.replacedShare) {
			receiver.replaced.receiveFrame(from, data)
		} else if receiver.process != nil {
			receiver.process.receiveFrame(from, data)
		}
	})
}
