package evaluator

import (
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
)

type stage uint8

const (
	stageDropped  stage = iota
	stageWaiting        // The task is in slot.ready, or a waiter of its oldest remaining predecessor.
	stageDerived        // Its part has a report, and its keys have their prior state.
	stageFinished       // The attempt has all its reports, and the keys have their state after it.
)

// task evaluates one wire.Dependency. Several replicas of a group may each send one for the same part, and the first
// that is derived counts. Only a successor advances it further, so the last task of a chain is never evaluated.
type task struct {
	id           wire.AttemptID
	program      []byte
	writeVersion uint64
	// These are ranges of slot.keys and slot.predecessors. The latter is oldest first, and lacks those that are known to be finished.
	keyStart, keyEnd                 int32
	predecessorStart, predecessorEnd int32

	group                               uint16
	stage                               stage
	isReported, omitsValues, isExcluded bool
}

// predecessor is an attempt that must finish before a task. Unless keyIndex is noKey, that key of the task then
// has the state of the predecessor's key writerIndex.
type predecessor struct {
	wire.Ref
	keyIndex, writerIndex int32
}

const noKey = -1

func (s *slot) getKeys(t *task) []txn.KeyState { return s.keys[t.keyStart:t.keyEnd:t.keyEnd] }

// addTask makes a ready task of a dependency of group in s, unless its part is derived or has a task that waits for no more than it would.
func (v *Evaluator) addTask(s *slot, d *wire.Dependency, group uint16) {
	_, own := v.getOrCreatePart(s, d.ID, group)
	if own.isDerived {
		return
	}
	previous := &s.tasks[own.task]
	start := len(s.predecessors)
	s.appendPredecessors(d)
	if remaining := s.predecessors[previous.predecessorStart:previous.predecessorEnd]; previous.stage == stageWaiting &&
		slices.Equal(remaining, s.predecessors[max(len(s.predecessors)-len(remaining), start):]) {
		s.predecessors = s.predecessors[:start]
		return
	}
	t, size := arena.AppendZero(&s.tasks), taskBytes+len(d.Program)+len(d.Keys)*keyBytes+(len(s.predecessors)-start)*predecessorBytes
	t.id, t.program, t.writeVersion, t.group = d.ID, d.Program, d.WriteVersion, group
	t.stage, t.isReported, t.omitsValues, t.isExcluded = stageWaiting, d.Reported, d.OmitsValues, d.Excluded
	t.predecessorStart, t.predecessorEnd, t.keyStart = int32(start), int32(len(s.predecessors)), int32(len(s.keys))
	for i := range d.Keys {
		s.keys, size = append(s.keys, d.Keys[i].State), size+len(d.Keys[i].State.Value)
	}
	t.keyEnd, own.task = int32(len(s.keys)), int32(len(s.tasks)-1)
	v.addSize(s, size)
	v.scheduleTask(s, int32(len(s.tasks)-1))
}

// appendPredecessors appends the writers and the other predecessors of d, oldest first.
func (s *slot) appendPredecessors(d *wire.Dependency) {
	start, lastWriter := len(s.predecessors), wire.Ref{}
	for i := range d.Keys {
		if source := &d.Keys[i]; source.Writer.ID != 0 {
			p := arena.AppendZero(&s.predecessors)
			p.Ref, p.keyIndex, p.writerIndex, lastWriter = source.Writer, int32(i), int32(source.WriterIndex), source.Writer
		}
	}
	for _, ref := range d.Predecessors {
		if ref != lastWriter { // Any other repetition only costs a lookup.
			s.predecessors = append(s.predecessors, predecessor{Ref: ref, keyIndex: noKey})
		}
	}
	if len(s.predecessors)-start > 1 {
		slices.SortFunc(s.predecessors[start:], func(a, b predecessor) int { return a.Compare(b.Ref) })
	}
}

// runTask derives a ready task, or makes it wait.
func (v *Evaluator) runTask(s *slot, index int32) {
	t := &s.tasks[index]
	if t.stage != stageWaiting { // See waiter.
		return
	}
	if s.findPart(s.findAttempt(t.id), t.group).isDerived || v.isOverLimit() {
		v.dropTask(s, t)
		return
	}
	if !v.collectState(s, index) {
		return
	}
	if !v.decodeProgram(s, t) { // The replicas send their own reports.
		t.stage = stageDropped
		return
	}
	a, own := v.getOrCreatePart(s, t.id, t.group)
	t.stage, own.task, own.isDerived, a.participantCount, s.usedAt = stageDerived, index, true, uint16(len(v.program.Groups)), v.context.Now
	if own.report == 0 {
		v.storeReport(s, a, own, v.deriveReport(s, t))
	}
	if a.firstWaiter != 0 && (a.hasAllReports() || t.isExcluded) {
		v.removeWaiters(s, a, v.scheduleTask)
	}
}

// collectState completes the keys of a task and returns true if all attempts ahead of it are finished. It waits for
// the oldest first, because the evaluator forgets an attempt once the region has executed its slot.
func (v *Evaluator) collectState(s *slot, index int32) bool {
	for t := &s.tasks[index]; t.predecessorStart < t.predecessorEnd; t.predecessorStart++ {
		p := &s.predecessors[t.predecessorStart]
		awaited := v.useSlot(p.Slot)
		a, part := v.getOrCreatePart(awaited, p.ID, t.group)
		ahead := &awaited.tasks[part.task]
		if !part.isDerived || !v.finishTask(awaited, a, ahead) {
			v.addWaiter(awaited, a, s, index)
			return false
		}
		if p.keyIndex != noKey {
			s.getKeys(t)[p.keyIndex] = awaited.getKeys(ahead)[p.writerIndex]
		}
	}
	return true
}

// decodeProgram sets Evaluator.program to that of t, and reports whether it is valid for the layout.
func (v *Evaluator) decodeProgram(s *slot, t *task) bool {
	if v.decodedTask == t {
		return true
	}
	if v.decodedTask = nil; v.program.Decode(t.program) != nil || v.program.GetNeededGroupCount() > v.context.Layout.GroupCount {
		return false
	}
	v.program.SetPosition(wire.Ref{Slot: s.number, ID: t.id}.GetPosition())
	v.decodedTask = t
	return true
}

func (v *Evaluator) storesResult() bool { return v.program.Participant == 0 && !v.program.ReadOnly }

// deriveReport returns the report of t, whose program is decoded, and sends it unless the replica has.
func (v *Evaluator) deriveReport(s *slot, t *task) txn.Report {
	report := txn.ExcludedReport
	switch {
	case t.omitsValues || t.isExcluded:
	case v.context.IsExpired(&v.program, s.number):
		report = txn.ExpiredReport
	default:
		input := txn.ReportInput{WriteVersion: t.writeVersion, Keys: s.getKeys(t)}
		if v.storesResult() {
			input.StoredResult = input.Keys[len(input.Keys)-1].Value
		}
		report = v.evaluation.BuildReport(&v.program, &input)
	}
	if !t.isReported && !t.isExcluded {
		v.broadcastReport(wire.Report{Ref: wire.Ref{Slot: s.number, ID: t.id}, Group: int(t.group), Data: report})
	}
	return report
}

// finishTask advances t, a derived task of a, to stageFinished if it can, and reports whether it is there.
func (v *Evaluator) finishTask(s *slot, a *attempt, t *task) bool {
	if t.stage != stageFinished && !t.isExcluded { // No other report matters to an excluded task.
		if !a.hasAllReports() || !v.decodeProgram(s, t) {
			return false
		}
		v.reports = v.reports[:0]
		for _, group := range v.program.Groups {
			p := s.findPart(a, group)
			if p == nil || p.report == 0 {
				return false
			}
			v.reports = append(v.reports, s.reports[p.report])
		}
		if !v.program.ReadOnly {
			v.applyEffects(s, t)
		}
	}
	t.stage = stageFinished
	return true
}

// applyEffects evaluates t, whose program is decoded, with Evaluator.reports, and updates its keys.
func (v *Evaluator) applyEffects(s *slot, t *task) {
	keys, size := s.getKeys(t), 0
	if v.evaluation.Run(&v.program, v.reports, keys) != txn.VerdictEvaluated {
		return
	}
	for i := range v.program.Keys {
		if v.program.IsLocal(i) {
			if v.evaluation.Written[i] {
				keys[0] = v.evaluation.After[i]
			}
			keys, size = keys[1:], size+len(keys[0].Value)
		}
	}
	if v.storesResult() {
		keys[0] = txn.KeyState{Value: v.evaluation.EncodeStoredResult(wire.Ref{Slot: s.number, ID: t.id}.GetPosition()), Version: 1}
		size += len(keys[0].Value)
	}
	v.addSize(s, size)
}
