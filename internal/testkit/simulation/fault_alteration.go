package simulation

import (
	"maps"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
)

// alteration is a stored value that differs on one replica. Until one is injected, any reported
// difference fails the run. Afterwards answers may be wrong, so the ledgers check nothing.
type alteration struct {
	// stopReplica is called for each replica that a majority has contradicted.
	stopReplica  func(h *host)
	disputeCount int
}

// alterValue changes the value of key in the store of h, and keeps its version. Its last write must be durable.
func (c *cluster) alterValue(h *host, key string, value []byte) {
	c.logf("node %d stores %q as %q", h.id, key, value)
	c.alteration = &alteration{stopReplica: func(h *host) { c.crashHost(h, 0) }}
	for _, altered := range [...]*store{h.disk.visible, h.disk.durable} {
		entry, found := altered.spaces[state.DataSpace][key]
		if !found {
			c.failf("node %d does not store the key %q durably", h.id, key)
		}
		entry.Value = value
		altered.spaces[state.DataSpace][key] = entry
	}
}

// handleContradiction stops the named replica as a server does: at once if it is p, and otherwise by a notice.
func (p *process) handleContradiction(contradiction divergence.Contradiction) {
	h := p.hosts[p.layout.GetNode(contradiction.Region, p.layout.GetGroup(p.id))]
	if p.alteration == nil {
		p.failf("false mismatch: node %d finds that a majority contradicts node %d at slot %d", p.id, h.id, contradiction.Slot)
	}
	delete(p.disk.provisionalEffects, contradiction.Region)
	stopped, delay := h.process, p.network.getDelay(p.id, h.id)
	if stopped == nil || p.disk.isQuarantined || stopped != p && !p.network.isConnected(p.id, h.id) {
		return
	}
	p.scheduleEvent(delay, func() {
		if h.process != stopped || h.disk.isQuarantined {
			return
		}
		p.logf("node %d is quarantined by node %d at slot %d", h.id, p.id, contradiction.Slot)
		h.disk.isQuarantined = true
		p.alteration.stopReplica(h)
	})
}

func (p *process) handleDispute(dispute divergence.Dispute) {
	if p.alteration == nil {
		p.failf("false mismatch: node %d finds the digests %x by region from slot %d", p.id, dispute.Effects, dispute.FirstSlot)
	}
	p.logf("node %d reports a dispute: %+v", p.id, dispute)
	if p.disk.provisionalEffects = dispute.Effects; !dispute.IsProvisional {
		p.reportMaxIndependence()
	}
}

// reportMaxIndependence follows a start or a final dispute. A provisional one that is undecided then takes effect.
func (p *process) reportMaxIndependence() {
	if len(slices.Compact(slices.Collect(maps.Values(p.disk.provisionalEffects)))) > 1 {
		p.alteration.disputeCount++
		p.disk.isDisputed, p.disk.provisionalEffects = true, nil
	}
	limit := wire.IndependentOfRegions
	if p.disk.isDisputed {
		limit = wire.Disputed
	}
	p.postInput(protocol.RoleExecution, divergence.MaxIndependence(limit))
}
