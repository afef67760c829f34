package execution

import (
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// maxReadBatchEntries splits large loads so that they run in parallel.
const maxReadBatchEntries = 256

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

var freeReads = sync.Pool{New: func() any { return new(pendingRead) }}

func newPendingRead() *pendingRead { return freeReads.Get().(*pendingRead) }

func (r *pendingRead) releaseBuffers() {
	clear(r.batch.Entries)
	clear(r.targets)
	*r = pendingRead{batch: state.ReadBatch{Entries: r.batch.Entries[:0]}, targets: r.targets[:0]}
	freeReads.Put(r)
}

// loadPlan is how a key will get its state, from when its task is created until a readBuilder has added it.
type loadPlan uint8

const (
	loadNone   loadPlan = iota
	loadOwn             // Its task reads it from the store.
	loadShared          // Its task is among the waiters of its entry.
)

// planLoad decides how one of the task's keys gets its state.
func (t *task) planLoad(key *localKey) {
	switch shared := key.entry; {
	case key.getCurrent().loaded:
		key.load = loadNone
	case shared == nil:
		key.load = loadOwn
	case shared.isLoading:
		key.load, shared.waiters = loadShared, append(shared.waiters, t)
	default:
		key.load, shared.isLoading = loadOwn, true
	}
}

// readBuilder collects planned loads into batches. It writes only the tasks of those.
type readBuilder struct {
	context  *protocol.Context
	next     *pendingRead
	finished []*pendingRead
}

func (b *readBuilder) finishBatch() {
	if b.next != nil {
		b.finished, b.next = append(b.finished, b.next), nil
	}
}

// addFirstLoads adds the loads of a new task. One with many keys shares no batch, in which other tasks would wait for
// all its cache misses.
func (b *readBuilder) addFirstLoads(t *task) {
	isSeparate := len(t.keys) >= maxReadBatchEntries/2
	if isSeparate {
		b.finishBatch()
	}
	for i := range t.keys {
		b.addLoad(t, &t.keys[i], true)
	}
	if isSeparate {
		b.finishBatch()
	}
}

// addLoad makes t wait for the planned load of one of its keys, if there is one. Only a first load may omit the value.
func (b *readBuilder) addLoad(t *task, key *localKey, isFirst bool) {
	plan := key.load
	if plan == loadNone {
		return
	}
	if key.load, t.waitCount, t.loadCount = loadNone, t.waitCount+1, t.loadCount+1; plan == loadShared {
		return
	}
	if b.next != nil && len(b.next.targets) >= maxReadBatchEntries {
		b.finishBatch()
	}
	if b.next == nil {
		b.next = newPendingRead()
	}
	read := b.next
	read.targets = append(read.targets, loadTarget{t, key})
	entry := arena.AppendZero(&read.batch.Entries)
	entry.Space, entry.Key, entry.MayOmit = key.space, key.key, isFirst
	if read.slot == 0 && isFirst {
		read.slot = t.Slot
	}
	if t.program.ReadOnly && !read.hasLocalRead {
		read.hasLocalRead = b.context.Layout.GetRegion(t.ID.GetCoordinator()) == b.context.Region
	}
}
