package execution

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/prefetch"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// entryMapThreshold is the entry count above which a partition indexes them.
const entryMapThreshold = 8

type entryKey struct {
	space state.Space
	key   string
}

// entry is the current state of a key that an attempt uses or that the store
// has not applied yet. A key without an entry is current in the store, so a read
// issued when the entry is created is never stale, whenever it completes.
type entry struct {
	entryKey
	txn.KeyState
	partition *partition
	index     int // In partition.entries.
	pinCount  int
	loaded    bool
	// omittedBytes, if not 0, is the length of a value that is only in the store.
	omittedBytes int
	// The tasks that wait for the load; nearly always there is only one.
	firstWaiter *task
	waiters     []*task
	lastUser    taskHandle // The last task that uses the key and is not read-only.

	// The entry is element batchIndex of the write batch batchNumber.
	batchNumber uint64
	batchIndex  int
}

// partition is the unit of conflict: a queue of tasks with the keys that they use.
type partition struct {
	name       string
	hash       uint64   // Of name.
	pinCount   int      // Entries and tasks.
	lastLinked wire.Ref // The last task that pinned it.
	// head and tail delimit the queue, which is linked through queueLink.
	head, tail  *queueLink
	queueLength int
	lastWrite   taskHandle // The last queued task that is not read-only.

	entries     []*entry
	byKey       map[entryKey]*entry
	entryBuffer [4]*entry
}

// overlay holds the partitions in use and batches the reads that load them.
type overlay struct {
	partitions partitionTable

	// Unpinned objects are reused, because a node creates 100,000 a second.
	freePartitions []*partition
	freeEntries    []*entry
	freeReads      []*pendingRead

	nextRead    *pendingRead
	readCount   uint64
	outstanding map[uint64]*pendingRead
	output      []*state.ReadBatch
}

// pendingRead is a ReadBatch with the receivers of its results.
type pendingRead struct {
	batch   state.ReadBatch
	entries []*entry // Pinned by the tasks that wait for them.
	scans   []*scan
}

const (
	// maxReadBatchEntries splits large loads so that they run in parallel.
	maxReadBatchEntries = 256
	maxFreeObjects      = 1 << 14
)

func takeFree[T any](free *[]*T) *T {
	if len(*free) == 0 {
		return new(T)
	}
	const prefetchDistance = 8
	if len(*free) > prefetchDistance {
		prefetch.LoadObject((*free)[len(*free)-1-prefetchDistance])
	}
	object := (*free)[len(*free)-1]
	*free = (*free)[:len(*free)-1]
	return object
}

func putFree[T any](free *[]*T, object *T) {
	var zero T
	if *object = zero; len(*free) < maxFreeObjects {
		*free = append(*free, object)
	}
}

func (o *overlay) findPartition(name string) *partition {
	return o.partitions.findPartition(name, hashPartition(name))
}

// getOrCreatePartition returns a partition that the caller must pin.
func (o *overlay) getOrCreatePartition(name string, hash uint64) *partition {
	p := o.partitions.findPartition(name, hash)
	if p == nil {
		p = takeFree(&o.freePartitions)
		p.name, p.hash, p.entries = name, hash, p.entryBuffer[:0]
		o.partitions.addPartition(p)
	}
	return p
}

func (o *overlay) unpinPartition(p *partition) {
	if p.pinCount--; p.pinCount == 0 {
		o.partitions.removePartition(p)
		putFree(&o.freePartitions, p)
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

// pinEntry returns the entry of key, and starts to load it if it is new.
func (o *overlay) pinEntry(p *partition, key entryKey) *entry {
	e := p.findEntry(key)
	if e == nil {
		e = takeFree(&o.freeEntries)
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
		read := o.getNextRead()
		read.entries = append(read.entries, e)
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
	putFree(&o.freeEntries, e)
}

func (o *overlay) getNextRead() *pendingRead {
	if o.nextRead != nil && len(o.nextRead.entries) >= maxReadBatchEntries {
		o.emitRead()
	}
	if o.nextRead == nil {
		o.nextRead = takeFree(&o.freeReads)
	}
	return o.nextRead
}

func (o *overlay) emitRead() {
	read := o.nextRead
	if read == nil {
		return
	}
	o.readCount++
	read.batch.ID = o.readCount
	for _, e := range read.entries {
		read.batch.Entries = append(read.batch.Entries, state.Entry{Space: e.space, Key: e.key, MayOmit: e.space == state.DataSpace && e.omittedBytes == 0})
	}
	o.nextRead, o.outstanding[o.readCount], o.output = nil, read, append(o.output, &read.batch)
}

// releaseRead makes the memory of a completed read available for another.
func (o *overlay) releaseRead(read *pendingRead) {
	const maxFreeReads = 64
	delete(o.outstanding, read.batch.ID)
	if len(o.freeReads) < maxFreeReads {
		clear(read.batch.Entries)
		*read = pendingRead{batch: state.ReadBatch{Entries: read.batch.Entries[:0]}, entries: read.entries[:0]}
		o.freeReads = append(o.freeReads, read)
	}
}
