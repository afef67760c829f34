package execution

import (
	"iter"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/protocol"
)

// A step with a backlog runs most of its work as fork-join phases, on the cores that the driver supplies. A
// phase divides either its tasks into parts, or their links into lanes by the hash of the partition:
//
//   - A part may write its own tasks, and the state of the partitions that they are granted.
//   - A lane may write its partitions, and the links and keys that belong to those. It visits them in slot order.
//
// All else is read-only until the phase ends. The executor then merges the outputs by ascending index, so
// nothing depends on the order in which they ran. A phase with few tasks is one part on the calling
// goroutine, which wakes no thread. journal/execution-lanes.md has the measurements and the alternatives.

const (
	laneBits     = 4
	laneCount    = 1 << laneBits
	maxPartCount = 16
)

// A fork only adds work if no core is idle, and waits for the slowest if the host stalls some. So once the forks have
// lost maxForkLoss beyond their earlier gains, of which up to maxForkGain count, there are none for serialDuration.
const (
	maxForkLoss    = 5 * time.Millisecond
	maxForkGain    = 20 * time.Millisecond
	serialDuration = 200 * time.Millisecond
)

// getLaneIndex uses the high bits, because the partitions of a group agree in the low ones.
func getLaneIndex(partitionHash uint64) int { return int(partitionHash >> (64 - laneBits)) }

// cacheLinePadding separates the state of two cores.
type cacheLinePadding [64]byte

// part is the scratch memory and the output of one part of a phase. Serial code uses the first.
type part struct {
	builder   taskBuilder
	reads     readBuilder
	evaluator taskEvaluator
	recorder  recorder
	// links holds the links of its tasks by lane, or all in the first list if the phase has one part.
	links          [laneCount][]laneLink
	ready, blocked []*task
	_              cacheLinePadding
}

// laneLink is a link with what a lane needs of its task.
type laneLink struct {
	hash uint64
	link *queueLink
	keys []localKey // Of the task, from the link's first.
}

func newLaneLink(t *task, link *queueLink) (l laneLink) {
	l.setLink(t, link)
	return l
}

func (l *laneLink) setLink(t *task, link *queueLink) {
	l.hash, l.link, l.keys = link.hash, link, t.keys[link.firstKey:]
}

// listKeys yields the keys in the link's partition, with their distances from the first.
func (l *laneLink) listKeys() iter.Seq2[int, *localKey] {
	return func(yield func(int, *localKey) bool) {
		for index := 0; index < len(l.keys) && yield(index, &l.keys[index]) && l.keys[index].nextDistance > 0; {
			index += int(l.keys[index].nextDistance)
		}
	}
}

// addLinks appends the links of t to p.links, for a phase with partCount parts.
func (p *part) addLinks(t *task, partCount int) {
	for i := range t.links {
		list := &p.links[0]
		if partCount > 1 {
			list = &p.links[getLaneIndex(t.links[i].hash)]
		}
		arena.AppendZero(list).setLink(t, &t.links[i])
	}
}

// phaseRunner divides the phases.
type phaseRunner struct {
	context      *protocol.Context
	forkAttempts int // See Tuning.ForkAttempts.
	forkGain     time.Duration
	serialUntil  time.Duration
	parts        [maxPartCount]part
}

func newPhaseRunner(context *protocol.Context, forkAttempts int) *phaseRunner {
	r := &phaseRunner{context: context, forkAttempts: max(forkAttempts, 1)}
	for index := range r.parts {
		p := &r.parts[index]
		p.builder.context, p.reads.context, p.evaluator.context, p.recorder.context = context, context, context, context
		p.evaluator.priors.maxSize = context.QueueBytes / priorQueueDivisor
	}
	return r
}

func (r *phaseRunner) getSerialPart() *part { return &r.parts[0] }

// countParts returns the number of parts for a phase with taskCount tasks.
func (r *phaseRunner) countParts(taskCount int) int {
	if taskCount < r.forkAttempts || r.context.Now < r.serialUntil {
		return 1
	}
	return min(taskCount, maxPartCount)
}

// limitStep returns the attempts of a step, given Tuning.StepAttempts. The tasks of a serial step must fit the cache of one core.
func (r *phaseRunner) limitStep(stepAttempts int) int {
	if r.context.Now < r.serialUntil {
		return min(stepAttempts, r.forkAttempts)
	}
	return stepAttempts
}

// runRanges divides [0, length) into partCount ascending ranges, and runs each with its part.
func (r *phaseRunner) runRanges(partCount, length int, runRange func(partIndex, start, end int)) {
	if partCount == 1 {
		runRange(0, 0, length)
		return
	}
	r.context.Counters[protocol.ForkedPhases]++
	gain := r.context.RunParts(partCount, func(index int) { runRange(index, length*index/partCount, length*(index+1)/partCount) })
	if r.forkGain = min(r.forkGain+gain, maxForkGain); r.forkGain < -maxForkLoss {
		r.forkGain, r.serialUntil = 0, r.context.Now+serialDuration
	}
}

// runLanes passes to visit, and then removes, the links that the first partCount parts have added.
func (r *phaseRunner) runLanes(partCount int, visit func(links []laneLink)) {
	listCount := laneCount
	if partCount == 1 {
		listCount = 1
	}
	r.runRanges(listCount, listCount, func(lane, _, _ int) {
		for index := range partCount {
			visit(r.parts[index].links[lane])
			clear(r.parts[index].links[lane])
		}
	})
	for index := range partCount {
		for lane := range listCount {
			r.parts[index].links[lane] = r.parts[index].links[lane][:0]
		}
	}
}

// releaseScratch drops the references of scratch memory to tasks, and to their values and reports.
func (r *phaseRunner) releaseScratch() {
	for index := range r.parts {
		r.parts[index].evaluator.releaseValues()
		r.parts[index].recorder.releaseValues()
	}
}
