package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/state"
)

// disk holds a vote log and a store, and separates durable from volatile writes.
type disk struct {
	log        []state.LogWrite // Durable chunks.
	pendingLog *state.LogWrite  // Appended and not yet synced.

	visible  *store         // What reads return.
	durable  *store         // What survives a crash at least.
	unsynced []*storeUpdate // The updates from durable to visible.

	stalledUntil time.Duration // No operation completes before this true time.
	extraLatency time.Duration // Added to the mean latency of every operation. No read is then cached.
}

func newDisk() *disk { return &disk{visible: newStore(), durable: newStore()} }

// cloneDurable returns what a copy of the disk would hold after recovery.
func (d *disk) cloneDurable() *disk {
	return &disk{log: slices.Clone(d.log), visible: d.durable.cloneStore(), durable: d.durable.cloneStore()}
}

func (d *disk) syncLog() {
	if d.pendingLog != nil {
		d.log, d.pendingLog = append(d.log, *d.pendingLog), nil
	}
}

// truncateLog deletes every chunk that state.LogWrite permits it to.
func (d *disk) truncateLog() {
	for len(d.log) > 1 && d.log[0].MaxSlot <= d.durable.appliedSlot {
		d.log = d.log[1:]
	}
}

func (d *disk) writeUpdate(update *storeUpdate) {
	d.visible.applyUpdate(update)
	d.unsynced = append(d.unsynced, update)
}

// syncStore makes the first updateCount unsynced updates durable.
func (d *disk) syncStore(updateCount int) {
	for _, update := range d.unsynced[:updateCount] {
		d.durable.applyUpdate(update)
	}
	d.unsynced = d.unsynced[updateCount:]
}

// dropUnsynced discards every write that is not durable.
func (d *disk) dropUnsynced() {
	d.pendingLog, d.unsynced, d.visible = nil, nil, d.durable.cloneStore()
}

func (d *disk) replaceStore(snapshot *store) {
	d.durable, d.visible, d.unsynced = snapshot, snapshot.cloneStore(), nil
}

func (d *disk) getRecoveredState() node.Disk {
	recovered := node.Disk{AppliedSlot: d.durable.appliedSlot, IsStoreDiscarded: d.durable.isDiscarded}
	for _, chunk := range d.log {
		recovered.LogChunks = append(recovered.LogChunks, chunk.Data)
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
