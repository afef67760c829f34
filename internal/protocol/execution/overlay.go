package execution

import (
	"hash/maphash"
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

// maxFreeCount bounds the partitions, and the entries, that a lane keeps for reuse.
const maxFreeCount = 1 << 15 / laneCount

// keySeed is random, so that chosen keys cannot share a hash. No output depends on it.
var keySeed = maphash.MakeSeed()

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
	key  string
	hash uint64 // With keySeed.
	// own is the key's state while entry is nil, and the state that the task wrote if written.
	own   keyValue
	entry *entry
	// previousUser is the entry's lastUser from before this task was queued.
	previousUser keyUser
	batchIndex   int32  // In its lane's entries of the task's write batch, if written.
	nextDistance int32  // In task.keys, to the next key of the same link, or 0.
	link         uint16 // Index of task.links.
	repeatCount  uint16 // See txn.KeyUse.
	priorHash    uint16 // See wire.Write.
	space        state.Space
	load         loadPlan

	written, needsValue bool
	isInstalled         bool // See txn.ProgramKey.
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
	k.own.setWritten(after)
	if k.written = true; k.entry != nil {
		k.entry.setWritten(after)
	}
}

func (v *keyValue) setWritten(after txn.KeyState) {
	v.Value, v.Version, v.omittedBytes, v.loaded, v.isWritten = after.Value, after.Version, 0, true, true
}

// entry is the current state of a key in a partition that several tasks use.
type entry struct {
	key            string
	space          state.Space
	nextWithHash   *entry // See overlayLane.entries.
	previous, next *entry // In the list of its partition.
	pinCount       int
	keyValue
	// While isLoading, waiters holds the tasks other than the one that started the load.
	isLoading bool
	waiters   []*task
	lastUser  keyUser // The last task that uses the key and is not read-only.

	// The entry is element batchIndex of its lane's entries in the write batch batchNumber.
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
	lastVersion uint64     // See task.assignVersion.

	firstEntry *entry
}

// partitionUsers has one of its fields set.
type partitionUsers struct {
	soleLink  *queueLink
	partition *partition
}

type overlay struct{ lanes [laneCount]overlayLane }

// overlayLane holds the partitions of one lane.
type overlayLane struct {
	partitions hashTable[partitionUsers]
	// entries holds, by localKey.hash, a list of entries that nearly always has one element.
	entries        hashTable[*entry]
	freePartitions arena.Pool[partition]
	freeEntries    arena.Pool[entry]
	longQueues     []*partition // See takeLongQueues.
	_              cacheLinePadding
}

func newOverlay(random uint64) (o overlay) {
	for index := range o.lanes {
		o.lanes[index].partitions, o.lanes[index].entries = newHashTable[partitionUsers](random), newHashTable[*entry](random)
	}
	return o
}

func (o *overlay) getLane(partitionHash uint64) *overlayLane {
	return &o.lanes[getLaneIndex(partitionHash)]
}

// hasUnresolvedTask reports whether the queue of the partition with hash is not empty.
func (o *overlay) hasUnresolvedTask(hash uint64) bool { return o.findQueueHead(hash) != nil }

// findQueueHead returns the first unresolved task or stub of the partition with hash, or nil.
func (o *overlay) findQueueHead(hash uint64) *task {
	switch found := o.getLane(hash).partitions.findValue(hash); {
	case found.partition != nil && found.partition.head != nil:
		return found.partition.head.task
	case found.soleLink != nil && found.soleLink.task.stage != stageResolved:
		return found.soleLink.task
	}
	return nil
}

// joinLinks queues the links of new tasks in order, and plans the loads of the keys that they share.
func (o *overlay) joinLinks(links []laneLink) {
	for group := range slices.Chunk(links, prefetchLinkCount) {
		o.prefetchPartitions(group)
		for i := range group {
			link, lane := group[i].link, o.getLane(group[i].hash)
			if lane.joinPartition(link); link.partition == nil {
				continue
			}
			for distance, key := range group[i].listKeys() {
				if lane.shareKey(link.partition, link.task, int(link.firstKey)+distance); key.load != loadNone {
					link.task.planLoad(key)
				}
			}
			if link.partition.queueLength%hotQueueLength == 0 {
				lane.longQueues = append(lane.longQueues, link.partition)
			}
		}
	}
}

// takeLongQueues passes to visit the partitions whose queues have reached a multiple of hotQueueLength since the last call.
func (o *overlay) takeLongQueues(visit func(*partition)) {
	for index := range o.lanes {
		if lane := &o.lanes[index]; len(lane.longQueues) > 0 {
			for _, p := range lane.longQueues {
				visit(p)
			}
			lane.longQueues = slices.Delete(lane.longQueues, 0, len(lane.longQueues))
		}
	}
}

// joinPartition queues link.
func (o *overlayLane) joinPartition(link *queueLink) {
	cell := o.partitions.getOrCreateValue(link.hash)
	switch {
	case cell.partition != nil:
	case cell.soleLink == nil:
		cell.soleLink, link.granted = link, true
		return
	default:
		cell.partition, cell.soleLink = o.createPartition(cell.soleLink), nil
	}
	link.partition = cell.partition
	link.partition.pinCount++
	link.partition.pushLink(link)
}

// createPartition takes over the state that the sole user of a partition has held.
func (o *overlayLane) createPartition(link *queueLink) *partition {
	p, t := o.freePartitions.Get(), link.task
	if p.pinCount, link.partition = 1, p; link.role == ownerLink {
		p.lastVersion = t.version
	}
	if t.stage != stageResolved {
		p.pushLink(link)
	}
	sole := newLaneLink(t, link)
	for distance, key := range sole.listKeys() {
		o.shareKey(p, t, int(link.firstKey)+distance)
		key.entry.keyValue, key.entry.isLoading = key.own, !key.own.loaded && (t.loadCount > 0 || key.load == loadOwn)
		if key.written {
			key.entry.batchNumber, key.entry.batchIndex = t.batchNumber, key.batchIndex
		}
	}
	return p
}

// shareKey gives element index of the task's keys an entry, if its partition p has several users.
func (o *overlayLane) shareKey(p *partition, t *task, index int) {
	key := &t.keys[index]
	if p == nil {
		return
	}
	key.entry = o.getOrCreateEntry(p, key)
	key.entry.pinCount++
	if key.previousUser = key.entry.lastUser; !t.program.ReadOnly && t.links[key.link].role != copySourceLink {
		key.entry.lastUser = keyUser{t.getHandle(), index}
	}
}

// replaceString makes the key, and its entry, refer to the memory of an equal string.
func (k *localKey) replaceString(equal string) {
	if k.key = equal; k.entry != nil {
		k.entry.key = equal
	}
}

func (o *overlayLane) getOrCreateEntry(p *partition, key *localKey) *entry {
	first := o.entries.getOrCreateValue(key.hash)
	for e := *first; e != nil; e = e.nextWithHash {
		if e.space == key.space && e.key == key.key {
			return e
		}
	}
	e := o.freeEntries.Get()
	if e.key, e.space, e.nextWithHash, e.next = key.key, key.space, *first, p.firstEntry; e.next != nil {
		e.next.previous = e
	}
	*first, p.firstEntry = e, e
	return e
}

// releaseLinks removes the links and keys of tasks whose writes the store has applied.
func (o *overlayLane) releaseLinks(links []laneLink) {
	for group := range slices.Chunk(links, prefetchLinkCount) {
		o.prefetchSharedKeys(group)
		for i := range group {
			if p := o.partitions.findValue(group[i].hash).partition; p != nil {
				for _, key := range group[i].listKeys() {
					if key.entry != nil {
						o.unpinEntry(p, key)
					}
				}
				if p.pinCount--; p.pinCount > 0 {
					continue
				}
				if *p = (partition{}); o.freePartitions.GetLength() < maxFreeCount {
					o.freePartitions.Put(p)
				}
			}
			o.partitions.removeCell(group[i].hash)
		}
	}
}

// unpinEntry ends the use of the entry of key, which is in p.
func (o *overlayLane) unpinEntry(p *partition, key *localKey) {
	e := key.entry
	if e.pinCount--; e.pinCount > 0 {
		return
	}
	if e.previous == nil {
		p.firstEntry = e.next
	} else {
		e.previous.next = e.next
	}
	if e.next != nil {
		e.next.previous = e.previous
	}
	if e.nextWithHash == nil && o.entries.findValue(key.hash) == e {
		o.entries.removeCell(key.hash)
	} else {
		reference := o.entries.getOrCreateValue(key.hash)
		for *reference != e {
			reference = &(*reference).nextWithHash
		}
		*reference = e.nextWithHash
	}
	if *e = (entry{waiters: e.waiters}); o.freeEntries.GetLength() < maxFreeCount {
		o.freeEntries.Put(e)
	}
}
