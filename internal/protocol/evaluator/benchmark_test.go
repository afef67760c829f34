package evaluator_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/evaluator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	stepInterval = time.Millisecond
	stepsPerSlot = int(state.SlotWidth / stepInterval)
	// An attempt is unresolved, for its successors, for unresolvedSlotCount slots.
	unresolvedSlotCount = 3
	backlogStepCount    = 300
)

// fullSize is 0.8 s at 180,000 trades/s, of which 9,000 are those of the hot accounts.
var fullSize = workload{layout: protocoltest.NewLayout(5, 22), slotCount: 400, attemptsPerSlot: 360, accountCount: 300_000, initialBalance: 1_000_000, hotFraction: 0.05}

// listSharedParts returns those of parts that are blocked or block another.
func listSharedParts(parts []*attemptPart) []*attemptPart {
	isShared := map[*attemptPart]bool{}
	for _, p := range parts {
		for _, blocker := range p.blockers {
			if blocker.ref.Slot > p.ref.Slot-unresolvedSlotCount {
				isShared[p], isShared[blocker] = true, true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(parts), func(p *attemptPart) bool { return !isShared[p] })
}

// feedVariant is a way in which the shared parts reach the evaluator.
type feedVariant struct {
	name string
	// hasBacklog delays one forwarded report of a hot account by backlogStepCount steps.
	hasBacklog bool
	// sourceCount regions send each entry. Each replica lags by up to maxLagSteps, so one step uses that many slots sparsely.
	sourceCount, maxLagSteps int
	// hasCopies adds the report of every part that is not shared, as a substitute copies it. Few tasks need them.
	hasCopies bool
}

// feed holds the inputs of each step.
type feed struct {
	steps                                [][]protocol.Envelope
	releaseStep                          int // Of the backlog.
	taskCount, reportCount, messageCount int
	// requiredCount reports are blocked and not forwarded, so the evaluator must derive them.
	requiredCount int
}

func newFeed(variant feedVariant) *feed {
	const maxDelaySteps, sourceDelaySteps = 8, 5
	layout, random := fullSize.layout, rand.New(rand.NewPCG(1, 1))
	history := generateHistory(fullSize, random)
	parts := listSharedParts(history)
	type messageData struct{ dependencies, reports []byte }
	f := &feed{steps: make([][]protocol.Envelope, fullSize.slotCount*stepsPerSlot+2*maxDelaySteps+variant.sourceCount*sourceDelaySteps+variant.maxLagSteps)}
	data := make([][]messageData, len(f.steps))
	for step := range data {
		data[step] = make([]messageData, layout.NodeCount())
	}
	isDerived, isShared, isForwarded := map[*attemptPart]bool{}, map[*attemptPart]bool{}, map[*attemptPart]bool{}
	for _, p := range parts {
		isShared[p], isDerived[p] = true, !p.newDependency(p.ref.Slot-unresolvedSlotCount).Reported
	}
	lagSteps := make([]int, layout.NodeCount())
	for node := range lagSteps {
		lagSteps[node] = random.IntN(variant.maxLagSteps + 1)
	}
	for _, p := range parts {
		sharedStep := int(p.ref.Slot-startSlot)*stepsPerSlot + (p.group+int(p.ref.Slot)/16)%3
		isHot := bytes.Contains(p.program, []byte("{a0}/b"))
		for source := range variant.sourceCount {
			node := layout.GetNode(source, p.group)
			step := sharedStep + source*sourceDelaySteps + lagSteps[node]
			own := &data[step][node]
			own.dependencies = wire.AppendDependency(own.dependencies, p.newDependency(p.ref.Slot-unresolvedSlotCount))
			f.taskCount++
			for _, sibling := range p.siblings {
				if sibling == p || isDerived[sibling] && source == 0 {
					continue
				}
				reportStep := step + random.IntN(2)*random.IntN(maxDelaySteps)
				if isDerived[sibling] { // Only a substitute forwards it.
					reportStep, isForwarded[sibling] = reportStep+maxDelaySteps, true
				}
				if variant.hasBacklog && f.releaseStep == 0 && isHot && !isShared[sibling] && step > backlogStepCount {
					reportStep += backlogStepCount
					f.releaseStep = reportStep
				}
				own := &data[min(reportStep, len(data)-1)][node]
				own.reports = wire.AppendReport(own.reports, wire.Report{Ref: p.ref, Group: sibling.group, Data: sibling.report})
				f.reportCount++
			}
		}
	}
	for _, p := range history {
		if variant.hasCopies && !isShared[p] {
			node := layout.GetNode(1, p.group)
			own := &data[int(p.ref.Slot-startSlot)*stepsPerSlot+lagSteps[node]][node]
			own.reports = wire.AppendReport(own.reports, wire.Report{Ref: p.ref, Group: p.group, Data: p.report})
			f.reportCount++
		}
		if isDerived[p] && !isForwarded[p] && len(p.siblings) > 1 {
			f.requiredCount++
		}
	}
	for step := range data {
		executed := startSlot + state.Slot(max((step-variant.maxLagSteps)/stepsPerSlot-10, 0))
		if step < f.releaseStep+maxDelaySteps {
			executed = min(executed, startSlot+state.Slot((f.releaseStep-backlogStepCount)/stepsPerSlot-10))
		}
		for node := range layout.NodeCount() {
			peer := layout.GetNode(node/layout.GroupCount, node%layout.GroupCount)
			if dependencies := data[step][peer].dependencies; len(dependencies) > 0 {
				f.steps[step] = append(f.steps[step], protocol.Envelope{Peer: peer, Body: &wire.Dependencies{Executed: executed, Data: dependencies}})
			}
			if reports := data[step][peer].reports; len(reports) > 0 {
				f.steps[step] = append(f.steps[step], protocol.Envelope{Peer: peer, Body: &wire.Reports{Route: wire.RouteEvaluator, Data: reports}})
			}
		}
		f.messageCount += len(f.steps[step])
	}
	return f
}

// cloneInputs returns inputs in new memory, as the network role passes them.
func cloneInputs(inputs []protocol.Envelope) []protocol.Envelope {
	inputs = slices.Clone(inputs)
	for i := range inputs {
		switch body := inputs[i].Body.(type) {
		case *wire.Dependencies:
			inputs[i].Body = &wire.Dependencies{Executed: body.Executed, Data: slices.Clone(body.Data)}
		case *wire.Reports:
			inputs[i].Body = &wire.Reports{Route: body.Route, Data: slices.Clone(body.Data)}
		}
	}
	return inputs
}

// BenchmarkFeed measures the steps of an evaluator of 22 groups. Between them it writes evictedBytes, as other threads
// would. min-ns/task sums the shortest run of each step, which leaves out preemptions and the garbage collector.
// So do the metrics of the release, which are those of the steps that follow the delayed report without a pause.
func BenchmarkFeed(b *testing.B) {
	getFeed := protocoltest.MemoizeFunction(newFeed)
	for _, variant := range []feedVariant{
		{name: "steady", sourceCount: 1}, {name: "backlog", sourceCount: 1, hasBacklog: true}, {name: "duplicates", sourceCount: 3},
		{name: "lags", sourceCount: 3, maxLagSteps: 300}, {name: "copies", sourceCount: 3, maxLagSteps: 300, hasCopies: true},
	} {
		for _, cache := range []struct {
			name         string
			evictedBytes int
		}{{"warm", 0}, {"l3", 4 << 20}, {"memory", 48 << 20}} {
			b.Run(variant.name+"/"+cache.name, func(b *testing.B) { runFeed(b, getFeed(variant), make([]byte, cache.evictedBytes)) })
		}
	}
}

func runFeed(b *testing.B, f *feed, evicted []byte) {
	var totalTime, minTotalTime time.Duration
	var releasedCount uint64
	minTimes, firstOutputTime := slices.Repeat([]time.Duration{protocol.Never}, len(f.steps)), protocol.Never
	runtime.GC()
	for b.Loop() {
		context := protocoltest.NewContext(fullSize.layout, 0)
		context.QueueBytes *= 4 // Nothing is forgotten early.
		v := evaluator.New(context)
		for step, inputs := range f.steps {
			inputs = cloneInputs(inputs)
			for i := 0; i < len(evicted); i += 64 {
				evicted[i]++
			}
			protocoltest.AdvanceTime(context, stepInterval)
			derivedCount := context.Counters[protocol.ReportsDerived]
			firstTime, duration := runSteps(v, context, inputs)
			if totalTime, minTimes[step] = totalTime+duration, min(minTimes[step], duration); step == f.releaseStep {
				firstOutputTime, releasedCount = min(firstOutputTime, firstTime), context.Counters[protocol.ReportsDerived]-derivedCount
			}
		}
		if derivedCount := int(context.Counters[protocol.ReportsDerived]); derivedCount < f.requiredCount {
			b.Fatalf("derived %d reports, expected at least %d", derivedCount, f.requiredCount)
		}
	}
	for _, duration := range minTimes {
		minTotalTime += duration
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(totalTime)/float64(b.N*f.taskCount), "ns/task")
	b.ReportMetric(float64(minTotalTime)/float64(f.taskCount), "min-ns/task")
	b.ReportMetric(float64(f.taskCount)/float64(len(f.steps)), "tasks/step")
	b.ReportMetric(float64(f.reportCount)/float64(len(f.steps)), "reports/step")
	b.ReportMetric(float64(f.messageCount)/float64(len(f.steps)), "messages/step")
	if f.releaseStep != 0 {
		b.ReportMetric(float64(releasedCount), "released")
		b.ReportMetric(float64(minTimes[f.releaseStep])/float64(releasedCount), "ns/released")
		b.ReportMetric(float64(firstOutputTime.Microseconds()), "µs-to-output")
	}
}

// runSteps passes inputs, and steps v until it requests no immediate step. It returns the duration of the first step and of all.
func runSteps(v *evaluator.Evaluator, context *protocol.Context, inputs []protocol.Envelope) (first, total time.Duration) {
	start := time.Now()
	for i := range inputs {
		v.HandleInput(&inputs[i])
	}
	for {
		v.Flush()
		_, wakeAt := context.TakeOutput()
		if total = time.Since(start); first == 0 {
			first = total
		}
		if wakeAt > context.Now {
			return first, total
		}
	}
}
