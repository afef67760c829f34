package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxReadBatchEntries splits large loads so that they run in parallel.
const maxReadBatchEntries = 256

// loader batches the reads of the store.
type loader struct {
	next        *pendingRead
	outstanding []*pendingRead
	readCount   uint64
	freeReads   arena.Pool[pendingRead]
}

// pendingRead is a ReadBatch with the receivers of its results.
type pendingRead struct {
	batch   state.ReadBatch
	targets []loadTarget // Parallel to batch.Entries.
	scans   []*scan
	// slot is that of the first task that it loads for, or 0 if it only serves granted ones.
	slot state.Slot
}

type loadTarget struct {
	task *task
	key  *localKey
}

func (e *Executor) getNextRead() *pendingRead {
	l := &e.loader
	if l.next != nil && len(l.next.targets) >= maxReadBatchEntries {
		e.emitRead()
	}
	if l.next == nil {
		l.next = l.freeReads.Get()
	}
	return l.next
}

// loadKey makes t wait until one of its keys is loaded.
func (e *Executor) loadKey(t *task, key *localKey) {
	current := key.getCurrent()
	if current.loaded {
		return
	}
	t.waitCount, t.loadCount = t.waitCount+1, t.loadCount+1
	if shared := key.entry; shared != nil {
		if shared.isLoading {
			shared.waiters = append(shared.waiters, t)
			return
		}
		shared.isLoading = true
	}
	read := e.getNextRead()
	read.targets = append(read.targets, loadTarget{t, key})
	read.batch.Entries = append(read.batch.Entries, state.Entry{Space: key.space, Key: key.key, MayOmit: key.space == state.DataSpace && current.omittedBytes == 0})
	if read.slot == 0 && current.omittedBytes == 0 {
		read.slot = t.Slot
	}
}

func (e *Executor) emitRead() {
	l := &e.loader
	if read := l.next; read != nil {
		l.readCount++
		read.batch.ID, l.next, l.outstanding = l.readCount, nil, append(l.outstanding, read)
		e.context.Post(protocol.RoleDriver, &read.batch)
	}
}

// completeRead accepts the result of a ReadBatch, which it then reuses.
func (e *Executor) completeRead(batch *state.ReadBatch) {
	l := &e.loader
	index := slices.IndexFunc(l.outstanding, func(read *pendingRead) bool { return &read.batch == batch })
	read := l.outstanding[index]
	l.outstanding = slices.Delete(l.outstanding, index, index+1)
	for i, target := range read.targets {
		// A key is loaded already if an earlier task has written its supplied effects.
		if current, result := target.key.getCurrent(), &batch.Entries[i]; !current.loaded {
			*current = keyValue{txn.KeyState{Value: result.Value, Version: result.Version}, result.OmittedBytes, true}
			if result.MayOmit { // A second load is charged in advance.
				e.addBacklog(target.task, len(result.Value))
			}
		}
		e.completeLoad(target.task)
		if shared := target.key.entry; shared != nil {
			for _, t := range shared.waiters {
				e.completeLoad(t)
			}
			clear(shared.waiters)
			shared.isLoading, shared.waiters = false, shared.waiters[:0]
		}
	}
	for i, s := range read.scans {
		e.continueScan(s, &batch.Ranges[i])
	}
	const maxPooledOutstanding = 64
	if len(l.outstanding) < maxPooledOutstanding {
		clear(batch.Entries)
		*read = pendingRead{batch: state.ReadBatch{Entries: batch.Entries[:0]}, targets: read.targets[:0]}
		l.freeReads.Put(read)
	}
}

func (e *Executor) completeLoad(t *task) {
	if t.loadCount--; t.loadCount == 0 {
		e.retrySharing(t)
	}
	e.decrementWaitCount(t)
}
