package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// scheduleDiskOperation runs operation after a random latency with the given
// mean, once the disk is not stalled, unless the process has stopped.
func (p *process) scheduleDiskOperation(meanLatency time.Duration, operation func()) {
	const pollInterval = 100 * millisecond // A stall may end early.
	p.scheduleEvent(min(max(p.disk.stalledUntil-p.now, 0), pollInterval)+p.drawExponential(meanLatency+p.disk.extraLatency), func() {
		switch {
		case p.stopped:
		case p.now < p.disk.stalledUntil:
			p.scheduleDiskOperation(meanLatency, operation)
		default:
			operation()
		}
	})
}

func (p *process) startLogWrite(chunk *state.LogWrite) {
	if p.disk.pendingLog != nil {
		p.failf("node %d has two outstanding log writes", p.id)
	}
	data := slices.Clone(chunk.Data)
	p.disk.pendingLog = &state.LogWrite{Data: data, MaxSlot: chunk.MaxSlot, Floor: chunk.Floor}
	if p.view.Groups != nil {
		p.disk.majorityDurableSlot = p.view.GetMajorityDurableSlot(p.layout.GetGroup(p.id))
	}
	if p.disk.minSyncLatency > 0 {
		p.disk.stalledUntil = max(p.disk.stalledUntil, p.now+p.disk.minSyncLatency)
	}
	p.scheduleDiskOperation(p.profile.FsyncLatency, func() {
		if !bytes.Equal(data, chunk.Data) {
			p.failf("node %d modifies the data of an outstanding log write", p.id)
		}
		p.disk.syncLog()
		if p.profile.TruncatesLog {
			p.disk.truncateLog()
		}
		p.postInput(protocol.RoleOrdering, chunk)
	})
}

// startRead reads some entries at once and the others later, so one batch can
// reflect different WriteBatches. A batch that is cached completes within the step.
func (p *process) startRead(batch *state.ReadBatch) {
	p.requireStore()
	if len(batch.Ranges) == 0 && p.disk.extraLatency == 0 && p.drawBool(p.profile.CachedReadRate) {
		p.disk.visible.readEntries(batch.Entries)
		p.pushInput(protocol.Envelope{To: protocol.RoleExecution, Peer: p.id, Body: batch})
		return
	}
	for i := 0; batch.ID%4 == 0 && i < len(batch.Ranges); i++ { // These stand for ranges of large rows.
		batch.Ranges[i].MaxBytes = 1
	}
	entryCount, rangeCount := p.IntN(len(batch.Entries)+1), p.IntN(len(batch.Ranges)+1)
	p.disk.visible.readEntries(batch.Entries[:entryCount])
	p.disk.visible.readRanges(batch.Ranges[:rangeCount])
	p.scheduleDiskOperation(p.profile.ReadLatency, func() {
		p.disk.visible.readEntries(batch.Entries[entryCount:])
		p.disk.visible.readRanges(batch.Ranges[rangeCount:])
		// A store omits values only from large batches; every eighth batch stands for one.
		for i := 0; batch.ID%8 == 0 && i < len(batch.Entries); i++ {
			if entry := &batch.Entries[i]; entry.MayOmit {
				entry.Value, entry.OmittedBytes = nil, int32(len(entry.Value))
			}
		}
		p.postInput(protocol.RoleExecution, batch)
	})
}

// recordReader is the catchup.RecordReader of a process.
type recordReader struct{ *process }

func (r recordReader) GetAppliedSlot() state.Slot { return r.disk.visible.appliedSlot }

func (r recordReader) ReadRecords(read *state.RecordRead) error {
	if read.Through > r.GetAppliedSlot() {
		r.failf("node %d reads records through slot %d, above applied slot %d", r.id, read.Through, r.GetAppliedSlot())
	}
	r.disk.visible.readRecords(read)
	return nil
}

func (p *process) serveRecords(peer topology.NodeID, request *wire.RecordRequest) {
	p.scheduleDiskOperation(p.profile.ReadLatency, func() {
		group := p.layout.GetGroup(p.id)
		parts, _ := catchup.AnswerRequest(catchup.SelectReader(recordReader{p}, p.disk, request, p.view.Layout, group), request, p.view.Layout, group)
		if request.IsFromLog && len(parts) > 0 && !parts[0].Compacted {
			p.countEvent("records_served_from_log")
		}
		for _, part := range parts {
			var encoder wire.Encoder
			encoder.Append(part)
			p.sendFrame(peer, encoder.Finish(0), true)
		}
	})
}

func (p *process) readReports(query *catchup.ReportQuery) {
	p.scheduleDiskOperation(p.profile.ReadLatency, func() {
		_ = query.ReadReports(recordReader{p}, p.layout, p.layout.GetGroup(p.id))
		p.postInput(protocol.RoleExecution, query)
	})
}

// startWrite makes batch visible, and reports that only after a further delay.
func (p *process) startWrite(batch *state.WriteBatch) {
	if p.writePending {
		p.failf("node %d has two outstanding write batches", p.id)
	}
	p.writePending = true
	p.requireStore()
	p.checkCut(batch)
	update := &storeUpdate{batch: *batch.Clone()}
	if p.drawBool(p.profile.CompactionRate) {
		update.compactThrough, update.deletesResults = p.limitCompaction(batch.RecordsNeededAfter), true
	}
	p.scheduleDiskOperation(p.profile.WriteLatency, func() {
		p.ledgers[p.layout.GetGroup(p.id)].applyUpdate(p, update)
		if update.batch.Sync || p.drawBool(p.profile.UnrequestedSyncRate) {
			p.startStoreSync()
		}
		p.scheduleDiskOperation(p.profile.WriteLatency, func() {
			p.writePending = false
			p.postInput(protocol.RoleExecution, batch)
		})
	})
}

// startStoreSync makes the visible batches durable after the durability lag.
func (p *process) startStoreSync() {
	if p.syncPending {
		return
	}
	p.syncPending = true
	updateCount := len(p.disk.unsynced)
	p.scheduleDiskOperation(p.profile.DurabilityLag, func() {
		p.syncPending = false
		p.updateLoss(p.hosts[p.id])
		p.disk.syncStore(updateCount)
		if p.profile.TruncatesLog {
			p.disk.truncateLog()
		}
		p.hosts[p.id].recordDurableState(p.disk)
		p.postInput(protocol.RoleExecution, protocol.DurableSlot(p.disk.durable.appliedSlot))
		if slices.ContainsFunc(p.disk.unsynced, func(update *storeUpdate) bool { return update.batch.Sync }) {
			p.startStoreSync()
		}
	})
}

// startSnapshot copies the store of the first reachable source and then
// replaces the Node, as protocol.SnapshotRequest specifies.
func (p *process) startSnapshot(sources []topology.NodeID) {
	index := slices.IndexFunc(sources, func(source topology.NodeID) bool {
		return p.hosts[source].process != nil && !p.hosts[source].disk.visible.isDiscarded && p.network.isConnected(p.id, source)
	})
	if p.snapshotPending {
		p.failf("node %d has two outstanding snapshot requests", p.id)
	}
	if index < 0 || p.hosts[p.id].process != p {
		p.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{})
		return
	}
	p.snapshotPending = true
	for _, source := range sources { // A cut is durable, which only the permission to discard a store depends on.
		if peer := p.hosts[source].process; peer != nil && p.profile.LacksSnapshotSpace {
			peer.startStoreSync()
		}
	}
	snapshot := p.hosts[sources[index]].disk.visible.cloneStore()
	p.logf("node %d copies the store of node %d at slot %d", p.id, sources[index], snapshot.appliedSlot)
	p.hosts[p.id].lease = snapshotLease{p.hosts[p.id].lease.snapshotCount + 1, p.hosts[sources[index]].process, snapshot.appliedSlot}
	installSnapshot := func() {
		p.snapshotPending = false
		if p.hosts[p.id].process != p || p.now < p.pausedUntil {
			p.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{})
			return
		}
		erasureSlot := p.drawErasureSlot()
		lacksSpace := erasureSlot != 0 || p.lacksSnapshotSpace()
		if lacksSpace && !p.isStoreRedundant() {
			p.postInput(protocol.RoleExecution, protocol.SnapshotInterruption{LacksSpace: true})
			return
		}
		previous := p.node.GetStatus()
		p.stopProcess(p)
		p.disk.syncLog()
		p.disk.syncStore(len(p.disk.unsynced))
		if lacksSpace {
			p.discardStore(p.hosts[p.id], max(p.disk.durable.appliedSlot, erasureSlot))
			p.disk.truncateLog()
			p.countEvent("store_discarded")
		} else if snapshot.appliedSlot > p.disk.durable.appliedSlot && snapshot.getResolvedSlot() >= p.disk.durable.getResolvedSlot() {
			p.disk.replaceStore(snapshot)
			p.countEvent("snapshot_installed")
		}
		p.replaceNode(p.hosts[p.id], previous)
	}
	p.scheduleSnapshotEnd(p.profile.MinSnapshotLatency, installSnapshot)
}

// scheduleSnapshotEnd runs installSnapshot after minLatency and a random latency, once the cluster holds no snapshots.
func (p *process) scheduleSnapshotEnd(minLatency time.Duration, installSnapshot func()) {
	p.scheduleEvent(minLatency, func() {
		if p.holdsSnapshots && !p.stopped {
			p.scheduleSnapshotEnd(100*millisecond, installSnapshot)
		} else {
			p.scheduleDiskOperation(p.profile.SnapshotLatency, installSnapshot)
		}
	})
}
