package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// loader tracks the outstanding reads of the store.
type loader struct {
	context        *protocol.Context
	outstanding    []*pendingRead
	readCount      uint64
	firstLoadCount int // Of the outstanding batches that have a slot.
}

func (l *loader) postRead(read *pendingRead) {
	if l.readCount++; read.slot != 0 {
		l.firstLoadCount++
	}
	read.batch.ID, read.postedAt, l.outstanding = l.readCount, l.context.Now, append(l.outstanding, read)
	l.context.Post(protocol.RoleDriver, &read.batch)
}

// postReads posts the finished batches of builder.
func (l *loader) postReads(builder *readBuilder) {
	for _, read := range builder.finished {
		l.postRead(read)
	}
	clear(builder.finished)
	builder.finished = builder.finished[:0]
}

// takeRead returns the outstanding read of batch, and removes it.
func (l *loader) takeRead(batch *state.ReadBatch) *pendingRead {
	index := slices.IndexFunc(l.outstanding, func(read *pendingRead) bool { return &read.batch == batch })
	read := l.outstanding[index]
	if l.outstanding = slices.Delete(l.outstanding, index, index+1); read.slot != 0 {
		l.firstLoadCount--
	}
	return read
}

// loadKey makes t wait until one of its keys is loaded.
func (e *Executor) loadKey(t *task, key *localKey) {
	reads := &e.phases.getSerialPart().reads
	t.planLoad(key)
	reads.addLoad(t, key, key.getCurrent().omittedBytes == 0)
	e.loader.postReads(reads)
}

func (e *Executor) emitRead() {
	reads := &e.phases.getSerialPart().reads
	reads.finishBatch()
	e.loader.postReads(reads)
}

// mayLoad reports whether the keys of another slot may be loaded. A batch brings up to
// state.MaxOptionalBytes, which are charged only when it completes. So a disk that is the limit keeps
// attempts in their encoded form, and shows in Progress.Awaited.
func (e *Executor) mayLoad() bool { return e.mayLoadAfter(0) }

// mayLoadAfter is mayLoad once keyCount further keys are being loaded.
func (e *Executor) mayLoadAfter(keyCount int) bool {
	const minBatchCount, maxBatchCount = 4, 64
	return e.loader.firstLoadCount+keyCount/maxReadBatchEntries < min(max(e.accounts.getMaxBacklogSize()/2/state.MaxOptionalBytes, minBatchCount), maxBatchCount)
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
func (m *memoryAccounts) shouldOmitValue(target loadTarget, size int) bool {
	if target.key.needsValue {
		return size >= largeReadBytes && m.throttle.isThrottleFull()
	}
	return size >= largeReadBytes || size >= minThrottledBytes && target.task.isDeferred
}

// completeRead accepts the result of a ReadBatch, which it then reuses.
func (e *Executor) completeRead(batch *state.ReadBatch) {
	read := e.loader.takeRead(batch)
	for i, target := range read.targets {
		prefetchTargets(read.targets, i)
		if target.key == nil {
			e.restoreSteps(target.task, &batch.Entries[i])
			continue
		}
		// A key is loaded already if an earlier task has written its supplied effects.
		if current, result := target.key.getCurrent(), &batch.Entries[i]; !current.loaded {
			if result.MayOmit && e.accounts.shouldOmitValue(target, len(result.Value)) {
				result.Value, result.OmittedBytes = nil, int32(len(result.Value))
			}
			current.Value, current.Version, current.omittedBytes, current.loaded, current.isWritten = result.Value, result.Version, result.OmittedBytes, true, false
			e.accounts.addBacklog(target.task, len(result.Value))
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
	read.releaseBuffers()
}

func (e *Executor) completeLoad(t *task) {
	if t.loadCount--; t.loadCount == 0 {
		e.sharing.retrySharing(t)
	}
	e.decrementWaitCount(t)
}
