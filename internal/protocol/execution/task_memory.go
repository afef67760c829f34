package execution

import (
	"slices"
	"sync"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/txn"
)

// taskMemory holds the tasks of one slot. A cache miss costs as much as fifty sequential reads,
// and each stage of a slot finds the cache cold, so every stage is a pass over adjacent objects.
type taskMemory struct {
	taskCount   int // Expected.
	tasks       arena.Region[task]
	keys        arena.Region[localKey]
	links       arena.Region[queueLink]
	reports     arena.Region[txn.Report]
	programKeys arena.Region[txn.ProgramKey]
	groups      arena.Region[uint16]
}

func (m *taskMemory) resetRegions() {
	m.tasks.Reset()
	m.keys.Reset()
	m.links.Reset()
	m.reports.Reset()
	m.programKeys.Reset()
	m.groups.Reset()
}

// sizeClassTaskCounts holds the values of taskMemory.taskCount that are reused.
var sizeClassTaskCounts = [...]int{2, 4, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1024, 1536, 2048, 3072}

// taskMemoryPool keeps the memory of applied slots by size class. A fixed number would not cover a
// backlog, which would then slow its replica by allocating. The collector frees what stays unused.
type taskMemoryPool [len(sizeClassTaskCounts)]sync.Pool

func (p *taskMemoryPool) getMemory(taskCount int) *taskMemory {
	class, _ := slices.BinarySearch(sizeClassTaskCounts[:], taskCount)
	if class == len(p) {
		return &taskMemory{taskCount: taskCount}
	}
	if memory, ok := p[class].Get().(*taskMemory); ok {
		return memory
	}
	return &taskMemory{taskCount: sizeClassTaskCounts[class]}
}

// putMemory zeroes the tasks in memory, which invalidates their handles.
func (p *taskMemoryPool) putMemory(memory *taskMemory) {
	memory.resetRegions()
	if class, found := slices.BinarySearch(sizeClassTaskCounts[:], memory.taskCount); found {
		p[class].Put(memory)
	}
}

// prepareSlot makes room in s for taskCount more tasks.
func (e *Executor) prepareSlot(s *slotState, taskCount int) {
	if s.memory == nil {
		s.memory = e.freeMemory.getMemory(taskCount)
	}
	s.memory.tasks.Reserve(taskCount, s.memory.taskCount)
	s.ids, s.answers, s.tasks = slices.Grow(s.ids, taskCount), slices.Grow(s.answers, taskCount), slices.Grow(s.tasks, taskCount)
	s.stages = slices.Grow(s.stages, taskCount)
}
