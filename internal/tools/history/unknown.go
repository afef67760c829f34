package history

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

// maxCandidateCount is the most unknown writes that are analysed for one gap.
const maxCandidateCount = 10

// unknownCall is what is deduced about a transaction with an unknown outcome.
type unknownCall struct {
	// If it applied, it did so from earliest to latest.
	earliest, latest int64
	// witness is a call that observed its effect, or noNode if it need not have applied.
	witness uint32
}

// attribution narrows down which unknown calls fill which gaps. Two rules run
// to a fixed point: a call can apply only when every key that it changes has a
// gap; and if a gap cannot be filled without a call, that call applied then. The
// general problem contains subset sum, so a gap may keep several candidates.
type attribution struct {
	checker *checker
	changed bool
	// aliases maps a virtual node to the only call that it can stand for.
	aliases map[uint32]uint32
	edges   []edge
}

// attributeGaps returns an empty attribution with a violation.
func (c *checker) attributeGaps() (*attribution, error) {
	a := &attribution{checker: c, aliases: make(map[uint32]uint32)}
	calls := make(map[uint32]*unknownCall)
	var keys []uncertainKey
	for i := range c.outputs {
		keys = append(keys, c.outputs[i].uncertainKeys...)
	}
	for _, key := range keys {
		for i := range key.writes {
			write := &key.writes[i]
			if calls[write.call] == nil {
				calls[write.call] = &unknownCall{earliest: c.starts[write.call], latest: maxTime, witness: noNode}
			}
			write.state = calls[write.call]
		}
	}
	for a.changed = true; a.changed; {
		a.changed, a.edges = false, a.edges[:0]
		for i := range keys {
			if err := a.locateWrites(&keys[i]); err != nil {
				return &attribution{}, err
			}
		}
		for i := range keys {
			if err := a.fillGaps(&keys[i]); err != nil {
				return &attribution{}, err
			}
		}
	}
	return a, nil
}

func (a *attribution) narrowCall(call *unknownCall, earliest, latest int64) {
	if earliest > call.earliest || latest < call.latest {
		call.earliest, call.latest, a.changed = max(call.earliest, earliest), min(call.latest, latest), true
	}
}

func (a *attribution) requireCall(call *unknownCall, earliest, latest int64, witness uint32) {
	a.narrowCall(call, earliest, latest)
	if call.witness == noNode {
		call.witness, a.changed = witness, true
	}
}

// locateWrites confines each call to the gaps of a key that it certainly changes.
func (a *attribution) locateWrites(key *uncertainKey) error {
	for _, write := range key.writes {
		if write.effect == effectDelete {
			continue
		}
		call := write.state
		first := sort.Search(len(key.gaps), func(i int) bool { return key.gaps[i].close >= call.earliest })
		last := sort.Search(len(key.gaps), func(i int) bool { return key.gaps[i].open > call.latest }) - 1
		if first <= last {
			a.narrowCall(call, key.gaps[first].open, key.gaps[last].close)
		} else {
			a.narrowCall(call, maxTime, minTime)
		}
		if call.witness == noNode {
			continue
		}
		if call.earliest > call.latest {
			const message = "the first call has an unknown outcome and the second observed its effect, but the versions of this key exclude it until then"
			return a.checker.newKeyViolation(KindUnexplained, key.key, message, write.call, call.witness)
		}
		a.edges = append(a.edges, edge{key.gaps[first].entryNode, write.call}, edge{write.call, key.gaps[last].exitNode})
	}
	return nil
}

// fillGaps finds the candidates for each gap of a key that must contain a write.
func (a *attribution) fillGaps(key *uncertainKey) error {
	writes := key.writes
	slices.SortFunc(writes, func(x, y unknownWrite) int { return cmp.Compare(x.state.earliest, y.state.earliest) })
	// Narrowing a call in the loop can reorder the writes, so the bounds are copied.
	var earliestTimes []int64
	for i := range key.gaps {
		g := &key.gaps[i]
		if g.removalWitness == noNode && g.writeWitness == noNode {
			continue
		}
		if earliestTimes == nil {
			for _, write := range writes {
				earliestTimes = append(earliestTimes, write.state.earliest)
			}
		}
		candidates := make([]unknownWrite, 0, maxCandidateCount+1)
		expiredCount := 0
		for j := 0; j < len(writes) && earliestTimes[j] <= g.close && len(candidates) <= maxCandidateCount; j++ {
			if call := writes[j].state; call.latest < g.open {
				writes[expiredCount], writes[j] = writes[j], writes[expiredCount]
				expiredCount++
			} else if call.earliest <= min(g.close, call.latest) {
				candidates = append(candidates, writes[j])
			}
		}
		writes, earliestTimes = writes[expiredCount:], earliestTimes[expiredCount:]
		if len(candidates) <= maxCandidateCount {
			if err := a.fillGap(key, g, candidates); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *attribution) fillGap(key *uncertainKey, g *gap, candidates []unknownWrite) error {
	if g.removalWitness != noNode {
		deadline := min(g.close, a.checker.ends[g.removalWitness])
		canRemove := func(write unknownWrite) bool { return write.effect.isRemoval() && write.state.earliest <= deadline }
		if !a.attributeNode(g.absenceNode, candidates, canRemove, g.open, deadline, g.removalWitness) {
			return a.checker.newRemovalViolation(key.key, g, a.listRecentCalls(key, deadline)...)
		}
	}
	if g.writeWitness == noNode {
		return nil
	}
	if !a.attributeNode(g.exitNode, candidates, g.canEndWith, g.open, g.close, g.writeWitness) {
		return a.checker.newWriteViolation(key.key, g, a.listRecentCalls(key, g.close)...)
	}
	return a.checkSum(key.key, g, candidates)
}

// listRecentCalls returns, for a message, the unknown writers of a key that
// started last before deadline.
func (a *attribution) listRecentCalls(key *uncertainKey, deadline int64) (calls []uint32) {
	starts := a.checker.starts
	for _, write := range key.writes {
		if starts[write.call] <= deadline {
			calls = append(calls, write.call)
		}
	}
	slices.SortFunc(calls, func(x, y uint32) int { return cmp.Compare(starts[y], starts[x]) })
	return calls[:min(len(calls), maxCandidateCount)]
}

// attributeNode reports whether any candidate is suitable. If only one is, it
// applied from earliest to latest and is identified with node.
func (a *attribution) attributeNode(node uint32, candidates []unknownWrite, isSuitable func(unknownWrite) bool, earliest, latest int64, witness uint32) bool {
	index := slices.IndexFunc(candidates, isSuitable)
	if index >= 0 && !slices.ContainsFunc(candidates[index+1:], isSuitable) {
		a.aliases[node] = candidates[index].call
		a.requireCall(candidates[index].state, earliest, latest, witness)
	}
	return index >= 0
}

// canEndWith reports whether write can produce the version that follows the gap.
func (g *gap) canEndWith(write unknownWrite) bool {
	value := g.nextValue
	switch write.effect {
	case effectConstant:
		return value.unifyParts(write.operand, knownAll)
	case effectAdd, effectMoveAdd:
		return value.known&knownNumber == 0 || value.value.isInteger()
	}
	return !write.effect.isRemoval()
}

// checkSum requires, if all candidates add, that some of them account for the
// change of the integer across the gap. A call that is in every such subset applied.
func (a *attribution) checkSum(key keyReference, g *gap, candidates []unknownWrite) error {
	if g.previousValue.known&g.nextValue.known&knownNumber == 0 ||
		slices.ContainsFunc(candidates, func(write unknownWrite) bool { return write.effect != effectAdd }) {
		return nil
	}
	var sums [1 << maxCandidateCount]int64
	sums[0] = g.previousValue.value.number
	required, isFeasible := len(sums)-1, false
	for subset := 1; subset < 1<<len(candidates); subset++ {
		sums[subset] = sums[subset&(subset-1)] + candidates[bits.TrailingZeros(uint(subset))].operand.number
		if sums[subset] == g.nextValue.value.number {
			required, isFeasible = required&subset, true
		}
	}
	if !isFeasible || !g.previousValue.value.isInteger() || !g.nextValue.unifyParts(g.previousValue.value, g.previousValue.known&knownPayload) {
		calls := []uint32{g.writeWitness}
		for _, write := range candidates {
			calls = append(calls, write.call)
		}
		message := fmt.Sprintf("the value changes from %v after version %d to %v at version %d, which no subset of the additions with an unknown outcome explains",
			g.previousValue, g.previousVersion, g.nextValue, g.nextVersion)
		return a.checker.newKeyViolation(KindValue, key, message, calls...)
	}
	for i, write := range candidates {
		if required>>i&1 != 0 {
			a.requireCall(write.state, g.open, g.close, g.writeWitness)
		}
	}
	return nil
}
