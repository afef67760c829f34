package simulation

import (
	"cmp"
	"slices"
	"sort"
	"time"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// disk holds a vote log and a store, and separates durable from volatile writes.
type disk struct {
	majorityDurableSlot state.Slot // At the start of the last log write.

	log        []state.LogWrite // Durable chunks.
	pendingLog *state.LogWrite  // Appended and not yet synced.
	// header is that of the last durable chunk, and lastCompleteHeader the last such one with the flag Complete.
	pendingHeader, header, lastCompleteHeader wire.LogHeader
	isCopy                                    bool // The disk is a copy on which no rebuild has ended.

	visible  *store         // What reads return.
	durable  *store         // What survives a crash at least.
	unsynced []*storeUpdate // The updates from durable to visible.

	clusterState              *clusterstate.State // The durably cached one, or nil.
	isQuarantined, isDisputed bool                // See fault_alteration.go.
	provisionalEffects        map[int]uint64      // Of the last divergence.Dispute, without the contradicted regions.

	stalledUntil time.Duration // No operation completes before this true time.
	extraLatency time.Duration // Added to the mean latency of every operation. No read is then cached.
	// minSyncLatency is the least time that a write of the log takes.
	minSyncLatency time.Duration
}

func newDisk() *disk { return &disk{visible: newStore(), durable: newStore()} }

// cloneDurable returns what a copy of the disk would hold after recovery.
func (d *disk) cloneDurable() *disk {
	return &disk{
		log: slices.Clone(d.log), header: d.header, lastCompleteHeader: d.lastCompleteHeader, isCopy: true,
		visible: d.durable.cloneStore(), durable: d.durable.cloneStore(), clusterState: d.clusterState,
	}
}

func (d *disk) syncLog() {
	if d.pendingLog != nil {
		d.log, d.pendingLog = append(d.log, *d.pendingLog), nil
		if d.header = d.pendingHeader; d.header.Complete {
			d.lastCompleteHeader = d.header
		}
	}
}

// truncateLog deletes every chunk that state.LogWrite permits it to.
func (d *disk) truncateLog() {
	for len(d.log) > 1 && d.log[0].MaxSlot <= max(d.durable.appliedSlot, min(d.log[len(d.log)-1].Floor, d.majorityDurableSlot)) {
		d.log = d.log[1:]
	}
}

// FindChunk implements catchup.ChunkFinder.
func (d *disk) FindChunk(isMatch func(chunk []byte) (bool, error)) (match []byte, err error) {
	index := sort.Search(len(d.log), func(i int) bool {
		ok, matchErr := isMatch(d.log[i].Data)
		err = cmp.Or(err, matchErr)
		return ok
	})
	if err != nil || index == len(d.log) {
		return nil, err
	}
	return d.log[index].Data, nil
}

func (d *disk) writeUpdate(update *storeUpdate) {
	d.visible.applyUpdate(update)
	d.unsynced = append(d.unsynced, update)
}

// syncStore makes the first updateCount unsynced updates durable.
func (d *disk) syncStore(updateCount int) {
	for _, update := range d.unsynced[:updateCount] {
		if d.durable != d.visible {
			d.durable.applyUpdate(update)
		}
	}
	clear(d.unsynced[:updateCount])
	d.unsynced = d.unsynced[updateCount:]
}

// dropUnsynced discards every write that is not durable.
func (d *disk) dropUnsynced() {
	d.pendingLog, d.unsynced, d.visible = nil, nil, d.durable.cloneStore()
}

func (d *disk) replaceStore(snapshot *store) {
	d.durable, d.visible, d.unsynced = snapshot, snapshot.cloneStore(), nil
}

func (d *disk) getRecoveredState(layout topology.Layout, group int) node.Disk {
	recovered := node.Disk{AppliedSlot: d.durable.appliedSlot, EffectSum: d.durable.effectSum, IsStoreDiscarded: d.durable.isDiscarded, ClusterState: d.clusterState}
	var floor state.Slot
	if len(d.log) > 0 {
		floor, _ = catchup.GetLogFloor(d.log[len(d.log)-1].Data, layout, group) // The Node fails on a malformed chunk.
	}
	for _, chunk := range d.log {
		if chunk.MaxSlot >= floor {
			recovered.LogChunks = append(recovered.LogChunks, chunk.Data)
		}
	}
	for _, ref := range d.durable.pending {
		entry := d.durable.spaces[state.DeferredSpace][wire.NewDeferredKey(ref)]
		if len(recovered.PendingAttempts)%2 == 1 {
			entry = wire.OmitSteps(entry)
		}
		recovered.PendingAttempts = append(recovered.PendingAttempts, entry)
	}
	return recovered
}
