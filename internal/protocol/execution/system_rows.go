package execution

import (
	"fmt"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// systemRows follows the system rows that have an effect beyond their value.
//
// The group's cluster.Gate applies to the attempts of the slots after that of its write. No slot is queued while
// an attempt on the gate is unresolved, so gate is exactly that of the next slot. Such an attempt involves no other
// group or key, and so delays the later slots by its decision and one read. All other attempts pay one comparison.
// The same holds for the group's ownership row and schedule.
//
// The cluster state, in group 0, goes to the network role, which propagates it.
type systemRows struct {
	context *protocol.Context

	gateKey       string
	gatePartition uint64
	gate          *cluster.Gate // Nil while the row is absent.
	gateVersion   uint64

	ownershipKey       string
	ownershipPartition uint64
	schedule           *cluster.Schedule
	ownershipVersion   uint64

	// firstRead loads the rows after a start. It is nil once it has completed.
	firstRead    *state.ReadBatch
	isReadPosted bool
}

var statePartition = topology.HashPartition(cluster.StateKey)

func newSystemRows(context *protocol.Context, applied state.Slot) systemRows {
	rows := systemRows{context: context, gateKey: cluster.NewGateKey(context.Group), ownershipKey: cluster.NewOwnershipKey(context.Group)}
	rows.ownershipPartition = topology.HashPartition(rows.ownershipKey)
	rows.setOwnership(txn.KeyState{})
	if rows.gatePartition = topology.HashPartition(rows.gateKey); applied == 0 { // The store is empty.
		return rows
	}
	if rows.firstRead = (&state.ReadBatch{Entries: []state.Entry{{Key: rows.gateKey}, {Key: rows.ownershipKey}}}); context.Group == 0 {
		rows.firstRead.Entries = append(rows.firstRead.Entries, state.Entry{Key: cluster.StateKey})
	}
	return rows
}

// loadSystemRows posts the first read.
func (e *Executor) loadSystemRows() {
	if rows := &e.systemRows; rows.firstRead != nil && !rows.isReadPosted && !e.fetcher.IsWaitingForSnapshot() {
		rows.isReadPosted = true
		e.context.Post(protocol.RoleDriver, rows.firstRead)
	}
}

// completeSystemRead reports whether batch is the first read, and accepts it if so.
func (rows *systemRows) completeSystemRead(batch *state.ReadBatch) bool {
	if batch != rows.firstRead {
		return false
	}
	rows.firstRead = nil
	for _, entry := range batch.Entries {
		rows.observeSystemRow(entry.Key, txn.KeyState{Value: entry.Value, Version: entry.Version})
	}
	return true
}

// getStateSlot returns protocol.Progress.StateSlot. It passes the deferred attempts on other rows. Those may resolve
// only after a write, which a full disk takes only after the deletion of records that this slot permits.
func (e *Executor) getStateSlot() state.Slot {
	if e.context.Group != 0 || e.systemRows.firstRead != nil {
		return 0
	}
	if head := e.overlay.findQueueHead(statePartition); head != nil {
		return min(e.writer.applied, head.Slot-1)
	}
	return e.writer.applied
}

func (k *localKey) isSystemRow() bool {
	return k.space == state.DataSpace && topology.IsSystemKey(k.key)
}

// observeSystemWrites follows the writes of t.
func (rows *systemRows) observeSystemWrites(t *task) {
	for i := range t.keys {
		if key := &t.keys[i]; key.written && key.isSystemRow() {
			rows.observeSystemRow(key.key, key.own.KeyState)
		}
	}
}

// observeSystemRow accepts a state of a row. A deferred attempt may write a later one before the first read completes.
func (rows *systemRows) observeSystemRow(key string, row txn.KeyState) {
	switch {
	case key == rows.gateKey && row.Version > rows.gateVersion:
		gate, err := cluster.DecodeGate(row.Value)
		if err != nil {
			panic(fmt.Sprintf("version %d of the gate of group %d is malformed: %v", row.Version, rows.context.Group, err))
		}
		rows.gate, rows.gateVersion = gate, row.Version
	case key == rows.ownershipKey && row.Version > rows.ownershipVersion:
		rows.setOwnership(row)
	case key == cluster.StateKey && row.Version != 0:
		rows.context.Post(protocol.RoleNetwork, protocol.CommittedState(row.Value))
	}
}

func (rows *systemRows) setOwnership(row txn.KeyState) {
	schedule, err := cluster.DecodeOwnership(row, rows.context.Group, rows.context.Layout)
	if err != nil {
		panic(fmt.Sprintf("version %d of the ownership row of group %d is malformed: %v", row.Version, rows.context.Group, err))
	}
	rows.schedule, rows.ownershipVersion = schedule, row.Version
}

// isGateKnown reports whether the gate and the schedule of systemRows are those of the next slot.
func (e *Executor) isGateKnown() bool {
	return e.systemRows.firstRead == nil && !e.overlay.hasUnresolvedTask(e.systemRows.gatePartition) && !e.overlay.hasUnresolvedTask(e.systemRows.ownershipPartition)
}

// applyGate returns the encoded program of an attempt of the next slot, marked if the gate refuses it.
func (rows *systemRows) applyGate(body []byte, ref wire.Ref, scratch *txn.Program) []byte {
	if rows.gate == nil {
		return body
	}
	isFenced := txn.ReadRestoreEpoch(body) < rows.gate.MinRestoreEpoch
	if !isFenced && !rows.gate.IsFrozen {
		return body
	}
	decodeProgram(scratch, body, ref)
	defer scratch.Reset()
	switch {
	case !scratch.HasLocalUserKey():
	case isFenced:
		return txn.MarkRefused(body, txn.VerdictFenced)
	case !scratch.ReadOnly && !txn.IsRecheck(body):
		return txn.MarkRefused(body, txn.VerdictFrozen)
	}
	return body
}

// GetGate returns whether the group is frozen as far as this replica has executed, and the version of its gate.
func (e *Executor) GetGate() (isFrozen bool, version uint64) {
	return e.systemRows.gate.GetIsFrozen(), e.systemRows.gateVersion
}
