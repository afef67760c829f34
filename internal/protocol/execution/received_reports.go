package execution

import (
	"iter"
	"unsafe"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
)

// receivedReport is the entry in [start, end) of the Data of a wire.Reports, with its receiver.
type receivedReport struct {
	wire.Report
	start, end int
	// slot and index are the result of Executor.findAttempt, if the report's slot is delivered.
	slot  *slotState
	index int
	task  *task // Nil if the attempt is resolved.
}

// listReceivedReports yields the entries of data in scratch memory. The caller may resolve no task meanwhile.
//
// The entries of a message are for a few tasks of each slot, and those of a substitute, the evaluator or a pull mostly
// for resolved ones. So it looks up a group at a time, with one loop for each level of pointers, and reads no resolved task.
func (e *Executor) listReceivedReports(data []byte) iter.Seq[*receivedReport] {
	return func(yield func(*receivedReport) bool) {
		for reader, isValid := wire.NewReader(data), true; isValid && reader.GetRemainingBytes() > 0; {
			group := e.receivedReports[:0]
			for isValid && len(group) < prefetchGroupLength && reader.GetRemainingBytes() > 0 {
				report := arena.AppendZero(&group)
				report.start = len(data) - reader.GetRemainingBytes()
				if isValid = reader.ReadReport(&report.Report); !isValid {
					group = group[:len(group)-1]
				}
				report.end = len(data) - reader.GetRemainingBytes()
			}
			e.findReceivers(group)
			for i := 0; i < len(group); i++ {
				if !yield(&group[i]) {
					isValid = false
					break
				}
			}
			clear(group)
			e.receivedReports = group
		}
	}
}

func (e *Executor) findReceivers(reports []receivedReport) {
	for i := range reports {
		if report := &reports[i]; report.Slot <= e.delivered && (i == 0 || report.Slot != reports[i-1].Slot) {
			if report.slot = e.slots.findSlot(report.Slot); report.slot != nil {
				cpucache.PrefetchPrefix(report.slot, unsafe.Offsetof(report.slot.answers))
			}
		}
	}
	for i := range reports {
		if s := reports[i].slot; s != nil && len(s.ids) <= maxPrefetchedSlotLength {
			cpucache.PrefetchSlice(s.ids)
			if cpucache.PrefetchSlice(s.stages); s.unresolvedCount > 0 {
				cpucache.PrefetchSlice(s.tasks)
			}
		}
	}
	for i := range reports {
		report := &reports[i]
		if report.Slot > e.delivered {
			continue
		}
		if report.slot, report.index = e.findAttempt(report.Ref); report.slot != nil && report.slot.stages[report.index] != stageResolved {
			report.task = report.slot.tasks[report.index]
			prefetchHead(report.task)
		}
	}
	for i := range reports {
		if t := reports[i].task; t != nil {
			t.prefetchParticipants()
		}
	}
}
