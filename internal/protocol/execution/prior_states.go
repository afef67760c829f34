package execution

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// The replicas of an isolated region have stopped at different slots, and a snapshot of several groups needs the earliest. So a replica
// keeps the states that its last writes have replaced, from which a local read can rewind its partitions to an earlier slot.

const (
	// A generation has 1/priorQueueDivisor of the queues' memory: 1.4 MiB by default, or the states of 10,000 small keys.
	priorQueueDivisor     = 128
	priorStateMemoryBytes = 48
	maxPriorValueBytes    = 4 << 10
)

// priorState is the state of a key before the write ref. Without isKnown, any key of the partition may have changed.
type priorState struct {
	ref                wire.Ref
	partition, version uint64
	// The key and the value are at these offsets in priorGeneration.data.
	start, keyEnd, end int32
	isKnown            bool
}

type priorGeneration struct {
	states   []priorState
	data     []byte
	lastSlot state.Slot
}

func (g *priorGeneration) getSize() int { return priorStateMemoryBytes*len(g.states) + len(g.data) }

// priorStates holds those of the writes that one part has evaluated. It lacks none above floor.
type priorStates struct {
	current, previous priorGeneration
	floor             state.Slot
	maxSize           int // Of a generation.
}

// addKey precedes the write of key by t.
func (p *priorStates) addKey(t *task, key *localKey) {
	current := key.getCurrent()
	if !current.loaded || current.omittedBytes > 0 || len(current.Value) > maxPriorValueBytes {
		p.addState(priorState{ref: t.Ref, partition: t.links[key.link].hash}, "", nil)
	} else {
		p.addState(priorState{ref: t.Ref, partition: t.links[key.link].hash, version: current.Version, isKnown: true}, key.key, current.Value)
	}
}

// addUnknownStates follows writes of t whose keys it has not loaded.
func (p *priorStates) addUnknownStates(t *task) {
	for i := range t.links {
		p.addState(priorState{ref: t.Ref, partition: t.links[i].hash}, "", nil)
	}
}

func (p *priorStates) addState(prior priorState, key string, value []byte) {
	g := &p.current
	if g.getSize() >= 2*p.maxSize {
		p.floor = max(p.floor, prior.ref.Slot)
		return
	}
	prior.start, prior.keyEnd = int32(len(g.data)), int32(len(g.data)+len(key))
	g.data = append(append(g.data, key...), value...)
	prior.end = int32(len(g.data))
	g.states, g.lastSlot = append(g.states, prior), max(g.lastSlot, prior.ref.Slot)
}

// rotatePriorStates starts a new generation in every part once the current ones are full together.
func (r *phaseRunner) rotatePriorStates() {
	size := 0
	for index := range r.parts {
		size += r.parts[index].evaluator.priors.current.getSize()
	}
	for index := 0; size >= r.getSerialPart().evaluator.priors.maxSize && index < len(r.parts); index++ {
		p := &r.parts[index].evaluator.priors
		dropped := p.previous
		p.floor, p.previous, p.current = max(p.floor, dropped.lastSlot), p.current, priorGeneration{}
		if priorStateMemoryBytes*cap(dropped.states)+cap(dropped.data) <= 2*p.previous.getSize() { // It keeps no memory of a burst.
			p.current.states, p.current.data = dropped.states[:0], dropped.data[:0]
		}
	}
}

// findPriorRows returns, by partition of r and in ascending order, the state at the end of slot of each key that a later write has changed.
// No other write to those partitions is above lastWrite. It fails if a state is unknown, or a write up to slot is unresolved.
func (e *Executor) findPriorRows(r *localRead, slot state.Slot) (_ map[uint64][]txn.Row, lastWrite state.Slot, ok bool) {
	isBlocked := func(hash uint64) bool { return e.overlay.findUnresolvedWrite(hash, slot) != nil }
	if lastWrite = max(e.localReads.lastWrites.floor, e.getSystemChangeSlot()); lastWrite > slot || slices.ContainsFunc(r.partitions, isBlocked) {
		return nil, 0, false
	}
	type laterWrite struct {
		*priorState
		row txn.Row
	}
	var writes []laterWrite
	for index := range e.phases.parts {
		p := &e.phases.parts[index].evaluator.priors
		if lastWrite = max(lastWrite, p.floor); lastWrite > slot {
			return nil, 0, false
		}
		for _, g := range [...]*priorGeneration{&p.previous, &p.current} {
			if g.lastSlot <= slot {
				lastWrite = max(lastWrite, g.lastSlot)
			}
			for i := 0; g.lastSlot > slot && i < len(g.states); i++ {
				prior := &g.states[i]
				if _, isUsed := slices.BinarySearch(r.partitions, prior.partition); !isUsed {
					continue
				}
				if prior.ref.Slot <= slot {
					lastWrite = max(lastWrite, prior.ref.Slot)
					continue
				}
				if !prior.isKnown {
					return nil, 0, false
				}
				row := txn.Row{Key: string(g.data[prior.start:prior.keyEnd]), Value: bytes.Clone(g.data[prior.keyEnd:prior.end]), Version: prior.version}
				writes = append(writes, laterWrite{prior, row})
			}
		}
	}
	slices.SortFunc(writes, func(a, b laterWrite) int { return cmp.Or(strings.Compare(a.row.Key, b.row.Key), a.ref.Compare(b.ref)) })
	rows := map[uint64][]txn.Row{}
	for _, write := range slices.CompactFunc(writes, func(a, b laterWrite) bool { return a.row.Key == b.row.Key }) {
		rows[write.partition] = append(rows[write.partition], write.row)
	}
	return rows, lastWrite, true
}

// rewindPartition follows capturePartition, and gives r the states in priorRows instead.
func (e *Executor) rewindPartition(r *localRead, hash uint64, priorRows []txn.Row) {
	for i := range r.keys {
		if index, found := slices.BinarySearchFunc(priorRows, txn.Row{Key: r.keys[i].Key}, compareRows); found {
			r.states[i], r.keys[i].isKnown = txn.KeyState{Value: priorRows[index].Value, Version: priorRows[index].Version}, true
		}
	}
	size := 0
	for _, row := range priorRows {
		size += rowMemoryBytes + len(row.Key) + len(row.Value)
	}
	e.localReads.size, r.size = e.localReads.size+size, r.size+size
	r.setOverlayRows(hash, func() *writtenRows {
		rows := slices.Concat(priorRows, e.copyWrittenRows(r, hash).ascending)
		slices.SortStableFunc(rows, compareRows)
		return &writtenRows{ascending: slices.CompactFunc(rows, func(a, b txn.Row) bool { return a.Key == b.Key })}
	})
}
