package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/membership"
)

// operatorInterval is the period at which the operator looks at the status after the last fault.
const operatorInterval = 3 * time.Second

// ownerClaim is a claim of ownership that a process has written to its log.
type ownerClaim struct {
	incarnation uint64
	disk        *disk
	// isReadmission is set while the claimant counts as the replaced process of its node.
	isReadmission bool
}

// recordLogHeader notes the header of the log write that p has just started.
func (p *process) recordLogHeader(header wire.LogHeader) {
	h, region := p.hosts[p.id], p.layout.GetRegion(p.id)
	p.disk.pendingHeader = header
	if claim := header.Owners[region]; claim == header.Incarnations[region] && claim != p.claimedIncarnation {
		p.claimedIncarnation, h.claims = claim, append(h.claims, ownerClaim{claim, p.disk, p.isReplaced()})
	}
}

// mayBeIncomplete reports whether the disk of h has never been complete, or another disk has claimed since it last was.
func (c *cluster) mayBeIncomplete(h *host) bool {
	last := h.disk.lastCompleteHeader
	return !last.Complete || slices.ContainsFunc(h.claims, func(claim ownerClaim) bool {
		return claim.disk != h.disk && claim.incarnation > last.Owners[c.layout.GetRegion(h.id)]
	})
}

// mayWaitForOperator reports whether group is in a state for which docs/guarantees.md permits that: all replicas run,
// no majority is trusted, and the complete disks are no quorum. It follows from the history, not from the quorum predicate.
func (c *cluster) mayWaitForOperator(group int) bool {
	trustedCount, incompleteCount := 0, 0
	for _, h := range c.getReplicas(group) {
		if h.process == nil {
			return false
		}
		if status := h.process.node.GetStatus(); status.Trusted || status.Membership.Incarnation == h.process.votingIncarnation {
			trustedCount++
		} else if c.mayBeIncomplete(h) {
			incompleteCount++
		}
	}
	return trustedCount <= c.layout.RegionCount/2 && incompleteCount >= c.layout.RegionCount/2
}

// attestWaitingNodes attests each node that asks for it, if the statement is true and mayWaitForOperator holds.
// A group that needs the operator in any other state thus fails its seed.
func (c *cluster) attestWaitingNodes(acceptsDataLoss bool) {
	for _, h := range c.hosts {
		if h.process != nil && h.replaced == nil && h.process.node.GetStatus().Membership.NeedsAttestation &&
			c.mayBeIncomplete(h) && c.mayWaitForOperator(c.layout.GetGroup(h.id)) {
			c.attestNode(h, acceptsDataLoss)
		}
	}
}

// attestNode destroys the copies of the directory of h, and runs `forestamp attest` if the node permits that.
func (c *cluster) attestNode(h *host, acceptsDataLoss bool) {
	report := h.process.node.GetStatus().Membership
	statement := membership.Attestation{Incarnation: report.Incarnation, Owner: report.Owner, AcceptsDataLoss: acceptsDataLoss}
	if !report.Permits(statement) {
		return
	}
	c.logf("node %d is attested: %+v", h.id, report)
	if c.countEvent("attestation"); report.LacksCompleteMajority {
		c.countEvent("attestation_accepts_data_loss")
	}
	h.backups = nil
	h.process.postInput(protocol.RoleOrdering, statement)
}

// startOperator follows the advice of `forestamp status` from now on. No further disk may be lost.
func (c *cluster) startOperator() {
	c.scheduleEvent(operatorInterval, func() {
		c.attestWaitingNodes(true)
		c.startOperator()
	})
}
