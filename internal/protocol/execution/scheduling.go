package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// queueTasks queues new tasks in order, and starts to load their keys.
func (e *Executor) queueTasks(tasks []*task) {
	phases, partCount := e.phases, e.phases.countParts(len(tasks))
	phases.runRanges(partCount, len(tasks), func(index, start, end int) {
		for _, t := range tasks[start:end] {
			phases.parts[index].addLinks(t, partCount)
		}
	})
	phases.runLanes(partCount, e.overlay.joinLinks)
	e.overlay.takeLongQueues(e.observeLongQueue)
	phases.runRanges(partCount, len(tasks), func(index, start, end int) { phases.parts[index].countWaits(tasks[start:end], partCount > 1) })
	for index := range partCount {
		p := &phases.parts[index]
		if partCount > 1 {
			p.reads.finishBatch()
		}
		e.loader.postReads(&p.reads)
		for _, t := range p.blocked {
			e.sharing.watchBlockedTask(t)
			e.scheduleTask(t)
		}
		for _, t := range p.ready {
			e.scheduleTask(t)
		}
		clear(p.blocked)
		clear(p.ready)
		p.blocked, p.ready = p.blocked[:0], p.ready[:0]
	}
}

// countWaits makes tasks, which have joined their queues, wait for those and for their loads.
func (p *part) countWaits(tasks []*task, needsPrefetch bool) {
	for group := range slices.Chunk(tasks, prefetchGroupLength) {
		if needsPrefetch {
			prefetchKeys(group)
		}
		for _, t := range group {
			isBlocked := false
			for i := range t.links {
				if !t.links[i].granted {
					t.waitCount, isBlocked = t.waitCount+1, true
				}
			}
			p.reads.addFirstLoads(t)
			if isBlocked && t.missingCount > 0 {
				p.blocked = append(p.blocked, t)
			}
			if t.waitCount == 0 {
				p.ready = append(p.ready, t)
			}
		}
	}
}

func (e *Executor) decrementWaitCount(t *task) {
	t.waitCount--
	e.scheduleTask(t)
}

// scheduleTask lets t run unless it waits for a queue, a decision or the store.
func (e *Executor) scheduleTask(t *task) {
	if t.waitCount == 0 && !t.isReady && t.stage != stageResolved {
		t.isReady, e.ready = true, append(e.ready, t)
	} else if t.mayReportEarly && t.waitsOnlyForMirrorLinks() {
		t.mayReportEarly, e.mirrorReady = false, append(e.mirrorReady, t.getHandle())
	}
}

// runTasks advances the ready tasks in rounds. Those of one round do not conflict, and grant their queues to the next.
func (e *Executor) runTasks() {
	// Once a round has forked, the other cores are awake, and smaller rounds are worth it too.
	const laterRoundFactor = 8
	for start, factor := 0, 1; start < len(e.ready) || e.resumeLargeResultTask() || e.startLargeTask(); {
		round := e.ready[start:]
		if partCount := min(e.phases.countParts(len(round)*factor), len(round)); partCount > 1 {
			factor = laterRoundFactor
			e.runForkedRound(round, partCount)
		} else {
			for index, t := range round {
				e.prefetchTasks(round, index)
				e.advanceTask(t, outcome{})
			}
		}
		start += len(round)
	}
	e.ready = e.ready[:0]
	e.phases.rotatePriorStates()
	e.emitEarlyReports()
	e.advanceExecuted()
}

func (e *Executor) runForkedRound(round []*task, partCount int) {
	outcomes := slices.Grow(e.outcomes[:0], len(round))[:len(round)]
	e.phases.runRanges(partCount, len(round), func(partIndex, start, end int) {
		evaluator, tasks := &e.phases.parts[partIndex].evaluator, round[start:end]
		for index, t := range tasks {
			e.prefetchTasks(tasks, index)
			outcomes[start+index] = evaluator.advanceSmallTask(t)
		}
	})
	for index, t := range round {
		e.prefetchOutputs(round, outcomes, index)
		e.advanceTask(t, outcomes[index])
	}
	clear(outcomes)
	e.outcomes = outcomes
}

// advanceTask emits the report of a ready task and resolves it, as far as it can. evaluated may be known already.
func (e *Executor) advanceTask(t *task, evaluated outcome) {
	evaluator := &e.phases.getSerialPart().evaluator
	if t.isReady = false; t.isExcluded || t.effects != nil {
		if e.applyEffects(t); !t.isExcluded {
			evaluator.priors.addUnknownStates(t)
		}
		e.systemRows.observeSystemWrites(t)
		e.finishTask(t)
		return
	}
	if t.stage == stageQueued {
		if !t.hasOwnReport() {
			if !e.prepareReport(t) {
				return
			}
			evaluator.setOwnReport(t)
		}
		e.emitReport(t)
		t.slot.stages[t.index] = stageReported
	}
	if !evaluated.isKnown {
		if t.missingCount > 0 || !e.prepareEvaluation(t) {
			return
		}
		if evaluated = evaluator.evaluateTask(t, e.getMaxOutputBytes(t)); !evaluated.isKnown {
			e.largeResultTasks.pushHandle(t.getHandle())
			return
		}
		if deletions := evaluator.evaluation.Deletions; evaluated.hasVerdict && len(deletions) > 0 {
			evaluator.priors.addUnknownStates(t)
			e.addDeletedKeys(t, deletions)
		}
	}
	if evaluated.hasVerdict {
		e.acceptOutcome(t, &evaluated)
	}
	e.finishTask(t)
}

var verdictCounters = [...]protocol.Counter{
	txn.VerdictEvaluated:  protocol.AttemptsEvaluated,
	txn.VerdictExcluded:   protocol.AttemptsExcluded,
	txn.VerdictDuplicate:  protocol.AttemptsDuplicate,
	txn.VerdictIDReused:   protocol.AttemptsIDReused,
	txn.VerdictExpired:    protocol.AttemptsExpired,
	txn.VerdictFrozen:     protocol.AttemptsRefused,
	txn.VerdictFenced:     protocol.AttemptsRefused,
	txn.VerdictWrongOwner: protocol.AttemptsRefused,
}

func (e *Executor) acceptOutcome(t *task, evaluated *outcome) {
	e.context.Counters[verdictCounters[evaluated.verdict]]++
	if !t.isLarge && evaluated.writtenBytes > len(t.body) { // The values of adds and moves. See finishReading for a large task.
		e.accounts.addBacklog(t, evaluated.writtenBytes-len(t.body))
	}
	if t.program.Participant == 0 {
		e.emitResult(t, evaluated.verdict, evaluated.result)
	}
	if evaluated.writesSystemRow {
		e.systemRows.observeSystemWrites(t)
	}
}

// finishTask releases the queues of a task whose effects are applied.
func (e *Executor) finishTask(t *task) {
	if !t.program.ReadOnly && !t.isExcluded {
		e.localReads.lastWrites.allocateCells(e.context)
		e.localReads.recordWrite(t)
	}
	if t.stage, t.slot.stages[t.index] = stageResolved, stageResolved; t.hasReaders {
		e.notifyReaders(t)
	}
	for i := range t.links {
		e.removeLink(&t.links[i])
	}
	e.finishSharing(t)
	if t.slot.unresolvedCount--; t.isLarge {
		e.accounts.finishReading(t)
	}
	if t.program.ReadOnly {
		e.accounts.releaseReadData(t)
	}
	t.slot.resolvedSize += t.size
	if e.accounts.resolvedSize += t.size; t.isDeferred {
		e.collectDeferred(t)
	}
}
