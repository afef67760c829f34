package execution

import (
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
)

// A task waits some milliseconds between its stages, which then often run on another core. Without
// prefetching, each stage would wait for a chain of cache misses per task.

// prefetchGroupLength tasks take about 64 KiB.
const prefetchGroupLength = 32

// prefetchTasks is called with each index of a pass over tasks. It prefetches a group of them at a time,
// with one loop for each level of pointers.
func prefetchTasks(tasks []*task, index int) {
	if index%prefetchGroupLength != 0 {
		return
	}
	group := tasks[index:min(index+prefetchGroupLength, len(tasks))]
	prefetchKeys(group)
	for _, t := range group {
		cpucache.PrefetchSlice(t.reports)
		if t.stage != stageResolved {
			cpucache.PrefetchSlice(t.program.Keys)
			cpucache.PrefetchSlice(t.program.Groups)
		}
		cpucache.PrefetchBytes(t.body)
	}
	for _, t := range group {
		t.prefetchOverlay()
		for i := range t.keys {
			cpucache.PrefetchBytes(t.keys[i].own.Value)
		}
		for _, report := range t.reports {
			cpucache.PrefetchBytes(report)
		}
	}
}

// prefetchKeys prefetches tasks with their keys and links.
func prefetchKeys(tasks []*task) {
	for _, t := range tasks {
		cpucache.PrefetchObject(t)
	}
	for _, t := range tasks {
		cpucache.PrefetchSlice(t.keys)
		cpucache.PrefetchSlice(t.links)
	}
}

// prefetchOverlay prefetches the state that t shares with other tasks.
func (t *task) prefetchOverlay() {
	for i := range t.keys {
		if key := &t.keys[i]; key.entry != nil {
			cpucache.PrefetchObject(key.entry)
			cpucache.PrefetchObject(t.links[key.link].partition)
		}
	}
}

// prefetchReceivers prefetches what handleReport needs for the entries of a wire.Reports.
func (e *Executor) prefetchReceivers(data []byte) {
	var report wire.Report
	var s *slotState
	index := 0
	for reader := wire.NewReader(data); reader.ReadReport(&report) && report.Slot <= e.delivered; {
		previous := s
		if s, index = e.slots.findAttempt(report.Ref); s == nil || s.memory == nil {
			continue
		}
		if s != previous {
			cpucache.PrefetchSlice(s.memory.groups.GetAllocated())
			cpucache.PrefetchSlice(s.memory.reports.GetAllocated())
		}
		cpucache.PrefetchObject(s.tasks[index])
	}
}
