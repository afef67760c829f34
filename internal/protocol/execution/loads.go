package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxReadBatchEntries splits large loads so that they run in parallel.
const maxReadBatchEntries = 256

// pendingRead is a ReadBatch with the receivers of its results.
type pendingRead struct {
	batch   state.ReadBatch
	entries []*entry // Pinned by the tasks that wait for them.
	scans   []*scan
	// slot is that of the first task that it loads for, or 0 if it only serves granted ones.
	slot state.Slot
}

func (e *Executor) getNextRead() *pendingRead {
	o := &e.overlay
	if o.nextRead != nil && len(o.nextRead.entries) >= maxReadBatchEntries {
		e.emitRead()
	}
	if o.nextRead == nil {
		o.nextRead = o.freeReads.Get()
	}
	return o.nextRead
}

// loadEntry makes t wait until used is loaded.
func (e *Executor) loadEntry(t *task, used *entry) {
	if used.loaded {
		return
	}
	if t.waitCount, t.loadCount = t.waitCount+1, t.loadCount+1; used.firstWaiter != nil {
		used.waiters = append(used.waiters, t)
		return
	}
	read := e.getNextRead()
	used.firstWaiter, read.entries = t, append(read.entries, used)
	read.batch.Entries = append(read.batch.Entries, state.Entry{Space: used.space, Key: used.key, MayOmit: used.space == state.DataSpace && used.omittedBytes == 0})
	if read.slot == 0 && used.omittedBytes == 0 {
		read.slot = t.Slot
	}
}

func (e *Executor) emitRead() {
	o := &e.overlay
	if read := o.nextRead; read != nil {
		o.readCount++
		read.batch.ID, o.nextRead, o.outstanding = o.readCount, nil, append(o.outstanding, read)
		e.context.Post(protocol.RoleDriver, &read.batch)
	}
}

// completeRead accepts the result of a ReadBatch, which it then reuses.
func (e *Executor) completeRead(batch *state.ReadBatch) {
	o := &e.overlay
	index := slices.IndexFunc(o.outstanding, func(read *pendingRead) bool { return &read.batch == batch })
	read := o.outstanding[index]
	o.outstanding = slices.Delete(o.outstanding, index, index+1)
	for i, used := range read.entries {
		if result := &batch.Entries[i]; !used.loaded { // Or else a task has written its supplied effects.
			used.KeyState, used.loaded, used.omittedBytes = txn.KeyState{Value: result.Value, Version: result.Version}, true, int(result.OmittedBytes)
			if result.MayOmit { // A second load is charged in advance.
				e.addBacklog(used.firstWaiter, len(used.Value))
			}
		}
		e.completeLoad(used.firstWaiter)
		for _, t := range used.waiters {
			e.completeLoad(t)
		}
		used.firstWaiter, used.waiters = nil, nil
	}
	for i, s := range read.scans {
		e.continueScan(s, &batch.Ranges[i])
	}
	const maxPooledOutstanding = 64
	if len(o.outstanding) < maxPooledOutstanding {
		clear(batch.Entries)
		*read = pendingRead{batch: state.ReadBatch{Entries: batch.Entries[:0]}, entries: read.entries[:0]}
		o.freeReads.Put(read)
	}
}

func (e *Executor) completeLoad(t *task) {
	if t.loadCount--; t.loadCount == 0 {
		e.retrySharing(t)
	}
	e.decrementWaitCount(t)
}
