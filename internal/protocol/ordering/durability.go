package ordering

import (
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// durability tracks what the stores of the group hold durably, and ends the rebuild.
//
// The other groups delete their reports for a slot once a majority of this group has durably
// resolved it. That majority must outlast any sequence of disk losses. So a replica is rebuilding
// until it has resolved whatever its peers had announced, and the announcement of an earlier
// incarnation never counts together with one that was made after the rebuild began.
type durability struct {
	// stored is what the store would recover. The rebuild ends when it reaches target, which is
	// valid once the replica is trusted.
	stored, target, requested protocol.SyncRequest
	isRebuilt                 bool

	// highest is the highest slot that any store is known to have durably resolved. It includes the own store's
	// before the replica is trusted, since after a restart of all replicas only the stores know it.
	highest, majority state.Slot
}

// IsRebuilding reports whether the replica may still lack, on disk, a slot from
// before its start or the effects of an attempt that a peer had resolved.
func (r *Replica) IsRebuilding() bool { return !r.durability.isRebuilt || !r.log.durable.isComplete }

// startRebuild sets the target. through bounds the slots in which a lost ballot may have counted.
// Those may hold attempts that no replica can resolve while another group is down.
func (r *Replica) startRebuild(through state.Slot) {
	r.durability.target = protocol.SyncRequest{Applied: through, Resolved: r.durability.highest}
}

// trackRebuild makes the store sync the target, and ends the rebuild when it has.
func (r *Replica) trackRebuild() {
	switch d := &r.durability; {
	case !r.membership.isTrusted || d.isRebuilt:
	case d.stored.Applied >= d.target.Applied && d.stored.Resolved >= d.target.Resolved:
		d.isRebuilt = r.membership.completeRebuild()
	case d.requested != d.target:
		d.requested = d.target
		r.context.Post(protocol.RoleExecution, d.target)
	}
}

// updateMajorityDurable returns the replica's own wire.Announcement.Durable.
func (r *Replica) updateMajorityDurable() (own state.Slot) {
	d, m := &r.durability, &r.membership
	if m.isTrusted {
		own = d.stored.Resolved
	}
	var announced [topology.MaxRegionCount]state.Slot
	for region := range announced {
		announced[region] = m.peers[region].durable
	}
	announced[m.self] = own
	if majority := r.quorums.getMajoritySlot(announced); majority > d.majority {
		d.majority = majority
		r.context.PostLazily(protocol.RoleNetwork, protocol.MajorityDurable(majority))
	}
	return own
}

// getMajoritySlot returns the highest slot that a majority of slots, by region, has reached.
func (q quorums) getMajoritySlot(slots [topology.MaxRegionCount]state.Slot) state.Slot {
	slices.Sort(slots[:])
	return slots[len(slots)-q.majority]
}
