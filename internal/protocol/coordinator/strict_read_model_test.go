package coordinator_test

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// This model explores the rules of strict_reads.go in every interleaving of up to three writes and two reads, and requires that
// conflicts and real time never form a cycle. It has no clock, so it includes every clock error:
//
//   - A group decides its slots in order, at any time. A write starts at any time before a group of its own has decided its slot.
//   - A write takes effect, and ends, any time after its decisions and its conflicting predecessors. That includes a deferral.
//   - A replica reports at any decided slot, as one does that lags or has an old disk.
//   - A bound is any slot from the decided one on. membership.TestExhaustiveReplacement checks that of the answers of a majority,
//     with restarts, lost disks and replaced processes.

const (
	modelGroupCount, modelPartitionCount, modelSlotCount = 2, 3, 2
	modelWriteCount, maxModelReadCount                   = 3, 2
	modelCallCount                                       = modelWriteCount + maxModelReadCount
)

var modelCallLimit = flag.Int("strict-reads.calls", 4, "calls in TestExhaustiveStrictReads; 5 take a minute")

// modelGroupPartitions holds the bit set of each group's partitions.
var modelGroupPartitions = [modelGroupCount]uint8{0b011, 0b100}

// readRules is zero for the rules of the product.
type readRules struct {
	skipsFirstReport bool // A read of several partitions reads only at the highest of its bounds.
	boundsFirst      bool // It requests its bounds before it has its first reports.
	skipsSecondRound bool // It does not check its reports at the bounds.
	skipsUnresolved  bool // A report omits a write that its replica has deferred.
	usesOldBound     bool // A bound may predate the read, as that of a minority does.
}

// modelWrite is ordered by slot, and then by its index in readModel.writes.
type modelWrite struct{ slot, partitions uint8 }

type modelRead struct {
	bounds [modelGroupCount]uint8
	// Bit sets of groups.
	hasReport, hasBound, isChecked uint8
	seenWrites                     [modelPartitionCount]uint8
}

type modelState struct {
	decided        [modelGroupCount]uint8
	started, ended uint8                 // Bit sets of the writes, and above them of the reads.
	endedBefore    [modelCallCount]uint8 // The calls that had ended when each started.
	reads          [maxModelReadCount]modelRead
}

type readModel struct {
	rules     readRules
	writes    []modelWrite
	reads     []uint8 // The partitions of each.
	visited   map[modelState]struct{}
	steps     []modelStep
	violation string
	// resultCount counts the states in which every read has a result, and one of them has seen a write.
	resultCount int
}

type modelStep struct {
	format        string
	first, second int
}

func listModelGroups(partitions uint8) (groups uint8) {
	for group, own := range modelGroupPartitions {
		if own&partitions != 0 {
			groups |= 1 << group
		}
	}
	return groups
}

// listWrites returns the bit set of the writes to partitions up to slot.
func (m *readModel) listWrites(partitions, slot uint8) (writes uint8) {
	for index, write := range m.writes {
		if write.partitions&partitions != 0 && write.slot <= slot {
			writes |= 1 << index
		}
	}
	return writes
}

func (m *readModel) exploreState(s modelState, step modelStep) {
	if _, isVisited := m.visited[s]; isVisited || m.violation != "" {
		return
	}
	m.visited[s], m.steps = struct{}{}, append(m.steps, step)
	if allReads := uint8(1<<len(m.reads)-1) << modelWriteCount; s.ended&allReads == allReads {
		m.checkState(&s)
	} else {
		m.exploreWrites(&s)
		for index := range m.reads {
			m.exploreRead(&s, index)
		}
	}
	m.steps = m.steps[:len(m.steps)-1]
}

func (m *readModel) startCall(s modelState, call int) {
	s.started, s.endedBefore[call] = s.started|1<<call, s.ended
	m.exploreState(s, modelStep{"call %d starts after the calls %05b", call, int(s.ended)})
}

func (m *readModel) exploreWrites(s *modelState) {
	for group, slot := range s.decided {
		if next := *s; slot < modelSlotCount && m.listWrites(modelGroupPartitions[group], slot+1)&^s.started == 0 {
			next.decided[group]++
			m.exploreState(next, modelStep{"group %d decides slot %d", group, int(slot + 1)})
		}
	}
	for index, write := range m.writes {
		mayEnd := s.ended>>index&1 == 0 && m.listWrites(write.partitions, write.slot)&(1<<index-1)&^s.ended == 0
		for group, slot := range s.decided {
			mayEnd = mayEnd && (listModelGroups(write.partitions)>>group&1 == 0 || slot >= write.slot)
		}
		if next := *s; s.started>>index&1 == 0 {
			m.startCall(next, index)
		} else if mayEnd {
			next.ended |= 1 << index
			m.exploreState(next, modelStep{"call %d of slot %d ends", index, int(write.slot)})
		}
	}
}

// exploreRead starts a read only after the previous one has ended. A read that goes into the log takes no further step.
func (m *readModel) exploreRead(s *modelState, index int) {
	call, read, groups := modelWriteCount+index, &s.reads[index], listModelGroups(m.reads[index])
	isOptimistic := bits.OnesCount8(m.reads[index]) > 1 && !m.rules.skipsFirstReport
	switch next := *s; {
	case s.ended>>call&1 != 0 || index > 0 && s.ended>>(call-1)&1 == 0:
		return
	case s.started>>call&1 == 0:
		m.startCall(next, call)
		return
	case read.isChecked == groups || isOptimistic && m.rules.skipsSecondRound && read.hasReport == groups:
		next.ended, next.reads[index] = s.ended|1<<call, modelRead{seenWrites: read.seenWrites}
		m.exploreState(next, modelStep{"call %d ends, and has seen the writes %03b", call, int(read.seenWrites[0] | read.seenWrites[1] | read.seenWrites[2])})
		return
	}
	for group := range modelGroupCount {
		switch bit := uint8(1) << group; {
		case groups&bit == 0 || read.isChecked&bit != 0:
		case read.hasBound&bit == 0 && (!isOptimistic || m.rules.boundsFirst || read.hasReport == groups):
			m.exploreBounds(s, index, group)
		case isOptimistic && read.hasReport&bit == 0:
			m.exploreReports(s, index, group, 0, false)
		case m.rules.skipsFirstReport && read.hasBound == groups:
			m.exploreReports(s, index, group, slices.Max(read.bounds[:]), true)
		case !m.rules.skipsFirstReport && read.hasBound&bit != 0:
			m.exploreReports(s, index, group, read.bounds[group], true)
		}
	}
}

func (m *readModel) exploreBounds(s *modelState, index, group int) {
	for bound := range uint8(modelSlotCount + 1) {
		if next := *s; bound >= s.decided[group] || m.rules.usesOldBound {
			next.reads[index].bounds[group] = bound
			next.reads[index].hasBound |= 1 << group
			m.exploreState(next, modelStep{"the bound of group %d is %d", group, int(bound)})
		}
	}
}

func (m *readModel) exploreReports(s *modelState, index, group int, minSlot uint8, isLast bool) {
	partitions := m.reads[index] & modelGroupPartitions[group]
	for slot := minSlot; slot <= s.decided[group] && (slot == minSlot || !m.rules.skipsFirstReport); slot++ {
		next := *s
		read := &next.reads[index]
		for partition := range modelPartitionCount {
			if partitions>>partition&1 != 0 {
				read.seenWrites[partition] = m.listWrites(1<<partition, slot)
			}
			if m.rules.skipsUnresolved {
				read.seenWrites[partition] &^= 1 << (len(m.writes) - 1)
			}
		}
		hasChanged := read.hasReport>>group&1 != 0 && read.seenWrites != s.reads[index].seenWrites
		if hasChanged || m.listWrites(partitions, slot)&^s.ended != 0 {
			continue
		}
		if read.hasReport |= 1 << group; isLast {
			read.isChecked |= 1 << group
		}
		m.exploreState(next, modelStep{"group %d reports at slot %d", group, int(slot)})
	}
}

// checkState requires an order of the calls. A write that has not started yet can follow all others.
func (m *readModel) checkState(s *modelState) {
	predecessors, seenWrites := s.endedBefore, uint8(0)
	for index, write := range m.writes {
		if predecessors[index] |= m.listWrites(write.partitions, write.slot) & (1<<index - 1); s.started>>index&1 == 0 {
			predecessors[index] |= s.ended
		}
	}
	for index, partitions := range m.reads {
		for partition, seen := range s.reads[index].seenWrites {
			predecessors[modelWriteCount+index], seenWrites = predecessors[modelWriteCount+index]|seen, seenWrites|seen
			for missed := m.listWrites(partitions&(1<<partition), modelSlotCount) &^ seen; missed != 0; missed &= missed - 1 {
				predecessors[bits.TrailingZeros8(missed)] |= 1 << (modelWriteCount + index)
			}
		}
	}
	m.resultCount += int(min(seenWrites, 1))
	var ordered uint8
	for range predecessors {
		for call, required := range predecessors {
			if required&^ordered == 0 {
				ordered |= 1 << call
			}
		}
	}
	if ordered == 1<<modelCallCount-1 {
		return
	}
	var text strings.Builder
	fmt.Fprintf(&text, "cycle with the writes %+v and reads of the partitions %03b:", m.writes, m.reads)
	for _, step := range m.steps[1:] {
		fmt.Fprintf(&text, "\n"+step.format, step.first, step.second)
	}
	m.violation = text.String()
}

// checkReadRules returns a violation or "", and the numbers of states and of results.
func checkReadRules(rules readRules) (violation string, stateCount, resultCount int) {
	partitionSets := []uint8{0b001, 0b010, 0b100, 0b101}
	readSets := [][]uint8{{0b011}, {0b101}, {0b001, 0b001}, {0b001, 0b100}, {0b100, 0b001}, {0b001, 0b101}, {0b101, 0b001}}
	m := &readModel{rules: rules, visited: map[modelState]struct{}{}}
	var addWrites func(minSlot uint8)
	addWrites = func(minSlot uint8) {
		for i := 0; i < len(readSets); i++ {
			if len(m.writes) != min(modelWriteCount, *modelCallLimit-len(readSets[i])) {
				continue
			}
			clear(m.visited)
			m.reads = readSets[i]
			m.exploreState(modelState{}, modelStep{})
			stateCount += len(m.visited)
		}
		for slot := minSlot; len(m.writes) < modelWriteCount && slot <= modelSlotCount && m.violation == ""; slot++ {
			for _, partitions := range partitionSets {
				m.writes = append(m.writes, modelWrite{slot, partitions})
				addWrites(slot)
				m.writes = m.writes[:len(m.writes)-1]
			}
		}
	}
	addWrites(1)
	return m.violation, stateCount, m.resultCount
}

func TestExhaustiveStrictReads(t *testing.T) {
	t.Parallel()
	violation, stateCount, resultCount := checkReadRules(readRules{})
	require.Empty(t, violation)
	require.Positive(t, resultCount)
	t.Logf("%d states, %d with results", stateCount, resultCount)
}

func TestStrictReadModelDetectsShortcuts(t *testing.T) {
	t.Parallel()
	for _, rules := range []readRules{{skipsFirstReport: true}, {boundsFirst: true}, {skipsSecondRound: true}, {skipsUnresolved: true}, {usesOldBound: true}} {
		violation, _, _ := checkReadRules(rules)
		require.NotEmpty(t, violation, "%+v", rules)
		t.Logf("%+v: %s", rules, violation)
	}
}
