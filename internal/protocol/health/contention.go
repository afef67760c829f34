package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
)

const (
	// minQueuedShare is the share of a region's nodes at which a slot waits for execution, on average over
	// queuedShareMemory, from which the region is near its capacity. See journal/amplification-near-capacity.md.
	minQueuedShare    = 0.24
	queuedShareMemory = 250 * time.Millisecond
	// One slow node per region, or any number in a minority of the regions, is a fault and not contention.
	minSlowCount = 2
	// contentionHold prevents frequent changes, because each end of contention causes reshares.
	contentionHold = time.Second
)

// contention is the state behind View.IsContended.
type contention struct {
	queuedShare          float64
	updatedAt, expiresAt time.Duration
}

func (m *Monitor) updateContention(view *protocol.View) {
	c, state := m.context, &m.contention
	queuedCount := 0
	for group := range c.Layout.ListActiveGroups() {
		if peer := &m.row[group]; group == c.Group && m.getQueueDelay() > 0 || group != c.Group && m.isActive(peer) && peer.heartbeat.QueueDelay > 0 {
			queuedCount++
		}
	}
	weight := min(float64(c.Now-state.updatedAt)/float64(queuedShareMemory), 1)
	state.queuedShare += weight * (float64(queuedCount)/float64(c.Layout.CountActiveGroups()) - state.queuedShare)
	if state.updatedAt = c.Now; state.queuedShare >= minQueuedShare && m.countSlowRegions(view) > c.Layout.RegionCount/2 {
		state.expiresAt = c.Now + contentionHold
	}
	view.IsContended = c.Now < state.expiresAt
}

// countSlowRegions returns the number of regions with at least minSlowCount slow nodes.
func (m *Monitor) countSlowRegions(view *protocol.View) (regionCount int) {
	layout := m.context.Layout
	for region := range layout.RegionCount {
		slowCount := 0
		for group := range layout.ListActiveGroups() {
			if view.Health[layout.GetNode(region, group)] == wire.Slow {
				slowCount++
			}
		}
		if slowCount >= minSlowCount {
			regionCount++
		}
	}
	return regionCount
}
