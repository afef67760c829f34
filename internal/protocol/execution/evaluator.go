package execution

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// The evaluator remembers an attempt for one to two periods after it was last
	// described, or less if its share of memory fills sooner.
	evaluatorRetention = 250 * time.Millisecond
)

// Evaluator derives the reports of blocked tasks for all groups of a region.
//
// Hot accounts of different groups that trade with each other would otherwise
// pay one network hop per trade, in series. Here the whole chain runs in memory.
// A report is derived under the executor's own rule, once all attempts ahead of
// it have all their reports, so it is only an earlier copy of the real one. The
// evaluator has no durable state, and forgetting anything is safe.
type Evaluator struct {
	context           *protocol.Context
	current, previous map[wire.Ref]*mirroredAttempt
	currentSize       int
	rotatedAt         time.Duration

	ready      []*mirroredTask
	evaluation txn.Evaluation
}

// mirroredAttempt is what the evaluator knows of one attempt.
type mirroredAttempt struct {
	wire.Ref
	plan         txn.Plan
	reports      []txn.Report // By participant.
	missingCount int
	tasks        []*mirroredTask // By participant; nil where none was shared.
	// after and written are the effects on Plan.Keys, once missingCount is 0.
	after   []txn.KeyState
	written []bool
}

// mirroredTask is one group's task for an attempt.
type mirroredTask struct {
	attempt     *mirroredAttempt
	participant int
	dependency  *wire.Dependency
	writers     []*mirroredTask // Parallel to dependency.Keys.
	waitCount   int
	// before holds the state of the group's keys, once derived.
	before     []txn.KeyState
	derived    bool
	successors []*mirroredTask
}

// isFinished reports whether the state of the task's keys after it is known.
func (t *mirroredTask) isFinished() bool { return t.derived && t.attempt.missingCount == 0 }

// NewEvaluator returns an evaluator that knows no attempt.
func NewEvaluator(context *protocol.Context) *Evaluator {
	return &Evaluator{context: context, current: map[wire.Ref]*mirroredAttempt{}, previous: map[wire.Ref]*mirroredAttempt{}}
}

func (v *Evaluator) findAttempt(ref wire.Ref) *mirroredAttempt {
	if found := v.current[ref]; found != nil {
		return found
	}
	return v.previous[ref]
}

func (v *Evaluator) findTask(ref wire.Ref, group int) *mirroredTask {
	if found := v.findAttempt(ref); found != nil {
		if participant := found.plan.GetParticipant(group); participant >= 0 {
			return found.tasks[participant]
		}
	}
	return nil
}

// HandleDependency registers a task of group. It drops one whose predecessors
// it does not know; the replica then shares them all again.
func (v *Evaluator) HandleDependency(group int, dependency *wire.Dependency) {
	a := v.findAttempt(dependency.Attempt.Ref)
	if a == nil {
		a = &mirroredAttempt{Ref: dependency.Attempt.Ref}
		decodePlan(&a.plan, dependency.Attempt, v.context.Layout)
		a.missingCount = len(a.plan.Groups)
		a.reports, a.tasks = make([]txn.Report, a.missingCount), make([]*mirroredTask, a.missingCount)
	}
	t := &mirroredTask{attempt: a, participant: a.plan.GetParticipant(group), dependency: dependency, writers: make([]*mirroredTask, len(dependency.Keys))}
	if t.participant < 0 {
		return
	}
	for i := range dependency.Keys {
		if writer := dependency.Keys[i].Writer; writer != (wire.Ref{}) {
			if t.writers[i] = v.findTask(writer, group); t.writers[i] == nil {
				return
			}
		}
	}
	var buffer [8]*mirroredTask
	ahead := append(buffer[:0], t.writers...)
	for _, ref := range dependency.Predecessors {
		if ahead = append(ahead, v.findTask(ref, group)); ahead[len(ahead)-1] == nil {
			return
		}
	}
	for _, other := range ahead {
		if other != nil && !other.isFinished() {
			other.successors = append(other.successors, t)
			t.waitCount++
		}
	}
	a.tasks[t.participant], v.current[a.Ref] = t, a
	v.currentSize += dependency.Attempt.GetMemorySize()
	if t.waitCount == 0 {
		v.ready = append(v.ready, t)
	}
}

// HandleReport accepts a report that a replica forwarded.
func (v *Evaluator) HandleReport(report *wire.Report) {
	if found := v.findAttempt(report.Ref); found != nil {
		if participant := found.plan.GetParticipant(report.Group); participant >= 0 {
			v.addReport(found, participant, report.Data)
		}
	}
}

func (v *Evaluator) addReport(a *mirroredAttempt, participant int, data txn.Report) {
	if a.reports[participant] != nil {
		return
	}
	a.reports[participant] = data
	if a.missingCount--; a.missingCount > 0 {
		return
	}
	v.evaluation.Run(&a.plan, a.reports)
	a.written = append(a.written, v.evaluation.Written...)
	a.after = append(a.after, v.evaluation.After...)
	for _, t := range a.tasks {
		if t != nil {
			v.releaseSuccessors(t)
		}
	}
}

func (v *Evaluator) releaseSuccessors(t *mirroredTask) {
	if !t.isFinished() {
		return
	}
	for _, successor := range t.successors {
		if successor.waitCount--; successor.waitCount == 0 {
			v.ready = append(v.ready, successor)
		}
	}
	t.successors = nil
}

// Run derives and sends every report that it can.
func (v *Evaluator) Run() {
	for i := 0; i < len(v.ready); i++ {
		v.deriveReport(v.ready[i])
	}
	clear(v.ready)
	v.ready = v.ready[:0]
	if v.context.Now-v.rotatedAt >= evaluatorRetention || v.currentSize > v.context.QueueBytes/16 {
		clear(v.previous)
		v.current, v.previous, v.currentSize, v.rotatedAt = v.previous, v.current, 0, v.context.Now
	}
}

func (v *Evaluator) deriveReport(t *mirroredTask) {
	attempt, dependency := t.attempt, t.dependency
	t.before = make([]txn.KeyState, 0, len(dependency.Keys))
	for i := range attempt.plan.Keys {
		if use, local := &attempt.plan.Keys[i], len(t.before); int(use.Participant) != t.participant {
			continue
		} else if writer := t.writers[local]; writer != nil {
			t.before = append(t.before, writer.getStateAfter(use.Key))
		} else {
			t.before = append(t.before, dependency.Keys[local].State)
		}
	}
	t.derived, t.writers, t.dependency = true, nil, nil
	if t.attempt.reports[t.participant] == nil {
		data := buildReport(&attempt.plan, attempt.Slot, v.context.RequestWindow, &txn.ReportInput{
			Participant: t.participant, WriteVersion: dependency.WriteVersion, Keys: t.before, StoredResult: dependency.StoredResult,
		})
		if !dependency.Reported {
			v.sendReport(attempt, t.participant, data)
		}
		v.addReport(t.attempt, t.participant, data)
	}
	v.releaseSuccessors(t)
}

func (v *Evaluator) sendReport(attempt *mirroredAttempt, participant int, data txn.Report) {
	v.context.Counters[protocol.ReportsDerived]++
	report := &wire.Report{Ref: attempt.Ref, Group: attempt.plan.Groups[participant], Route: wire.RouteDerived, Data: data}
	for _, group := range attempt.plan.Groups {
		if group != report.Group {
			v.context.Outbox.Send(v.context.GetLocalReplica(group), report)
		}
	}
}

// getStateAfter returns the state of one of a finished task's keys after it.
func (t *mirroredTask) getStateAfter(key string) txn.KeyState {
	local := 0
	for i, use := range t.attempt.plan.Keys {
		switch {
		case int(use.Participant) != t.participant:
		case use.Key != key:
			local++
		case t.attempt.written[i]:
			return t.attempt.after[i]
		default:
			return t.before[local]
		}
	}
	panic("a dependency names a writer that does not use the key " + key)
}
