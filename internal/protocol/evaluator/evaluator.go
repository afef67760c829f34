// Package evaluator is the role that derives the reports of blocked attempts for all groups
// of a region.
//
// Hot accounts of different groups that trade with each other would otherwise pay one network
// hop per trade, in series. Here the whole chain runs in memory. A report is derived under the
// executor's own rule, once all attempts ahead of it have all their reports, so it is only an
// earlier copy of the real one. The evaluator has no durable state, and forgetting anything is safe.
package evaluator

import (
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// taskMemoryBytes is the memory of a task without its data.
	taskMemoryBytes = 512
	maxMessageBytes = 128 << 10
)

// task evaluates one wire.Dependency. Several replicas of a group may each send one for the
// same part, and the first to finish counts. A task waits in at most one list.
type task struct {
	group      int
	dependency wire.Dependency
	program    txn.Program
	size       int
	slot       *slotParts // Of the attempt. It holds the forwarded reports, so it outlasts the task.
	// finishedCount predecessors are known to be finished. Once all are, before holds the
	// state of the group's keys.
	finishedCount int
	isDerived     bool
	before        []txn.KeyState
	// writtenKeys holds the indexes of the keys that have a writer, oldest writer first. The first
	// collectedCount have their state.
	writtenKeys    []int
	collectedCount int
	next           *task
}

func (t *task) storesResult() bool { return t.program.Participant == 0 && !t.program.ReadOnly }

// Evaluator is the state machine of protocol.RoleEvaluator.
type Evaluator struct {
	context      *protocol.Context
	slots        []*slotParts // Ascending.
	lastSlot     *slotParts
	discardTimer protocol.Timer
	size         int
	executed     []executedSlot // Of the region's replicas, by group.
	demand       demand

	ready      []*task
	evaluation txn.Evaluation
	reports    []txn.Report // Scratch.
	derived    [][]byte     // The Data of the next wire.Reports, by group.

	freeSlots arena.Pool[slotParts]
	freeTasks arena.Pool[task]
	memory    arena.Arena[byte]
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
	v.executed = topology.ExtendSlice(v.executed, v.context.Layout.GroupCount, executedSlot{})
	v.demand.taskCounts = topology.ExtendSlice(v.demand.taskCounts, v.context.Layout.GroupCount, 0)
}

// HandleInput accepts dependencies, or reports that a replica forwarded.
func (v *Evaluator) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case *wire.Dependencies:
		if layout := v.context.Layout; layout.GetRegion(input.Peer) == v.context.Region {
			v.executed[layout.GetGroup(input.Peer)] = executedSlot{body.Executed, v.context.Now}
		}
		for reader := wire.NewReader(body.Data); v.addTask(&reader, v.context.Layout.GetGroup(input.Peer)); {
			v.runTasks()
		}
	case *wire.Reports:
		var report wire.Report
		for reader := wire.NewReader(body.Data); reader.ReadReport(&report); {
			v.setReport(v.getOrCreatePart(report.Ref, report.Group), report.Data)
		}
		v.runTasks()
	}
}

// runTasks drops the ready tasks while the size is far above the share. One input can release a chain
// whose effects have any size, and only Flush frees memory.
func (v *Evaluator) runTasks() {
	maxSize := v.context.GetQueueBytes(protocol.EvaluatorShare) * 3 / 2
	for index := 0; index < len(v.ready); index++ {
		if t := v.ready[index]; v.size > maxSize {
			v.releaseTask(t)
		} else {
			v.advanceTask(t)
		}
	}
	v.ready = v.ready[:0]
}

// Flush sends the derived reports and forgets old parts.
func (v *Evaluator) Flush() {
	for group := range v.derived {
		v.sendReports(group)
	}
	v.discardSlots()
}

// addTask reads a dependency of group, and reports whether there was one.
func (v *Evaluator) addTask(reader *wire.Reader, group int) bool {
	t := v.freeTasks.Get()
	if !reader.ReadDependency(&t.dependency) || t.program.Decode(t.dependency.Program) != nil {
		v.releaseTask(t)
		return false
	}
	if t.program.GetNeededGroupCount() > v.context.Layout.GroupCount { // The replicas send their own reports.
		v.releaseTask(t)
		return true
	}
	v.demand.countTask(group)
	t.program.SetPosition(t.dependency.GetPosition())
	slices.SortFunc(t.dependency.Predecessors, wire.Ref.Compare)
	t.group, t.size = group, taskMemoryBytes+len(t.dependency.Program)
	for i := range t.dependency.Keys {
		if t.size += len(t.dependency.Keys[i].State.Value); t.dependency.Keys[i].Writer.ID != 0 {
			t.writtenKeys = append(t.writtenKeys, i)
		}
	}
	slices.SortFunc(t.writtenKeys, func(a, b int) int { return t.dependency.Keys[a].Writer.Compare(t.dependency.Keys[b].Writer) })
	t.slot = v.getOrCreatePart(t.dependency.Ref, group).slot
	t.slot.taskCount++
	v.size, v.ready = v.size+t.size, append(v.ready, t)
	return true
}

func (v *Evaluator) releaseTask(t *task) {
	if v.size -= t.size; t.slot != nil && t.slot.slot == t.dependency.Slot {
		t.slot.taskCount--
	}
	t.program.Reset()
	clear(t.dependency.Keys)
	clear(t.before)
	*t = task{dependency: wire.Dependency{Predecessors: t.dependency.Predecessors[:0], Keys: t.dependency.Keys[:0]}, program: t.program, before: t.before[:0], writtenKeys: t.writtenKeys[:0]}
	v.freeTasks.Put(t)
}

func (v *Evaluator) setReport(p *part, report txn.Report) {
	if p.report == nil {
		p.report = report
		v.addSize(p, len(report))
		v.wakeWaiters(p, &p.reportWaiters)
	}
}

// advanceTask takes t as far as it can go, and makes it wait for what it lacks.
func (v *Evaluator) advanceTask(t *task) {
	if !t.isDerived && !v.collectState(t) {
		return
	}
	own := v.getOrCreatePart(t.dependency.Ref, t.group)
	if own.isFinished {
		v.releaseTask(t)
		return
	}
	if t.isDerived = true; own.report == nil {
		v.setReport(own, v.deriveReport(t))
	}
	v.reports = v.reports[:0]
	for _, group := range t.program.Groups {
		if t.dependency.Excluded { // No other report matters.
			v.reports = append(v.reports, txn.ExcludedReport)
			continue
		}
		p := v.getOrCreateSibling(own, int(group))
		if p.report == nil {
			p.addWaiter(&p.reportWaiters, t)
			return
		}
		v.reports = append(v.reports, p.report)
	}
	if !t.program.ReadOnly {
		v.computeEffects(t, own)
	}
	own.isFinished = true
	v.wakeWaiters(own, &own.finishWaiters)
	v.releaseTask(t)
}

// collectState sets t.before and returns true if all attempts ahead of t are finished. It waits for
// the oldest first, because the evaluator forgets an attempt once the region has executed its slot.
func (v *Evaluator) collectState(t *task) bool {
	d := &t.dependency
	for {
		var oldest wire.Ref
		if t.finishedCount < len(d.Predecessors) {
			oldest = d.Predecessors[t.finishedCount]
		}
		if t.collectedCount < len(t.writtenKeys) {
			if writer := d.Keys[t.writtenKeys[t.collectedCount]].Writer; oldest.ID == 0 || writer.Compare(oldest) < 0 {
				oldest = writer
			}
		}
		if oldest.ID == 0 {
			break
		}
		p := v.getOrCreatePart(oldest, t.group)
		if !p.isFinished {
			p.addWaiter(&p.finishWaiters, t)
			return false
		}
		for t.finishedCount < len(d.Predecessors) && d.Predecessors[t.finishedCount] == oldest {
			t.finishedCount++
		}
		for ; t.collectedCount < len(t.writtenKeys) && d.Keys[t.writtenKeys[t.collectedCount]].Writer == oldest; t.collectedCount++ {
			source := &d.Keys[t.writtenKeys[t.collectedCount]]
			source.State = p.after[source.WriterIndex]
		}
	}
	for i := range d.Keys {
		t.before = append(t.before, d.Keys[i].State)
	}
	return true
}

func (v *Evaluator) deriveReport(t *task) txn.Report {
	d, report := &t.dependency, txn.ExcludedReport
	switch {
	case d.OmitsValues || d.Excluded:
	case v.context.IsExpired(&t.program, d.Slot):
		report = txn.ExpiredReport
	default:
		input := txn.ReportInput{WriteVersion: d.WriteVersion, Keys: t.before}
		if t.storesResult() {
			input.StoredResult = t.before[len(t.before)-1].Value
		}
		report = v.evaluation.BuildReport(&t.program, &input)
	}
	if d.Reported || d.Excluded {
		return report
	}
	v.context.Counters[protocol.ReportsDerived]++
	for participant, group := range t.program.Groups {
		if participant != t.program.Participant {
			if v.derived[group] = wire.AppendReport(v.derived[group], wire.Report{Ref: d.Ref, Group: t.group, Data: report}); len(v.derived[group]) >= maxMessageBytes {
				v.sendReports(int(group))
			}
		}
	}
	return report
}

func (v *Evaluator) computeEffects(t *task, own *part) {
	verdict := v.evaluation.Run(&t.program, v.reports, t.before)
	own.after = own.slot.keyStates.Allocate(len(t.before), chunkLength+2*own.slot.partCount)
	copy(own.after, t.before)
	local := 0
	for i := range t.program.Keys {
		if t.program.IsLocal(i) {
			if v.evaluation.Written[i] {
				own.after[local] = v.evaluation.After[i]
			}
			v.addSize(own, len(own.after[local].Value))
			local++
		}
	}
	if t.storesResult() && verdict == txn.VerdictEvaluated {
		own.after[local] = txn.KeyState{Value: v.evaluation.EncodeStoredResult(t.dependency.GetPosition()), Version: 1}
		v.addSize(own, len(own.after[local].Value))
	}
}

func (v *Evaluator) sendReports(group int) {
	if len(v.derived[group]) > 0 {
		reports := &wire.Reports{Route: wire.RouteDerived, Data: v.memory.Take(&v.derived[group]), ShareCount: v.demand.getShareCount(group)}
		v.context.Send(v.context.GetLocalReplica(group), protocol.RoutePaced, reports)
	}
}
