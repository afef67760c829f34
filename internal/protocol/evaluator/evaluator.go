// Package evaluator is the role that derives the reports of blocked attempts for all groups
// of a region.
//
// Hot accounts of different groups that trade with each other would otherwise pay one network
// hop per trade, in series. Here the whole chain runs in memory. A report is derived under the
// executor's own rule, once all attempts ahead of it have all their reports, so it is only an
// earlier copy of the real one. The evaluator has no durable state, and forgetting anything is safe.
package evaluator

import (
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const maxMessageBytes = 128 << 10

// Evaluator is the state machine of protocol.RoleEvaluator.
type Evaluator struct {
	context      *protocol.Context
	input        input
	slots        []*slot // Ascending.
	readySlots   []*slot // Those with ready tasks, descending.
	discardTimer protocol.Timer
	size         int
	fullUntil    time.Duration  // See fullHold.
	executed     []executedSlot // Of the region's replicas, by group.
	demand       demand

	derived       [][]byte     // The Data of the next wire.Reports, by group.
	derivedGroups []int        // Those whose element of derived has become non-empty in this step.
	lostSlots     []state.Slot // The LostSlot of the next wire.Reports, by group.
	memory        arena.Arena[byte]

	// Scratch.
	program     txn.Program
	decodedTask *task // That of program, during runTasks.
	reports     []txn.Report
	evaluation  txn.Evaluation

	freeSlots arena.Pool[slot]
	freeBytes int
	slotCache [slotCacheLength]*slot // Some of slots, by their number modulo the length.
}

// New returns an evaluator that knows no attempt.
func New(context *protocol.Context) *Evaluator {
	v := &Evaluator{context: context}
	v.HandleLayout()
	return v
}

// HandleLayout extends the state by group to the context's layout.
func (v *Evaluator) HandleLayout() {
	v.derived = topology.ExtendSlice(v.derived, v.context.Layout.GroupCount, nil)
	v.lostSlots = topology.ExtendSlice(v.lostSlots, v.context.Layout.GroupCount, 0)
	v.executed = topology.ExtendSlice(v.executed, v.context.Layout.GroupCount, executedSlot{})
	v.demand.taskCounts = topology.ExtendSlice(v.demand.taskCounts, v.context.Layout.GroupCount, 0)
}

// HandleInput accepts dependencies, or reports that a replica forwarded.
func (v *Evaluator) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case *wire.Dependencies:
		group := v.context.Layout.GetGroup(input.Peer)
		if v.context.Layout.GetRegion(input.Peer) == v.context.Region {
			v.executed[group] = executedSlot{body.Executed, v.context.Now}
		}
		v.input.dependencyMessages = append(v.input.dependencyMessages, dependencyMessage{wire.NewReader(body.Data), uint16(group)})
	case *wire.Reports:
		v.input.reportMessages = append(v.input.reportMessages, wire.NewReader(body.Data))
	}
}

// Flush runs ready tasks and sends the derived reports. Once no task is ready, it forgets old slots.
func (v *Evaluator) Flush() {
	v.readDependencies()
	v.readReports()
	if v.runTasks() {
		v.discardSlots()
	} else {
		v.context.WakeAt(v.context.Now)
	}
	for _, group := range v.derivedGroups {
		v.sendReports(group)
	}
	v.derivedGroups = v.derivedGroups[:0]
}

func (v *Evaluator) addReport(s *slot, report *wire.Report) {
	if a, p := v.getOrCreatePart(s, report.ID, uint16(report.Group)); p.report == 0 {
		if v.storeReport(s, a, p, report.Data); a.firstWaiter != 0 && a.hasAllReports() {
			v.removeWaiters(s, a, v.scheduleTask)
		}
	}
}

func (v *Evaluator) storeReport(s *slot, a *attempt, p *part, report txn.Report) {
	p.report, s.reports = int32(len(s.reports)), append(s.reports, report)
	a.reportCount++
	v.addSize(s, reportBytes+len(report))
}

// broadcastReport passes report to the other participants of Evaluator.program.
func (v *Evaluator) broadcastReport(report wire.Report) {
	v.context.Counters[protocol.ReportsDerived]++
	for participant, group := range v.program.Groups {
		if participant == v.program.Participant {
			continue
		}
		if len(v.derived[group]) == 0 {
			v.derivedGroups = append(v.derivedGroups, int(group))
		}
		if v.derived[group] = wire.AppendReport(v.derived[group], report); len(v.derived[group]) >= maxMessageBytes {
			v.sendReports(int(group))
		}
	}
}

func (v *Evaluator) sendReports(group int) {
	if len(v.derived[group]) > 0 {
		reports := &wire.Reports{Route: wire.RouteDerived, Data: v.memory.Take(&v.derived[group]), ShareCount: v.demand.getShareCount(group)}
		reports.LostSlot, v.lostSlots[group], reports.IsFull = v.lostSlots[group], 0, v.context.Now < v.fullUntil
		v.context.Send(v.context.GetLocalReplica(group), protocol.RoutePaced, reports)
	}
}
