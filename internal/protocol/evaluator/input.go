package evaluator

import (
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
)

// batchLength is the number of entries or tasks whose cache misses overlap. The entries of one step may be in hundreds
// of slots, so each pass over a batch prefetches what the next one reads.
const batchLength = 16

// input holds the messages of a step until Flush. By then the prefetches of their readers have completed.
type input struct {
	dependencyMessages []dependencyMessage
	reportMessages     []wire.Reader

	// The current batch.
	dependencies [batchLength]wire.Dependency
	groups       [batchLength]uint16
	reports      [batchLength]wire.Report
}

type dependencyMessage struct {
	reader wire.Reader
	group  uint16 // The sender's.
}

func (v *Evaluator) readDependencies() {
	in, length := &v.input, 0
	for i := range in.dependencyMessages {
		for m := &in.dependencyMessages[i]; m.reader.ReadDependency(&in.dependencies[length]); {
			if v.isOverLimit() {
				v.recordLostSlot(int(m.group), in.dependencies[length].Slot)
				break
			}
			v.demand.countTask(int(m.group))
			v.prefetchSlot(in.dependencies[length].Slot)
			if in.groups[length], length = m.group, length+1; length == batchLength {
				v.addTasks(in.dependencies[:])
				length = 0
			}
		}
	}
	v.addTasks(in.dependencies[:length])
	clear(in.dependencyMessages)
	in.dependencyMessages = in.dependencyMessages[:0]
}

func (v *Evaluator) addTasks(dependencies []wire.Dependency) {
	var slots [batchLength]*slot
	for i := range dependencies {
		slots[i] = v.useSlot(dependencies[i].Slot)
		slots[i].prefetchAttempt(dependencies[i].ID)
	}
	for i := range dependencies {
		s := slots[i]
		if p := s.findPart(s.findAttempt(dependencies[i].ID), v.input.groups[i]); p != nil && !p.isDerived {
			if p.task != 0 {
				cpucache.PrefetchObject(&s.tasks[p.task])
			} else {
				prefetchEnd(s.tasks)
				prefetchEnd(s.keys)
				prefetchEnd(s.ready)
			}
			prefetchEnd(s.predecessors)
		}
	}
	for i := range dependencies {
		v.addTask(slots[i], &dependencies[i], v.input.groups[i])
	}
}

func (v *Evaluator) readReports() {
	in, length := &v.input, 0
	for i := range in.reportMessages {
		for in.reportMessages[i].ReadReport(&in.reports[length]) {
			v.prefetchSlot(in.reports[length].Slot)
			if length++; length == batchLength {
				v.addReports(in.reports[:])
				length = 0
			}
		}
	}
	v.addReports(in.reports[:length])
	clear(in.reportMessages)
	in.reportMessages = in.reportMessages[:0]
}

func (v *Evaluator) addReports(reports []wire.Report) {
	var slots [batchLength]*slot
	for i := range reports {
		slots[i] = v.useSlot(reports[i].Slot)
		slots[i].prefetchAttempt(reports[i].ID)
		prefetchEnd(slots[i].reports)
	}
	for i := range reports {
		if a := slots[i].findAttempt(reports[i].ID); a.firstWaiter != 0 {
			cpucache.PrefetchObject(&slots[i].waiters[a.firstWaiter])
		}
	}
	for i := range reports {
		v.addReport(slots[i], &reports[i])
	}
	clear(reports)
}
