package ordering

import (
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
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
	// loggedMajority is the highest wire.LogHeader.MajorityDurable at the start. Only a trusted majority can derive
	// that slot, and after a restart of all replicas there may be none until one that is far behind has skipped to it.
	loggedMajority state.Slot
}

// IsRebuilding reports whether the replica may still lack, on disk, a slot from
// before its start or the effects of an attempt that a peer had resolved.
func (r *Replica) IsRebuilding() bool {
	return !r.durability.isRebuilt || !r.log.durable.GetHeader().Complete
}

// GetResumableRebuild returns the target of the rebuild if the next Replica of this process may keep its trust, or else nil.
// That Replica casts no ballot and reports no state up to the floor of the log, so it needs no lost ballot of those slots.
func (r *Replica) GetResumableRebuild() *protocol.SyncRequest {
	if d := &r.durability; r.membership.IsTrusted() && !d.isRebuilt && r.records.floor > 0 && r.records.floor >= d.target.Applied {
		return new(d.target)
	}
	return nil
}

// startRebuild sets the target. through bounds the slots in which a lost ballot may have counted.
// Those may hold attempts that no replica can resolve while another group is down.
func (r *Replica) startRebuild(through state.Slot) {
	r.durability.target = protocol.SyncRequest{Applied: through, Resolved: r.durability.highest}
}

// trackRebuild makes the store sync the target, and ends the rebuild when it has.
func (r *Replica) trackRebuild() {
	switch d := &r.durability; {
	case !r.membership.IsTrusted() || d.isRebuilt:
	case d.stored.Applied >= d.target.Applied && d.stored.Resolved >= d.target.Resolved:
		d.isRebuilt = true
		r.membership.CompleteRebuild()
	case d.requested != d.target:
		d.requested = d.target
		r.context.Post(protocol.RoleExecution, d.target)
	}
}

// updateMajorityDurable returns the replica's own wire.Announcement.Durable.
func (r *Replica) updateMajorityDurable() (own state.Slot) {
	d, m := &r.durability, &r.membership
	if m.IsTrusted() {
		own = d.stored.Resolved
	}
	if majority := max(m.GetMajorityDurable(own), d.loggedMajority); majority > d.majority {
		d.majority = majority
		r.context.PostLazily(protocol.RoleNetwork, protocol.MajorityDurable(majority))
	}
	return own
}
