package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxReadBatchEntries splits large loads so that they run in parallel.
const maxReadBatchEntries = 256

// loader batches the reads of the store.
type loader struct {
	next           *pendingRead
	outstanding    []*pendingRead
	readCount      uint64
	firstLoadCount int // Of the outstanding batches that have a slot.
	freeReads      arena.Pool[pendingRead]
}

// pendingRead is a ReadBatch with the receivers of its results.
type pendingRead struct {
	batch   state.ReadBatch
	targets []loadTarget // Parallel to batch.Entries.
	scan    *scan        // Of batch.Ranges, if any.
	stub    *task        // If set, batch.Entries holds its attempts, and there are no targets.
	// slot is that of the first task that it loads for, or 0 if it only serves granted ones.
	slot state.Slot
	// hasLocalRead is set if it loads for a read whose coordinator is in this region.
	hasLocalRead bool
	postedAt     time.Duration
}

type loadTarget struct {
	task *task
	key  *localKey // Nil for the load of its evicted steps.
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
	read.batch.Entries = append(read.batch.Entries, state.Entry{Space: key.space, Key: key.key, MayOmit: current.omittedBytes == 0})
	if read.slot == 0 && current.omittedBytes == 0 {
		read.slot = t.Slot
	}
	if t.program.ReadOnly && !read.hasLocalRead {
		read.hasLocalRead = e.context.Layout.GetRegion(t.ID.GetCoordinator()) == e.context.Region
	}
}

// separateLoads precedes and follows the first loads of t. One with many keys shares no batch, in
// which other tasks would wait for all its cache misses.
func (e *Executor) separateLoads(t *task) {
	if len(t.keys) >= maxReadBatchEntries/2 {
		e.emitRead()
	}
}

func (e *Executor) emitRead() {
	if read := e.loader.next; read != nil {
		e.loader.next = nil
		e.postRead(read)
	}
}

func (e *Executor) postRead(read *pendingRead) {
	l := &e.loader
	if l.readCount++; read.slot != 0 {
		l.firstLoadCount++
	}
	read.batch.ID, read.postedAt, l.outstanding = l.readCount, e.context.Now, append(l.outstanding, read)
	e.context.Post(protocol.RoleDriver, &read.batch)
}

// mayLoad reports whether the keys of another slot may be loaded. A batch brings up to
// state.MaxOptionalBytes, which are charged only when it completes. So a disk that is the limit keeps
// attempts in their encoded form, and shows in Progress.Awaited.
func (e *Executor) mayLoad() bool {
	const minBatchCount, maxBatchCount = 4, 64
	return e.loader.firstLoadCount < min(max(e.getMaxBacklogSize()/2/state.MaxOptionalBytes, minBatchCount), maxBatchCount)
}

// isLoadingLocalReads reports whether reads of this region wait for the disk, and admission may still
// bring the lag down. Peers that skip those reads are ahead, but catching up would discard them.
func (e *Executor) isLoadingLocalReads() bool {
	const minDiskDelay = 10 * time.Millisecond
	c := e.context
	return slices.ContainsFunc(e.loader.outstanding, func(read *pendingRead) bool { return read.hasLocalRead && c.Now-read.postedAt >= minDiskDelay }) &&
		c.ClusterTime-e.GetProgress().Awaited.GetEndTime() < c.View.GetBlockedLag()
}

// shouldOmitValue reports whether a loaded value of size bytes would only wait in memory.
func (e *Executor) shouldOmitValue(target loadTarget, size int) bool {
	if target.key.needsValue {
		return size >= largeReadBytes && e.isThrottleFull()
	}
	return size >= largeReadBytes || size >= minThrottledBytes && target.task.isDeferred
}

// completeRead accepts the result of a ReadBatch, which it then reuses.
func (e *Executor) completeRead(batch *state.ReadBatch) {
	l := &e.loader
	index := slices.IndexFunc(l.outstanding, func(read *pendingRead) bool { return &read.batch == batch })
	read := l.outstanding[index]
	l.outstanding = slices.Delete(l.outstanding, index, index+1)
	if read.slot != 0 {
		l.firstLoadCount--
	}
	for i, target := range read.targets {
		if target.key == nil {
			e.restoreSteps(target.task, &batch.Entries[i])
			continue
		}
		// A key is loaded already if an earlier task has written its supplied effects.
		if current, result := target.key.getCurrent(), &batch.Entries[i]; !current.loaded {
			if result.MayOmit && e.shouldOmitValue(target, len(result.Value)) {
				result.Value, result.OmittedBytes = nil, int32(len(result.Value))
			}
			*current = keyValue{KeyState: txn.KeyState{Value: result.Value, Version: result.Version}, omittedBytes: result.OmittedBytes, loaded: true}
			e.addBacklog(target.task, len(result.Value))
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
	if read.stub != nil {
		e.replaceStub(read.stub, batch.Entries)
	}
	if read.scan != nil {
		e.continueScan(read.scan, &batch.Ranges[0])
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
