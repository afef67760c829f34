package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// The memory of an element of laneWrite.entries or state.WriteBatch.Entries, and of laneWrite.links.
const entryMemoryBytes, laneLinkMemoryBytes = 64, 40

// pendingWrite is a WriteBatch with its tasks, which keep its keys in the overlay.
type pendingWrite struct {
	batch    state.WriteBatch // Until finishBatch, its Entries are only those in state.DeferredSpace.
	number   uint64
	resolved state.Slot
	tasks    []*task
	// memory is used only by those tasks. hasUnlistedMemory is set if some are in other memory.
	memory            []*taskMemory
	hasUnlistedMemory bool
	// Its tasks' shares of memoryAccounts.backlogSize, throttle.size and eviction.loadedBytes.
	size, largeSize, loadedBytes int
	// recordData holds, by part, the data of batch.Records. recordRanges is parallel to those.
	recordData   [maxPartCount][]byte
	recordRanges []recordRange
	// deferredIndexes locates the elements of batch.Entries in state.DeferredSpace.
	deferredIndexes map[wire.Ref]int

	lanes [laneCount]laneWrite
}

type recordRange struct{ partIndex, start, end int }

// laneWrite is the share of one lane in a pendingWrite.
type laneWrite struct {
	entries []state.Entry
	links   []laneLink
	_       cacheLinePadding
}

// addLinks adds the writes of resolved tasks to the partitions of links.
func (w *pendingWrite) addLinks(links []laneLink) {
	for group := range slices.Chunk(links, prefetchLinkCount) {
		prefetchLinkKeys(group)
		for i := range group {
			for _, key := range group[i].listKeys() {
				if key.entry != nil {
					cpucache.PrefetchObject(&key.entry.batchNumber)
				}
			}
		}
		for i := range group {
			w.addLink(&group[i])
		}
	}
}

func (w *pendingWrite) addLink(link *laneLink) {
	lane := &w.lanes[getLaneIndex(link.hash)]
	lane.links = append(lane.links, *link)
	for _, key := range link.listKeys() {
		if !key.written {
			continue
		}
		var stored *state.Entry
		if shared := key.entry; shared != nil && shared.batchNumber == w.number {
			stored = &lane.entries[shared.batchIndex]
		} else {
			key.batchIndex = int32(len(lane.entries))
			if stored = arena.AppendZero(&lane.entries); shared != nil {
				shared.batchNumber, shared.batchIndex = w.number, key.batchIndex
			}
		}
		stored.Space, stored.Key, stored.Value, stored.Version = key.space, key.key, key.own.Value, key.own.Version
	}
}

// finishBatch moves the entries of the lanes and the data of the records into batch.
func (w *pendingWrite) finishBatch(phases *phaseRunner) {
	starts := [laneCount + 1]int{len(w.batch.Entries)}
	for index := range w.lanes {
		starts[index+1] = starts[index] + len(w.lanes[index].entries)
	}
	w.batch.Entries = slices.Grow(w.batch.Entries, starts[laneCount]-starts[0])[:starts[laneCount]]
	phases.runRanges(w.countParts(phases), laneCount, func(_, start, end int) {
		for index := start; index < end; index++ {
			copy(w.batch.Entries[starts[index]:], w.lanes[index].entries)
			clear(w.lanes[index].entries)
		}
	})
	for index, r := range w.recordRanges {
		w.batch.Records[index].Data = w.recordData[r.partIndex][r.start:r.end:r.end]
	}
}

// countParts returns the number of parts for a phase over the whole batch. A batch holds several slots also without a backlog.
func (w *pendingWrite) countParts(phases *phaseRunner) int {
	const forkFactor = 4
	return phases.countParts(len(w.tasks) / forkFactor)
}

// releaseTasks removes the tasks of the applied batch from the overlay and zeroes them. Their memory is reused
// unless it also holds a deferred task.
func (w *pendingWrite) releaseTasks(phases *phaseRunner, o *overlay, freeMemory *taskMemoryPool) {
	partCount := w.countParts(phases)
	phases.runRanges(partCount, laneCount, func(_, start, end int) {
		for index := start; index < end; index++ {
			o.lanes[index].releaseLinks(w.lanes[index].links)
			clear(w.lanes[index].links)
		}
	})
	for i := 0; w.hasUnlistedMemory && i < len(w.tasks); i++ {
		w.tasks[i].clearTask()
	}
	phases.runRanges(partCount, len(w.memory), func(index, start, end int) {
		for _, memory := range w.memory[start:end] {
			freeMemory.putMemory(memory)
		}
		clear(w.batch.Entries[len(w.batch.Entries)*index/partCount : len(w.batch.Entries)*(index+1)/partCount])
	})
}

func (w *pendingWrite) getBufferBytes() int {
	byteCount := entryMemoryBytes * cap(w.batch.Entries)
	for index := range w.lanes {
		byteCount += entryMemoryBytes*cap(w.lanes[index].entries) + laneLinkMemoryBytes*cap(w.lanes[index].links)
	}
	for _, data := range &w.recordData {
		byteCount += cap(data)
	}
	return byteCount
}

// resetBuffers empties a batch after releaseTasks, and keeps its memory.
func (w *pendingWrite) resetBuffers() {
	clear(w.batch.Records)
	clear(w.tasks)
	clear(w.memory)
	for index := range w.lanes {
		w.lanes[index].entries, w.lanes[index].links = w.lanes[index].entries[:0], w.lanes[index].links[:0]
	}
	for index := range w.recordData {
		w.recordData[index] = w.recordData[index][:0]
	}
	*w = pendingWrite{
		batch: state.WriteBatch{Entries: w.batch.Entries[:0], Records: w.batch.Records[:0]},
		tasks: w.tasks[:0], memory: w.memory[:0], recordData: w.recordData, recordRanges: w.recordRanges[:0], lanes: w.lanes,
	}
}
