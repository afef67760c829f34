package execution

import (
	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// entryMapThreshold is the entry count above which a partition indexes them.
const entryMapThreshold = 8

type entryKey struct {
	space state.Space
	key   string
}

// entry is the current state of a key that an attempt uses or that the store has not
// applied yet. A key whose entry is absent or not loaded is current in the store, so a read
// issued for it is not stale unless the entry is written meanwhile.
type entry struct {
	entryKey
	txn.KeyState
	partition *partition
	index     int // In partition.entries.
	pinCount  int
	loaded    bool
	// omittedBytes, if not 0, is the length of a value that is only in the store.
	omittedBytes int
	// The tasks that wait for a load in progress; nearly always there is only one.
	firstWaiter *task
	waiters     []*task
	lastUser    keyUser // The last task that uses the key and is not read-only.

	// The entry is element batchIndex of the write batch batchNumber.
	batchNumber uint64
	batchIndex  int
}

// partition is the unit of conflict: a queue of tasks with the keys that they use. Two
// partitions with one hash, which are in one shard, count as one.
type partition struct {
	hash       uint64
	pinCount   int      // Entries and tasks.
	lastLinked wire.Ref // The last task that pinned it.
	// head and tail delimit the queue, which is linked through queueLink.
	head, tail  *queueLink
	queueLength int
	lastWrite   taskHandle // The last queued task that is not read-only.
	lastVersion uint64     // See Executor.assignVersion.

	entries     []*entry
	byKey       map[entryKey]*entry
	entryBuffer [3]*entry
}

// overlay holds the partitions in use and the reads that load them.
type overlay struct {
	partitions map[uint64]*partition
	resultKeys arena.Arena[byte]

	freePartitions arena.Pool[partition]
	freeEntries    arena.Pool[entry]
	freeReads      arena.Pool[pendingRead]

	nextRead    *pendingRead
	outstanding []*pendingRead
	readCount   uint64
}

// getOrCreatePartition returns a partition that the caller must pin.
func (o *overlay) getOrCreatePartition(hash uint64) *partition {
	p := o.partitions[hash]
	if p == nil {
		p = o.freePartitions.Get()
		p.hash, p.entries, o.partitions[hash] = hash, p.entryBuffer[:0], p
	}
	return p
}

func (o *overlay) unpinPartition(p *partition) {
	if p.pinCount--; p.pinCount == 0 {
		delete(o.partitions, p.hash)
		*p = partition{}
		o.freePartitions.Put(p)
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

// pinEntry returns the entry of key, which it creates if necessary.
func (o *overlay) pinEntry(p *partition, key entryKey) *entry {
	e := p.findEntry(key)
	if e == nil {
		e = o.freeEntries.Get()
		e.entryKey, e.partition, e.index = key, p, len(p.entries)
		p.entries = append(p.entries, e)
		p.pinCount++
		if p.byKey != nil {
			p.byKey[key] = e
		} else if len(p.entries) > entryMapThreshold {
			p.byKey = make(map[entryKey]*entry, 4*entryMapThreshold)
			for _, other := range p.entries {
				p.byKey[other.entryKey] = other
			}
		}
	}
	e.pinCount++
	return e
}

func (o *overlay) unpinEntry(e *entry) {
	if e.pinCount--; e.pinCount > 0 {
		return
	}
	p := e.partition
	last := len(p.entries) - 1
	p.entries[e.index], p.entries[last].index = p.entries[last], e.index
	p.entries[last], p.entries = nil, p.entries[:last]
	if p.byKey != nil {
		delete(p.byKey, e.entryKey)
	}
	o.unpinPartition(p)
	*e = entry{}
	o.freeEntries.Put(e)
}
