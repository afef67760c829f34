package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// noNode is the neighbor of the initial and the final state of a key.
const noNode = math.MaxUint32

// edge states that node from precedes node to in every valid serial order. A
// node is a call, or a virtual node: an instant in the history of a key.
type edge struct{ from, to uint32 }

// event is the write, or a use, of a version.
type event struct {
	version uint64
	access  *access
	isWrite bool
}

// version is a nonzero version of a key that some result mentions.
type version struct {
	number             uint64
	events             []event
	writer, overwriter *access // Nil if no call with a result is.
	writerNode         uint32
	value              symbolicValue
}

// interval i lies between the versions i-1 and i of a key. Unless a known call
// overwrites the one with the other, the key may be absent there, and calls with
// an unknown outcome may write there.
type interval struct {
	index int
	// Everything that happens in the interval happens from open to close.
	open, close int64
	writeOpen   int64 // Unknown writes happen no earlier.
	// isAbsentAtStart is set if a known call, or the initial state, removes the key.
	isAbsentAtStart bool
	// entryNode precedes the unknown writes; absenceNode precedes the reads of
	// absence; exitNode, the writer of the next version, follows both.
	entryNode, absenceNode, exitNode uint32
	// absenceWitness is the earliest-ending call that must have found the key
	// absent in this interval, or noNode.
	absenceWitness uint32
}

// timelineOutput collects what the keys of one bucket pass to later steps.
type timelineOutput struct {
	keyCount      int
	edges         []edge
	uncertainKeys []uncertainKey
	movedReads    []valueRead
}

// timeline checks one key at a time. Versions increase with every write of a
// key, so they give the order of its writes; they say nothing about time or
// about other keys. Only absence, always version 0, can be ambiguous.
type timeline struct {
	checker *checker
	timelineOutput

	key                                  keyReference
	events                               []event
	absenceReads                         []uint32 // Calls.
	unknownWrites                        []*access
	hasUnknownRemoval, hasUnknownCreator bool
	versions                             []version
	intervals                            []interval
	absences                             []*interval // The intervals in which the key may be absent.
}

func (t *timeline) checkKey(accesses []*access) error {
	t.keyCount++
	t.absenceReads = t.checker.appendScanAbsences(t.absenceReads[:0], accesses)
	accesses = append(slices.Clip(accesses), t.deriveDeletions(accesses)...)
	t.classifyAccesses(accesses)
	if err := t.orderVersions(); err != nil {
		return err
	}
	if err := t.checkValues(); err != nil {
		return err
	}
	t.buildIntervals()
	if err := t.locateAbsenceReads(); err != nil {
		return err
	}
	if err := t.checkExistence(accesses); err != nil || t.checker.options.AllowMissingCalls {
		return err
	}
	if accesses[0].isAppended && t.hasUnwrittenFirstVersion() {
		t.checker.partialCheckCount.Add(1)
		return nil
	}
	return t.collectGaps()
}

func (t *timeline) classifyAccesses(accesses []*access) {
	t.key = accesses[0].keyReference
	// A hot key has tens of millions of accesses, and growing by steps would
	// leave several times their size as garbage.
	t.events, t.versions = slices.Grow(t.events[:0], 2*len(accesses)), slices.Grow(t.versions[:0], len(accesses))
	t.unknownWrites = t.unknownWrites[:0]
	t.hasUnknownRemoval, t.hasUnknownCreator = t.checker.options.AllowMissingCalls, false
	for _, a := range accesses {
		switch {
		case a.isKeyOnly():
		case a.isUnknown:
			t.unknownWrites = append(t.unknownWrites, a)
			t.hasUnknownRemoval = t.hasUnknownRemoval || a.effect.isRemoval()
			t.hasUnknownCreator = t.hasUnknownCreator || !a.effect.isRemoval()
		case a.before == 0 && a.after == 0:
			t.absenceReads = append(t.absenceReads, a.call)
		case a.before != 0:
			t.events = append(t.events, event{version: a.before, access: a})
		}
		if a.after != 0 && a.after != a.before {
			t.events = append(t.events, event{version: a.after, access: a, isWrite: true})
		}
	}
}

func (t *timeline) orderVersions() error {
	slices.SortFunc(t.events, func(a, b event) int { return cmp.Compare(a.version, b.version) })
	for first, end := 0, 0; first < len(t.events); first = end {
		v := version{number: t.events[first].version}
		for ; end < len(t.events) && t.events[end].version == v.number; end++ {
			switch a := t.events[end].access; {
			case t.events[end].isWrite:
				if v.writer != nil {
					return t.newViolation(KindVersion, fmt.Sprintf("two transactions wrote version %d", v.number), v.writer.call, a.call)
				}
				v.writer = a
			case a.after != a.before:
				if v.overwriter != nil {
					return t.newViolation(KindVersion, fmt.Sprintf("two transactions overwrote version %d", v.number), v.overwriter.call, a.call)
				}
				v.overwriter = a
			}
		}
		v.events = t.events[first:end]
		if len(t.versions) > 0 {
			if a := t.versions[len(t.versions)-1].overwriter; a != nil && a.after > v.number {
				message := fmt.Sprintf("version %d lies between %d and its immediate successor %d", v.number, a.before, a.after)
				return t.newViolation(KindVersion, message, a.call, v.events[0].access.call)
			}
		}
		t.versions = append(t.versions, v)
	}
	return nil
}

// checkValues computes the value of each version from its writer, and checks the
// constraints of its readers.
func (t *timeline) checkValues() error {
	var previous symbolicValue
	for i := range t.versions {
		v := &t.versions[i]
		if v.writer != nil {
			v.value = v.writer.computeValue(previous)
		}
		if v.value.known != knownAll && v.value.variable == 0 {
			// Learn first, so that the outcome is independent of the order of readers.
			for _, e := range v.events {
				if !e.isWrite {
					v.value.applyConstraint(e.access.getConstraint())
				}
			}
		}
		for _, e := range v.events {
			if e.isWrite {
				continue
			}
			a := e.access
			if a.variable != 0 {
				t.checker.movedValues[a.variable] = v.value
			}
			if a.constraintKind == constraintNone {
				continue
			}
			read := valueRead{a.keyReference, v.getWriterCall(), v.value, a.getConstraint()}
			if v.value.variable == 0 || a.constraintKind == constraintInRange && v.value.known&knownNumber != 0 {
				if err := t.checker.checkRead(&read); err != nil {
					return err
				}
			} else {
				t.movedReads = append(t.movedReads, read)
			}
		}
		previous = v.value
	}
	return nil
}

func (v *version) getWriterCall() uint32 {
	if v.writer == nil {
		return noNode
	}
	return v.writer.call
}

func (t *timeline) addEdge(from, to uint32) {
	if from != to && from != noNode && to != noNode {
		t.edges = append(t.edges, edge{from, to})
	}
}

func (t *timeline) addVirtualNode() uint32 { return t.checker.nodeCount.Add(1) - 1 }

// linkVersion orders the writer of v before its readers, and all before successor.
func (t *timeline) linkVersion(v *version, successor uint32) {
	hasReader := false
	for _, e := range v.events {
		if !e.isWrite && e.access != v.overwriter {
			t.addEdge(v.writerNode, e.access.call)
			t.addEdge(e.access.call, successor)
			hasReader = true
		}
	}
	if !hasReader {
		t.addEdge(v.writerNode, successor)
	}
}

// buildIntervals emits the edges between versions and lists the intervals that
// no known call spans.
func (t *timeline) buildIntervals() {
	starts, ends := t.checker.starts, t.checker.ends
	t.intervals, t.absences = t.intervals[:0], t.absences[:0]
	open := int64(minTime)
	for i := 0; i <= len(t.versions); i++ {
		span := interval{index: i, isAbsentAtStart: true, entryNode: noNode, absenceNode: noNode, exitNode: noNode, absenceWitness: noNode}
		if i < len(t.versions) {
			next := &t.versions[i]
			if next.writerNode = next.getWriterCall(); next.writer == nil {
				next.writerNode = t.addVirtualNode()
			} else if next.writer.before == 0 {
				span.absenceWitness = next.writer.call
			}
			span.exitNode = next.writerNode
		}
		if i > 0 {
			previous := &t.versions[i-1]
			for _, e := range previous.events {
				open = max(open, starts[e.access.call])
			}
			if previous.overwriter != nil {
				span.absenceNode = previous.overwriter.call
				t.linkVersion(previous, span.absenceNode)
				if previous.overwriter.after != 0 {
					continue
				}
			} else {
				span.isAbsentAtStart = false
			}
		}
		span.open, span.writeOpen = open, open
		t.linkInterval(&span)
		t.intervals = append(t.intervals, span)
	}
	closeTime, index := int64(maxTime), len(t.versions)
	for i := len(t.intervals) - 1; i >= 0; i-- {
		for ; index > t.intervals[i].index; index-- {
			for _, e := range t.versions[index-1].events {
				closeTime = min(closeTime, ends[e.access.call])
			}
		}
		t.intervals[i].close = closeTime
	}
	for i := range t.intervals {
		if span := &t.intervals[i]; span.isAbsentAtStart || t.hasUnknownRemoval {
			t.absences = append(t.absences, span)
		}
	}
}

func (t *timeline) linkInterval(span *interval) {
	if len(t.unknownWrites) > 0 {
		span.entryNode = t.addVirtualNode()
		t.addEdge(span.absenceNode, span.entryNode)
		t.addEdge(span.entryNode, span.exitNode)
	}
	if !span.isAbsentAtStart {
		successor := span.entryNode
		if t.hasUnknownRemoval {
			span.absenceNode = t.addVirtualNode()
			t.addEdge(span.entryNode, span.absenceNode)
			if successor == noNode {
				successor = span.absenceNode
			}
		}
		t.linkVersion(&t.versions[span.index-1], successor)
	}
	t.addEdge(span.absenceNode, span.exitNode)
}

// locateAbsenceReads orders each read of absence after the first, and before the
// last, of the intervals in which real time allows it.
func (t *timeline) locateAbsenceReads() error {
	c := t.checker
	for _, call := range t.absenceReads {
		start, end := c.starts[call], c.ends[call]
		first := sort.Search(len(t.absences), func(i int) bool { return t.absences[i].close >= start })
		last := sort.Search(len(t.absences), func(i int) bool { return t.absences[i].open > end }) - 1
		if first > last {
			// The first interval is open from minTime, so last is an index.
			v := &t.versions[t.absences[last].index]
			message := fmt.Sprintf("a call found the key absent, but from version %d on it existed for the whole duration of the call", v.number)
			return t.newViolation(KindUnexplained, message, call, t.findWitness(v.events))
		}
		if c.isSnapshotRead(call) {
			first, last = t.narrowByPosition(call, first, last)
		}
		span := t.absences[first]
		t.addEdge(span.absenceNode, call)
		t.addEdge(call, t.absences[last].exitNode)
		if first < last {
			c.partialCheckCount.Add(1)
			continue
		}
		if span.absenceWitness == noNode || end < c.ends[span.absenceWitness] {
			span.absenceWitness = call
		}
		if !t.hasUnknownRemoval {
			// The key is absent only once in the interval, before all unknown writes.
			t.addEdge(call, span.entryNode)
			span.writeOpen = max(span.writeOpen, start)
		}
	}
	return nil
}

// findWitness returns the earliest-ending call of events.
func (t *timeline) findWitness(events []event) uint32 {
	ends := t.checker.ends
	return slices.MinFunc(events, func(a, b event) int { return cmp.Compare(ends[a.access.call], ends[b.access.call]) }).access.call
}

func (t *timeline) newViolation(kind ViolationKind, message string, calls ...uint32) error {
	return t.checker.newKeyViolation(kind, t.key, message, calls...)
}
