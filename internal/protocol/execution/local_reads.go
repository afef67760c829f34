package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A local read is in no slot and no queue, so no attempt waits for it. It reads the state at the end of one delivered slot:
//
//  1. It waits for its minimum slot.
//  2. It captures the overlay of each partition, once the last write up to its slot has resolved and before the next one runs.
//     It may take an earlier slot instead, with the states that later writes have replaced (prior_states.go).
//  3. It loads the rest from the store, and starts again if that may have shown a later write.
//
// Its answer states since which slot the report holds, so that a coordinator can combine those of several groups.

const (
	// The memory of a read without its program, and of each of its keys.
	localReadMemoryBytes, localKeyMemoryBytes = 640, 160
	minLocalReadBytes                         = 256 << 10
	// maxStepReads bounds the reads that one step starts, and so its delay of the next attempts.
	maxStepReads = 512
	// expiryInterval is the period at which waiting reads are examined.
	expiryInterval = 10 * time.Millisecond
	// overdueWriteDelay is how long a write must have been queued before a read takes the state before it.
	overdueWriteDelay = 250 * time.Millisecond
)

// localReads is the Executor's state for that.
type localReads struct {
	// waiting holds the reads in step 1. None has a MinSlot below minWaitingSlot.
	waiting        []*localRead
	minWaitingSlot state.Slot
	// captures holds the partitions in step 2, by the write that they wait for. capturing lists their reads, and some finished ones.
	captures       map[wire.Ref][]capture
	capturing      []*localRead
	loads          localLoads
	size           int // Of all reads, without their values.
	restartedCount int
	expiryTimer    protocol.Timer
	lastWrites     lastWrites
	writeCount     uint64 // Of the resolved writes.
	// writtenRows holds the shared copies by partition, until the store's next write.
	writtenRows map[uint64]*writtenRows
	conflicts   conflictWatch

	freeReads  arena.Pool[localRead]
	evaluation txn.Evaluation
	answers    []answerBuffer
	memory     arena.Arena[byte]
	program    txn.Program // Scratch.
}

type localRead struct {
	wire.ReadRequest
	coordinator topology.NodeID
	// expiresAt ends its waits for slots and writes. queuedAt is when it last began to wait for a load.
	expiresAt, queuedAt time.Duration
	size                int
	program             txn.Program
	slot                state.Slot
	partitions          []uint64   // Distinct.
	waitCount           int        // Of its captures, or of its outstanding loads.
	awaited             []wire.Ref // The keys of its captures.
	// rewoundAt is 0, or one above the writeCount at which it took the prior states of all writes above slot.
	// No write to its partitions is then between rewoundWrite and slot.
	rewoundAt    uint64
	rewoundWrite state.Slot
	// isInvalid is set if a load may have shown a write above slot.
	hasLoaded, isInvalid, isRestarted bool

	// keys and states are parallel to the local elements of program.Keys, and scans to those of program.Scans.
	keys         []localReadKey
	states       []txn.KeyState
	scans        []scan
	scannedCount int
}

type localReadKey struct {
	*txn.ProgramKey
	partition uint64
	// omittedBytes is as in keyValue.
	omittedBytes int32
	isKnown      bool
}

type capture struct {
	read      *localRead
	partition uint64
}

type answerBuffer struct {
	coordinator topology.NodeID
	wire.ReadAnswers
}

func (e *Executor) handleReadRequests(from topology.NodeID, requests *wire.ReadRequests) {
	l, c := &e.localReads, e.context
	buffer := l.getAnswerBuffer(from)
	buffer.HasEcho, buffer.EchoedTime = true, requests.SentAt
	var request wire.ReadRequest
	for reader := wire.NewReader(requests.Data); reader.ReadReadRequest(&request); {
		switch {
		case !e.mayServeReads():
			e.answerRequest(from, &request, &wire.ReadAnswer{Status: wire.ReadLate, Last: e.delivered})
		case l.size > max(c.GetQueueBytes(protocol.ReplicaReadShare), minLocalReadBytes):
			e.answerRequest(from, &request, &wire.ReadAnswer{Status: wire.ReadOverloaded})
		default:
			r := l.freeReads.Get()
			r.ReadRequest, r.coordinator, r.expiresAt = request, from, c.Now+request.MaxWait
			r.size = localReadMemoryBytes + 2*len(request.Program)
			l.size += r.size
			l.addWaitingRead(r)
		}
	}
}

func (e *Executor) mayServeReads() bool {
	return e.context.View.Stage == wire.Active && !e.fetcher.IsWaitingForSnapshot()
}

func (l *localReads) addWaitingRead(r *localRead) {
	if len(l.waiting) == 0 || r.MinSlot < l.minWaitingSlot {
		l.minWaitingSlot = r.MinSlot
	}
	l.waiting = append(l.waiting, r)
}

// startLocalReads must run between queueSlots and runTasks. No write above earlierSlot, the delivered slot of the
// previous step, has then run, so a read that waits gets exactly its MinSlot.
func (e *Executor) startLocalReads(earlierSlot state.Slot) {
	l := &e.localReads
	if len(l.waiting) == 0 || l.minWaitingSlot > e.delivered || !e.isGateKnown() || !e.mayServeReads() {
		return
	}
	l.lastWrites.allocateCells(e.context)
	waiting, startedCount := l.waiting, 0
	l.waiting = waiting[:0]
	for _, r := range waiting {
		if r.MinSlot > e.delivered {
			l.addWaitingRead(r)
		} else if startedCount++; startedCount > maxStepReads {
			l.addWaitingRead(r)
			e.context.WakeAt(e.context.Now)
		} else {
			e.startLocalRead(r, max(r.MinSlot, earlierSlot))
		}
	}
	clear(waiting[len(l.waiting):])
}

func (e *Executor) startLocalRead(r *localRead, slot state.Slot) {
	l, program := &e.localReads, &r.program
	if program.Decode(r.Program) != nil || !program.ReadOnly || int(program.Groups[program.Participant]) != e.context.Group {
		l.releaseRead(r)
		return
	}
	if marked := e.systemRows.applyGate(r.Program, wire.Ref{Slot: slot}, &l.program); &marked[0] != &r.Program[0] {
		decodeProgram(program, marked, wire.Ref{Slot: slot})
	}
	program.SetLocalRead()
	l.size -= r.size
	r.listKeys()
	l.size += r.size
	r.slot = slot
	priorRows := e.rewindLocalRead(r)
	if slot = r.slot; r.IsExact && slot > r.MinSlot {
		e.finishLocalRead(r, &wire.ReadAnswer{Status: wire.ReadLate, Last: r.MinSlot})
		return
	}
	if !program.IsRefused() && slices.ContainsFunc(r.partitions, func(hash uint64) bool { return !e.systemRows.mayReadPartition(hash, slot) }) {
		program.SetRefusal(txn.VerdictWrongOwner)
	}
	if program.IsRefused() {
		e.finishLocalRead(r, &wire.ReadAnswer{First: slot, Last: slot, Report: l.evaluation.BuildReport(program, new(txn.ReportInput))})
		return
	}
	if r.IsOptimistic && r.KnownSlot == 0 && !e.watchConflicts(r) {
		e.finishLocalRead(r, &wire.ReadAnswer{Status: wire.ReadConflict})
		return
	}
	mayHaveChanged := func(hash uint64) bool {
		awaited := e.overlay.findUnresolvedWrite(hash, slot)
		return e.findLastWrite(hash) > r.KnownSlot || awaited != nil && awaited.task.Slot > r.KnownSlot
	}
	if r.KnownSlot != 0 && r.KnownSlot <= slot && !slices.ContainsFunc(r.partitions, mayHaveChanged) {
		e.finishLocalRead(r, &wire.ReadAnswer{First: r.KnownSlot, Last: slot})
		return
	}
	for _, hash := range r.partitions {
		awaited := e.overlay.findUnresolvedWrite(hash, slot)
		if awaited == nil {
			if e.capturePartition(r, hash); len(priorRows[hash]) > 0 {
				e.rewindPartition(r, hash, priorRows[hash])
			}
			continue
		}
		if l.captures == nil {
			l.captures = map[wire.Ref][]capture{}
		}
		ref := awaited.getAttemptRef()
		r.waitCount, awaited.task.hasReaders, l.captures[ref] = r.waitCount+1, true, append(l.captures[ref], capture{r, hash})
		r.awaited = append(r.awaited, ref)
	}
	switch {
	case r.waitCount == 0:
		e.advanceLocalRead(r)
	case r.IsOptimistic:
		e.cancelCaptures(r, wire.ReadConflict)
	default:
		l.capturing = append(l.capturing, r)
	}
}

// listKeys sets the keys, scans and partitions of r from its program.
func (r *localRead) listKeys() {
	program := &r.program
	addPartition := func(key string) uint64 {
		hash := topology.HashPartition(key)
		r.partitions = append(r.partitions, hash)
		return hash
	}
	r.keys, r.scans, r.partitions, r.awaited, r.scannedCount = r.keys[:0], nil, r.partitions[:0], nil, 0
	for i := range program.Keys {
		if key := &program.Keys[i]; program.IsLocal(i) {
			r.keys = append(r.keys, localReadKey{ProgramKey: key, partition: addPartition(key.Key)})
		}
	}
	for _, ranged := range program.Scans {
		if int(ranged.Participant) == program.Participant {
			r.scans = append(r.scans, newScan(ranged, txn.MaxScanBytes))
			addPartition(ranged.Prefix)
		}
	}
	slices.Sort(r.partitions)
	r.partitions, r.states = slices.Compact(r.partitions), slices.Grow(r.states[:0], len(r.keys))[:len(r.keys)]
	clear(r.states)
	r.size = localReadMemoryBytes + 2*len(r.Program) + localKeyMemoryBytes*(len(r.keys)+len(r.scans))
}

// notifyReaders follows the resolution of t, and precedes the evaluation of the tasks behind it.
func (e *Executor) notifyReaders(t *task) {
	l := &e.localReads
	for _, waiter := range l.captures[t.Ref] {
		r := waiter.read
		e.capturePartition(r, waiter.partition)
		r.waitCount--
	}
	delete(l.captures, t.Ref)
}

// finishLocalRead answers r.
func (e *Executor) finishLocalRead(r *localRead, answer *wire.ReadAnswer) {
	e.answerRequest(r.coordinator, &r.ReadRequest, answer)
	e.localReads.releaseRead(r)
}

// answerRequest sends answer, or compares it with the report that request expects.
func (e *Executor) answerRequest(coordinator topology.NodeID, request *wire.ReadRequest, answer *wire.ReadAnswer) {
	switch answer.ID = request.ID; {
	case request.ExpectedHash == 0:
		e.sendReadAnswer(coordinator, answer)
	case len(answer.Report) == 0 || answer.Report.GetVerdict() != txn.VerdictEvaluated || answer.First > request.MinSlot:
		e.context.Counters[protocol.ReadComparisonsMissed]++
	case wire.HashReport(answer.Report) != request.ExpectedHash:
		e.sendReadAnswer(coordinator, &wire.ReadAnswer{ID: request.ID, Status: wire.ReadDiffers, Last: request.MinSlot})
	}
}

func (l *localReads) releaseRead(r *localRead) {
	const maxReusedKeyCount, maxFreeReads = 32, 1024
	if r.isRestarted {
		l.restartedCount--
	}
	if l.size -= r.size; cap(r.program.Keys) > maxReusedKeyCount || l.freeReads.GetLength() >= maxFreeReads {
		return
	}
	clear(r.states)
	r.program.Reset()
	*r = localRead{program: r.program, partitions: r.partitions[:0], keys: r.keys[:0], states: r.states[:0]}
	l.freeReads.Put(r)
}

// reportLocalRead answers r, which has all its values but omittedBytes.
func (e *Executor) reportLocalRead(r *localRead, omittedBytes int) {
	answer := wire.ReadAnswer{First: e.getSystemChangeSlot(), Last: r.slot}
	input := txn.ReportInput{Keys: r.states, OmittedBytes: omittedBytes}
	findLastWrite := func(hash uint64) state.Slot {
		if r.rewoundAt != 0 {
			return min(e.findLastWrite(hash), r.rewoundWrite)
		}
		return e.findLastWrite(hash)
	}
	for i, key := range r.states {
		if input.OmittedRepeatedBytes += int(r.keys[i].omittedBytes) * int(r.keys[i].RepeatCount); key.Version != 0 {
			answer.First = max(answer.First, getVersionSlot(key.Version))
		} else {
			answer.First = max(answer.First, findLastWrite(r.keys[i].partition))
		}
	}
	for i := range r.scans[:r.scannedCount] {
		answer.First, input.Scans = max(answer.First, findLastWrite(r.scans[i].partition)), append(input.Scans, r.scans[i].result)
	}
	if r.scannedCount < len(r.scans) {
		answer.First = r.slot
	}
	if answer.First = min(answer.First, r.slot); r.KnownSlot == 0 || r.KnownSlot < answer.First || r.KnownSlot > answer.Last {
		answer.Report = e.localReads.evaluation.BuildReport(&r.program, &input)
	}
	e.context.Counters[protocol.LocalReadsServed]++
	e.finishLocalRead(r, &answer)
}

func getVersionSlot(version uint64) state.Slot { return state.Slot(version >> wire.VersionIndexBits) }

// getAnswerBuffer returns a buffer that is valid until the next call.
func (l *localReads) getAnswerBuffer(coordinator topology.NodeID) *answerBuffer {
	index := slices.IndexFunc(l.answers, func(buffer answerBuffer) bool { return buffer.coordinator == coordinator })
	if index < 0 {
		index, l.answers = len(l.answers), slices.Grow(l.answers, 1)[:len(l.answers)+1]
		l.answers[index].coordinator = coordinator
	}
	return &l.answers[index]
}

func (e *Executor) sendReadAnswer(coordinator topology.NodeID, answer *wire.ReadAnswer) {
	buffer := e.localReads.getAnswerBuffer(coordinator)
	if buffer.Data = wire.AppendReadAnswer(buffer.Data, answer); coordinator != e.context.Self {
		e.throttle.emittedBytes += len(answer.Report)
	}
	if len(buffer.Data) >= maxMessageBytes {
		e.flushReadAnswers(buffer)
	}
}

func (e *Executor) flushReadAnswers(buffer *answerBuffer) {
	if len(buffer.Data) > 0 || buffer.HasEcho {
		message := buffer.ReadAnswers
		message.Data, buffer.HasEcho = e.localReads.memory.Take(&buffer.Data), false
		route := protocol.RoutePaced
		if len(message.Data) == 0 {
			route = protocol.RouteLazy
		}
		e.context.Send(buffer.coordinator, route, &message)
	}
}

// flushLocalReads follows runTasks and the emission of the attempts' reports and loads.
func (e *Executor) flushLocalReads() {
	l := &e.localReads
	isExpiryDue := len(l.waiting)+len(l.capturing) > 0 && l.expiryTimer.Fire(e.context, expiryInterval)
	isExpired := func(r *localRead) bool { return isExpiryDue && e.context.Now >= r.expiresAt }
	l.capturing = slices.DeleteFunc(l.capturing, func(r *localRead) bool {
		if r.waitCount == 0 {
			e.advanceLocalRead(r)
			return true
		}
		if isExpired(r) {
			e.cancelCaptures(r, wire.ReadLate)
			return true
		}
		return false
	})
	if isExpiryDue {
		l.waiting = slices.DeleteFunc(l.waiting, func(r *localRead) bool {
			if !isExpired(r) {
				return false
			}
			e.finishLocalRead(r, &wire.ReadAnswer{Status: wire.ReadLate, Last: e.delivered})
			return true
		})
	}
	l.conflicts.expireWatches(e.context.Now)
	e.startLocalLoads()
	for i := range l.answers {
		e.flushReadAnswers(&l.answers[i])
	}
	l.answers = l.answers[:0]
}
