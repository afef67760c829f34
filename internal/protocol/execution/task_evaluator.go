package execution

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// taskEvaluator builds the reports and computes the effects of granted tasks. Those do not conflict, and it writes
// only the task and, unless that is read-only, its partitions. So several can run at once.
type taskEvaluator struct {
	context    *protocol.Context
	evaluation txn.Evaluation
	keyStates  []txn.KeyState // Scratch.
	priors     priorStates
}

// outcome is what the executor must know of an evaluated task.
type outcome struct {
	result       []byte // In the home group only.
	writtenBytes int
	verdict      txn.Verdict
	// isKnown is set once the task is evaluated. It has no verdict if it has no effect, and its result is not needed here.
	isKnown, hasVerdict, writesSystemRow bool
}

func (v *taskEvaluator) releaseValues() {
	v.evaluation.ReleaseValues()
	v.keyStates = nil
}

// assignVersion chooses the version of a write's keys: the slot, followed by a number
// above that of every earlier write to its partitions in the slot. Unlike a position in
// the slot, this needs no decision on unrelated attempts. Each partition's writes get
// theirs in order, once all ahead of them are decided. Only an ownerLink counts, because no other writes that version.
func (t *task) assignVersion() {
	if t.version != 0 || t.program.ReadOnly {
		return
	}
	t.version = uint64(t.Slot) << wire.VersionIndexBits
	for i := range t.links {
		if p := t.links[i].partition; p != nil && t.links[i].role == ownerLink {
			t.version = max(t.version, p.lastVersion+1)
		}
	}
	for i := range t.links {
		if p := t.links[i].partition; p != nil && t.links[i].role == ownerLink {
			p.lastVersion = t.version
		}
	}
}

// listKeyStates returns the current state of the task's local keys, in scratch memory.
func (v *taskEvaluator) listKeyStates(t *task) []txn.KeyState {
	v.keyStates = v.keyStates[:0]
	for i := range t.getDataKeys() {
		v.keyStates = append(v.keyStates, t.keys[i].getCurrent().KeyState)
	}
	return v.keyStates
}

func (t *task) hasOwnReport() bool { return t.reports[t.program.Participant] != nil }

// setOwnReport builds the report of a task that has all that it needs for that.
func (v *taskEvaluator) setOwnReport(t *task) {
	report := &t.reports[t.program.Participant]
	switch t.assignVersion(); {
	case t.neededBytes > 0: // Its values need not be loaded.
		*report = txn.NewAllowanceReport(int(t.neededBytes))
	case t.omitsValues:
		*report = txn.ExcludedReport
	case v.context.IsExpired(&t.program, t.Slot):
		*report = txn.ExpiredReport
	default:
		input := txn.ReportInput{WriteVersion: t.version, Keys: v.listKeyStates(t), Scans: t.scans, OmittedBytes: t.omittedBytes, StoredResult: t.getStoredResult()}
		for i := 0; t.omittedBytes > 0 && i < len(t.keys); i++ {
			input.OmittedRepeatedBytes += int(t.keys[i].getCurrent().omittedBytes) * int(t.keys[i].repeatCount)
		}
		*report = v.evaluation.BuildReport(&t.program, &input)
	}
}

// evaluateTask computes the outcome of a task that has all reports, and applies its share. If its gets and scans
// return more than maxOutputBytes, it changes nothing and the outcome is not known.
func (v *taskEvaluator) evaluateTask(t *task, maxOutputBytes int) outcome {
	program := &t.program
	if program.ReadOnly && (program.Participant != 0 || t.omitsValues) || t.isOneWaySource() {
		return outcome{isKnown: true}
	}
	verdict, isWithinLimit := v.evaluation.RunWithinLimit(program, t.reports, v.listKeyStates(t), maxOutputBytes)
	if !isWithinLimit {
		return outcome{}
	}
	local, evaluated := 0, outcome{verdict: verdict, isKnown: true, hasVerdict: true}
	for i := range program.Keys {
		if program.IsLocal(i) {
			if key := &t.keys[local]; v.evaluation.Written[i] {
				key.hashPriorState()
				v.priors.addKey(t, key)
				key.writeState(v.evaluation.After[i])
				evaluated.writtenBytes += len(key.own.Value)
				evaluated.writesSystemRow = evaluated.writesSystemRow || key.isSystemRow()
			}
			local++
		}
	}
	switch {
	case program.Participant != 0:
	case verdict == txn.VerdictEvaluated:
		stored := v.evaluation.EncodeStoredResult(t.GetPosition())
		if evaluated.result = txn.GetResult(stored); t.storesResult {
			t.keys[local].writeState(txn.KeyState{Value: stored, Version: 1})
		}
	case verdict == txn.VerdictDuplicate:
		evaluated.result = t.reports[0][1:]
	}
	return evaluated
}

// advanceSmallTask builds the report of a ready task and evaluates it, as far as that needs no load, no scan and
// no memory for which it might have to wait. The executor does the rest.
func (v *taskEvaluator) advanceSmallTask(t *task) outcome {
	if t.isExcluded || t.effects != nil || t.isLarge || t.size >= largeReadBytes || len(t.program.Scans) > 0 {
		return outcome{}
	}
	if t.stage == stageQueued {
		if reads := t.measureReads(v.context); reads.byteCount >= minThrottledBytes || reads.omittedBytes > 0 {
			return outcome{}
		}
		v.setOwnReport(t)
	}
	if t.missingCount > 0 || t.evictedBytes > 0 {
		return outcome{}
	}
	return v.evaluateTask(t, t.size)
}
