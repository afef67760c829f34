package evaluator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/evaluator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

type partKey struct {
	ref   wire.Ref
	group int
}

// partModel is what the inputs so far imply for one part.
type partModel struct {
	*attemptPart
	dependencies []*wire.Dependency
	isForwarded  bool
	// isDerivable is set once all predecessors of one of the dependencies are finished.
	isDerivable bool
	receivers   []int // The groups that got its derived report.
}

// model is the rule by which a report may be derived, as a fixed point over all parts.
type model struct {
	parts  []*partModel // In the serial order.
	byPart map[partKey]*partModel
}

func (m *model) isFinished(ref wire.Ref, group int) bool {
	p := m.byPart[partKey{ref, group}]
	return p.isDerivable && (p.isExcluded || !slices.ContainsFunc(p.siblings, func(sibling *attemptPart) bool {
		other := m.byPart[partKey{ref, sibling.group}]
		return !other.isDerivable && !other.isForwarded
	}))
}

func (m *model) updateDerivable() {
	for _, p := range m.parts {
		p.isDerivable = p.isDerivable || slices.ContainsFunc(p.dependencies, func(d *wire.Dependency) bool {
			return !slices.ContainsFunc(d.Predecessors, func(ref wire.Ref) bool { return !m.isFinished(ref, p.group) }) &&
				!slices.ContainsFunc(d.Keys, func(key wire.KeySource) bool { return key.Writer.ID != 0 && !m.isFinished(key.Writer, p.group) })
		})
	}
}

// isRequired reports whether the evaluator must have sent the report, if it has forgotten nothing.
func (p *partModel) isRequired() bool {
	return p.isDerivable && !p.isForwarded && !p.isExcluded && !slices.ContainsFunc(p.dependencies, func(d *wire.Dependency) bool { return d.Reported })
}

// randomInput is a dependency of part, or else its forwarded report.
type randomInput struct {
	part       *partModel
	dependency *wire.Dependency
	order      int
}

// listRandomInputs returns the entries of up to three replicas per group, with losses and repetitions, and displaced by up to maxDelay parts.
func listRandomInputs(m *model, random *rand.Rand, maxDelay int, lossFraction float64) (inputs []randomInput) {
	for index, p := range m.parts {
		for range 1 + random.IntN(3) {
			resolvedSlot := p.ref.Slot - 1 - state.Slot(random.IntN(2)*random.IntN(30)+random.IntN(3))
			if random.Float64() >= lossFraction {
				inputs = append(inputs, randomInput{p, p.newDependency(resolvedSlot), index + random.IntN(maxDelay)})
			}
		}
		if random.IntN(4) == 0 {
			inputs = append(inputs, randomInput{p, nil, index + random.IntN(maxDelay)})
		}
	}
	slices.SortStableFunc(inputs, func(a, b randomInput) int { return a.order - b.order })
	return inputs
}

// Each derived report must equal that of a serial execution, and follow the last report of all its predecessors. An evaluator
// with enough memory and time must also derive every report that this rule allows.
func TestDerivedReportsMatchASerialExecution(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkRandomInputs(t, seed) })
	}
}

func checkRandomInputs(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	w := workload{
		layout: protocoltest.NewLayout(3, 2+random.IntN(8)), slotCount: 20 + random.IntN(300), accountCount: 3 + random.IntN(200), initialBalance: 1000,
		hotFraction: 0.5, wideFraction: 0.1, readFraction: 0.15, retryFraction: 0.1, excludedFraction: 0.02, expiredFraction: 0.02,
	}
	w.attemptsPerSlot = 1 + random.IntN(1500/w.slotCount)
	m := &model{byPart: map[partKey]*partModel{}}
	for _, p := range generateHistory(w, random) {
		m.parts = append(m.parts, &partModel{attemptPart: p})
		m.byPart[partKey{p.ref, p.group}] = m.parts[len(m.parts)-1]
	}
	context, mayForget := protocoltest.NewContext(w.layout, 0), seed%3 == 2
	if mayForget {
		context.QueueBytes = 256 << 10 << random.IntN(6)
	}
	v, derivedCount := evaluator.New(context), 0
	inputs := listRandomInputs(m, random, 1<<random.IntN(13), float64(seed%2)*0.02)
	for maxStepLength := 64 << random.IntN(7); len(inputs) > 0; {
		length, executed := min(1+random.IntN(maxStepLength), len(inputs)), state.Slot(0)
		if mayForget {
			protocoltest.AdvanceTime(context, time.Duration(random.IntN(100))*time.Millisecond)
			executed = inputs[0].part.ref.Slot
		}
		for _, input := range inputs[:length] {
			v.HandleInput(input.newEnvelope(w.layout.GetNode(random.IntN(3), input.part.group), executed))
		}
		inputs = inputs[length:]
		m.updateDerivable()
		for wakeAt := context.Now; wakeAt <= context.Now; {
			var output []protocol.Envelope
			v.Flush()
			output, wakeAt = protocoltest.TakeOutput(t, context)
			for _, envelope := range output {
				for _, report := range protocoltest.ListEntries(envelope.Body.(*wire.Reports).Data, (*wire.Reader).ReadReport) {
					p := m.byPart[partKey{report.Ref, report.Group}]
					require.True(t, p.isDerivable, "report of group %d for %v precedes a report of its predecessors", p.group, p.ref)
					require.Equal(t, p.report, report.Data, "report of group %d for %v", p.group, p.ref)
					p.receivers, derivedCount = append(p.receivers, w.layout.GetGroup(envelope.Peer)), derivedCount+1
				}
			}
		}
		if !mayForget {
			m.checkReceivers(t)
		}
	}
	if !mayForget {
		require.Positive(t, derivedCount)
	}
}

// newEnvelope returns the message of input, and adds it to the model.
func (input randomInput) newEnvelope(sender topology.NodeID, executed state.Slot) *protocol.Envelope {
	p := input.part
	if input.dependency == nil {
		p.isForwarded = true
		return &protocol.Envelope{Peer: sender, Body: &wire.Reports{Route: wire.RouteEvaluator, Data: wire.AppendReport(nil, wire.Report{Ref: p.ref, Group: p.group, Data: p.report})}}
	}
	p.dependencies = append(p.dependencies, input.dependency)
	return &protocol.Envelope{Peer: sender, Body: &wire.Dependencies{Executed: executed, Data: wire.AppendDependency(nil, input.dependency)}}
}

// checkReceivers verifies that each report that is required or was sent has reached each other participant once.
func (m *model) checkReceivers(t *testing.T) {
	for _, p := range m.parts {
		if len(p.receivers) == 0 && !p.isRequired() {
			continue
		}
		isMissing := func(sibling *attemptPart) bool {
			return sibling != p.attemptPart && !slices.Contains(p.receivers, sibling.group)
		}
		if len(p.receivers) != len(p.siblings)-1 || slices.ContainsFunc(p.siblings, isMissing) {
			t.Fatalf("report of group %d for %v reached the groups %v, expected the other %d participants", p.group, p.ref, p.receivers, len(p.siblings)-1)
		}
	}
}
