package simulation

import "github.com/forestamp/forestamp/internal/state"

// maxUnleasedSnapshotCount is the number of consecutive snapshots for which the source pins no records, as if it had lost its lease.
const maxUnleasedSnapshotCount = 4

// snapshotLease stands for the lease with which a server keeps the records that follow a snapshot that it serves.
type snapshotLease struct {
	snapshotCount int      // Since the node was last ready or down.
	source        *process // Only it pins records, so its restart ends the lease.
	pinnedAfter   state.Slot
}

// limitCompaction returns the highest slot, up to through, whose records no lease of p pins.
func (p *process) limitCompaction(through state.Slot) state.Slot {
	for _, h := range p.getReplicas(p.layout.GetGroup(p.id)) {
		if h.lease.snapshotCount > 0 && (h.process == nil || h.process.node.GetStatus().Ready) {
			h.lease = snapshotLease{}
		}
		if h.lease.source == p && h.lease.snapshotCount > maxUnleasedSnapshotCount {
			through = min(through, h.lease.pinnedAfter)
		}
	}
	return through
}
