package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// The overlay holds the state of the keys that a task uses or that the store has not applied yet.
// A key that it lacks, or has not loaded, is current in the store, so a read issued for it is not
// stale unless the key is written meanwhile.
//
// Most tasks are the only user of their partitions, and hold all that state themselves. A
// partition and its entries are created when a second task arrives.

// entryMapThreshold is the entry count above which a partition indexes them.
const entryMapThreshold = 8

// keyValue is what is known of a key.
type keyValue struct {
	txn.KeyState
	// omittedBytes, if not 0, is the length of a value that is only in the store.
	omittedBytes int32
	loaded       bool
	isWritten    bool // The store may not have this state yet.
}

// localKey is a task's use of one key.
type localKey struct {
	key string
	// own is the key's state while entry is nil, and the state that the task wrote if written.
	own   keyValue
	entry *entry
	// previousUser is the entry's lastUser from before this task was queued.
	previousUser keyUser
	batchIndex   int32  // In the task's write batch, if written.
	link         uint16 // Index of task.links.
	repeatCount  uint16 // See txn.KeyUse.
	space        state.Space

	written, needsValue bool
}

// keyUser is element index of a task's keys.
type keyUser struct {
	taskHandle
	index int
}

func (k *localKey) getCurrent() *keyValue {
	if k.entry != nil {
		return &k.entry.keyValue
	}
	return &k.own
}

func (k *localKey) writeState(after txn.KeyState) {
	if k.own, k.written = (keyValue{KeyState: after, loaded: true, isWritten: true}), true; k.entry != nil {
		k.entry.keyValue = k.own
	}
}

type entryKey struct {
	space state.Space
	key   string
}

// entry is the current state of a key in a partition that several tasks use.
type entry struct {
	entryKey
	keyValue
	index    int // In partition.entries.
	pinCount int
	// While isLoading, waiters holds the tasks other than the one that started the load.
	isLoading bool
	waiters   []*task
	lastUser  keyUser // The last task that uses the key and is not read-only.

	// The entry is element batchIndex of the write batch batchNumber.
	batchNumber uint64
	batchIndex  int32
}

// partition is the unit of conflict: a queue of tasks with the keys that they use. Two partitions
// with one hash, which are in one shard, count as one.
type partition struct {
	pinCount int // Of links.
	// head and tail delimit the queue, which is linked through queueLink.
	head, tail  *queueLink
	queueLength int
	lastWrite   taskHandle // The last queued task that is not read-only.
	lastVersion uint64     // See Executor.assignVersion.

	entries     []*entry
	byKey       map[entryKey]*entry
	entryBuffer [4]*entry
}

type overlay struct {
	table          partitionTable
	freePartitions arena.Pool[partition]
	freeEntries    arena.Pool[entry]
}

// joinPartition queues link and reports whether it is granted.
func (o *overlay) joinPartition(link *queueLink) bool {
	cell := o.table.getOrCreateCell(link.hash)
	switch {
	case cell.partition != nil:
	case cell.soleLink == nil:
		cell.soleLink, link.granted = link, true
		return true
	default:
		cell.partition, cell.soleLink = o.createPartition(cell.soleLink), nil
	}
	link.partition = cell.partition
	link.partition.pinCount++
	return link.partition.pushLink(link)
}

// createPartition takes over the state that the sole user of a partition has held.
func (o *overlay) createPartition(link *queueLink) *partition {
	p, t := o.freePartitions.Get(), link.task
	p.pinCount, p.entries, p.lastVersion, link.partition = 1, p.entryBuffer[:0], t.version, p
	if t.stage != stageResolved {
		p.pushLink(link)
	}
	for i := range t.keys {
		if key := &t.keys[i]; &t.links[key.link] == link {
			o.shareKey(t, i)
			key.entry.keyValue, key.entry.isLoading = key.own, !key.own.loaded && t.loadCount > 0
			if key.written {
				key.entry.batchNumber, key.entry.batchIndex = t.batchNumber, key.batchIndex
			}
		}
	}
	return p
}

// shareKey gives element index of the task's keys an entry, if its partition has several users.
func (o *overlay) shareKey(t *task, index int) {
	key := &t.keys[index]
	p := t.links[key.link].partition
	if p == nil {
		return
	}
	if key.entry = p.findEntry(entryKey{key.space, key.key}); key.entry == nil {
		key.entry = o.createEntry(p, entryKey{key.space, key.key})
	}
	key.entry.pinCount++
	if key.previousUser = key.entry.lastUser; !t.program.ReadOnly {
		key.entry.lastUser = keyUser{t.getHandle(), index}
	}
}

// replaceKeyString makes one of the task's keys, and its entry, refer to the memory of an equal string.
func (t *task) replaceKeyString(key *localKey, equal string) {
	if key.key = equal; key.entry == nil {
		return
	}
	key.entry.key = equal
	if byKey := t.links[key.link].partition.byKey; byKey != nil {
		delete(byKey, key.entry.entryKey)
		byKey[key.entry.entryKey] = key.entry
	}
}

func (p *partition) findEntry(key entryKey) *entry {
	if p.byKey != nil {
		return p.byKey[key]
	}
	for _, e := range p.entries {
		if e.entryKey == key {
			return e
		}
	}
	return nil
}

func (o *overlay) createEntry(p *partition, key entryKey) *entry {
	e := o.freeEntries.Get()
	e.entryKey, e.index = key, len(p.entries)
	if p.entries = append(p.entries, e); p.byKey != nil {
		p.byKey[key] = e
	} else if len(p.entries) > entryMapThreshold {
		p.byKey = make(map[entryKey]*entry, 4*entryMapThreshold)
		for _, other := range p.entries {
			p.byKey[other.entryKey] = other
		}
	}
	return e
}

// releaseTasks removes tasks whose writes the store has applied.
func (o *overlay) releaseTasks(tasks []*task) {
	for group := range slices.Chunk(tasks, prefetchGroupLength) {
		prefetchKeys(group)
		o.table.prefetchCells(group)
		for _, t := range group {
			t.prefetchOverlay()
		}
		o.unpinTasks(group)
	}
}

func (o *overlay) unpinTasks(tasks []*task) {
	for _, t := range tasks {
		for i := range t.keys {
			if key := &t.keys[i]; key.entry != nil {
				o.unpinEntry(t.links[key.link].partition, key.entry)
			}
		}
		for i := range t.links {
			if p := t.links[i].partition; p != nil {
				if p.pinCount--; p.pinCount > 0 {
					continue
				}
				*p = partition{}
				o.freePartitions.Put(p)
			}
			o.table.removeCell(t.links[i].hash)
		}
	}
}

func (o *overlay) unpinEntry(p *partition, e *entry) {
	if e.pinCount--; e.pinCount > 0 {
		return
	}
	last := len(p.entries) - 1
	p.entries[e.index], p.entries[last].index = p.entries[last], e.index
	p.entries[last], p.entries = nil, p.entries[:last]
	if p.byKey != nil {
		delete(p.byKey, e.entryKey)
	}
	*e = entry{waiters: e.waiters}
	o.freeEntries.Put(e)
}
