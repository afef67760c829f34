package simulation

import "github.com/forestamp/forestamp/internal/state"

// maxUnleasedSnapshotCount is the number of consecutive snapshots for which the peers pin no records, as if they had lost their leases.
const maxUnleasedSnapshotCount = 4

// snapshotLease stands for the leases with which servers keep the records that follow a peer's snapshot.
type snapshotLease struct {
	snapshotCount int // Since the node was last ready or down.
	pinnedAfter   state.Slot
}

// limitCompaction returns the highest slot, up to through, whose records no lease of the group pins.
func (p *process) limitCompaction(through state.Slot) state.Slot {
	for _, h := range p.getReplicas(p.layout.GetGroup(p.id)) {
		if h.lease.snapshotCount > 0 && (h.process == nil || h.process.node.GetStatus().Ready) {
			h.lease = snapshotLease{}
		}
		if h.id != p.id && h.lease.snapshotCount > maxUnleasedSnapshotCount {
			through = min(through, h.lease.pinnedAfter)
		}
	}
	return through
}
