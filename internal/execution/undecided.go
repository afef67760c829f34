package execution

import (
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	"github.com/forestamp/forestamp/internal/wire"
)

// inclusion states whether a task's attempt is in its slot.
type inclusion uint8

const (
	inclusionIncluded  inclusion = iota
	inclusionUndecided           // The task blocks its partitions and emits nothing.
	inclusionExcluded            // The task leaves its queues with no effect.
)

// MarkUndecided blocks the attempts ids of slot until HandleDecision names them.
// It must directly follow the Deliver of slot.
func (e *Executor) MarkUndecided(slot state.Slot, ids []wire.AttemptID) {
	for _, id := range ids {
		ref := wire.Ref{Slot: slot, ID: id}
		if _, p := e.findPlaceholder(ref); p != nil {
			p.inclusion = inclusionUndecided
		} else {
			s, index := e.slots.findAttempt(ref)
			s.tasks[index].inclusion = inclusionUndecided
		}
	}
}

// HandleDecision accepts the decision for an attempt that was marked undecided.
func (e *Executor) HandleDecision(ref wire.Ref, included bool) {
	if s, p := e.findPlaceholder(ref); p != nil && included {
		p.inclusion = inclusionIncluded
	} else if p != nil {
		e.replacePlaceholder(s, p, nil)
	} else if s, index := e.slots.findAttempt(ref); s != nil && s.tasks != nil {
		e.decideTask(s.tasks[index], included)
	}
}

func (e *Executor) decideTask(t *task, included bool) {
	if t.inclusion != inclusionUndecided {
		return
	}
	if t.inclusion = inclusionIncluded; !included {
		t.inclusion = inclusionExcluded
		e.announceExclusion(t)
	}
	if t.suspended {
		e.ready = append(e.ready, t)
	}
}

// announceExclusion answers for an excluded task before it heads its queues.
func (e *Executor) announceExclusion(t *task) {
	t.answer.report, t.answer.result = txn.ExcludedReport, &wire.Result{Ref: t.Ref, Verdict: txn.VerdictExcluded}
	t.reports[t.participant] = txn.ExcludedReport
	for _, group := range t.plan.Groups { // It needs no report, so none is pulled.
		e.addReport(t, group, txn.ExcludedReport)
	}
	e.broadcastReport(t.Ref, &t.plan, txn.ExcludedReport)
	e.pushResult(t.attempt, t.answer.result)
	for _, s := range t.subscribers {
		e.answerExcluded(t.Ref, s)
	}
}

// assignVersion gives an included write the lowest version of its slot above those
// of the earlier writes to its partitions, so that it depends on no attempt of
// another partition. Every task ahead of t must have its version. Records omit
// reads, so only writes may advance the version.
func (t *task) assignVersion() {
	if t.plan.ReadOnly || t.writeVersion != 0 {
		return
	}
	t.writeVersion = uint64(t.Slot) << versionIndexBits
	for i := range t.links {
		t.writeVersion = max(t.writeVersion, t.links[i].partition.lastVersion+1)
	}
	for i := range t.links {
		t.links[i].partition.lastVersion = t.writeVersion
	}
}

// GetSuppliedSlot returns the slot up to which peers' records have been executed.
func (e *Executor) GetSuppliedSlot() state.Slot { return e.catchUp.supplied }
